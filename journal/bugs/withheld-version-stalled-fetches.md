# A version that the helper withheld stalled fetches

**Found by** a tester, a language model, on real processes. It was a regression of [workers-do-not-return-from-a-lost-version.md](workers-do-not-return-from-a-lost-version.md).

**How it showed.** An outage began between the helper's commit of version N+1 and the leader's next status. In three runs, 19, 31 and 28 of 80 new phones had no answer in 45 s, and neither had any of 20 participants.

**Cause.** The leader announced N+1, which the helper's workers had not been told to load. A batch uses the highest version that one of its fetches requires, and a failing batch held one of three slots for about 24 s.

**Fix.** The leader's workers load only committed versions. A helper's worker that is asked for an unannounced version gets its co-signed record, its manifest and its block from one of them,
and reports the block with `ConfirmVersion`. If no primary announces the version within 1 s, the worker loads it from its own disk and from the memory of the leader's workers (`worker/fetch/finality.rs`).
The leader also separates the fetches that require a version which the helper is not known to serve, and gives them their own slots.

The first fix only called the primary. While the helper had none, 20 of 20 participants had no answer in 45 s. A leader's worker that restarted then had only N+1, so 10 and 12 of 30 new phones had none in 20 s.
Its confirmation was also [not recorded](relayed-confirmation-was-not-recorded.md).

**Cost.** RPC 3 has two more calls, and the other operator's workers may call `ReadServingShard`. Just after a publication, a batch can take two scans.
Without a primary, the first fetch of N+1 at each of the helper's workers waits 0.1 s and for the load, and up to one serving table for each group of workers crosses the link between the operators.

**Tests.** In `crates/duet-server/tests/simulation/pending_block.rs`: `the_helper_serves_a_version_that_the_leader_requests_in_an_outage`,
`a_helper_without_a_primary_serves_the_version_that_it_signed_last`, `restarted_workers_of_the_leader_answer_fetches_while_the_helper_has_no_primary`,
`phones_fetch_the_last_version_while_neither_operator_has_a_primary` and `fetches_that_wait_for_a_new_version_delay_no_other_fetch`.
In two runs of the tester's script that killed the helper's coordinators, all 20 participants had their rows, within 5 s and within 15 s, on an overloaded machine with a debug build.
In one run that also restarted a leader's worker, none of 86 fetches failed.
