# Deletions of surplus copies kept a drain waiting

**Found by** a tester that is a language model, by reading the code. It was shown only on the scheduler, without processes.

**How it showed.** With 6,200 retained lists, a drain did not end while surplus copies of segments were deleted.

**Cause.** A drain ends once every window of old versions is verified. The loss of any copy made all windows unverified, more often than one sweep takes.

**Fix.** A lost list or shard invalidates only its own window, and a lost segment none.

**Test.** `a_drain_ends_while_surplus_copies_of_segments_are_deleted`.
