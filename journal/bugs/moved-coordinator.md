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

**Test.** `members_restart_with_the_future_address_of_another` and the others in `tests/group/addresses.rs`. The fixture gave each member its own list of proxies, which claims would bypass. It now has one list, and blocks links
by source address.

## Every address changes

**Cause.** If every address changes in one rolling restart, the first member to move knows no running peer, and no peer knows its address.

**Not fixed.** Each member stored its peers' addresses in a file, and a starting member asked silent peers there too. That made the change work for members that keep their disks, but it
[let copies of the disks take over the original group](stored-addresses-joined-separate-groups.md), which is worse, so it was undone. An operator keeps one address in each change, or stops all coordinators first.

**Test.** `all_addresses_change_in_one_rolling_restart` is expected to fail.

## A caller does not list the primary

**Cause.** Workers and administrators asked only the addresses in their list, so with the new list they missed a primary that was still at its old address.

**Fix.** A coordinator that is not the primary is asked for its status. If that names an unlisted primary, the caller asks there, and uses the address once that process confirms it (`primary.rs`).

**Cost.** Such a search takes 1 s. During an election, each probe is followed by a request for the status.

**Not fixed.** The other operator may not read the status, so its coordinators still find only a primary that their deployment file lists.

**Test.** `a_caller_finds_a_primary_at_an_address_that_it_does_not_list`. `the_other_operator_finds_a_primary_at_an_address_that_it_does_not_list` is expected to fail.
