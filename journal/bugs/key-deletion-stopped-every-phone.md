# A deletion of keys under fast clocks stopped every phone

**Found by** a tester that is a language model, on real processes.

**How it showed.** All machines of one operator were 30 days fast for a minute, and `duet rotate sealing-key --delete-expired` ran meanwhile. After the clocks
were corrected every session failed with `WrongClock`. Neither a rotation nor a restart helped.

**Cause.** Two earlier fixes met. The ledger [records a deletion](upload-acked-under-a-deleted-key.md) for good, so the operator could advertise only a key that expired
a month later, and phones refuse a key that expires more than 5 days ahead. Only that operator's clocks had judged the deletion.

**Fix.** The key that the other operator advertises shows its date. The primary refuses to delete a key that is still valid on that date, and the day that it reports to the
command has the same limit. So the command succeeds under a fast clock, and deletes only the keys that have really expired.

**Cost.** A deletion fails while the other operator is unreachable, and a slow clock there delays it. An operator that reports a false date can delay the other's deletions,
as it already could by publishing nothing. If both operators' clocks are fast at the time of the command, phones still stop. No third clock is available to the primary.
`phones_accept_the_key_after_a_deletion_under_both_operators_fast_clocks` is expected to fail.

**Tests.** `a_key_that_was_deleted_under_fast_clocks_is_refused_with_the_old_root_key` in `crates/duet/tests/promises/stolen_keys.rs` now first asserts that one operator's
clocks cannot delete a valid key, and then advances both operators' clocks for its earlier assertions. `the_other_operators_key_shows_which_keys_it_still_accepts` is in
`crates/duet-control/tests/control/cosigning.rs`.
