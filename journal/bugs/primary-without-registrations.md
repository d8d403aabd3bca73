# A primary at which no worker could register stayed

**Found by** a tester (a language model), on real processes.

**How it showed.** The links from the workers to one follower had a wrong MTU, or a firewall dropped only their new connections. Once that
follower was elected, no upload was acked for 50 s of 50 s.

**Cause.** Fitness counted only check-ins, which are small and use the established control connection. A registration needs the bulk
connection and full-size packets.

**Fix.** An active worker that has had no session for 3.5 s sends padded bulk check-ins to all coordinators. A primary that receives neither
these nor any registration hands over to a follower that receives them from most active workers. A busy primary stays while any registration or
bulk check-in arrives. The successor may have no more impairments than the primary, so the other rules do not move the leadership back. A
second such handover within 2 minutes waits for the timeout of a registration. With the tester's script, the workers registered 4.5 s
after the faulty coordinator's election (one run with the firewall).

**Cost.** The method `BulkCheckIn`, and one more byte in `Fitness`, in the RPC version of 0.4.0. While workers have no session, each
coordinator echoes up to about 100 messages of 9 kB a second. Workers with a session send none.

**Tests.** `a_new_primary_hands_over_if_no_worker_can_register` and `a_primary_stays_if_no_worker_can_register_with_any_coordinator` in the
simulation. `a_primary_stays_while_any_registration_or_bulk_check_in_arrives`, `blocked_registrations_cause_no_handover_that_could_be_reversed`
and `a_repeated_handover_for_blocked_registrations_waits_for_their_timeout` in `duet-control`.

**Still open.** The primary stays if at most half of the active workers cannot register, even if `copy_count` needs one of them, or if every
follower has more impairments. Only workers without a session test their links, so a weaker condition could move the leadership back and forth.
The expected failure is `a_new_primary_hands_over_if_one_of_two_workers_cannot_register`. By calculation, it also stays if more than about 300
workers have all been restarted and none has registered since, because their check-ins then outnumber their bulk check-ins.

[One check-in](../leadership.md#one-check-in-in-place-of-two) has since replaced the bulk check-ins.
Three properties were lost with them: a primary stays while any registration arrives, no handover is reversed, and a repeated one waits for a
registration's timeout. Each is now an expected failure in `duet-control`.
