# A group did not restart with one broken link

**Found by** the seeded simulation.

**How it showed.** All three coordinators of an operator restarted while the link between two of them was cut. Only the third took part again, and
the operator had no primary until the run failed, 18 s later.

**Cause.** A restarted member of a group of three needs the reports of both peers, and asked each only directly.

**Fix.** A member that does not take part yet also asks through the other peers, after 300 ms. A forwarded report is as fresh as a direct one, so the restart
rule is unchanged.

**Cost.** One new method between coordinators. While a peer refuses connections, each round of reports of such a member takes 300 ms longer.

**Test.** `a_group_restarts_with_one_broken_link` in `duet-consensus`.
