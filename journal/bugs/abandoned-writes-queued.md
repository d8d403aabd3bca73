# Abandoned writes queued on saturated disks

**Found by** a tester that is a language model.

**How it showed.** 600 phones started at once on disks that were capped at 20 Mbit/s. No upload was acked for 67 to 145 s, and the disks' queues reached 110 s.

**Cause.** A write cannot be cancelled, and every write started at once. When its caller gave up, the caller's admission slot was free again, so abandoned
writes counted against no limit. Shards and lists waited behind them.

**Fix.** A worker writes at most 16 MiB of segments at once. Further segments wait where their callers can cancel them, and other files do not wait there.
[Hedged calls](hedging-on-saturated-disks.md) added to the writes, and have a separate fix.

**Cost.** By arithmetic, a disk whose writes take 50 ms stores at most 320 MiB of segments a second.

**Test.** `a_burst_of_segments_on_a_capped_disk_delays_neither_a_list_nor_later_segments_for_long` in `duet-server`.
