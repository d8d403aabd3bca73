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

No rule can answer both cases correctly. In one deployment, the earlier release had a lower retention and deleted the oldest lists. In another, it kept them,
and their holders are down. Earlier releases logged neither their retention nor their workers, so the logs, the configuration and the running workers' files
can be equal. That test and `an_operator_never_reports_a_confirmed_list_as_absent` give the scheduler the same kind of input, and expect opposite results.

One attempt let no list be missing. The test then passed, but deleted lists stayed required, and `versions_that_neither_operator_stores_are_no_longer_listed`
timed out. That is the [earlier bug](raised-retention-revived-deleted-versions.md), which an upgrade from 0.2.2 causes without any fault, so the attempt was undone.

A transient answer to phones alone was rejected without a trial. A phone trains no more while its outbox holds an upload, and an expired key does not end the retries.
A phone whose list was really deleted would be blocked for up to `retained_list_days`. The false `lists_deleted` costs a phone the ack of an upload that
can no longer enter a round, and its outcome, `unknown`, is true.
