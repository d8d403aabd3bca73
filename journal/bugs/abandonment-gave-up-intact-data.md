# An abandonment gave up data that still existed, and its preview omitted some

**Found by** a tester that is a language model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With `--rows-from`, a shard whose exact rows had four copies returned to the export. | The option applied to every replaced shard. Without it, any failed read selected an older version. | `commands/abandon/sources.rs` takes each shard from its newest source. Only a file that both operators lack rules out a version. An export names its version, and one of 0.5.0 yields to the latest two. |
| After backups that were 270 versions old, all later records were reported as lost and their lists deleted, although every worker stored them. | A page was taken only if hashes led to it from a later record, and the last incomplete page was never stored. The report did not wait for the search. | Workers store the incomplete page after each publication, at most once a second. Before abandoned blocks, a record without a successor is accepted by its signatures. The report searches first. |
| The loss of one serving shard discarded the 9 acked uploads of the open round. | That shard counted as lost although running workers had it in memory. | A failed restore now reads the serving tables (`worker/fetch/loaded_copies.rs`), and then computes the shard again from the exact rows and the preceding version (`worker/aggregation/rebuild.rs`). It counts as lost only afterwards. |
| The command had not mentioned those uploads. | It described the consequences with its own code. | `Chain::preview_abandonment` executes the approval on a copy, and the command prints the resulting losses in the audit's words. |
| A pending approval kept a loss in the report after its copy had returned. | The approval's files were returned untested. | They are returned only while the approval is valid. |

**What stays.** A rebuild needs the preceding version's files, and the records do not show the inputs of a growth or a replacement.
A replaced shard still takes the uploads of an open round that is below its minimum. No version can be served before that round is published, so it gets no
further upload, and sealing it would expose a small sum. The records of the last second before the loss of all nodes can be missing from the pages, and their lists are abandoned with them.

**Cost.** Up to 16 workers of each operator make two more calls and one more write for each publication. A serving shard is reported as lost one repair attempt later, about 2 s. No format changes.

**Tests.** `cli/abandonment/surviving_data.rs`. `random_abandonments_sum_no_round_and_no_upload_twice_and_name_every_lost_ack` also requires a preview for every published loss.
The tester's script for the serving shard waits for a report of the loss, which no longer comes, so a copy without that wait was run.
