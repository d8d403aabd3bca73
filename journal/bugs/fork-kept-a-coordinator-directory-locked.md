# A fork kept a coordinator's directory locked

**Found by** one failure of a test on a loaded machine.

**How it showed.** A coordinator of a new local cluster exited with "a running coordinator is using it".

**Probable cause.** The launcher locks each directory to initialize it, and released it only by closing the file. A child that another thread forks meanwhile holds the lock until its `exec`.

**Fix.** The lock is released explicitly.

**Test.** `a_copy_of_the_descriptor_does_not_keep_a_dropped_directory_locked`.
