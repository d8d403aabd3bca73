# Two lists of one round had the same noise

**Found by** a tester that is a language model, on real processes.

**How it showed.** In the differential-privacy mode, a second deployment was started with the keys, the parameters and the initial model of the first, so it had
the same ID. The two versions 1 differed only in the 196 or 197 rated rows of 4,000, although the noise had a deviation of 7,800.

**Cause.** The noise depended only on the operator's secret, the deployment ID, the round and the shard. It cancelled in the difference of any two totals with one
round number. A second list after the loss of every disk had the same effect.

**Test.** `two_lists_of_one_round_have_different_noise` is expected to fail.
