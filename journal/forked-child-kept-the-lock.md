# A forked child kept a closed phone's directory locked

**Found by** a tester that is a language model, on real processes.

**How it showed.** While a `multiprocessing.Pool` was alive, reopening a closed phone failed with "in use by another phone".

**Cause.** The lock was released only by closing its file, and the child had a copy of the descriptor.

**Fix.** `FileStorage` unlocks the file when it is dropped in the process that locked it.

**Cost.** None. If that process is killed, the lock still lasts until its forked children end.

**Test.** `test_forked_child_neither_keeps_nor_releases_the_lock`. The remaining case is a known issue:
`test_the_lock_of_a_killed_process_ends_before_its_forked_child`.
