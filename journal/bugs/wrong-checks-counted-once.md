# Wrong checks counted once in 30 s

**Found by** the seeded simulation.

**How it showed.** An operator's only evaluating worker had a stuck bit in its keys. Other workers outvoted each of its checks, and the
phones were told to retry. The worker stayed active, and a phone had no ack after 18.6 s.

**Cause.** One error in an accumulator or a key shows in several passes of a round, so a worker's wrong results for one version count once
in 30 s. Wrong checks counted in the same way, and without acks no new version reset that time.

**Fix.** A wrong check is an event of its own, and each one counts. A check decodes its keys anew, so it repeats no earlier error.

**Cost.** A worker's report has a new event. One flipped bit in a cached challenge now cordons its worker after two checks.

**Test.** `a_second_wrong_check_cordons_a_worker_although_wrong_passes_for_one_version_count_once` in `duet-control`.
