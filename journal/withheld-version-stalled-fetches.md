# A version that the helper withheld stalled fetches

**Found by** a tester, a language model, on real processes. It was a regression of [workers-do-not-return-from-a-lost-version.md](workers-do-not-return-from-a-lost-version.md).

**How it showed.** An outage began between the helper's commit of version N+1 and the leader's next status. In three runs, 19, 31 and 28 of 80 new phones had no answer in 45 s, and neither had any of 20 participants.

**Cause.** The leader announced N+1, which the helper's workers had not been told to load. A batch uses the highest version that one of its fetches requires, and a failing batch held one of three slots for about 24 s.

**Fix.** The leader's workers load only committed versions. A helper's worker that is asked for an unannounced version calls `ConfirmVersion`, and its primary then distributes that version.
The leader also separates the fetches that require a version which the helper is not known to serve, and gives them their own slots.

**Cost.** RPC 3 has one more call. Just after a publication, a batch can take two scans.

**Limits.** While the helper has no primary, a fetch that requires N+1 fails, and only after the usual attempts at the helper's workers.
A leader's worker that restarts then loads only N+1, so 10 and 12 of 30 new phones had no answer in 20 s.
The confirmation is not durable, so the helper's status and models still omit N+1 until the outage ends.

**Test.** `the_helper_serves_a_version_that_the_leader_requests_in_an_outage` in `crates/duet-server/tests/simulation/pending_block.rs`. The separate slots have no test of their own.
In one run of the tester's script with cut links, all 100 fetches took under 1 s.
In one run that killed the helper's coordinators, the 80 new phones took under 1 s, but the 20 participants had no answer in 45 s. That part of the regression is open.
`a_helper_without_a_primary_serves_the_version_that_it_signed_last` is expected to fail.
