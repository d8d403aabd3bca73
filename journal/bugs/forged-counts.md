# Forged counts removed other phones' noise

**Found** in the project's own records, and shown by a tester that is a language model. It is open in part.

**How it showed.** A device added 1,000 to the count and activity lanes of rare rows. Their only rater then repeated 20 of 20 rows, alone and without noise.

**Cause.** A phone takes a row's rate from the difference of its activity lane since the last fetch, which one upload can raise by the size of a round.

**Fix.** A row with a surge gets a mark with its rate without the surge, and phones believe no more. A rate is a limit for a fetch of any age. Publishing the
excess instead would take two exact counters, which do not fit in the 20 bits of a mark.

That left three cases, which the guard's history of each row's raters closes.

| Case | Fix |
|---|---|
| Two forged rounds confirmed each other, and with two rounds an epoch a forgery below a surge opened a row. | The mark closes a row until several rounds of the last two epochs had traffic. |
| The limit was never below the row's raters, who may have left. | It is never below the row's recent contributions. |
| With one round an epoch there was no limit. | The limit is what two rounds attest. New raters believe a rate of 2, which one honest upload also gives them, and their repeats confirm the rest. |

**What stays open.** A device that forges in enough rounds produces the sums of a real hit. Two uploads are enough on a row with lasting traffic, or in an epoch of up to 4 rounds. In the first
epoch they also make a row look popular to first sessions. Phones of 0.3.0 ignore the mark.

**Cost.** Real surges are distrusted for a round, and the raters of a one-round burst do not repeat. With one round an epoch MovieLens 100K has the same test RMSE as before.

| Data set | Rounds an epoch | Test RMSE before | After |
|---|---|---|---|
| MovieLens 100K | 2 | 0.9116 | 0.9182 |
| MovieLens 100K | 5 | 0.9323 | 0.9339 |
| MovieLens 100K | 20 | 0.9503 | 0.9503 |
| Amazon Digital Music | 3 | 0.9119 | 0.9123 |
| Amazon Digital Music | 20 | 0.9054 | 0.9054 |

The width of a marked row is predicted from its last change alone.

The history adds 14 bytes for each row to the guard's state. The raters of a row that is active in too few rounds do not repeat. In 10 settings on MovieLens 100K, Amazon Digital Music and
Last.fm 2K, with 1 to 5 rounds an epoch, it changed the mean test RMSE of 5 seeds by at most 0.0005.

**Tests.** `one_forged_upload_makes_no_rater_repeat_a_rare_row`, its variants `_in_a_formerly_popular_row` and `_with_one_round_an_epoch`, `two_forged_uploads_make_no_rater_repeat_a_rare_row` and
`a_forgery_of_any_size_removes_no_noise_from_a_rare_row`. The expected failure is `a_device_that_keeps_forging_makes_no_rater_repeat_a_rare_row`.
