# A round that filled the disks was not sealed

**Found by** two testers that are language models.

**How it showed.** With roles, the 2 serving workers of 5 filled first, and there was no ack and no seal for 100 s. And while a phone kept
querying an outcome, a round that filled all disks was still open after 120 s.

**Cause.** Phones were sent only to serving workers, but the disks counted as full only when the evaluating ones were full too. And the 40 s
counted from the last submission, which a query also is.

**Fix.** While no serving worker has space, service discovery names the workers that have. Any of them accepts every request, so the round
grows until the disks are really full. The proposer no longer restarts the 40 s for a receipt whose
epoch has not begun.

**Cost.** An evaluating worker forwards the fetches of the phones that it then gets.

**Tests.** `phones_are_sent_to_an_evaluating_worker_only_while_it_alone_has_space` in `duet-server`, and
`outcome_queries_do_not_delay_the_seal_of_a_round_that_fills_the_disks` in `duet-ledger`.
