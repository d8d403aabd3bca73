# Stopped workers made retained lists count as deleted

A tester, which is a language model, raised a retention setting and then stopped the workers that held the oldest lists at both operators.
Acked uploads got the final `lists_deleted`, and `duet audit` passed without those versions.

Every change of policy allowed all earlier lists to be logged as missing, although the log showed that none had been deleted.

## The fix

Only the first logged policy and an adoption leave deletions unknown, so only they make lists unconfirmed. Once the primary has seen the lists
from some version on, it logs `ConfirmLists`, and they cannot be missing. Nor does it report them to the other operator as absent.
This costs one more command in ledger format 3.

Tests: `a_change_of_policy_lets_no_list_be_missing`, `a_confirmed_list_is_never_missing_again` and `an_operator_never_reports_a_confirmed_list_as_absent`.

## Still open

A list whose holders have all been down since an upgrade or an adoption looks like a deleted one, because no log names the workers or those deletions.
`the_lists_of_workers_that_are_down_since_the_upgrade_are_not_missing` is expected to fail.
