# The audit accused an operator that deleted a list on time

**Found** by a tester that is a language model. With the lowest valid `retained_lists`, an audit under load failed with "the leader lacks the record or the list".

**Cause.** The audit measured a list's age from the head that it had read at its start, while rounds continued.

**Fix.** When something recent is missing, the audit reads both heads again. Both operators sign a head, so neither can excuse itself. If even the list of the first head
has passed its retention, the audit fails and says so, because it would have checked nothing.

**Test.** `accepts_a_list_that_passes_its_retention_during_the_audit`.

The same tester saw the audit report a false rollback when a worker that was cut off named an old version as the latest. Such a worker now answers `unavailable`
([old ledgers](old-ledger-answers.md)), which `a_worker_without_a_primary_names_no_latest_version` shows.
