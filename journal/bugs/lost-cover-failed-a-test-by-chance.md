# Forgotten cover failed a test by chance

**Found by** CI.

**How it showed.** `a_reinstalled_or_restored_phone_sends_only_the_ratings_that_it_gets_later` read the rater counts `[1, 1, 1, 2]`. It then failed in 10 of
300 runs, under both rules. With a temporary patch that drew all cover from the first 12 or 24 rows, it failed in both runs, and no other test of the SDK did.

**Cause.** `run_session` draws cover from a generator that the operating system seeds, and rater counts include cover. The lost state had covered a row
before the listener rated it, or the new state covered a rated row before the app had loaded its ratings. No rating was summed twice.

**Fix.** The product cannot avoid this count. Cover rows must be secret from the operators, and nothing secret outlasts a reinstall. The threat model now
states the limit. The mock of these tests and the cluster of `phone_history.rs` serve the counted rows as unassigned, which phones rate as usual and never
cover, so the assertions are unchanged. The test of the switch to the ranking rule rates a row without cover. The failing test then passed 300 of 300 runs, and 10 of 10 with the patch.

**Cost.** None.

**Test.** `a_reinstalled_phone_counts_once_in_a_row_of_its_lost_cover` is an expected failure.
