# Raising `rounds_per_epoch` reopened the first epoch

**Found** by a tester that is a language model.

**How it showed.** After 5 epochs of 2 rounds the operators set `rounds_per_epoch` to 16. A new phone, the only new one of its round, then sent 10 rare rows instead of one.

**Cause.** The phone compared the version with the current value of `rounds_per_epoch`.

**Fix.** The first change of any parameter ends the first epoch. Every later record holds changed parameters, even after a return to the first values, so it ends once, and no format changes.

**What was rejected.** The lower of the first and the current value still reopens the epoch when the operators lower the value and raise it again. A field in the record for the end of the epoch would break phones of 0.3.0.

**Cost.** Phones that first upload after such a change send one rare row. With 20,000 generated listeners, 2,000 tracks and 20 rounds an epoch, test RMSE after 10 epochs was:

| Change before round | 0 | 5 | 10 | 20, the end of the epoch |
|---|---|---|---|---|
| Test RMSE | 0.8059 | 0.7977 | 0.7994 | 0.7960 |

Phones of 0.3.0 keep the old comparison.

**Tests.** The SDK's `raising_rounds_per_epoch_does_not_reopen_the_first_epoch`, and `a_phone_that_joins_after_rounds_per_epoch_was_raised_sends_one_row`.
