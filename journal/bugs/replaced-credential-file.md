# A replaced credential file was judged by other rules

A tester, which is a language model, found two bugs with one cause: a credential file was read in three ways.

- A running node loaded a replacement with mode 0644, and then refused to start with it. Only the start checked the mode.
- `duet_credential_expiry_timestamp_seconds` showed the expiry of a file that the node had refused, which cleared the alert. It parsed the file itself.

The start and each reload now read the file with one function, which checks the mode. The metric comes from the certificate in use, and
is 0 while the file is refused, so `DuetCredentialExpiring` fires before a restart would fail. The cost is that a file with a wrong mode
also brings no revocations until its mode is corrected.

The test is `a_running_node_refuses_a_public_or_foreign_replacement_and_reports_no_expiry` in `duet-config`.
