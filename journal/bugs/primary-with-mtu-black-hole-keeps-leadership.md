# A primary whose links drop large packets keeps its leadership

**Found by** a tester that is a language model, on real processes.

**How it showed.** Packets above 1,400 bytes were dropped between one operator's primary and its two followers. No upload was acked and no round was published for the
35 to 45 s of the fault. No data was lost. When the same links dropped every packet, the longest gap between versions was 3.3 s.

**Cause.** Heartbeats use the control connection, and `AppendEntries` the bulk one. The small heartbeats arrive, so `resign_without_quorum` sees a quorum and no follower
campaigns, while no entry commits. Nothing watches whether the commit index advances.

**Fix.** Heartbeats to a member that has confirmed no entries for 500 ms are padded to a packet of full size. Such a link then fails like
one that is cut. A slow disk or a large entry only causes padding, where a resignation after a late commit would have deposed a healthy primary.

**Cost.** 9 KB for each such message.

**Test.** `a_primary_whose_links_drop_large_packets_is_replaced`. Its fault had passed control calls of any size, which no link with a wrong MTU does. It now also drops those above 1,400 bytes.
A tester that is a language model judged that change justified: the fixed code still fails under the old fault, and the new test fails without the padding.
It passed without padded votes, which were therefore removed. With them, the gap between versions on real processes fell from the fault's 25 s to 3.2 s.
