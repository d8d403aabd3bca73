# The report overstated the quality that phones get

**Found by** a tester, a language model.

**How it showed.** With 1,000 ratings a listener, the RMSE of `recommend` on the trained model was 3.2 to 3.5% above `test_rmse` in three seeds.
NDCG@10 was 0.0868 on the phones where `report.json` had 0.1019.

**Cause.** The metrics fitted each listener to all ratings, and a phone fits to a sample of 300. They also predicted from exact rows, and a phone fetches rounded ones.

**Fix.** `Phone::recommend` and the metrics both call `select_prediction_ratings`, which draws the sample that phones already used. The metrics round every row.
The report and the phones now agree to four decimals in those three seeds. Trained models are the same bit for bit.

**Cost.** The reported figures change.

| Mean test RMSE | Seeds | Before | After | Centralized plus 1% |
|---|---|---|---|---|
| MovieLens 100K | 5 | 0.9010 | 0.9016 | 0.9042 |
| Amazon Digital Music | 5 | 0.8925 | 0.8923 | 0.9041 |
| Last.fm 2K | 5 | 0.8066 | 0.8066 | 0.8196 |
| MovieLens Latest Small | 20 | 0.8776 | 0.8788 | 0.8762 |

MovieLens Latest Small was thus outside the promised 1%, which has [its own fix](predictions-trusted-every-bias.md).

**Tests.** `metrics_sample_a_large_library_as_a_phone_does` and `metrics_predict_from_served_rows`.
