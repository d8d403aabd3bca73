# Independent test of the upgrade from 0.4.0 and of the new features

The tester is a language model that wrote none of the features. **No human has tested them.** It followed the changelog and the guide on real processes, and read source to explain and fix what it saw.
The fixes below are its own, and nobody has reviewed them. The last run used a lightly optimized build of 2a8093cf. The machine was overloaded, so no time was judged.

No run lost an acked upload or applied one twice.

## The upgrade under load

Each operator had 3 coordinators and 3 workers of 0.4.0, with rounds of 50 and a minimum of 20. 250 phones of the 0.4.0 SDK uploaded, at least 10 of them with a filled outbox.
All nodes stopped with acked uploads in the open round, and started as 0.5.0. The phones continued on the same directories with the new SDK.
The load also ran through the switch to the ranking rule, a growth, an addition and a removal.

The checker recomputed every version from the phones' plaintext updates and both operators' lists. It exempted the restore's round and the added and removed rows.
It also checked that no phone raised a row's rater count twice.

| Rows | Stop of 0.4.0 | A primary and a worker killed in each catalog command | Acked, and applied once |
|---|---|---|---|
| 1,500 | SIGTERM | No | 879 |
| 1,500 | SIGKILL | Yes | 920 |
| 70,000 | SIGKILL | Yes | 930 |
| 1,500, with 133 opt-outs | SIGKILL | Yes | 913 |

Old phones got `OutdatedSdk` and kept their outboxes. `duet audit` passed, also from a checkpoint of 0.4.0, and the larger of two retentions was co-signed.
An app with its own values kept working after the changelog's change of rule, with one operator upgraded 5 s before the other.
In an attempted downgrade every coordinator of 0.4.0 exited. Its workers started, and 0.5.0 then continued without a loss.

## Faults found

| Fault | Fix |
|---|---|
| The documented switch of the rule began with a pause. An open round below its minimum then blocked the change, and the restore was refused. | The [steps](../docs/reference/ranking.md#switching-a-deployment) pause once that round is sealed. In three runs they discarded nothing. |
| That restore reported 6,825 contributions as "lost for good", and lost none. It compared the activity lane, which a file from the rating rule resets. | A discarded contribution must also lower the rater count. |
| Parquet page checksums were ignored. Of 120 single-bit flips, 30 silently gave another model. | The library's feature `crc`, after which none did. Without checksums, which is PyArrow's default, 22 of 120 still do. |
| A float64 ID from 2^53 on was accepted in Parquet, although different IDs convert to it. | It is refused like a spreadsheet's rounded ID. A float32 ID from 2^24 on is still accepted. |
| `duet plan` sized a deployment whose round exceeded its listeners, and so could never fill. | It is refused. |
| The changelog omitted the backups and the expiry of an old outbox. No page said that an export does not mark removed tracks. | Added. |

## What held

| Feature | Test |
|---|---|
| Opt-out | No upload was listed of the 60 that were discarded before their first attempt, and no rater was counted twice. From Python: during a pause, a running session and kills, and across a reopen. Recommendations kept working. |
| An app's own rule | The NumPy example's error fell from 0.711 to 0.234 in three sessions. 40 acked uploads were applied once while both primaries and two workers were killed. Invalid updates were refused. |
| A removed track | It stayed out of the home screen, similar tracks and `recommend` after 25 phones rated it, a restore of an earlier version, a kill of all nodes and a growth. Under an app's own rule, five extreme values in lane 67 changed no status. |
| A seeded track | Copies of two of a listener's tracks ranked first and second. A refresh directly after `duet catalog add` can still use the earlier index, as documented. |
| Files | gzip and Parquet gave the model of the plain file under any name, and float16 and bfloat16 that of float32. Truncated files, misnamed embeddings and Brotli were refused. |
| 108 rewritten text files | None crashed the reader. One changed the result without a warning: a no-break space inside a title makes another ID, because IDs are compared exactly. |

It did not test the differential-privacy mode, Kotlin, Swift, releases before 0.4.0 or separate machines.
