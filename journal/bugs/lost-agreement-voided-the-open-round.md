# The loss of an agreement voided the open round

**Found by** a tester that is a language model, on real processes.

**How it showed.** Both operators restored backups that lacked only an agreed change of parameters. `duet confirm-ledger` was refused, and after `duet abandon` 0 of the 5 acked uploads
that both backups listed were applied. Release 0.5.0 applied all 5, and dropped the change without naming it.

**Cause.** [An earlier fix](agreed-change-vanished-in-a-recovery.md) made an agreement an acked block. Workers keep only the highest block of each term, so nothing showed that the lost blocks
had listed no upload, and the abandonment had to void every round that they could have filled. The agreement of a catalog update had the same effect, in 0.5.0 too.

**Fix.** Under rules 5, agreements are recorded under a reserved term ID, and a worker gets the latest one together with the latest block that changed a round. If a ledger lacks only an agreement,
and no worker knows a later version or a released total of its open round, the abandonment names the blocks in the next record and keeps every round. It covers only agreements, so a stopped worker that returns with
a later ack or seal still stops the ledger, as it does after a confirmation.

| Option | Verdict |
|---|---|
| Undo the earlier fix | An agreed restore would again vanish unnamed. |
| Keep the round whenever no worker has a release record | Lost blocks may have acked other uploads in it, and those records can be lost too. |
| A second set of blocks in the workers' record | The same evidence, but a new file format. |
| **A reserved term ID** | Chosen. The workers' file and the signed records keep their formats. |

**Cost.** 8 bytes in the state of rules 5, and one more block in the statuses.

**Limits.** The change itself is lost, and the administrators repeat it. An agreement that seals a round, as it does if the open round is empty, still counts as a seal. Agreements are compared by height alone:
if a ledger is confirmed while every worker that knows of one is stopped, a later agreement at a greater height hides that loss.

**Tests.** `backups_that_lack_only_an_agreed_change_keep_the_uploads_of_the_open_round` on real processes, and the ledger's `an_abandonment_of_only_an_agreement_names_it_and_keeps_the_open_round`,
`an_abandonment_of_only_an_agreement_does_not_cover_a_lost_upload` and `a_lost_agreement_voids_the_open_round_if_a_worker_knows_its_total_or_its_version`. The tester's script now finds 5 of 5 uploads applied.
