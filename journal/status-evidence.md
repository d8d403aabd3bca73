# What the status can know about phones

**Problem.** Testers, which are language models, got "Accepting uploads" in four states in which no new phone could get an ack: expired certificates of the
leader's workers, a helper that refuses every token, failing uploads that arrive less often than every 10 s, and no running worker in `endpoints`. The status
must also stay true on a healthy cluster, whatever a client without a token or one faulty phone sends.

## Failures that are rare

| Option | Result |
|---|---|
| Failures expire after 10 s (0.4.0) | One failure every 20 s never shows. |
| Failures count until the next ack | An idle deployment shows a critical refusal for ever after a repaired fault, which `the_refusal_ends_in_an_idle_deployment` forbids. |
| Failures expire after 10 mean intervals between them, and at least 10 s | Chosen. A busy deployment behaves as before, and a quiet one keeps its evidence longer. |

Three distinct devices must have failed in that time. For random arrivals, fewer than 3 fall into 10 mean intervals with a probability of 0.3%. Each worker
reports its last three devices, so the primary can count across workers.

The helper's token refusals use the same record, with any answered fetch or upload as the success. They count only after the leader has verified its own token.
**Limit:** whoever has three of the leader's subjects can show a refusal while no other phone succeeds. That is indistinguishable from the fault, and it refuses no request.

## Endpoints

A URL in `endpoints` that is no worker's may be a load balancer or a removed worker. The configuration is the same in both cases.

| Option | Result |
|---|---|
| The primary connects to each URL | Not built. A balancer is often unreachable from inside, as in `deploy/compose`, so healthy clusters would show a refusal. |
| Record the URLs of removed workers in the ledger | Not built. It misses a worker that stops without a drain, and it is wrong once the name is moved to a balancer. |
| Workers remember that a listed URL was a worker's, until a request arrives through one | Chosen. It outlasts an election, and corrects itself. |

That memory ends when all workers restart, so the line `Endpoints` states the bare fact too, and `duet drain` refuses the last listed worker.

## `rounds_per_epoch`

The parameter should be the active devices divided by the round size. The share of devices that repeat in consecutive rounds would estimate it at once, but it is 0 for phones that
upload daily. So each coordinator counts the distinct devices of the last 4 configured epochs, from the 1,024 smallest IDs of each. In the tests the estimate is within -20% and +10% of
a true value of up to 1.5 times the parameter. Random arrivals are underestimated, so the warning starts at a true 2.5 to 3 times and not at 2 for them.
