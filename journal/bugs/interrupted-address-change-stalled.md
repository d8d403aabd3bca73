# An interrupted change of every address stalled

**Found by** a tester that is a language model, on real processes, in 2 of 2 runs.

**How it showed.** Two of three coordinators had moved when the operator changed every address again. The third one was restarted first, and did not become ready.

**Cause.** Its new list named no running peer. It had stored its peers' addresses only at its previous start, before they moved.

**Not fixed.** The stored addresses [are removed](stored-addresses-joined-separate-groups.md), so this is a case of the open bug that [every address cannot change in one rolling restart](moved-coordinator.md#every-address-changes).
The same steps work if one coordinator keeps its address.

**Test.** `all_addresses_change_in_one_rolling_restart` is expected to fail. `interrupted_change_continues_with_a_third_list` keeps one address, and passes with and without the stored addresses.
