# A restore undoes a withdrawal that an earlier release made

**Found by** a tester that is a language model, on real processes.

**How it shows.** The leader approves a change, is backed up and withdraws it under 0.3.0. After the upgrade the helper approves the same change, and the leader is restored.
The change is published. By the code, a resume and the end of a drain are undone in the same way.

**Cause.** A setting of an earlier release gets a revision only if it differs from the default, so the workers' copy cannot supersede the restored value.

**Not fixed.** No fix has been tried. Defaults could get revisions too, but then the copy from an empty ledger could undo a real pause or rotation.

**Test.** `a_setting_that_an_earlier_release_has_reset_outlasts_a_restore` is expected to fail.
