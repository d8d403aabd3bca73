# A restore misread a file of rows, and three sequences lost a status

**Found by** a tester that is a language model, on real processes, in its check of the fixes to [a row's status](../converting-rows.md).

| How it showed | Cause | Fix |
|---|---|---|
| `duet model restore --rows-file` took a spreadsheet's `"1,160"` for the rows 1 and 160, and reset them. | It did not use the strict reader of `duet catalog remove`. | It does. |
| After a restore of the imported file with `--rows`, exports called an imported seed's track active. | A foreign file's rows lost the status in their spare lane. | The restore writes it back into the rows that are seeded. |
| An export called a removed row unassigned, after the boundary was lowered past its unpublished removal. | It tested the boundary first. | A removal comes first, as in the builder. |
| An export during an outage of the coordinators succeeded, with 52 of 301 removed tracks marked active. | It took any error for a loss of the statuses. | They count as lost only if they fail between two successful reads of the rows. |

**Tests.** `no_restore_erases_the_tracks_that_were_added_below_an_earlier_boundary` and `an_import_of_an_export_keeps_every_status` cover the first two. The others have none.
