# A worker without outbound links was never cordoned

**Found by** a tester that is a language model, on real processes.

**How it showed.** A worker could connect to no other worker. `duet status` showed no problem, a drain counted it as healthy, and rounds took 9 to 12 s instead of 3 s.

**Cause.** A worker reported `peer_unreachable` only while a proxy worked. That it had no route at all was no evidence, because that is also how an outage of the other operator looks.

**Fix.** Each report says whether the other operator has answered within 1.5 s. Having no route is evidence while another worker reports such answers, and has done so
for 7 s, by when the pings of an outage have timed out. The cordon lasts until the worker has a route.

**Cost.** One more byte in a worker's report. The cordon starts up to 7 s later after an outage or a change of primary.

**Tests.** `a_single_worker_without_outbound_links_is_cordoned`. `nobody_is_cordoned_during_or_after_an_outage_between_the_operators` guards against false cordons.
