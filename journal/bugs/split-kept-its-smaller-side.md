# A split kept its smaller side

**Found by** the seeded simulation, in 1 of 2,000 seeds.

**How it showed.** Five workers were split into two and three, with `copy_count = 3`. The primary cordoned the larger side, and nothing was published for 28 s, when the checker stopped the run.

**Cause.** The most accused worker is cordoned first, which selects the side. If one worker of the larger side has reported nothing, both sides have two accusers, and the earliest accusation decided.

**Fix.** Among equally accused workers, the one that accuses the most others is cordoned first, and its own accusations wait for that evidence.

**Test.** `a_split_keeps_its_larger_side_although_one_of_its_workers_reports_nothing`.
