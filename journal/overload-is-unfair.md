# Overload was unfair

**Found** in the project's own records.

**How it showed.** On 23 machines single fetches took over two minutes while others were served.

**Cause.** A worker kept no record of whom it refused, so a retry competed with new requests on equal terms.

**Fix.** A worker remembers the first refusal of up to 65,536 devices. The wait since then gives one request a [priority](../docs/phone-network.md#overload), which
raises its limits. Nothing is reserved for a particular device, so one that never returns delays no other. The phone is unchanged.

**Tried, and removed.** Up to 3 s more backlog, for uploads too. At four times the capacity of a cluster on a busy machine, 60 of 3,000 phones then ended with their
response timeout, against none before. The backlog's estimate assumes at least 25 acks a second, and that cluster had 7. No session starts while uploads are refused, so their limit is fixed.

**Cost.** A first attempt can use only 7/8 of the memory for bodies, and a refused device's fetch can be admitted behind up to 5 s of backlog.

**Not shown.** The gain on real processes. Other jobs took most of the machine, and runs with and without the fix had similar failures and latencies.

**Open.** The priority holds only at the worker that refused the device. A phone retries among three workers, but that sample can change with more than three, and a
load balancer ignores it. `a_refused_device_has_priority_at_every_worker` is expected to fail.

**Tests.** `a_refused_device_is_admitted_before_later_ones` for the memory, and `a_refused_fetch_is_admitted_at_a_backlog_that_refuses_later_ones` for the backlog.
