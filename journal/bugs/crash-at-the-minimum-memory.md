# Workers crashed at the minimum memory that they accepted

**Found by** two testers that are language models. Under `ulimit -v` or `ulimit -d` at the documented minimum, workers failed to allocate without any fault.

**Cause.** mimalloc maps 1 GiB at its first allocation, and both limits count all of it: a worker with 97 MiB of resident memory had a data segment of 1,158 MiB. They also
count every thread's stack. And the minimum assumed rows of 8 bits in every mode.

**Fix.** Under either limit the process uses only the C library's allocator, and the minimum includes the stacks and the code. With noise or `rule = "app_supplied"` it is
2,000 bytes a row, which is derived from every table, accumulator and cached total at 32 bits.

**Cost.** Such workers need more memory to start. Under these limits small allocations lose mimalloc's speed, which was not measured.

**Open.** With the built-in rule, the minimum has no room reserved for a further pass over the whole catalog at 32 bits.
`the_minimum_memory_covers_a_further_pass_over_the_whole_catalog` shows that by arithmetic; no such crash was reproduced.

**Tests.** `a_worker_runs_within_its_minimum_memory` and `a_worker_runs_within_its_minimum_address_space` take the limit from the worker's own refusal.
`wide_rows_raise_the_minimum` covers the modes.
