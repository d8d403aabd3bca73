# A voidable version blocked a drain

**Found by** a tester, a language model, on real processes. It was a regression of [workers-do-not-return-from-a-lost-version.md](workers-do-not-return-from-a-lost-version.md).

**How it showed.** An outage began between the helper's commit of version N+1 and the leader's next status. `duet drain` at the helper did not return during the outage.

**Cause.** A scan counted as unsynchronized while N+1 was voidable, because the chain no longer named the segments of round N. For the same reason, those segments were kept but not repaired.

**Fix.** While a publication is voidable, every segment with an intact copy counts as required. It is repaired and drained like any other blob, so a drain can end. Deletion still waits.

**Cost.** Segments that no round lists are copied too in that state.

**Tests.** `a_drain_ends_while_a_publication_is_voidable` and `the_segments_of_a_voidable_version_are_repaired` in `crates/duet-server/tests/simulation/pending_block.rs`.
In one run of the tester's script with cut links, the drain returned in 2.7 s.
