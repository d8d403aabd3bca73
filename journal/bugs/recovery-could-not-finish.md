# An abandonment could not be finished

**Found by** a tester that is a language model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After an earlier void round, every approval failed with "a copy can be read". | That round's empty list was reported as lost, and its former list was taken for a copy. | The record determines an empty list, so the primary supplies it and it is never lost. |
| The export from before a growth was refused, and no new one could be made. | The command required exactly `catalog_rows` rows. | The later rows stay zero. |
| The leader restarted after the helper had signed the abandonment of blocks, and then refused the helper's ledger as older than its audit. | It compared the checkpoint's last height, which jumps only in the following block. | It compares the next height, as for any block. |

**Tests.** `the_empty_list_of_a_void_round_is_never_lost`, `each_lost_shard_takes_its_newest_source_and_an_export_may_precede_a_growth` and the tester's three scripts.
