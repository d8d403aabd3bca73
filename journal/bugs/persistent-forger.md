# One device that forges in every round poisons its rows

**Found** in the project's own records.

**How it shows.** The device gives its rows any values. In the test it more than doubles RMSE.

**Cause.** Each forged sum is one that honest phones could produce, so the guard must not reverse it, and no operator can tell which upload holds it.

**Fix.** The range check rejects those values, and the device limit bounds the listings. [Values that pass](../guard-after-the-range-check.md#why-the-target-stays-missed) still damage a small deployment.

**Test.** `a_device_that_forges_in_every_round_does_not_raise_rmse`.
