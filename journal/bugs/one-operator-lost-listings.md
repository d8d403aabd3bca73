# One operator's lost listings hid every reinstall

**Found** in the project's own records. A tester that is a language model counted 93 missing listings after a restore of one operator's coordinators.

**How it showed.** After `duet recover` with empty disks, or a restore from a backup, reinstalled phones sent their rows and spent their privacy budget again.

**Cause.** A phone needs both operators' listings. The ledger came back from the other operator, and the listings did not.

**Fix.** The primary copies the listings of the missing rounds from the other operator, which [it must trust for them](../durable-listings.md#what-the-other-operator-can-do).

**Not fixed.** A subject whose last upload precedes 0.5.0 has no listing. Nothing can rebuild one: a published list holds upload IDs, and the subjects were deleted with the round's batches.

**Test.** `a_rater_counts_once_after_each_operator_has_lost_all_its_coordinators`, `no_primary_continues_without_listings_that_a_silent_coordinator_may_have`,
and `the_other_operator_is_asked_for_rounds_of_an_earlier_release_only_if_the_records_prove_a_loss`.
