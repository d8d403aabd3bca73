# Forged counts removed other phones' noise

**Found** in the project's own records, and shown by a tester that is a language model. It is open in part.

**How it showed.** A device added 1,000 to the count and activity lanes of rare rows. Their only rater then repeated 20 of 20 rows, alone and without noise.

**Cause.** A phone takes a row's rate from the difference of its activity lane since the last fetch, which one upload can raise by the size of a round.

**Fix.** A row with a surge gets a mark with its rate without the surge, and phones believe no more. A rate is a limit for a fetch of any age. Publishing the
excess instead would take two exact counters, which do not fit in the 20 bits of a mark.

**What stays open.** Two forged rounds confirm each other, exactly as the first two rounds of a real hit do, and the tester's script forges two. With one round an epoch, the honest
raters of a row also start in one round, and only their repeats could confirm them. A limit would stop all learning there, so it is off. Phones of 0.3.0 ignore the mark.

**Cost.** Real surges are distrusted for a round, and the raters of a one-round burst do not repeat. With one round an epoch MovieLens 100K has the same test RMSE as before.

| Data set | Rounds an epoch | Test RMSE before | After |
|---|---|---|---|
| MovieLens 100K | 2 | 0.9116 | 0.9182 |
| MovieLens 100K | 5 | 0.9323 | 0.9339 |
| MovieLens 100K | 20 | 0.9503 | 0.9503 |
| Amazon Digital Music | 3 | 0.9119 | 0.9123 |
| Amazon Digital Music | 20 | 0.9054 | 0.9054 |

The width of a marked row is predicted from its last change alone.

**Tests.** `one_forged_upload_makes_no_rater_repeat_a_rare_row`, and the two expected failures beside it.
