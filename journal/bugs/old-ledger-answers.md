# A ledger that had not caught up answered

**Found by** testers that are language models.

**How it showed.** After a restore or a recovery, `/v2/versions/latest` went from 12 back to 3, an acked upload got the final `lists_deleted`, and
`duet parameters` and `duet seal` reported a success that had not happened. `duet drain` moved no file that was newer than the backup, which lost 7
acked uploads. Conversely, `duet model list` and `duet model export` failed after an election during an outage.

**Cause.** Five handlers each tested whether the primary had co-signed a block in its term. The other handlers, the scheduler and the workers did not.
And a record that awaited its backfill counted as deleted.

**Fix.** A primary's call passes one gate unless its route says otherwise. The scheduler and the workers get the same flag, which is false by default:
without it nothing is deleted, no drain ends and no version is called the latest. Commands read a status that has it. A missing record is a retryable
error until the other operator has been asked for it. A list of models and an export need no gate, and say that later versions may exist.

**Cost.** After an election during an outage, a drain does not end, and `/v2/versions/latest` answers 503, until the other operator returns. Each
answer that a version is absent takes one round of Raft heartbeats.

**Tests.** `a_restored_ledger_makes_no_claim_and_ends_no_drain_until_it_has_caught_up` and
`a_new_primary_exports_without_the_other_operator_but_seals_nothing` in `crates/duet/tests/cli/old_ledgers.rs`.
`a_recovered_operator_keeps_the_old_lists_whose_records_it_lacks` and `a_recovered_operator_copies_the_records_that_its_checkpoint_omits` cover the backfill.
