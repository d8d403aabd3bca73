# `duet plan` rounded the memory down

**Found by** a tester that is a language model, on real processes.

**How it showed.** At 150,000 rows it printed "at least 0.5 GiB", and workers with that much exited and asked for 543 MiB.

**Cause.** The figure was rounded to the nearest tenth.

**Fix.** The memory and the disk are rounded up.

**Test.** `the_printed_memory_is_never_below_the_required_one`.
