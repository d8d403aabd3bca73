# Raft on old, empty and corrupt disks

## The problem

Raft assumes that a disk never forgets. Ours can be empty, corrupt, or restored from an old copy, which looks valid from
inside. A member that has forgotten a vote or an acknowledged entry can form a majority with one that never had it, and
a committed command is lost. With the rule below removed, `restored_member_and_lagging_member_do_not_form_a_quorum`
failed in 3 of 3 runs, and the random fault test in 2 of 24 runs of 25 rounds. With only the log floor removed, the
first also failed in 3 of 3.

**Fault model.** Any number of crashes and partitions. One disk at a time is restored, meaning that no other disk is
lost or restored until that member has caught up. Any minority of disks may be lost at once. If a majority is lost, the
group stops. A group of one cannot detect an old copy.

## The restart rule

Every start on an existing store is treated as a restore, including the first start after `initialize_group`, because a
copy of that disk can be restored too. The member answers requests for reports, but takes no part in Raft, not even as a
follower, until one of these holds:

1. **Every other address has answered**, with any disk.
2. **3 of its 4 peers have answered as voters of its group**, 2 s have passed since its start, and either the winner of
   the highest reported term is among them, or all 3 have since been moved to a higher term (a *fence*).

It then raises its term to the highest reported, with its vote in that term spent. Until its log is as new as the newest
reported (its *log floor*), it does not campaign and votes for no older log.

*Why it is safe.* Every quorum that included the member included at least one of the peers that it heard. So the
highest term bounds its forgotten votes, and the floor bounds the committed entries that it acknowledged.

*Why case 2 needs more.* That argument covers only quorums that were complete before the reports. A silent primary may
hold the member's forgotten acknowledgement of an entry, get a third one later, and commit an entry that no report
showed. If the primary is among those heard, its log sets the floor. Otherwise the fence stops it from collecting more.
A follower with a live primary refuses the fence; any other peer may cause one election.
Likewise a silent candidate may hold a
forgotten vote. A vote is discarded unless the voter reports its term within 2 s of the request, and the member waits that
out. The rule also needs [one process for each index](bugs/moved-coordinator.md).

*Why an empty disk counts in case 1.* Otherwise one wiped disk plus one restart would stop a group of 3 for good. An
empty disk is only the oldest possible copy, so counting it assumes nothing beyond the fault model. The cost: if one disk
is lost while another is restored, entries that only those two held are lost without notice, as they are with two
restored disks.

*Why the floor is not stored.* It may come from an entry that its holder never synced, or from a disk that is wiped a
moment later, and then no log would ever reach it. Each restart computes it again, and each later round in which all
addresses answer lowers it to the newest log that exists.

## Liveness

| Situation | Result |
|---|---|
| All members restart | Serves once 3 of 3, or 4 of 5, run. |
| 3 members: one is down, another restarts | Stops until the first runs again. An empty directory will do. |
| 5 members: one is down, others restart | Continues. With two down, a restarted member waits. |
| One is wiped while another is down (of 3) | Stops until the other returns, then replaces the wiped ID. |
| An old copy whose ID has been replaced | Passes the rule, and replaces the newer ID like any new disk. |
| A majority is wiped | Stops. The status says `quorum lost: run duet recover`. |

The second row cannot be improved safely. The survivor cannot tell an honest restart from this history: it was
partitioned, the other two elected a primary and committed, and then one of them died and the other was restored.
Options that were considered and not built:

- *Let the restarted member follow a primary at once.* That primary may be the stale one of the history above.
- *Detect a restore from inode numbers or a clean-shutdown mark.* A volume snapshot preserves both.
- *Demote a dead member, so that the other two form the group.* This is safe, and would fix the second row. But the group
  cannot tell dead from partitioned, and after a demotion the returning member could no longer stand in for another.

## New disks and new groups

A member is a random ID on a disk, at an index in the address list. The primary adds any unknown ID that answers at an
index as a learner, and swaps it for the old voter there by joint consensus. Every request names the group and the ID
that it is for, so a new disk never answers for an old one.

A group's identity is its first term and a random number, and the greater identity supersedes the lesser.
`recreate_group` only leaves a request on one disk. That member waits for a majority of the addresses, and takes a first
term above all of theirs and at least the Unix time, which covers the case that all disks are empty. It starts as the
only voter, but serves only once a majority of the addresses vote in its group, so the old group cannot serve as well.
Members that see a greater identity set their stores aside and join. A restored copy of the request finds its random
number in the running group, and joins it. A copy that is older than two recoveries would create a third group.

## What went wrong

- **Elections never ended on slow disks.** With 500 or 900 ms added to each `fdatasync` (through `LD_PRELOAD`), 6 of 6
  runs had no primary after 90 s: an election needs four syncs in sequence, and timed out after 400 to 800 ms. Longer
  timeouts would slow every failover. Now a member does not campaign for four times as long as its last vote took to
  write, and 6 of 6 runs passed. Syncs of 2 s or more needed [another fix](bugs/slow-syncs-elect-no-primary.md).
- **A primary without a quorum kept a follower from voting.** In a group of 5 with one member down, a primary that
  reached only one follower blocked the other three; the test was stopped after 25 s. openraft's
  `quorum_loss_probe_interval` addresses this, but goes silent after one missed lease (0.8 s), so it would turn short
  stalls into elections. The monitor did the same after 2 s, and now resigns instead ([leadership.md](leadership.md)).
- **An idle replica used a whole core.** The monitor set openraft's election switch on every change of the metrics, and
  setting it publishes metrics. A 3.9 s test used 3.9 s of CPU, and 0.2 s after the fix.
- **A learner reported a healthy group after the quorum was lost**, because the last voter still sent it heartbeats.

## Storage

The retained log is in memory, and redb is read only at startup, when every record is verified. One thread commits all
queued writes in one transaction. A snapshot is taken after 64 MiB of log, or the size of the last snapshot if that is
more, and the log is purged up to the previous one. If redb's repair rolls a damaged file back by a commit, the result
is an old copy, which the restart rule covers.

## Measurements

`cargo run --release -p duet-consensus --example commit_latency`: three replicas in one process on one disk, with a
50 MB state and compaction running. Three runs on a 32-core virtual machine with load averages of 130 to 220, and one
earlier run at 18, which still had the busy loop. Times are p50 / p99 in ms.

| Commands | Load 18 | Load 130 | Load 140 | Load 220 |
|---|---|---|---|---|
| 200 B, 300 a second | 1.6 / 2.5 | 2.1 / 10 | 3.3 / 15 | 148 / 718 |
| 35 KB, 300 a second | 2.1 / 11 | 2.7 / 32 | 5.0 / 57 | 73 / 834 |
| 200 KB, 50 a second | 3.3 / 6.6 | 4.1 / 13 | 4.5 / 20 | 4.7 / 12 |
| 2 MB, 10 a second | 11 / 39 | 16 / 46 | 18 / 72 | 13 / 28 |
| One of 100 MB | 1,890 | 1,600 | 1,890 | 1,510 |
| Read barrier | 0.29 / 0.52 | 0.16 / 5.9 | 0.18 / 3.8 | 0.29 / 1.4 |
| Failover | 1,730 | 1,570 | 1,820 | 1,740 |

No run had an election before its deliberate failover. Resident memory of the three replicas together leveled off at
about 850 MB, until the 2 MB commands raised it to about 1,020 MB.

The random fault test passed with seeds 100 to 123 and `DUET_TEST_ROUNDS=40`, for 3 and for 5 members: 636 wipes, 1,284
restores, 3,529 restarts and 2,231 changes of partition, around 45,553 committed commands. Its stops close the store
cleanly, so it does not cover the loss of unsynced writes.
