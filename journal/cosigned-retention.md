# One co-signed retention, and no inferred deletions

## The problem

In 0.4.0 each operator chose its retention alone, and both stored what either retained. Two mechanisms followed from that.

**Eviction** let an operator with full disks delete what only the other retained. It took six repairs ([1](bugs/eviction-deletes-last-copies.md),
[2](bugs/eviction-left-no-room-for-a-publication.md), [3](bugs/eviction-stalled-uploads-repeatedly.md), [4](bugs/new-primary-forgot-the-eviction.md),
[5](bugs/returning-worker-restarted-the-eviction.md), [6](bugs/full-worker-exhausted-its-reserve.md)), and three bugs were still open. An evicted version was lost
with two disks, and both [a recovery](bugs/recovery-forgets-the-eviction.md) and a restore of the coordinators forgot the eviction, which stopped acks for 27 to 45 s.
Testers, which were language models, found them.

**Missing versions.** What a policy had deleted was known only to its operator's log. A ledger that had lost its log therefore looked at the workers' files,
and declared a version missing if no running worker had it. That is wrong whenever the holders are down, and
[no rule can tell the two cases apart](bugs/stopped-workers-made-lists-count-as-deleted.md).

Both have one cause: the set of retained versions was not part of the co-signed state.

## The design

The state holds a policy and the set of versions that were retained when it took effect. The retained versions are the intersection of that set
with what the policy selects. Every ledger, also one that has just adopted a checkpoint, thus computes the same set, and a raised policy revives nothing.
A retained file without a copy is unavailable, and nothing is inferred from it.

A new policy applies in the block that holds the agreement. Other parameters wait for a round of their own, which needs the open round to reach its
minimum size. Full disks take no uploads, so the change that frees them would have waited for ever.

A change of its own kind, without a round, was rejected. Records and the audit count one round for each sequence number.
A second change of the retention [joins the one that waits](abandoning-lost-data.md#parameters-behind-a-waiting-change).

## The upgrade

The options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| The default policy, or the smaller of the two | Deletes versions that an operator retained. |
| Delete nothing until the administrators agree | An unattended deployment fills its disks. |
| Keep the old exchange until they agree | Keeps the code, and a recovered ledger still does not know what was deleted. |
| Both primaries approve a change of parameters by themselves | Spends a round, expires the uploads in flight, and cannot carry the set of deleted versions. |
| **One block entry with both operators' states** | |

The helper signs its policy and its set, and the leader adds its own. The chain takes the larger of each value and the union of the sets. A logged policy
overrides `duet.toml`, because it is the one that was in force. Until that block an operator deletes only what neither it nor the other's last report keeps.

An operator can overstate its values in that block. It could equally have raised them just before the upgrade, and the only defense is to delete what it retains.
A chain that starts under the new rules takes its policy from the deployment, and ignores the entry.

An eviction in an old log has no effect, so the evicted versions are copied back. If they do not fit, uploads stop until the disks grow or both lower the retention.

This was run once on real processes. Release 0.4.0 had deleted versions 0 to 2, the leader retained 3 to 12, and the helper had evicted 3 to 6. Both showed the co-signed
retention 2.3 s after the new program started. With more space the helper then stored 3 to 12 and exported the same bytes of version 3, and neither listed 0 to 2.
On its small disks it refused uploads until both had lowered the retention.

### What earlier releases deleted without a record

- Releases up to 0.2.2 deleted all but the latest `retained_lists` lists, and today's default would keep them for 30 days. That bound is computed from the
  first hour mark. If 0.4.0 has logged a policy since, the value may have been lowered, so the bound applies only as far as 0.4.0 also found the lists missing.
- 0.4.0's other marks of missing versions are dropped. Treating them as deletions would destroy the files of workers that were merely down. Those that were
  really deleted, after a raised retention and a recovery, are unavailable until their retention ends. They hold up no drain.
  Lowering the retention and raising it again ends the wait.

## Wrong guesses

- That the co-signed set alone protects every blob from a checkpoint with gaps. A new test showed that the parts of a reversal were garbage while their
  manifest or their entry awaited the backfill, as in 0.4.0. They no longer are.
- That a changed state hash in a test of rules 2 came from this change. The test's fixture had hashed the wire version.
