# Overload is unfair

**Found** in the project's own records.

**How it showed.** On 23 machines single fetches took over two minutes while others were served.

**Cause.** A worker kept no record of whom it refused, so a retry competed with new requests on equal terms.

**Fix.** A worker remembers the first refusal of up to 65,536 devices. The wait since then gives one request a [priority](../../docs/reference/phone-network.md#overload), which
raises its limits. Nothing is reserved for a particular device, so one that never returns delays no other. The phone is unchanged.

**Tried, and removed.** Up to 3 s more backlog, for uploads too. At four times the capacity of a cluster on a busy machine, 60 of 3,000 phones then ended with their
response timeout, against none before. The backlog's estimate assumes at least 25 acks a second, and that cluster had 7. No session starts while uploads are refused, so their limit is fixed.

**Cost.** A first attempt can use only 7/8 of the memory for bodies, and a refused device's fetch can be admitted behind up to 5 s of backlog.

**On real processes**, 2,500 phones woke within 100 s, at 2,000,000 rows with one worker for each operator. The longest session took 110 s before the fix and 78 s with it, and the p99
83 s and 57 s. That is weak evidence: it is one pair of runs on a busy machine, and the second also had 13% more acks in its first 100 s. In two other pairs, other jobs left the clusters almost no
CPU for 100 s. There 74 and 782 phones failed before the fix, and 148 and 755 with it.

**At every worker.** That priority held only at the worker that refused the device, and a phone retries among several. A table shared through the primary would cost a call for
each refusal, when the cluster can least afford it. So the phone now carries the time in a ticket, under a key that the operator's workers share, and the table is gone.
The price is that a worker cannot tell a used ticket: a modified client keeps its priority for 20 minutes. It gains at most 2 s of backlog, within its four requests at a worker.

**Tests.** `a_refused_device_is_admitted_before_later_ones` for the memory, and `a_refused_device_has_priority_at_every_worker` for the backlog.
The change to tickets removed three tests of the table, which a review by a language model found. They now test tickets, and two of their cases are [expected failures](../../KNOWN_ISSUES.md#other-promises).
