# A status showed only its own operator's state

**Found by** the project's own records, and by reading the code.

**How it showed.** The helper said "Accepting uploads" while the leader refused them, for a stalled block or a lost ack. It showed its own `round_size`,
which has no effect. Neither operator said who had paused the rounds.

**Cause.** The primaries did not exchange these facts, and the two pauses were merged into one flag.

**Fix.** Their statuses carry the stall, the last acked block and the round size, and a pause names its operator. While only a publication stalls, "Accepting uploads"
is true: uploads are acked until two rounds are sealed.

**Cost.** The text of a pause's `refusal` has changed.

**Still open.** The headline follows from causes that the primary knows, and not from the outcome of uploads. While the helper's workers fail every relay, it says
"Accepting uploads" for all 60 s of `the_status_shows_a_refusal_while_every_upload_fails_at_the_workers`.

**Tests.** `the_helper_reports_the_leaders_stall_and_round_size`, `either_operator_can_pause_the_rounds` and `a_late_worker_stops_a_fork_that_has_passed_the_height_of_its_ack`.
