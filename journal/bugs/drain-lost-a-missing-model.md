# A drain of returning workers lost a retained model

**Found by** a tester that is a language model, on real processes.

**How it showed.** The two workers that held a model, which only their operator retained, were down for a few seconds. They returned, and were drained and erased
as documented. Both drains succeeded at once, and the model was gone.

**Cause.** While its holders were away the model was logged as missing. The scan examined only the blobs that the chain lists, which omits missing versions, and a drain
waits only for what the scan has found. The mark was cleared up to 5 s after the return, or later if the other operator was unreachable. Missing lists, their operator
updates, and the lists whose records await the backfill after an adoption were omitted in the same way.

**Fix.** The scan also examines every stored list, shard and part of an operator update that belongs to a published version or an agreed restore and is not garbage.
Repairs and drains therefore depend on neither the mark nor the backfill. The sweep of the archive starts at the oldest stored version, and a drain waits for a
complete sweep after its worker has registered.

**Cost.** A scan looks at each stored list and shard of its versions twice, which was not measured. The lists that a stale worker has kept among missing ones get `copy_count` copies.

**Tests.** `a_drain_moves_the_files_of_missing_versions` and `a_drain_moves_a_list_whose_record_awaits_the_backfill` in `crates/duet-control/tests/control/repair.rs`.
