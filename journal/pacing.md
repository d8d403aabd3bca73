# Pacing and overload

In 0.2.2 nothing told a phone when to come. Of 2,000 phones that woke within 10 s on two cores 11% failed, after 902 KB each, and a fleet
would have filled its rounds whenever its phones were charging. [docs/phone-network.md](../docs/phone-network.md) has the methods and the final figures.

## Who decides

| Option | Result |
|---|---|
| The primary hands out times | Not built. It needs a call for each phone, and a leader that names a time can choose who shares a round. |
| A hard rate limit on fetches | Not built. A recommendation's fetch looks like a training fetch, and a listener is waiting for it. |
| Each worker advises in its answer to service discovery, from its own share of the target rate | Chosen. It costs no round trip, and only `run_session` obeys it. |

The target rate is a setting that is off by default. The servers do not know the number of phones, and a wrong guess would slow every small
deployment and benchmark. Without it phones still get a window after each ack, and overload still widens the windows.

Phones that are turned away join a virtual queue that drains at the target rate, and get a window from 0.5 to 1.5 times its length. The queue
grows only while deferrals outnumber sessions, so it settles near one deferral for each session. The simulation shows 0.97.

## Simulating 40 million phones

The target is a round every 432 s.

| Step | Rounds a day | Median | Longest |
|---|---|---|---|
| No target | 244 | 293 s | 2,818 s |
| Rate limit and virtual queue | 190 | 443 s | 1,701 s |
| A lull leaves 5 s of credit; and the model lets a deferred phone still be charging | 195 | 432 s | 1,539 s |
| One deferred phone in three returns within the hour | 197 | 432 s | 494 s |

The surprise was the hour after the spike, not the spike. It wakes every phone that would have come in the next hours, and the long queue
sent all of them hours away. The first model took a deferred phone off its charger at once. Correcting that hardly helped, and the third row
does not separate it from the credit. The reserve was measured only with the corrected model, and depends on it.

## 2,000 phones in 10 s

These runs shared the two cores with other work, so compare their bytes and not their times.

| Step | Deadline of a round | Acked | Mean bytes | Phones above 300 KB |
|---|---|---|---|---|
| Refuse before the body, by the delay of the two queues | 5 s | 909 | 795,000 | 1,342 |
| Count every waiting upload as backlog, and hold an upload that finds the rounds full | 2 s | 435 | 151,000 | 346 |
| The same | 600 s | 2,000 | 279,000 | 330 |
| Also hold a request whose queue does not move | 600 s | 2,000 | 265,000 | 24 |

The first guess was that the queues show the backlog. They did not: uploads passed them quickly, waited 3 s at the ledger and were refused
after their body, while fetches went on starting sessions. Uploads that are still arriving after a second are not counted, or slow links alone
would close the gate on an idle worker.

The short deadlines remain bad. Small rounds take both slots for sealed rounds, and only 3 or 4 uploads a second got through. Not sealing by the
deadline while another round awaits publication cures that: with a deadline of 5 s, all 2,000 phones were then acked within 100 s and
268,000 bytes each, in one run. It changes when rounds are sealed, and is not part of the code.
