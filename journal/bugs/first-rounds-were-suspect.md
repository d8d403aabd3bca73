# The guard reported honest rows after the first round

**Found** in runs on separate machines under the ranking rule: 19 of 2,000,000 rows, and 2 of 30,000,000.

**Cause.** A row's recent volume starts at zero, so 17 contributions in the first round were a surge. It was reported if the next round had under a quarter of them. A row with a steady mean of 9 does that about once in 5,000 deployments,
and a large catalog has 100,000 such rows. The rule does not matter. No row could be reversed: a surge never is, and an honest sum is at most its activity lane times the limits.

These are the expected reports for Poisson counts, computed for 2,000,000 rows, a Zipf exponent of 0.85 and 35,000,000 contributions a round:

| Surge in round | 0 | 1 | 2 | 3 | 7 |
|---|---|---|---|---|---|
| Before | 340 | 0.26 | 0.001 | 0.00005 | 0.000001 |
| If it must exceed the next round by a margin of 4.5 | 0.00001 | Less | Less | Not applied | Not applied |

**Fix.** That margin applies in the first three rounds, and again after the round size has more than doubled. The marks that protect the phones' noise are unchanged.

Real runs reported fewer, probably because simulated phones return with the same rows. A local cluster with 40,000 equally popular rows of 12 contributions a round reported 4 rows before the fix, and none after it.

**What failed.** The first fix also required every later surge to exceed the next round by the usual margin. `a_hit_of_one_round_is_reported_with_the_version_before_it` then missed one of its forged rows.

**Tests.** `steady_traffic_is_not_reported_in_the_first_large_round`, `a_surge_is_reported_from_17_contributions_and_in_the_first_three_rounds_from_31` and `no_sum_of_rows_within_the_limits_is_reversed`.
