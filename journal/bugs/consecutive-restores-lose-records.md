# Two restores in a row lose old records

**Found by** a tester that is a language model, on real processes.

**How it showed.** With 302 versions, the helper's coordinators were restored, and the leader's one second after service had resumed. The versions between the backup and 46 answered 404.

**Cause.** A checkpoint has 256 records. Until the others were copied, only the second operator's coordinators held them.

**Fix.** The first fix made a primary copy the missing records before it commits the first block of its term. If a request gets no answer in 2.5 s, the block goes ahead.
That left a restore during the copy, or after a failed request. A larger checkpoint was rejected: 30 days of 6 s rounds have about 200 MB of records, the rest takes 60 MB,
and a command has at most 240 MiB.

Up to 16 workers of each operator now store every kept record, in pages of 128 versions. The checkpoint covers the incomplete page and the one before it. Every 5 s such a worker
copies the pages that it lacks, and compares one with the ledger. A primary with a gap asks its workers, and takes only records to which the hashes lead from its own chain,
because both operators may have signed a branch that they have since left. It declares no record absent before its registered workers have answered.

**Cost.** After an adoption, uploads are refused for one more call and one more commit for each 256 missing records. Each of those workers stores the 200 MB, which do not count
against `--max-disk-bytes`, and makes two calls every 5 s. A deployment with at most 128 versions makes none.

**Still open.** If every worker with a page, at both operators, has been down since the second restore, its records count as absent until one returns. A ledger cannot tell those workers from lost ones.
`the_records_of_workers_that_are_down_since_consecutive_restores_are_not_absent` is expected to fail. By the code, an operator whose own holders are down can also
give that answer until the other has copied the page.

**Tests.** `old_records_outlast_the_loss_of_the_other_ledger_once_an_adopter_has_caught_up`, `damaged_pages_are_repaired_from_the_ledger_and_skipped_after_a_restore` and
`old_records_outlast_the_restore_of_each_operator_before_a_backfill`. The last replaces a test of that name that had two ledgers and no workers. It has the same 300 rounds and two
adoptions, on real processes, and requires every record at both operators.
