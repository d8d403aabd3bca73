# Two restored ledgers forked the chain

**Found by** the project's own records. A tester that is a language model showed it on real processes.

**How it showed.** Both operators' coordinators were restored from backups. They signed new blocks without an error, 7 acked uploads were in no list, and
their segments were deleted 30 s later.

**Cause.** Two old ledgers agree with each other, and nothing else knew of the acks.

**Fix.** Workers record the block of an ack, and register with that record. A leader whose ledger lacks the block signs nothing, and adopts the helper's ledger if
that is high enough. If the helper's primary has not co-signed in its term either, the leader first waits for `copy_count` workers and 1.5 s.

The first version recorded a height. Reviewers that are language models found three gaps in it, and each was reproduced on real processes:

| Gap | Fix | Test |
|---|---|---|
| One disk held the only record of an ack until the primary's next sample, and a new primary's first sample recorded nothing. | `copy_count` workers record the block before the ack. The chain names its last block with an upload, a seal or a publication, so no primary has to remember it. | `copy_count_workers_record_an_ack_before_it_is_sent_and_a_new_primary_tells_the_others` |
| Only the leader's workers had the record, so the chain forked if those started late. | The primaries exchange the block, and the helper's workers record it too. | `the_helpers_workers_reveal_an_ack_that_no_running_worker_of_the_leader_has_recorded` |
| A fork that had passed the recorded height was never noticed. | Each block names a random ID of the primary's term, and the co-signed state lists the last such block of 256 terms. A fork lacks the record's block at any height. | `a_late_worker_stops_a_fork_that_has_passed_the_height_of_its_ack` |

**Cost.** An ack waits for one more synced write on `copy_count` workers, which concurrent acks share. A start of both operators takes 1.5 s longer. Every worker
rewrites a small file up to once a second, and at each publication.

**Test.** `two_restored_ledgers_sign_nothing_until_one_has_every_acked_block` in `crates/duet/tests/cli/old_ledgers.rs`.

## What remains

**A fork can begin while every worker with the record is down, at both operators.** The running nodes then hold exactly what they would hold if the ledger were
current and those workers had failed. Rounds must continue in that case, so the fork can only be noticed when such a worker returns. It is not noticed if
the fork has had acks in 256 terms by then.

**If no replica has the acked block, the deployment stops and keeps the segments.** `an_ack_outlasts_the_loss_of_every_replica_of_its_block` is expected to fail.
Each way to continue from the workers' files breaks another promise:

- *List the stored segments again.* A segment is stored before the ledger judges it, and is the same file whether its uploads were then acked or refused. The lost
  blocks also decided each upload's round. Listing all of them applies refused uploads, and can put an acked one in another round than its ack names. Having workers
  store the verdicts would settle that, but not the next two.
- *Seal the rounds again.* The lost blocks may have sealed a round whose totals were released. A second list that differs by one upload exposes that upload.
- *Continue from the backup's version.* The lost blocks may have published later versions, whose segments are deleted. Phones have seen those versions, and they
  cannot be computed again.

So a safe continuation needs the very state that was lost, which means every block since the backup, or a checkpoint and every block after it. A worker that held
those would be one more replica, and the same case would arise with its loss. Replaying only blocks that workers store for the open round would be safe, but
helps only if no round was published since the backup; it was not built.
