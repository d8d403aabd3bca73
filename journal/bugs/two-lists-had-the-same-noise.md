# Two lists of one round had the same noise

**Found by** a tester that is a language model, on real processes.

**How it showed.** In the differential-privacy mode, a second deployment was started with the keys, the parameters and the initial model of the first, so it had
the same ID. The two versions 1 differed only in the 196 or 197 rated rows of 4,000, although the noise had a deviation of 7,800.

**Cause.** The noise depended only on the operator's secret, the deployment ID, the round and the shard. It cancelled in the difference of any two totals with one
round number. A second list after the loss of every disk had the same effect.

**Fix.** The seed and the record's `noise_contributions` also cover the hash of the list. The first block under rules 3 stores the open round in the co-signed
state. Earlier rounds keep their noise, because a total of them may have been released. A replaced seal gives no further draw: a worker computes totals only for a
co-signed list, and only for the one in its release record.

**Cost.** The ledger's state under rules 3 has 8 more bytes, and a plan 41. If both ledgers return to a backup of 0.3.0 in which a released round is still open, and
the other release then seals exactly the same list, that list gets two draws. A new deployment with the same keys and parameters still has the same ID.

**Test.** `two_lists_of_one_round_have_different_noise`, `only_rounds_that_were_sealed_before_the_upgrade_keep_their_earlier_noise` and
`the_noise_seed_covers_the_list_unless_an_earlier_release_sealed_the_round`. The seeded simulation recomputes each version with the noise of its list.

A tester that is a language model reproduced the second draw after a return to a backup of 0.3.0: averaging cut the deviation from 7,840 to 5,540. The fix stays, because noise that cancels is worse.
`a_list_that_both_releases_seal_has_one_draw_of_noise` is expected to fail. It compares only the seeds. In 23 other upgrades, the models equaled those of 0.3.0.
