# One full or failed worker made every restore fail

**Found by** a tester, which is a language model, on real processes.

**How it showed.** `duet model restore` failed 10 of 10 times for lack of disk space, while two of three workers had space. `duet model import` uses the same code.

**Cause.** Each file went to one fixed worker, and the first error ended the command.

**Fix.** Each file goes to the next worker after a failure, and full or faulty workers come last. The rest are tried up to five times, each with a new list of
workers. The error names each worker and its cause.
The first attempt approved a restore that only one worker had space for, which failed `a_restore_is_refused_while_only_the_reserve_is_free` in 3 of 13 runs.
The command now requires `copy_count` workers with space.

**Cost.** A command that no worker accepts fails 4 s later.

**Tests.** `a_restore_is_approved_while_any_one_worker_is_full` and `a_restore_is_approved_just_after_any_one_worker_has_stopped`.
