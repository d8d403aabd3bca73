# Lookups waited for a primary that did not exist

**Found by** the seeded simulation, when another change shifted its draws.

**How it showed.** While the helper had no primary, new phones needed 4 s for a fetch in 3 of 20 seeds, against a limit of 3 s.

**Cause.** A helper's worker waited 1 s for its primary to announce a [withheld version](withheld-version-stalled-fetches.md), even without a primary. The worker that relays for its group then waited again.

**Fix.** Only a worker with a synchronized primary waits.

**Test.** `restarted_workers_of_the_leader_answer_fetches_while_the_helper_has_no_primary`.
