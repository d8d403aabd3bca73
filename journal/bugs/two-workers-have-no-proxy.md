# Two workers had no proxy

**Found by** the seeded simulation, when it cut the link between the only two workers of the helper.

**How it showed.** Nothing was acked or published until the link was repaired. Nothing was lost.
The progress checker exempted this link for a while. Two reviewers that are language models judged that weaker than the promise, so it was undone.

**Cause.** Only a third worker of the same operator carried calls around a broken link.

**Fix.** While no third worker is active, any coordinator of the same operator is the proxy (`coordinator/proxy.rs`). It wraps the request in a `ProxiedCall`, which the
target authorizes as a worker's. The proxied requests and responses share a `MemoryBudget` of 256 MiB, and a message that does not fit is refused at its first frame.
A payload below 4 KiB leaves the budget once it is decoded, and is bounded by the limit of calls on a connection.

On real processes under load, three faults of 22 s on this link (a cut, a cut in one direction, and the loss of large packets) left at most 3.9 s between publications.

**Cost.** Two new RPC methods. During the fault one coordinator, which may be the primary, carries a copy of every upload. A coordinator's certificate can now call its own
operator's workers with a worker's rights, and so read their blobs and sums. Calls to the only other worker fail up to 8 s later if it is silent, usually 0.8 s.

**Test.** `rounds_are_published_with_a_broken_link_between_an_operators_only_two_workers`, `coordinators_carry_the_calls_between_two_workers_without_a_link`,
`a_call_through_a_coordinator_has_only_the_rights_of_a_worker`, `requests_count_against_a_memory_budget_until_they_are_dropped` and its counterpart for responses.
