# A saturated link between the operators fills with abandoned uploads

**Found** in the project's own records.

**How it shows.** Acks fall far below the link's capacity, and rounds are late.

**Cause.** Late relays are repeated, and the bytes of abandoned ones still cross the link.

**Not fixed.** No fix has been tried.

**Test.** `a_saturated_link_between_the_operators_carries_no_abandoned_relays` is expected to fail.
