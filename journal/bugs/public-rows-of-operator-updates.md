# Anyone could read the rows of operator updates

**Found** by the project's cryptography review, and shown by a tester that is a language model. A device made the guard reverse 300 rows, and a client without a token
then recovered all lanes of 20 of an honest phone's 21 rows. A restore of all rows published the whole model.

**Cause.** The parts of operator updates were served like lists, so that anyone could audit them. A reversal is minus the round's exact sum.

**Fix.** The HTTP route refuses everyone, because the forger has a device token too. `duet audit --config` reads the parts through the operator's RPC port.
Without a credential the audit still compares both operators' hashes with the signed record, and says that it has not read the rows.

**Cost.** An outside auditor no longer sees which rows the operators changed. A device can still fetch any row of a served version, as it must for training.
The part hashes stay public, so someone who can guess all rows of a part can confirm the guess.

**Tests.** `the_rows_of_an_operator_update_need_an_operators_credential`, `reads_rows_only_with_a_credential_and_always_checks_their_hashes`, and the audits in
`both_operators_restore_rows_of_a_paused_deployment`.
