# The change of a coordinator's address stalls

**Found** by a tester that is a language model, on real processes.

**How it shows.** A restarted coordinator does not become ready while it and another one disagree about an address. The change completes if the restarts do not wait for `/readyz`.

**Cause.** A member is addressed only through each node's own list, and a restarted member must hear both peers.

**Not fixed.** No fix has been tried. Members could announce their own addresses, but the restart rule assumes that one process answers for each index, and an announced
address would admit a second one with a copy of its disk.

**Test.** `members_restart_with_the_future_address_of_another` is expected to fail.
