# A read-only disk leaked one task for each failed write

**Found by** a tester that is a language model, in the fix of [deleted-uploads-stayed-on-disk.md](deleted-uploads-stayed-on-disk.md) before its release.

**How it showed.** An idle worker on a read-only disk made 4 failed calls a second at first, and 19 after 90 s.

**Cause.** After a failed write a task deletes the temporary file, and tries until it is not found. A read-only file system refuses the deletion before it looks for the name.

**Fix.** The task first looks for the file.

**Test.** None in the project, whose tests cannot mount a read-only file system without privileges.
