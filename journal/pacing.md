# Pacing and overload

In 0.2.2 nothing told a phone when to come. Of 2,000 phones that woke within 10 s on two cores 11% failed, after 902 KB each, and a fleet
would have filled its rounds whenever its phones were charging. [docs/reference/phone-network.md](../docs/reference/phone-network.md) has the methods and the final figures.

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

With a short deadline, small rounds took both slots for sealed rounds, and only 3 or 4 uploads a second got through. The leader therefore seals a
round by its deadline only once all earlier rounds are published. That is a choice of the proposer, and changes no rule of execution. By itself, with a
deadline of 5 s, it got all 2,000 phones acked within 100 s and 268,000 bytes each, in one run.

The last 24 phones had sent an upload twice, after it had been held for 20 s. A longer hold would run into the phone's timeout, so the worker now
keeps the refused upload, and the retry names it. This was measured only together with `shared-tree.md`. When the servers got only 1.1 of their two
cores, no phone of 4,000 sent more than 261,000 bytes. Fourteen calls of those runs ended with `unknown_version`, because a table took up to 10 s
to load, so such fetches are now held too.

## Far more sessions than the capacity

Each row compares two loads that ran at the same time, on two cores each.

| Build | Cores that the servers got | Offered a second | Acks a second |
|---|---|---|---|
| Development | 0.9 | 45 and 200 | 19.5 and 16.1 |
| Development | 0.9 to 1.0 | 45 and 200 | 19.7 and 17.4 |
| Development | 1.5 to 1.6 | 55 and 250 | 25.2 and 26.6 |
| Development | 1.9 | 55 and 250 | 38.3 and 34.1 |
| Release | 1.3 to 1.6 | 65 and 280 | 30.9 and 30.5 |
| Release | 1.7 | 65 and 280 | 46.2 and 46.2 |

In the first two rows other processes competed for the same cores, and the higher load was ten times the capacity.

## 2,000 phones that wake at once, in 0.3.0

| 2,000 phones wake within 10 s | `--round-deadline-ms 600000` | `--round-deadline-ms 2000` |
|---|---|---|
| Acked within their first call | 2,000 | 2,000 |
| Last ack | 43 s | 83 s |
| Mean request bytes of a phone | 208,537 | 212,981 |
| Most request bytes of a phone | 217,591 | 217,603 |

For the next table phones woke for 60 s, with `--round-size 500` and `--retry-seconds 15`. The two loads ran at the same time on different
cores, which were swapped for the second run. Every phone that was not acked was refused as overloaded, and the SDK gave it a time to return.

| Sessions offered a second | Acks a second from 10 s to 60 s, first run | Second run |
|---|---|---|
| 65 | 30.9 | 46.2 |
| 280 | 30.5 | 46.2 |

## A simulated week, in 0.3.0

`cargo run --release -p duet-sim --example pacing` simulates a week with the workers' and the phones' own pacing code, and measures the last
three days. A phone that is due waits for its charger, for 2 hours on average at 02:00 and for 8 at 14:00. At 03:00 every waiting phone
wakes within a minute. A phone stays on its charger for an hour on average. Rounds have 200,000 uploads, and the servers' capacity is unlimited.

| | `round_interval_ms = 0` | `round_interval_ms = 432000` |
|---|---|---|
| Rounds a day | 244 | 197 |
| Shortest time to fill a round | 3 s | 429 s |
| Median | 293 s | 432 s |
| 95th percentile | 600 s | 483 s |
| Longest | 2,818 s | 494 s |
| Most sessions started in one second | 57,121 | 20,372 |
| Deferrals for each session | 0 | 0.97 |
