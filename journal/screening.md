# Screening uploads before their checks

## The problem

The primary applied the device limit to uploads that had already been checked, and hid the verdict from a deferred device. But a failed check takes one more pass
to confirm, so the response time still showed it ([finding 4](range-check-review.md)). One device could search for values that pass, and another could send them.

## Options

| Option | Result |
|---|---|
| Pad every deferral to a fixed time | Not built. The time of a pass depends on the load, which the device can raise, and other uploads of the segment show it too. |
| Ask the primary during the evaluation, and withhold only the leader's message | Not built. It adds no latency, but a deferred device and every retry still cost four copies, 251 KB of egress and two evaluations. |
| Ask the primary whether the device is deferred | Not enough. A device can have four requests at every worker before its first failure reaches a block. |
| Ask the primary for a permit (chosen) | The primary counts a device's checks in progress as if they had failed, until a block takes them or their segments expire. |

There is one call for each segment, which gateways batch like submissions. It reads the primary's memory and needs no quorum, because the block applies the limits again.
It adds one round trip within the leader to an ack. Behind a gateway it also adds half a batch interval on average, which is 33 ms with 33 workers.

The same answer says whether the upload is already listed. Such a retry needs no permit. It was at first acked by its ID, without being stored, relayed or evaluated, for an estimated 2% of the CPU time.
That was withdrawn. The acks were true, but the fault campaign recorded five of them while every disk of the helper's workers was failing, and no attempt inside an outage may be acked. Only storing the upload again
shows an outage that no primary has detected yet.

The permit of an upload that the helper could not open at first stayed for 30 s, because no receipt names such an upload. One seed in 173 showed its device blocked. The worker now returns it.

## What remains

Permits are only in the primary's memory, and one whose submission is refused ends after 30 s. So a device gets up to `max_device_failures` further verdicts for each
change of the primary, and for each 30 s in which checks complete and the ledger takes none of its uploads.
A permit also stops counting [when its upload expires](bugs/permits-of-expired-uploads-blocked-a-device.md), which gives as many for a check that outlasts a seal and its publication.
