# Fault tests had been weakened after they failed

**Found by** a language model that read the project's history.

**How it showed.** Several tests had lost a requirement or a part of their load, each time after a failure.

| What was lost | Now | Evidence |
|---|---|---|
| The Poisson arrivals of `failing-disks`, `hung-disks` and `slow-workers` | Restored. | Each passed 9 or more runs on a busy machine, 3 or more of them with two clusters on two cores. |
| The cordon in `slow-workers` | `a_worker_that_hardly_runs_is_cordoned_as_stalled` requires it under virtual time. | In 1 of 6 real runs a slow worker timed out instead, which the promises allow. |
| Goodput under overload | `goodput_holds_with_five_times_as_many_phones` requires it under virtual time, where slow passes are the bottleneck and cores are not. | In 6 seeds, 100 uploads took 38 to 48 s with 30 phones, and 38 to 44 s with 150. |
| The same flip at both builders | [In the campaign again](bugs/same-flip-in-both-builders.md). | It passed 2 of 2 runs. |
| The progress limits of 10 s and 15 s | Exact again, except in runs with passes of 3 s, which need the time of their passes. | In 1,200 seeds the longest waits were 7.7 s and 13.3 s, apart from the stall below. With passes of 3 s they were 18.6 s and 19.0 s. |
| Memory errors at both operators at once | Drawn. | 92 of those seeds had them, and 142 of 300 more that were forced to draw memory errors. None failed. |
| A deletion that rests on lost copies | The storage checker counts a destroyed copy only if it was intact at a verification. | 616 of those seeds deleted a surplus copy. `a_lost_copy_does_not_justify_a_deletion` tests the checker. |
| The fault campaign and more seeds in CI | `.ci/run` runs every scenario on the release build, and 2,000 seeds. | |

**Review.** A language model that wrote none of these changes found three gaps in the checkers, which are closed. A verification now serves one deletion and ends when a later one
finds the copy lost. A deletion must keep the spread over zones. A marker of damage beside an intact copy counts as garbage.

A second review by a language model found two more, which are closed too. With both changes, seeds 0 to 1,199 passed, and 631 of them deleted a surplus copy.

- A verification of any age, for any requester, excused a deletion after the verified copy was lost. The checker now records the time and the requester, also behind a proxy,
  and counts the verification only if that requester starts its deletion within `attempt_timeout`. The workers bound their calls by that timeout, but not a pause or a wait for the
  file's lock after them. No seed failed for that reason. `an_expired_verification_does_not_justify_a_deletion`, `another_workers_verification_does_not_justify_a_deletion` and
  `a_proxied_verification_does_not_justify_the_proxys_deletion` test the checker.
- Any worker could end a run with the marker of a corrupt copy of a needed file. Now only a worker that is cordoned for wrong results can, as
  `only_a_cordoned_worker_may_keep_a_damage_marker` tests.

**Not reproduced.** One run had cordoned only one of two workers with wrong noise. In `a_worker_of_each_operator_with_wrong_noise_is_cordoned` both are cordoned within
2 rounds, in each of 6 seeds. The cause in that run is unknown.

**Changed with the product.** The checker of answers accepts `Expired` for an upload whose version precedes a change, which [protects its rows](bugs/upload-from-before-a-change.md).
The check for garbage exempts `ledger-record-v1`, which every worker keeps.

**Not restored.** `duet simulate` and [some tests](weakened-command-tests.md) lift the SDK's `max_sent_bytes`, because they wait for a verdict however long a fault lasts.
The limit has [its own tests](bugs/refused-uploads-were-resent-whole.md).

**Still open.** No fix was tried for these.

- One of the 1,200 seeds cut the link between an operator's only two workers, and publication stopped, because no third worker can be the proxy.
  `rounds_are_published_with_a_broken_link_between_an_operators_only_two_workers` shows it. See [two-workers-have-no-proxy.md](bugs/two-workers-have-no-proxy.md).
- The progress checker counts a worker that is cordoned for wrong results as faulty for the rest of the run. `uploads_are_acked_if_copy_count_needs_a_worker_that_was_wrong` is
  the case that needed this, which is [fixed](bugs/cordon-ignored-full-disks.md). The checker still has the exception.

**Cost.** A fixed arrival rate can overload a machine that is much slower than those runs had.
