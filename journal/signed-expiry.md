# The helper signs an upload's expiry

**Problem.** A phone records an upload in its history when it seals it, because a rejection is unsigned: an operator could apply the upload, deny it, and collect the
same rare rows again. So a phone that retried `max_staleness` rounds late, 8 minutes at 29 s a round, never counted itself in those rows and never sent its rare
ratings. Plain use reached it, and so did every upload in flight during a co-signed change. An expected failure showed a row that kept 4 of its 12 raters for good.

**Decision.** The helper signs "this upload is in no round and can enter none", for the deployment, the device key, the upload ID and the base version. The phone keeps
the roles that an upload replaced, and puts them back only on that signature. The helper signs on a synchronized ledger, and only from final, published versions: the
whole window is published, or a later change is. A seal is not enough, because the helper commits each block first and that block can be voided.

The first version relayed the signature unchecked. A reviewer that is a language model showed that the helper alone could then reject a retry of a listed upload, sign its expiry, and collect the rows again.
The leader now makes the same check on its own ledger first (`the_leader_relays_no_false_expiry`).

| Option | Verdict |
|---|---|
| The signature inside the `expired` problem | No extra request. But the ledger says `expired` at the seal, before the signature can exist, so the phone would resend a whole upload to ask again. It also misses every other rejection. |
| **A query of its own, of 57 bytes** | Chosen. The upload path is unchanged, and it serves any upload without an ack: a failed range check, an expired HPKE key, an outcome that was unavailable for a day. |
| Keep the outbox until the signature exists | After a failed range check that is `max_staleness` rounds, in which the phone would run no session, and a round may need it. |
| Sign a failed range check at once | Another copy of the upload can pass at other workers until its window ends, so only the end of the window is proof. |
| Keep a copy of the whole earlier history | Exact, but it doubles the state, and is useless after one later session. |
| **Keep only the replaced roles** | Chosen. A row's last version and activity come from the fetch, which did happen, so they stay. A role that a later session has changed stays too, which can lose a count but never sends a row twice. |

The session count, which is also the differential-privacy budget, goes back only if no later session has run.

**Outboxes of earlier releases.** 0.2.2 recorded an update at its ack, so its undo is exact. 0.3.0 and 0.4.0 overwrote the roles. A first guess was to undo every row whose role names the
upload's base version. That is wrong: an earlier upload of the same version, which an operator applied and denied, leaves the same role. Only a row that was new in the outbox's session is safe.
That covers a whole first session, and loses at most the one older rare row of a later session.

**An outcome that stays unavailable.** The day after which the outbox is dropped starts at the first failure past the window, not at the seal. Otherwise one failed call of a phone that
had been off for a week would drop it. From that failure on the phone sends only the query.

**Tests.** `tests/promises/phone_history.rs` on real processes, and `expiry.rs` and `releases.rs` of the SDK.
