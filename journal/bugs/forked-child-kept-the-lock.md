# A forked child keeps a closed phone's directory locked

**Found by** a tester that is a language model, on real processes.

**How it shows.** While a `multiprocessing.Pool` is alive, reopening a closed phone fails with "in use by another phone".

**Cause.** The lock is released only by closing its file, and the child has a copy of the descriptor.

**A fix that was undone.** In commit d03fab0 the process that had taken the lock released it explicitly. A second tester showed that a parent that exits, as that of a daemon does, then unlocks
the phone that its child uses, so that two phones share one outbox. That is worse than a refused open.

**Fix.** A child [can no longer use its parent's phone](forked-children-shared-a-phone.md), which removes that objection, so the explicit release is back.

**Still open.** A killed parent releases nothing. A POSIX record lock would end with it, but also ends when any code in the process closes the lock file, as a backup does.

**Tests.** `test_forked_child_neither_keeps_nor_releases_the_lock`. `test_the_lock_of_a_killed_process_ends_before_its_forked_child` is expected to fail.
