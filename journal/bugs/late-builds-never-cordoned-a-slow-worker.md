# Late builds never cordoned a slow worker

In one seed, a worker behind a 2 Mbit/s link missed the lease of a build in five rounds and that of a load in two, but never that of a load in two consecutive rounds. It stayed active, owned a shard in every round, and a
publication took over 10 s.

Counting every late build toward a cordon would also cordon the other operator's owner of that shard, which waits for the slow worker's total, and was late in two consecutive rounds of the same run.
So a late build now counts as the first of the two delays, and only a late load or first pass as the second.
