# A saturated link between the operators fills with abandoned uploads

**Found** in the project's own records.

**How it shows.** Acks fall far below the link's capacity, and rounds are late.

**Cause.** Workers start more relays than the link carries within their timeout. Those are repeated, and the bytes of abandoned ones still cross the link.

**Fix.** [Later hedging](hedging-on-saturated-disks.md), in its first form, lowered the test's relays for 100 answers from 1,527 to 506, against a limit of 150.
[Limits that follow the measured throughput](../flow-control.md) gave 888 while they started at 32 requests, and pass the test now that they start at 4.

**Test.** `a_saturated_link_between_the_operators_carries_no_abandoned_relays`.
