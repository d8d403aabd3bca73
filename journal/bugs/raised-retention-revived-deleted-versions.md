# A raised retention revived deleted models and lists

Testers, which are language models, raised `retained_models` or `retained_lists` and restarted the coordinators. `duet model list` then
showed versions whose export failed, `duet audit` failed, files lacked copies for good and `duet drain` hung. The upgrade from 0.2.2 did the
same to lists, because its default keeps them longer.

A coordinator replays its log at every start, and pruned its state by the policy in its configuration. Nothing recorded what an earlier
policy had deleted.

## The fix

The primary logs its retention before any other command, if it differs from the logged one. All replicas and replays prune by the logged
policy. At a change the ledger also stores what was kept until then, and later policies select only from that.

Logging each deletion instead would have cost one more commit for each publication. Logging the policy costs one for each change.

Deletions of earlier releases are in no log, so they can only be observed. Every 5 s the primary looks for retained models that lack
a shard, and for oldest lists without a copy. It asks the other operator about those, and logs what neither has as missing.
An observation can be wrong while workers are down, so it has limits:

- A missing version is not garbage, and is listed and repaired again when a copy returns.
- An operator answers only while it has every shard of the latest version.
- A missing list gives a phone the final `lists_deleted`. So only [unconfirmed lists](stopped-workers-made-lists-count-as-deleted.md) can be missing.

## Costs

- A changed retention applies when a coordinator with it becomes the primary, not at each coordinator's restart.
- Ledger format 3 has two more commands, and one more field in a snapshot.
- A model of which both operators have lost a shard leaves the list and the count of files that lack copies. The primary logs a warning.

## Tests

`a_raised_retention_revives_nothing_in_a_replay_a_snapshot_or_an_adoption` and `missing_versions_are_not_listed_or_required_and_not_garbage`
in `duet-ledger`, and both tests in `crates/duet/tests/cli/retention.rs`.

One earlier test raised the leader's retention to revive its records, so it relied on the bug. Two tests in `crates/duet/tests/cli/ledger.rs` replace it: a
recovered operator keeps the lists whose records it lacks, and copies the records that its checkpoint omits.
