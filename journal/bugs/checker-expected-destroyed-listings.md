# The simulation expected listings of which every copy was destroyed

**Found by** seed 1082 of the seeded simulation.

**How it showed.** A coordinator had no listing for an upload of round 2.

**Cause.** The run erased all of the helper's coordinators. 3.5 s after they had adopted the leader's checkpoint, and while they were throttled and changed their primary, it erased all of the leader's.
The helper had not yet copied the listings, so none was left. Both operators logged that and continued, as they should. The rule that allows the second fault looks only at the ledger's height.
That is read from the trace at `3e5d8d3f`, and nobody else has confirmed it.

**Not fixed.** An exemption in the checker was written and withdrawn. A language model showed that it also excused listings on a stopped coordinator's disk, or in a backup. A sound one must read every disk after the second loss.
The checker and the faults are unchanged. The seed passes only because [another fix](inherited-build-had-no-lease.md) changed its course before that fault, so a later change can bring this failure back under any seed.
