# A worker's threads and memory

The memory formula [had no term for threads](bugs/threads-exceeded-the-accepted-memory.md). At 1,000,000 rows under the ranking rule it gives 1,078 MiB. Saturated workers of 0.5.0 took:

| Threads | 1 | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|
| Peak anonymous resident MiB | 765 | 1,060 | 1,032 | 1,123 | 1,305 | 1,345 | 1,550 to 2,032 |

That is up to 17 MiB above the formula for each thread beyond two. The formula now counts 24.
A first attempt included four threads in the minimum, and an overloaded development build then took 1,084 MiB. It took 1,034 with two threads, and 1,558 of 1,750 with 32. Each figure is from one run on three cores.

**The range comes first, then the threads, then the phones.** If threads were subtracted from the memory that a worker reports, one of the documented size would exit on a machine with many cores.
Instead the worker replaces its pools whenever the open round's rule or geometry leaves room for another number of threads.

**Threads come before an unsliced further pass.** Reserving the memory of wide rows first gave 12 threads at 820 MiB and 2 at 830, for 200,000 rows. A worker now reports what its threads need, and the primary slices the pass unless wide rows fit beside that.

**The phones' budgets fit every rule that the worker could run.** To resize them at a change of rule, every worker would have to restart its components and load its tables at the same time.

**Costs.** A worker has fewer threads than cores if its memory is just above what some number of ranges needs under the current rule. Phones can get smaller budgets than in 0.5.0.
Neither effect on throughput was measured. No format changes.

**Limits.** The I/O threads are counted once, from the first rule and geometry. The kernels keep their pooled buffers when a change of rule lowers the threads.
The margin at the minimum is only 2 to 4%, and no run had a real cap or more than 1,000,000 rows.
