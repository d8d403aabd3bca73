# A restore keeps the counts

## The problem

A phone counts itself in a row once. A restore to an earlier version lowered the count lane, so the raters since then were lost for good. A row restored to before its raters stayed rare, and never learned again.

## Options

| Option | Result |
|---|---|
| Phones count themselves again | Tried twice ([raters-that-are-not-counted-again.md](bugs/raters-that-are-not-counted-again.md)). A second contribution to a rare row identifies the phone. |
| The command rescales the rows to the latest counts | The two administrators run it at different versions, so their approvals differ, and uploads before the restore would still be lost. |
| The builder rescales, by a flag in the approval | Changes the ledger's format, and every reader of a part needs the approval and the settings. |
| The builder rescales, by a field in the part | Chosen. The approval already commits to the part's hash, stored parts keep their meaning, and the auditor and the simulator apply a part with the same function. |

The part holds the two priors as integers, so applying it needs no settings and no floating point. In the differential-privacy mode they are rounded down, which changes a weight by less than one rater.

A restore that keeps the counts sets no rate mark, because the activity lane stays continuous. In a test with one row, the bias was back above 90% of its value within 6 epochs at 1, 3 and 10 rounds an epoch.

Under the ranking rule no row is sent twice, so kept counts would claim evidence that the sums no longer hold. That restore is exact, and the command says how many contributions it discards.
