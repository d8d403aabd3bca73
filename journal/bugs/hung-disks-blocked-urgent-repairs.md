# Restores that waited for hung disks stopped publication

**Found by** a tester that is a language model, on real processes.

**How it showed.** Two of the leader's four worker disks hung, and the leader retained more models than the helper. No version was published for 70 to 93 s at a time.
With equal retention, a sealed round waited about 18 s after the helper's return if the disks hung during its outage.

**Cause.** All restores of a worker shared four permits. One whose blob was only on the hung disks held its permit for 23 s: 4 s for each cordoned holder, and 15 s for
their damaged copies. The restore of a sealed round's list, which publication needs, queued behind up to 64 of them.

**Fix.** Each source has its own four permits: this operator's nodes that are not cordoned, the other operator, and cordoned workers or damaged copies. Separate permits
for urgent restores would not suffice, because those also fail during an outage. A restore that waits for the third source keeps asking the first two, so it ends, and frees
its slot at the scheduler, soon after the outage. In one run of each of the tester's scripts, the longest gap between versions was 5.4 s with unequal retention, and the longest
publication delay was 8.4 s with the outage, against 1.8 s with the two workers stopped. The cause of that remainder was not measured. By the code, a build whose read from
the other operator has failed waits 4 s for each cordoned holder before it asks again.

**Cost.** A worker can hold the blobs of 12 restores in memory, which was 4. A restore that has only the third source left repeats its calls to the primary and to the other
operator every 1.5 s. Restores from the other operator still queue behind those for which that operator waits for its own hung disks.

**Tests.** `failing_restores_from_hung_disks_delay_no_round` and `restores_that_start_in_an_outage_delay_no_round_after_it`. Without the fix they measure 38 s and 20 s.
