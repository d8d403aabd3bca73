# A slow uplink was abandoned as a dead worker

**Found by** a tester that is a language model, on real processes.

**How it showed.** At a steady 20 kbit/s every attempt ended after 4.5 s.

**Cause.** The head and the first 12 KiB were one TLS record, so the worker could send nothing until all of it had arrived.

**Fix.** Records and frames have at most 4,000 bytes.

**Cost.** By arithmetic, about 1,200 more bytes in a session. The workers open four times as many records, which was not measured.

**Test.** `a_link_that_is_too_slow_for_the_early_bytes_is_not_abandoned`.
