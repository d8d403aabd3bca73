# A phone accepted any distant expiry of an HPKE key

**Found** in the project's own records.

**How it showed.** A key that an operator signed under a clock that was a year ahead stayed valid for that year, where 3 days are stated.

**Cause.** A phone checked only that the expiry was in the future.

**Fix.** It also refuses an expiry more than 5 days ahead, which allows for a phone's clock that is 2 days behind. Such a key is still valid in the 5 days before its expiry.

**Cost.** Phones report `WrongClock` while an operator's clock is 3 days or more ahead. If that operator also deletes its keys, they do so until its first remaining key is within 5 days.
The operator could instead limit the expiry by the other operator's date, which has not been tried. `phones_accept_the_key_of_an_operator_whose_clocks_are_three_days_ahead` is expected to fail.

**Tests.** `a_key_with_a_distant_expiry_is_refused` and `nothing_is_sealed_to_a_key_that_was_signed_under_a_fast_clock`.
