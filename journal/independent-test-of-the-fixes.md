# An independent test of the fixes of 0.5.0

The tester is a language model that wrote none of these changes. It ran real processes of development builds on 4 CPUs of a loaded
machine, so no time here is a measurement. No run lost an acked upload, applied one twice, listed a hostile one or rejected an honest one.

## What ran

**The range check under random faults.** `duet simulate --record`, with truncated, one-sided, malformed, duplicate and late uploads and lost
acks. Both the simulator's checks and `checks/verify_record.py` passed each run. The device limit refused 488 to 618 attempts in each.

| Rule, rows | Faults | Rounds | Acked | Hostile, none listed | Other |
|---|---|---|---|---|---|
| Rating, 3,000 | 34 kills, pauses, partitions and power losses | 59 | 4,720 | 941 | |
| Ranking, 3,000 | 38 of the same | 64 | 5,120 | 1,001 | |
| Rating, 40,000 | 10, drawn from kills, pauses, wipes, restores and corruptions | 17 | 5,100 | 621 | 63 forged uploads, 16 reversals |

**The upgrade.** Release 0.4.0 wrote a directory with 20 published uploads, 20 acked ones in the open round, a pending approval and unequal
retention, and was killed. The leader was upgraded first, and its status named the helper's RPC version. New phones then joined the open round.
Every version was recomputed from the plaintext updates, in five complete runs of 59 or 63 uploads.

- In three runs every round was exact. One of them changed to the ranking rule while the old uploads were in the open round.
- In two, 0.4.0 had acked hostile uploads, and the guard reversed rows. In the run that examined them, they were exactly those uploads' 294 rows, and all other rows were exact.
- The approval ended, the retention became the larger of each pair, and the old SDK got `unsupported_version`.

**A phone's history.** Under each rule, a rating was counted exactly once after each of these: a retry 18 rounds late across a restart of all
coordinators; the same after a lost ack; a restored backup with an expired outbox; a change of parameters, also with the helper's workers
down; a reinstall, also after a kill of every node and after a wiped coordinator; and a deferral by the device limit that outlasted `max_staleness`.
The limit survived a restart of the leader's coordinators. A restore kept the count under the rating rule, and printed its loss under the ranking rule.

**Approvals.** At each operator, one survived a restart of each coordinator in turn, and ended with a restart of all. No restore of all
of that operator's nodes revived a withdrawn one, and neither did a helper's coordinator that was paused during the withdrawal. Two restored ledgers waited for `duet confirm-ledger`.

**Retention.** It was lowered and raised while a worker of each operator was stopped. Both operators then listed and stored the same models, and the
returning workers deleted theirs. Values that are too low or do not fit were refused, and 2^64 - 1 worked.

Not run: the bindings, the differential-privacy mode, a phone with a real outbox of 0.4.0, and the release of a round after a day.

## What was found

| Finding | Cause | Now |
|---|---|---|
| A healthy cluster with small rounds said that files "are on no running worker" in 122 of 446 statuses. | The count included the list of a round that was just sealed, and segments whose reports were on their way. | 0 of 476. `a_new_segment_and_the_list_of_a_sealed_round_are_not_unavailable` |
| An operator whose workers were all dead said that "the other operator's workers cannot connect", for the 35 s that it was watched. | That consequence preceded its cause once the ledgers were synchronized. | `an_operator_that_has_lost_every_worker_does_not_name_the_other_as_the_cause` |
| `docs/design/privacy.md` said that a phone does not send its rare rows again after a change. | The text preceded the signed expiry. | Corrected |
| A session that started at once after a command had printed "it is published" failed with `expired`, four times. | The workers still served the preceding version. | Unchanged. The next session sends the rows. |

A wrong guess: the first script gave each phone 30 ratings and expected 30 counts. Its control failed too, because a session sends one rare row.

## The tests that were replaced

The tester read the changes to the tests of retention, witnesses, changes, training, the status and the seeded simulation, and to the record's checkers.

- **One was weaker than its name.** The deletion of a one-sided upload was to take 30 s "outside an outage", but the test subtracted 10 s from its
  result, and the expected failure for an outage was gone although that behavior is unchanged. The test now states 40 s with a change of primary and 30 s without,
  and the expected failure is back, as a limit in `docs/design/promises.md`.
- The tests of reconstruction that enable `--share-damaged-copies` keep their limits, but no longer describe the default. The random seeds run without the option.
- Only the tests of a phone's history and a third of the seeds turn the limit on listings off. Other tests and seeds keep or lower it.
- The tests of eviction and of witnesses went with their code. Their promises have tests as strict: no retained version depends on one operator's disks, and no restore
  revives an approval. An approval no longer outlasts the loss of its coordinators, which is a deliberate change.
