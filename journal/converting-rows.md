# One conversion between rules, and statuses in an export

## The problem

A restore, an import and the switch of rule each had their own idea of a row's rule and status. Only the path through a file converted rows, it knew no status, and the switch
borrowed it through four manual steps. The results are in [bugs/](bugs): a discarded round, erased seeds, removed tracks that returned, and lanes of the wrong rule.

## The switch

| Option | Result |
|---|---|
| One command that pauses, exports and restores | Still a restore of an earlier version, so still a race with uploads, and 272 bytes a row pass through each administrator's machine. |
| An operator update that the change carries | The rows are known only when the preceding round is published, which is after the approvals. |
| The builders convert in the change's round | Chosen. That round has no uploads, both operators compute it from the same rows, and the record's new rule says that it happened. |

It needs no new stored format. The conversion uses only exactly defined operations, and the operators compare their shards as in any round. The version of the switch now has a Gram matrix.
A change to `app_supplied` converts nothing, because the lanes then belong to the app.

Phones tell a frequent row by the activity lane, so the conversion keeps `min(C, A)` there, where the earlier steps wrote 0. The lane also stands for noise in the sums, so they get that energy.
On MovieLens 100K, with a random fifth held out and one seed, a NumPy copy of the three formulas gave this NDCG@10 in `duet recommend` right after the switch:

| Rows | NDCG@10 |
|---|---|
| The rating rule, before | 0.255 |
| `A = 0` | 0.284 |
| `A` kept, norm `16 + 2 C` | 0.287 |
| `A` kept, with the noise's energy (chosen) | 0.286 |

The three are alike in quality. The last keeps every row's reliability above one half, as the other rule's sums have none of this rule's noise.

## Statuses in version 0

| Option | Result |
|---|---|
| The importer runs `duet catalog remove` | Removed tracks are recommended until then, a day allows a quarter of the rows, and seeds cannot be marked. |
| A parameter with the hash of the statuses | Phones of 0.5.0 refuse a deployment file with an unknown option. |
| Serving shards in version 0 | Changes the rule that accepts version 0, and each operator's import. |
| The spare lane of the imported rows | Chosen. `initial_model_hash` covers it. Workers read it only in version 0, and only three exact values count. |

Only the latest two versions keep statuses, so an export of an older one takes the latest, without the later seeds. A later removal stays, because it is final.
If no serving shard is readable the export still succeeds, since it is what remains after a loss, and it names the rows whose statuses are missing.

## Which tracks are later

A record has the end of the additions, but not their start. Adding that would change the record's encoding, and would not cover the additions of 0.5.0.
The current `assigned_rows` and the rows' statuses give the same answer for every seed, and no addition between the two approvals changes it.
A track without a seed is missed only if the boundary was lowered and raised again, and then loses only the contributions that any restored row loses.

## Cost

An export and a restore also read the latest serving shards. Two exports of equal rows differ in their `model_version`, and 0.5.0 refuses the new tensor.
