# Acked uploads wait in a round below its minimum size

**Found** in the project's own records.

**How it shows.** The round is never sealed, and a change or a reversal waits behind it until enough phones have uploaded.

**Cause.** The minimum of a round is fixed when it opens.

**Not fixed.** An acked upload can be summed, dropped or kept. A sum of fewer uploads than the minimum reveals them, and dropping one breaks its ack, so it must wait for
other phones. Letting a change pass it is unsafe too: an upload that was trained before a restore stands out in a later sum. A minimum that both operators
lower for the open round would end the wait, but gives those phones less cover than they were promised, and has not been built.

**Test.** `both_operators_can_move_an_acked_upload_out_of_a_round_below_its_minimum` is expected to fail.
