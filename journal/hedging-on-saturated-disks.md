# Hedged calls multiply the writes of saturated disks

**Found** in the project's own records.

**How it shows.** When all of an operator's disks are saturated, each late call is repeated to up to four workers.

**Cause.** A call is hedged whenever it is late, also when every worker is.

**Not fixed.** No fix has been tried.

**Test.** `hedged_calls_do_not_multiply_the_writes_of_saturated_disks` is expected to fail.
