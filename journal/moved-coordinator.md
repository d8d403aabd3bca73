# The change of a coordinator's address stalled

**Found by** a tester that is a language model, on real processes.

**How it showed.** A restarted coordinator did not become ready while it and another one disagreed about an address.

**Cause.** A member was addressed only through each node's own list, and a restarted member must hear both peers.

**Fix.** A starting process claims its index for its address, and the claims spread with the reports (`addresses.rs`). That alone would admit two processes with copies of one disk, so a
claim is also a fence:

- A report counts only if its sender holds its index and already knew the receiver's claim. So the peers of the restart rule, which meet every quorum, all know the claim.
- Each Raft request carries its sender's claims. A member refuses it, before and after handling it, if it knows a newer one. A quorum with the old process thus includes a member that refuses.
- A process claims no index for which another one answers, and a running member exits once it has been replaced. It can return only through the restart rule.

Giving a moved disk a new ID was rejected: a group that stops and moves as a whole would lose its quorum.

**Cost.** Each Raft request and report carries the addresses, and a start of all members takes one more round of reports, 200 ms. Claims are not stored, so the Unix time orders them if no running peer remembers the last.

**Not fixed.** If every address changes in one rolling restart, the first member to move knows no running peer. Stored addresses would help only a member that keeps its disk, and were not tried.
Workers and administrators learn no claims, so with the new list they miss a primary that is still at its old address.

**Test.** `members_restart_with_the_future_address_of_another` and the others in `tests/group/addresses.rs`. The fixture gave each member its own list of proxies, which claims would bypass. It now has one list, and blocks links
by source address. `all_addresses_change_in_one_rolling_restart` and `a_caller_finds_a_primary_at_an_address_that_it_does_not_list` are expected to fail.
