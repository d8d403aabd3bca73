# A worker reads a slow body to its end before it refuses it

**Found by** a tester that is a language model, on real processes.

**How it shows.** A worker was cut off during uploads at 16 kbit/s. Their refusals came about 70 s later, and 4 of 4 sessions ended in `Unavailable`.

**Cause.** The worker tests its availability before and after a body, and not while it arrives.

**Fix.** The worker tests it every second, and refuses the body once an outage has lasted 10 s. Refusing at once would make every brief cordon or restart of the helper discard the slow uploads that outlast it.

**Test.** `a_slow_body_is_refused_once_its_worker_cannot_ack_it`.
