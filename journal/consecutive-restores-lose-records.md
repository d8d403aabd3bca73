# Two restores in a row lose old records

This bug is fixed in part.

**Found by** a tester that is a language model, on real processes.

**How it showed.** With 302 versions, the helper's coordinators were restored, and the leader's one second after service had resumed. The versions between the backup and 46 answered 404.

**Cause.** A checkpoint has 256 records. The others followed in the background after 5 s, when the ledger already counted as caught up.

**Fix.** A primary copies the missing records before it commits the first block of its term. Service resumes, and the status shows a ledger that has
caught up, only afterwards. If a request gets no answer in 2.5 s, the block goes ahead, so that a link that works in one direction stops no deployment.

**Cost.** After an adoption, uploads are refused for one more call and one more commit for each 256 missing records. A ledger without gaps makes no call.

**Tests.** `old_records_outlast_the_loss_of_the_other_ledger_once_an_adopter_has_caught_up`. On real processes with over 300 versions, consecutive restores
in either order lost no record. Without the fix, a run with about 700 versions lost the records from version 6 on, and its audit began at 107.

**Still open.** The records are lost if the second operator is restored before the first has caught up, or after a failed request and before the next attempt.
Until the copy ends, only the second operator's coordinators hold them, so no order of messages can prevent that. A checkpoint cannot carry them all: 30 days of 6 s rounds
have about 200 MB of records, the rest takes 60 MB, and a command has at most 240 MiB. A copy of every record on the workers would keep them, and has not been tried.
`old_records_outlast_the_restore_of_each_operator_before_a_backfill` is expected to fail.
