# A copy that failed with EUCLEAN counted as intact

**Found by** a tester that is a language model. The errors of the process and the size were found by a model that read the code for the fix.

**How it showed.** One copy of a shard failed with `EUCLEAN`, as a corrupt inode does on ext4. The scrubber read it twice, and nothing was logged or
replaced. After the other three disks with that shard were wiped, neither operator could export the latest model.

**Cause.** Only `EIO` and `EBADMSG` marked a copy as damaged. Other paths made the opposite mistake, and took `EMFILE` or `ENOMEM` for damage: the
read-back of a write, the recovery of a leftover, and the read of `ledger-record-v1`, which was then ignored and overwritten.

**Fix.** The list now names the errors of the process, and every other error number counts against the file, also in a salvage. After an error of the
process the copy stays as it is, and the read is repeated. A file above 256 MiB is damaged and is not loaded, because a corrupt size would otherwise look
like a lack of memory. The scrubber logs a copy that it skips.

**Cost.** An error that ends by itself, such as wrong permissions, now causes a repair of each copy that was read meanwhile. Such a copy is still deleted only
after `copy_count` others are verified. A starting worker waits while it [cannot read its ledger record](unreadable-ledger-record-overwritten.md).

**Tests.** `a_copy_stops_counting_after_any_read_error_but_those_of_the_process`,
`an_error_of_the_process_marks_neither_a_written_copy_nor_a_leftover_as_damaged`, `no_read_error_discards_the_ledger_record`,
`a_file_that_is_larger_than_any_blob_is_damaged_and_is_not_loaded` and `only_a_bad_page_is_replaced_with_zeros` in `duet-server`.
