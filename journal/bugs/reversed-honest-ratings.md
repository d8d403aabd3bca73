# The guard reversed honest ratings

**Found by** testers that are language models, and in the project's own records, which had 850 failed rows under churn.

**How it showed.** With default settings and honest phones, the guard cancelled acked ratings for good: 1,280 of the 1,907 ratings of a hit whose
traffic decayed, about 1,400 after a push notification, over 65,000 when each round held one region's phones, and 30,448 on polarized ratings. At a
noise multiplier of 0.01 it reversed the operators' own noise.

**Cause.** It reversed a change that was unlike the row's history and its next round, and honest traffic can have any shape. Its hard limits were not
sound either. They assumed that an upload was trained on the latest version, and they used the deviation of the noise before the sampler rounds it up.

**Fix.** Only `guard/limits.rs` reverses, and only the round that fails. Each limit follows from the rule's clipping, and from a sub-Gaussian tail bound on the noise. The
row's own terms are bounded by their largest norms in the versions that an upload can have been trained on. That takes 4 bytes a row, where subtracting the embedding as before
would need each of those versions. The tests of history now raise an alert. The clusters of rows, and the correction for new phones, are deleted.

The state has format version 2. Version 1 is read: its marks stay and its suspects are dropped. A reversal that a published version names is still applied.

**Cost.** A plausible forgery is no longer reversed, and neither is a faulty upload whose values a row's honest contributions could add up to.
Five rounds after an upload in round 10 of MovieLens 100K, a forged hit leaves 29.69% more test RMSE and 128 units in each lane leave 14.33%, where the former guard left at most 0.01%.
Expected failures in the training tests show both. The state grows from 2 to 6 bytes a row.

**Tests.** `no_honest_sum_is_reversed` runs real phones with arbitrary ratings, cohorts, staleness, imports, restores, parameters and noise.
`a_decaying_hit_and_regional_cohorts_are_kept` and `a_spike_is_reported_and_kept` have the first cases.
