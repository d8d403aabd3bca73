# The check of release 0.5.0

The tester is a language model that wrote none of Duet. It ran the release build of commit f4923f23 as separate processes, on 6 virtual CPUs of an AMD EPYC machine
with 32. Other work kept the machine's load average between 100 and 600, and once at 2,300, so the times are rough.

No record showed a lost, repeated or partly applied upload, a wrong row or a rollback. One stall was new, and overload misses its targets.

## Method

The tester adapted test scripts from outside the project, which were written for 0.4.0. Their client runs the SDK and records every attempt, fetch and plaintext update, and polls both operators' heads.
Their checker shares no code with Duet, and recomputes every version and every fetch. It reported all 12 violations that were planted in one record.
The tester ported both, and added catalog updates, growths, phones that resume an outbox, and the checks of lengths and of repeated rows.

## Promises against the clients' records

Eight runs had 107 overlapping faults under all three rules: kills, pauses, cut links and operators, failing disks, and wiped or restored nodes. They applied 7 growths, 24 catalog updates and 9 restores of rows.
Their phones also sent late, duplicate, damaged, malformed and hostile uploads, and lost acks. The runs under load, below, are included in the counts.

| Promise | Checked | Violations |
|---|---|---|
| P0: the uploads of one base version have one length, whatever their rows | 494 versions | 0 |
| An attempt sends under 500,000 bytes | 312,970 attempts | 0 |
| P1: an acked upload is in its round's list | 98,891 acks | 0 |
| P1: an upload is listed once, and no malformed one is | 87,734 uploads | 0 |
| A rejected upload is never applied | 1,264 rejections | 0 |
| P2: both operators have the same lists and records | 578 comparisons | 0 |
| P2: a version is the previous one plus its list and operator updates | 850 downloads | 0 |
| P2: heads never roll back | 39,625 polls | 0 |
| P3: fetched rows are those of one version | 90,463 fetches | 0 |
| P3: a phone's versions never fall | 9,553 later fetches | 0 |
| P4: no ack in an outage, and rounds pause | 2,372 attempts | 0 |
| Under the ranking rule a phone counts once in a row, also after an expiry | 1,746 phones | 0 |

A record cannot show that a key hides its rows. Not checked: power loss, the differential-privacy mode under faults, `duet abandon`, the index, and catalogs above 200,000 rows under faults.

Three such runs, one under load and 14 of the cases below were repeated on commit 419adba4, with 70 faults and 7,755 listed uploads. All held.

## Regression cases

Each of 115 scripts had shown a bug of 0.3.0. They were adapted to the co-signed retention, `duet recover --trust-peer`, wire version 3, the default rule, `close()` in Python, and today's memory and disk limits.
Those that exceeded their time limit on the saturated CPUs were run again, and two limits on a script's set-up and duration were raised.

| Result | Cases | |
|---|---|---|
| Holds | 104 | |
| Broken, and listed | 2 | Both operators' ledgers lack an acked block. An operator's clocks are 4 days ahead. |
| Broken, and not listed | 1 | The stall below. |
| The trigger no longer fires | 8 | A forged count, an import beyond the range and a drain on an old ledger are refused. Fast clocks retire no key (2). Retention cannot differ (2). A recovery waits for every coordinator. |

**The stall.** An app with its own values was upgraded under the built-in rule, with an open round below its minimum, and then changed to `app_supplied`. The change waits for that round.
The old SDK is refused, and the new one refuses `prepare_rows` until the change is published, so nothing fills the round. No upload was lost. The upgrade steps now change the rule first.

## The bugs of 0.4.0

| Check on real processes | Result |
|---|---|
| A reinstall under both built-in rules | Counted once |
| `prepare_rows` under a built-in rule | Refused |
| Repeated calls of `recommend` in a round; one during a pause | 639 kB in all; 0.5 s |
| A drain of the last endpoint; a peer on 0.4.0 | Refused; named in the status |
| A linked `root.key`, the Kubernetes Job, the alert on slow requests, the error for six columns, 15 empty variables | Correct |
| Utilization under a CPU quota | 1.0 |
| 500 rotations | The certificate stops growing at 3.6 kB of PEM. The revocation list in the same file grows by 52 bytes a rotation. |
| NDCG@10 one epoch after an import, for 4,000 listeners of the Million Song Dataset | The source model had 0.062. Ranking rule: 0.070 with rater counts, and 0.057 without. Rating rule: 0.050 and 0.049. Popularity has 0.038. |

For the other fixes the tester only confirmed that the test is no longer an expected failure, or was replaced with its mechanism. Three bugs of upgrades from 0.2.2 and 0.3.0 and the marked version remain [known issues](../KNOWN_ISSUES.md).

## Partial faults and overload

Each operator had 6 workers in 3 zones, with 200,000 rows, the rating rule and rounds of 400. Each zone had one CPU. Sessions of new phones arrived in an open loop, and retried for 20 s.
The capacity was 60 to 95 sessions a second, depending on the other work. The figures of 0.4.0 are from another machine, with a capacity of 110.

| Fault | 0.4.0 | Target | Each run |
|---|---|---|---|
| A leader worker's card at 20 Mbit/s, at half load | 31 to 42% of the load | 95%, and no publication over 5 s late | 100% and 2 s late; 100% and **7 s** late |
| 75 Mbit/s between the operators, which carry 45 acks a second at the measured 210 kB each | 50%, and no publication | 85% | 93% over 60 s, and a round every 9 s |
| 41 Mbit/s, which carry 24 | | 85% | **73%** and **44%** over the first 30 to 35 s, and a round every 16 to 23 s |
| A silent zone with the primary | p99 of 9 s | 5 s | Fetch p99 of 3.3 s at half load, and 3.1 s at 80%. Upload p99 below 2 s. |
| A rolling restart with no delay | 121 of 3,102 sessions failed | None | 0 of 1,311 and 0 of 2,215 |
| Five times the capacity | 60 to 78%, upload p99 of 27 s | 90% and 3 s | **79% and 30 s; at most 50% and 32 s; at most 55% and 21 s** |

The first run of each row used the shared disk, and the others tmpfs. One further run was abandoned at 9 acks a second, because other work saturated that disk.

### Where the time goes in an overload

The third run gave the clients CPUs of their own, and sampled every thread. The load rose from 99 to 408 sessions a second.

| | Before | In the overload |
|---|---|---|
| Acks a second | 90 | 49 |
| CPUs of the leader's network threads, of 3 for both operators | 0.64 | 1.28 |
| From a seal to its publication | 2 to 3 s | 7 to 13 s |
| The attempt that is acked, median and p99 | 0.3 and 1.5 s | 7 and 16 s |
| The attempt at a fetch that is answered, median and p99 | 0.4 and 4 s | 11 and 29 s |

- The workers refused 740 attempts a second, for 400 new TLS connections. That work runs on threads that outrank evaluation and publication.
- A publication then takes longer than a round of 400 takes to fill. Two sealed rounds stop the ledger, and the rate becomes one round for each publication.
- The time is spent inside single attempts, so it is the servers' queues and not the phones' backoff. One in 11 admitted fetches was held until the phone's timeout of 30 s.

With rounds of up to 4,000, the same load gave 169 and then 138 acks a second, and no upload failed. The capacity is higher there, so that is at most 2.4 times the capacity.
Upload p99 still rose to 6 and then 16 s, with the client up to 2.7 s behind its schedule. Larger rounds thus avoid the loss of half the throughput, but not the latency.
The tester tried no fix, and [later attempts](pace-of-answers.md#local-fixes-that-did-not-help-clearly) gave no clear gain. The candidates are to bound the CPU time of refusals before the handshake, and to refuse a fetch that cannot be answered within the phone's timeout.
