# The runs of release 0.5.0 on separate machines

## The questions

- **30,000,000 rows.** Does a run with a dead disk, three power losses and a failover pass `duet check`, and what are the latencies below capacity? One machine cannot hold two operators with five ranges and roles.
- **1,000 machines.** Do the primary, the gateways and the sums keep up with over 400 workers for each operator? One machine has neither the memory for them nor their network cost.
- **A tenth of that size, first.** How many sessions in progress and how many load machines saturate one-core workers? The large run can be afforded once, and both depend on the network's cost.
- **The reference fleet.** How much faster than 0.4.0 is the release on the same machines? On 32 cores 0.4.0 leaves no core idle, so one machine cannot show that ratio.
