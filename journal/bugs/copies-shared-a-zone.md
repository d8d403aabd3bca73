# Copies shared a zone

**Found by** a tester that is a language model.

**How it showed.** With zones a, a, b and b, a drain of one worker left about 30% of the files with both copies in zone a. With `copy_count
= 3` and three zones, a third of the files were in two. They were never moved.

**Cause.** The repair dropped busy workers before it looked at zones, a writer avoided only its own zone, and nothing examined the zones of
a file that had enough copies.

**Fix.** The repair chooses the best workers first, and waits for a slot on one of them. A writer avoids the zones of all earlier holders. A
file in too few zones gets a copy in another one that has space, and then loses its surplus copy.

**Cost.** A drain into one worker is only as fast as that worker. The first worker of a new zone receives a copy of every file that lacks a
zone, until it is full.

**Tests.** `a_drain_waits_for_the_worker_in_the_unused_zone`, `copies_in_one_zone_get_another_when_a_second_zone_has_space` and
`a_surplus_copy_is_deleted_in_the_zone_that_has_two` in `duet-control`.
