# The other operator's command waited for a deferred change

**Found by** a tester, a language model, on real processes.

**How it showed.** One operator lost two of four witnesses, and had a failover. The approving command of the other printed "Approved" and still waited after 60 s. Its status gave no reason.

**Cause.** The primaries did not tell each other of a deferral.

**Fix.** `ApprovalSummary` has `is_deferred`. The command returns, and says as `duet status` does that the other operator defers the change.

**Cost.** `duet status --json` has the new field for each approval.

**Test.** `an_approving_command_reports_that_the_other_operator_defers_the_change`.
