# One current phone stalled a first round

**Found by** a tester that is a language model, on real processes, in its check of an earlier fix.

**How it showed.** If a change preceded the first upload, one current phone and 500 phones of 0.5.0 left the round waiting for 499 more libraries.

**Cause.** The first round with uploads opened without any evidence, although phones of 0.5.0 send libraries only on version 0.

**Fix.** Such a round opens only after 32 deferrals that are two thirds of its uploads. Requiring the reserve would leave a small pilot without any library. Dozens of current phones that come first can still stall it.

**Test.** `one_new_phone_does_not_stall_a_first_round_in_which_phones_of_0_5_0_send_no_library`.
