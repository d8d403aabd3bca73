# A primary whose links drop large packets keeps its leadership

**Found by** a tester that is a language model, on real processes.

**How it showed.** Packets above 1,400 bytes were dropped between one operator's primary and its two followers. No upload was acked and no round was published for the
35 to 45 s of the fault. No data was lost. When the same links dropped every packet, the longest gap between versions was 3.3 s.

**Cause.** Heartbeats use the control connection, and `AppendEntries` the bulk one. The small heartbeats arrive, so `resign_without_quorum` sees a quorum and no follower
campaigns, while no entry commits. Nothing watches whether the commit index advances.

**Still open.** No fix was tried. A primary could resign when an entry stays uncommitted, but that must not depose one whose entries are large, or whose followers have
slow disks. [A link between workers](mtu-black-hole-stops-publication.md) has the same symptom from another cause.

**Test.** `a_primary_whose_links_drop_large_packets_is_replaced`, which is expected to fail.
