# The operators tell a phone that it has lost its history

**Problem.** Only the phone's state knew which rows it had sent. After a reinstall or a restored backup it counted itself twice, sent its rare rows again under the same
subject, and spent its differential-privacy budget again. A tester that is a language model moved a bias from 0.52 to 0.95 that way.

**Who can know.**

| Option | Verdict |
|---|---|
| The issuer counts the subject's sessions in a token claim | The first plan. The issuer sees tokens, not uploads: a lost response or a deferred session would look like lost history, and a phone would then withhold its ratings for good. It needs a token for each session from two issuers, and a token without the claim is as unsafe as before. |
| The app reports its count to the issuer | No false alarm, but it always lags by the last session, which is the one that a backup most often lacks. |
| The state detects a copy of itself, by its inode | It cannot see a reinstall. |
| The counts of the device limit | They last one epoch, and only in memory. |
| **Both operators remember each subject's last listed round** | Chosen. They already see the subject of every listed upload. It needs nothing from apps or issuers. |

**A round, not a count.** A count at the operators is too low after an upgrade or a lost disk, and is then wrong for good. The last round merges by a maximum, is unchanged by a replay, and is exact again
at the subject's next upload. The states of earlier releases already hold the round of their last ack. A count is kept beside it only as a lower bound on a phone's repeats, and a
differential-privacy budget is taken as spent.

**Both operators must agree.** A leader that could say "you have lost sessions" would empty every upload of a round but one, and read that one from the sum. So the phone needs the helper's signature, which names
the helper's token. The leader asks the helper only if its own table says so, which makes the usual query one call to one primary. An operator that hides a listing gets the earlier behavior, for phones that did lose their state.

**Where the table is.** By calculation, for 40 million subjects and 750 uploads a second:

| Option | Cost |
|---|---|
| In the ledger's state | 640 MB in every snapshot and checkpoint |
| A B-tree on disk | A random page for each upload, at least 3 MB/s, on the disk whose syncs delay every ack |
| **In each coordinator's memory, with a log** | 1.2 GB of memory (measured), and 15 KB/s of appends without a sync |

[A later design](durable-listings.md) replaces the next two paragraphs.

The log needs no sync, because the Raft log is replayed and the other coordinators have the same records. A coordinator merges their tables at its start and after a snapshot. Nothing copies a table between the operators, because the two must be
independent evidence.

Inserting 40 million random subjects took 124 s in a development build on a busy Intel Xeon, so a coordinator loads its log in the background. If it becomes the primary before that ends, sessions wait
for it. Asking another coordinator meanwhile would remove that wait, and is not built.

**What the phone withholds.** It cannot know which ratings it has sent, so it marks all that it has at that moment. If it has none, the mark waits for the first session that has any.

**Cost.** One more request in each session, between the fetch and the training. There it adds no new way to fail: an upload needs the same primary.

**Tests.** `tests/promises/phone_history.rs` on real processes, and `lost_history.rs` of the SDK.
