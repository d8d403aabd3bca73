# A cordon and a full disk stopped all uploads

**Found by** the seeded simulation.

**How it showed.** Of three workers, one was cordoned for an hour for a memory error that had ended, and one was full. No upload was acked.

**Cause.** The primary kept `copy_count` workers active, but counted full ones.

**Fix.** It also defers a cordon if that gives `copy_count` active workers with space. The worker must pass its probes and have no evidence of a fault of its disk,
links or process, because a hung disk would delay the publication that frees space. The cordon is enforced again as soon as enough others have space.
No result depends on a cordon: the [checks of every total and shard](../../docs/design/totals.md) apply to all workers.

**Cost.** A worker that is still wrong causes further passes while it is needed, as it already did when another worker was down. Its memory errors can also
show rows of an upload, which is a [known issue](../../KNOWN_ISSUES.md).

**Tests.** `uploads_are_acked_if_copy_count_needs_a_worker_that_was_wrong` and `models_are_exact_while_copy_count_needs_a_worker_that_is_still_wrong`.
