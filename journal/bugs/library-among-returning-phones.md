# A whole library was summed among returning phones

**Found** by a tester that is a language model, from two exports of one operator.

**How it showed.** A first session that was trained in the first epoch and listed after it put all its ratings into a round of returning phones, which add about 250 cover rows in all.
So did every newcomer to a pilot with the default `rounds_per_epoch`. Of the rare tracks that the tester named, 13 to 32% were right, at a chance of 2%. By the source, the rating rule had the same gap for about 20 rows.

**Cause.** The phone took `version < rounds_per_epoch` for "every phone in my round is new". Nothing checked that.

**Fix.** An upload declares whether it has a library, and the ledger seals a round with one only when libraries are half of its list. It is the same under both rules. [The design](../library-rounds.md) has the costs and what remains.

**Tests.** The ledger's `libraries::` tests, above all `a_late_library_and_a_newcomer_to_a_pilot_do_not_enter_a_round_of_returning_phones` and `no_order_of_classes_seals_a_round_with_too_few_libraries`, and the SDK's `libraries::` tests.
