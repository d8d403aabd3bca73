# Tests of the commands and the promises had been weakened

**Found by** a language model that compared the tests with commit 5ba8064.

**How it showed.** Several tests had lost a requirement when the behavior around them changed.

| What was lost | Now |
|---|---|
| The RMSE limit of 1.005 after a forged hit in a cluster | `a_cluster_recovers_from_a_forged_hit_within_5_rounds` is an expected failure. The ratio is 1.047, because a plausible hit is not reversed. |
| That limit after a faulty upload, which was checked only in plaintext | `a_cluster_recovers_from_a_faulty_upload_within_5_rounds` runs a cluster. The ratio is 1.018 before the reversal, where more than 1.01 is required, and 1.001 at the end. The test of the upload with the forged hit requires more than 1.1, which was 1.2 before [predictions were calibrated](bugs/predictions-trusted-every-bias.md). |
| A signed epoch in `the_helper_signs_no_epochs_faster_than_its_own_clock` | The test waits for `EPOCH_DURATION`, during which a new primary refuses every advance. It then requires a signed epoch, and accepts only the refusal of an early one. |
| The retention of a recovered helper's lists | Both operators' workers must serve them. In the test of the copied records, the leader's list files are removed, so that the helper cannot copy them back. |
| `duet recover` at the only intact ledger | `recovery_is_refused_unless_the_other_operator_has_the_ledger` runs it, and the acked upload must survive. |
| A recovered leader whose workers keep their ledger records | `a_recovered_leader_refuses_a_ledger_that_lacks_the_acks_that_its_workers_have_recorded` covers it. |
| The default `max_sent_bytes` | The phones of `cli` and `promises` have it, with the exceptions below. |

**Cause of the failures with the default limit.** With the default in every test, the two tests of a worker's minimum memory failed with `unknown_version`, and no other test
failed because of it. They wait for a version by repeating a fetch. With their catalogs of 1 and 2 million rows a fetch has 51 and 57 kB, so the call ended after 10 and 9 attempts, as
documented. A fetch of the other `cli` tests has 9 kB.

**Exceptions.** These tests lift the limit.

- The two tests of the minimum memory.
- The tests in `old_ledgers.rs`, and those of the rolling restart, of each operator's recovery and of the unread log. One call must outlast a restart, during which an upload of
  149 kB can fail after it was sent whole. The default allows 4 such attempts, and up to 2 failed in one call.
- The tests in `false_responses.rs`. Their worker passes on no ack and serves no version record, so the sessions of several rounds would share one count.

**Not checked.** The restored assertions were not run against a product with the bugs that they guard against.
