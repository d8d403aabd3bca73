# A power failure lost a finished export

**Found by** a tester that is a language model.

**How it showed.** 7 s after the command had succeeded, the file on an image of the ext4 disk had its full size and only zeros.

**Cause.** Neither format was synced, and a `.npy` export truncated the earlier file first.

**Fix.** Every model file is written through `duet_io::replace_file`, which syncs the file and its directory.

**Cost.** Two syncs, and space for both files while one replaces the other. Both formats have the mode 0644.

**Test.** `an_export_replaces_the_earlier_file_atomically` in `crates/duet-training/tests/training/model_files.rs`. It shows the replacement, and cannot observe the sync.
