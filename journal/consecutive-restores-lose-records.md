# Two restores in a row lose old records

**Found by** a tester that is a language model, on real processes.

**How it shows.** With 302 versions, the helper's coordinators are restored, and the leader's one second after service has resumed. The versions between the backup and 46 answer 404.

**Cause.** A checkpoint has 256 records, and the others follow in the background.

**Not fixed.** No fix has been tried.

**Test.** `old_records_outlast_the_restore_of_each_operator_before_a_backfill` is expected to fail.
