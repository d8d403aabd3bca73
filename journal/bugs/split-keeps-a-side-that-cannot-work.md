# A split can keep a side that is too small or has no disk space

**Found by** a tester that is a language model, on real processes. The bug is open.

**How it shows.** A side of two workers remained although one had a full disk, and no upload was acked until the repair. With `copy_count = 3`, two workers that could
not connect to the other three remained, and publications were 14 s apart. In both cases each side reached the other operator.

**Cause.** The detector cordons the most accused worker, whatever the disk space and `copy_count`. If a split has one direction, only the side that cannot connect accuses, so it remains.

**Why it is open.** No fix was tried. The detector sees single accusations, and each worker probes only a few others, so it does not know the sides when the first cordon chooses one.
Cordoning the accusers instead needs a probe of outbound links, because they pass the present one and would return.

**Tests.** `a_split_keeps_a_side_with_disk_space` and `a_split_in_one_direction_keeps_the_larger_side` are expected to fail.
