# Which rounds take libraries

## The problem

A phone sent its whole library if its base version was below `rounds_per_epoch` and no parameter had changed. That guess [leaked libraries](bugs/library-among-returning-phones.md),
and [ended too early](bugs/growth-ended-the-first-epoch.md). [The design](../docs/design/privacy.md#rounds-with-libraries) is in `chain/libraries.rs`.

The hard part is that the first library of a round is acked before the ledger knows who else will come, and no ack is withdrawn.

## Options

These were weighed by calculation, and only the last was built.

| Option | Verdict |
|---|---|
| Expire the late uploads, and end the epoch after a round with few new subjects | That round has already leaked. |
| Count full keys, or new subjects | Load generators and the rating rule send full keys without a library, and a phone that defers its library is no new subject. |
| Ack no library until enough are stored | A phone is online for seconds, and a segment lives for 30 s. |
| Let returning phones pad a round with 300 cover rows each | 500 phones give 150,000 uniform rows. That is 0.5% of 30 million, so a changed row with earlier raters is still nearly always a rating. It also doubles a pilot's noise. |
| Let them pad with their own rows | Two rounds then share a device's rare rows. |
| Keep a reserve of real libraries | Chosen. It adds no noise, and a round with libraries has the kind of list that was measured. |

Half of the list follows from the limit on naming, which is twice chance. The limit on rare tracks alone would need about 50 libraries.

The advice to phones is not signed and not in the record, which phones of 0.5.0 could not verify. False advice gains nothing, because both operators execute the rule on the declared class, which the device signs.

## Phones of 0.5.0

Their uploads declare nothing, and in their first epoch a returning phone's key looks like a library. Refusing all of those would stop a deployment that has only such phones.
The record after the first round, or after the round of the upgrade, therefore restates the unchanged parameters, which they take for the end of that epoch. Their later uploads on earlier versions get `late_library`.
That is a rejection, so they keep the rows, and send them after the signed expiry.

## Costs

- **Quality.** Twice the minimum round size of devices never send a library: 1% at 200 rounds an epoch, and most of a pilot of three rounds. `duet train` does not model that.
- **Availability.** If the newcomers stop within a round that has a library, other uploads wait until the reserve returns, for up to a day. If only phones of 0.5.0 come, they wait until enough others do.
- **Formats.** The first byte of an upload's header and the tag of a receipt's entry hold the class, and earlier encodings keep their meaning. The phone's state and the ledger's summary have one more field. `duet audit` of 0.5.0 refuses the restated parameters.
- A library does not report to a quality row that was set after the start, because the phone has not fetched that row.

## What remains

A library without ratings counts like any other, and a device can declare a false class. Hiding a library among empty ones needs cover in proportion to popularity, which a phone does not know.
