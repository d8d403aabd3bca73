# `duet train` wrote a marked change, and left an old curve

**Found by** a tester that is a language model.

**How it showed.** A faulty upload in the last round stayed in 100 rows of the model files. A run without `--test` left the earlier run's `learning-curve.svg` beside its report.

**Cause.** The guard reverses a change in the next round, and the run had none. The curve was only ever overwritten.

**Fix.** The files and the final figures use the last version without its marked changes, as `duet model export` does. The earlier report and curve are removed before
any output is written.

**Cost.** The test RMSE is computed once more.

**Tests.** `the_model_files_omit_a_change_that_fails_in_the_last_round` and `a_run_without_a_test_file_removes_an_earlier_learning_curve` in `crates/duet/tests/cli/train.rs`.
