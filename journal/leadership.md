# Moving the leadership off a primary that half fails

## The problem

Raft replaces a primary only when its heartbeats stop. These faults leave them running. The figures are from
`scenarios/primary-*.toml` with 4 workers and 3 coordinators for each operator, in a debug build, on a shared
AMD EPYC whose load average was 100 to 240 on 32 cores.
The new figures are the worst of three runs, and each run has the fault once at each operator.

| Fault of the primary | Before | Slowest upload now, s | Slowest publication now, s |
|---|---|---|---|
| No link to its workers | Stalled until the run was stopped at 60 s | 4.5 | 4.6 |
| No link to the other primary | The same | 5.7 | 4.3 |
| Runs 2 ms in every 200 ms | Up to 8.7 s between versions, for as long as the fault lasted | 5.9 | 5.1 |
| Its disk hangs, or fails | Passed: the followers' disks are a quorum | 3.2 | 2.2 |
| Receives nothing, or nothing from its followers | See below | 4.1 | 3.4 |

With all inbound traffic of the helper's primary cut, the longest time without an ack was 9.07, 9.05 and 9.10 s before, and is
2.21, 1.23 and 2.21 s, in alternating runs.

## What to measure

| Option | Verdict |
|---|---|
| The primary steps down when it has no workers or no peer | Flaps for ever when nobody can reach them. Not built. |
| Followers ping the workers that the primary names | A primary that is cut off from its start knows no workers. The ping also opens the connection in the direction that no session uses. Not built. |
| Workers that find no primary complain to the followers | A follower then hears only of the primary's gaps and not of its own, so it needs a memory of its last term to avoid a circle. Not built. |
| Every worker checks in with every coordinator (chosen) | The measure is the same for every coordinator and does not depend on who is the primary. |

Because a handover changes no measurement within an operator, and goes only to strictly fewer impairments, it cannot go in a
circle. The link between the primaries is the exception, since both ends can move. With the links 0-0 and 1-1 broken they would
swap for ever, so the helper waits longer than the leader needs. A seeded test draws 200 sets of lasting faults and requires that
the leadership settles.

A check-in counts only if the worker's previous one was answered. Otherwise a primary whose replies are lost would look well
connected until its connections time out, after 7 s.

The interval grows by 10 ms for each worker, so a coordinator gets about 100 check-ins a second at any size, and the counts are a
sample. A worker calls all coordinators at the same moment, which makes the samples comparable. This was run with 36 workers for
each operator, and not with hundreds. The risk there is the collapse in [scaling.md](scaling.md): a new primary is busy with
registrations, and a handover would repeat them. So a primary that lacks workers waits 20 ms longer for each recent check-in.

## Wrong guesses

- **Late timers mean starvation.** They also mean a busy primary, and that load follows the leadership. The first version
  compared the lateness with the process's CPU time. An idle thread of its own is simpler, and the workers already had one.
- **The inbound cut is slow because of Raft's timeouts.** The primary paused its heartbeats for 2 s in every 4 s, and an election
  that missed the first pause waited for the second. With only the followers' traffic cut, one upload took 9.0 s. The primary now
  resigns for good after 3.2 s without a quorum, which by itself gave 3.8 s with a delay of 2 s and 4.5 s with 3.2 s. The longer
  delay keeps the tolerance that a busy primary needs. One that hears no node at all is not busy, and resigns after 1.2 s.
- **A fast handover is a fast recovery.** With the handover done after 1.2 s, one run in three still had no ack for 8.6 s, and with
  36 workers an upload took 11.5 s. Only reports looked for a successor. A worker that had just lost its session sent its
  registration to the old primary, and waited for the connection's timeout. Now any call looks for a successor once the primary has
  answered nothing for 0.7 s. The slowest upload with 36 workers then took 7.2 and 7.9 s.

## False handovers

A saturated cluster with all its nodes and phones on one core published 4 rounds in about 2 minutes with no handover. At a load
average of 590 on 32 cores, where uploads took 30 to 50 s, six runs had four handovers for lack of workers that no fault explained.

## One check-in in place of two

Check-ins used the control connection, so a primary whose bulk connections were blocked looked fit. A second kind of check-in, a sixth impairment and two timers
covered that, but only if most workers were blocked. Three more cases had no handover, because a worker stated the cordon that it had last heard of, or was
forgotten between two check-ins of a large operator.

| Option | Result |
|---|---|
| The primary steps down, with backoff, whenever it has work and makes no progress | It cannot tell its own fault from one that all coordinators share, and each handover makes every worker register again. `a_primary_stays_if_no_worker_can_register_with_any_coordinator` forbids that. Not built. |
| **The one check-in uses the bulk connection, and is padded while its worker has no session** | It fails wherever a registration would, so the existing comparison of workers decides. This alone fixes `a_new_primary_hands_over_if_one_of_two_workers_cannot_register`, and deletes the second kind. |
| **A worker states whether its own disk works, not whether it is cordoned** | Fixes the two cases of a faulty worker that stays active and of a needed worker that has recovered. |
| **A worker counts for two of its intervals** | Fixes the operator of 300 workers. The worker count stays a sample of 1.5 s, so a complete cut is found as fast as before. |

Padding depends on the session, and so on who is the primary. Two needed workers that are blocked from different coordinators could move the leadership back and forth,
so each handover for workers doubles the delay of the next.

## The agreed time

A worker whose clock was a month ahead refused every token. The primary's clock alone would only move the single point of
failure, and a median of the coordinators needs three of them. So the check-in carries the worker's clock, each coordinator answers
with the median of all clocks that it hears, and the worker takes the median of the answers. With one helper worker and one helper
coordinator 30 days ahead, `scenarios/example.toml` passes, and both nodes log their skew. The other operator's clocks are not
trusted. Certificates are still judged by each machine's own clock, because they are needed before any check-in.

## Three handovers too many

| Fault | Cause | Change |
|---|---|---|
| Each coordinator drops the large packets of other workers, and the leadership moves back and forth. | Check-ins were padded only while a worker lacked a session, so a handover changed the measurement. | They stay padded for each coordinator until it answers one. |
| A busy primary hands over while workers still register. | Only check-ins counted. | Each worker's first registration restarts the wait. A worker that registers repeatedly does not. |
| A second handover ends a slow registration. | It waited 2 s. | It waits for the timeout of a registration, which replaces the doubling. |

Replacing all impairments by "a primary with work and no progress steps down" was not tried. It names no successor, and the promise of 10 s leaves time for one guess only.

## The rules in 0.5.0

Raft replaces a primary only when its heartbeats stop. So every coordinator, primary or not, also measures how well it could
serve (`coordinator/leadership.rs`). Each worker **checks in** with all coordinators of its operator, and each of the leader's
coordinators with all of the helper's. A coordinator is **impaired** where it falls short of another one:

| Impairment | Test |
|---|---|
| No link to workers | It exchanges check-ins with fewer than `copy_count` workers that have a working disk and are not draining, or fewer than that many with disk space, and another coordinator with enough. If both are equal in that, it did so with fewer than 3/4 as many workers in the last 1.5 s. |
| No link to the other operator's primary | It exchanged no check-in with that primary in the last 1.5 s, and another coordinator did. If none did, a check-in with any coordinator of that operator counts. |
| A slow or hung disk | A write to its log takes at least 1 s, and 4 times as long. |
| Almost no processor time | An idle thread woke at least 0.8 s late in total over 16 sleeps, and 4 times as late. |

When a follower has had fewer impairments for 1 s, the primary transfers its leadership to it. If it lacks workers in a large
operator, it waits up to 3 s longer, and each worker's first registration restarts the wait. For a minute after such a handover, that coordinator waits 10 s. A fault that all coordinators
share impairs none, so it moves nothing. If only the link between the two primaries is broken, the leader moves first, and the
helper waits 2.5 s. A primary that has heard no node for 1.2 s cannot compare, and transfers to the follower with the longest log.
So does one that has had no quorum for 3.2 s.

Check-ins use the connection that a registration needs, and are padded to a full packet once their worker has had no session for 3.5 s, until that coordinator answers one. So a primary
that workers cannot register with lacks those workers, also after it has handed over.

A check-in also carries the worker's clock, and returns the median of the clocks that the coordinator has heard. A worker judges
tokens by the median of those answers (`check_in.rs`). Each coordinator receives at most about 100 check-ins a second at any size.
