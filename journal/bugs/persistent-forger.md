# One device that forges in every round poisons its rows

**Found** in the project's own records.

**How it shows.** The device gives its rows any values. In the test it more than doubles RMSE.

**Cause.** Each forged sum is one that honest phones could produce, so the guard must not reverse it, and no operator can tell which upload holds it.

**Not fixed.** No fix has been tried. It needs a proof that each upload's values are bounded, or a limit on how often a device is listed.

**Test.** `a_device_that_forges_in_every_round_does_not_raise_rmse` is expected to fail.
