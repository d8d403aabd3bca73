# The switch of rule discarded a round and missed rows

**Found by** testers that are language models, on real processes. The discarded round was a documented limit.

**How it showed.** The switch to the ranking rule was a change of the parameters, a pause, an export and a restore.

| Symptom | Cause |
|---|---|
| An upload that was acked between the first two steps was discarded with its round. | The restore returned to the version before the change. |
| Seeds that were added later had a cosine of 0.20 with their tracks. | The restore left out the unassigned rows, whose initial values were 20 times as long as this rule's. |
| Phones sent 0 of their 180 ratings of frequent rows again. | The restore set the activity lane to 0. |
| A later restore of a retained version brought back sums that were 47 times too long. | Only a file was converted, and not a version. |
| So did a restore that was still reading when the change was published. | It compared only the number of rows before its approval. |

**Fix.** The change's own round converts every row, and every restore uses the same function ([design](../converting-rows.md)). A restore fails if any parameter has changed while it read.

**Tests.** `the_round_of_a_switch_converts_every_row_with_the_uploads_that_it_waited_for`, `a_deployment_switches_from_the_rating_rule_and_keeps_its_directions_and_counts`, and the properties in `duet-model/src/conversion.rs`.
