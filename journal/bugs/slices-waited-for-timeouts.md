# The slices of a widened pass waited for timeouts

**Found by** a tester that is a language model.

**How it showed.** Workers had the documented memory, and over a sixteenth of a round's rows exceeded their width. With 1 range at the leader and 3 at the helper, the round was published after 54 to 110 s,
and uploads were refused meanwhile. With equal ranges it took 13 s.

**Cause.** The primary learned that a slice had been read only from the builds of its shards. A build also needs the other operator's total, and each operator takes the shards in the order of its own ranges.
So each slice stayed for 15 s, or for 2 s if its shards were built. Each further slice also gathered requests again. Builds that awaited the other operator missed their leases, and their repetitions requested the same slices again.

**Fix.** A worker reports each total of a further pass that it has computed, which it keeps in any case. The next slice starts once every worker that requested a total of the last one has reported it.
No build is late while slices remain. The timeouts remain only for a worker whose caller has failed.

**Cost.** One more event for each shard of a further pass.

**Tests.** `a_slice_starts_as_soon_as_every_requested_total_of_the_last_is_computed` in `duet-control`, and both tests of `publication/slices.rs` in the seeded simulation. Their limit was 25 s, and is now 2 s.
