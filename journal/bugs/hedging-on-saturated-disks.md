# Hedged calls multiplied the writes of saturated disks

**Found** in the project's own records.

**How it showed.** When all of an operator's disks were saturated, each late call was repeated to up to four workers.

**Cause.** A call was hedged whenever it was late, also when every worker was.

**Fix.** A late attempt is repeated only once it has lasted twice as long as the last attempt of its method that succeeded or timed out. One timely answer from any worker thus restores
the usual delay, and so do 15 s without an attempt. That alone left 150 relays for 100 segments, because the first slow answer takes seconds. So a call that is late at all of its
candidates counts as such an attempt too.

**Cost.** If a slow call is followed by one to a worker that has just hung, that one is repeated later.

**Test.** `hedged_calls_do_not_multiply_the_writes_of_saturated_disks` counted 379 relays for 100 segments before the fix and 122 with it, and 112 to 116 with five other seeds.
Saturated disks were not tried on real processes.
