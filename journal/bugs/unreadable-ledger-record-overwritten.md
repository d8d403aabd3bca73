# A temporary read error discarded a worker's ledger record

**Found by** a tester that is a language model. The missing directory was found by a model that read the code for the fix.

**How it showed.** All coordinators were restored from backups, and for 3 s at the workers' start `stat` and `open` of their files returned `ESTALE`. The old
ledgers were continued, and three runs lost 7, 19 and 13 acked uploads. With only the leader restored, a confirmed pause ended.

**Cause.** A worker read `ledger-record-v1` once, and took any error but those of the process for damage. It registered with an empty record, and later
overwrote the intact file. A failed `open` always had this effect. A failed `stat` stopped the start until
[workers started beside a corrupt inode](corrupt-inode-stopped-worker.md). A missing directory, as with a detached volume, counted as a missing file.

**Fix.** Only a file that is absent from an existing directory, or whose bytes were read and are invalid, is ignored. After any I/O error the worker repeats the
read every second, and neither registers nor writes the file meanwhile. Release records are not affected: their names hold all of their data, and a name is listed
even if its `stat` fails.

**Cost.** A worker with a permanent error in this file stays out of service, with all of its copies, until the administrator repairs or deletes the file. The log
and [the operations guide](../../docs/reference/operations.md#damaged-files) say so.

**Tests.** `workers_reveal_an_old_ledger_after_a_temporary_read_error_of_their_records` and
`a_worker_with_an_unreadable_record_stops_no_round_and_registers_once_the_file_is_deleted` in `duet`, and `no_read_error_discards_the_ledger_record` and
`a_ledger_record_is_not_absent_while_its_volume_is_detached` in `duet-server`. The third replaces a test that covered only `EMFILE`, and expected `EIO` to discard the record.
