# Uploads were acked under a deleted key

A tester, which is a language model, ran `duet rotate sealing-key --delete-expired` while all clocks of one operator were ahead, by four days or
by one hour across midnight. Once the clocks were corrected the primary, which still had the old `root.key`, accepted the deleted keys again.
After the prescribed restart no coordinator could derive them, and the round with those acked uploads was never published.

Only the rewritten file knew of the deletion, and the primary derived the accepted keys from its clock.

## The fix

The command now commits the first undeleted day to the ledger before it rewrites the file. The primary checks that no round needs an earlier key
and stops accepting such keys in one step, so a clock that goes back during the commit changes nothing. Every later primary reads the day from the
ledger, and the workers' copy of the settings brings it back after a recovery. A clock now decides only which keys an administrator asks to delete.

## Costs

- After a deletion under fast clocks, the first undeleted key is advertised until the true date reaches it, and an outbox under a deleted key ends with `key_expired`.
  That [stopped every phone](key-deletion-stopped-every-phone.md), and now takes fast clocks at both operators.
- Ledger format 3 has one more setting.
- A key that an earlier release has deleted in this way cannot be brought back. Only an old `root.key` publishes such a round.

## Tests

`a_key_that_was_deleted_under_fast_clocks_is_refused_with_the_old_root_key` on a real cluster, and
`a_key_is_not_accepted_again_once_its_deletion_has_started` in `duet-control`.
