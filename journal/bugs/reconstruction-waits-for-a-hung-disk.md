# A reconstruction waits for a hung disk, and stops publication

**Found by** a tester that is a language model, on real processes.

**How it showed.** Every copy of the latest model and of the segments, about 125 files, had one flipped bit, and one disk hung at each operator. Three more versions took 46 to 107 s,
against 10 s without hung disks. With one hung disk they took 22 to 29 s. Every model was correct.

**Cause.** By the code, a restore waits 4 s for its read from the cordoned holder, and then 15 s in `collect_damaged_copies`, which awaits every holder even if the other copies
suffice. It holds one of the worker's four permits for that source meanwhile.

**Fix.** A worker with a hung disk [fails both reads](hung-restores-block-drains.md).

**Test.** `a_reconstruction_does_not_wait_for_a_cordoned_worker`. Without the fix, three new versions take more than the 120 s that it observes.
