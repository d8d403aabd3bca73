# A status showed only its own operator's state

**Found by** the project's own records, and by reading the code.

**How it showed.** The helper said "Accepting uploads" while the leader refused them, for a stalled block or a lost ack. It showed its own `round_size`,
which has no effect. Neither operator said who had paused the rounds.

**Cause.** The primaries did not exchange these facts, and the two pauses were merged into one flag.

**Fix.** Their statuses carry the stall, the last acked block and the round size, and a pause names its operator. While only a publication stalls, "Accepting uploads"
is true: uploads are acked until two rounds are sealed.

**Cost.** The text of a pause's `refusal` has changed.

**Tests.** `the_helper_reports_the_leaders_stall_and_round_size`, `either_operator_can_pause_the_rounds` and `a_late_worker_stops_a_fork_that_has_passed_the_height_of_its_ack`.

## The status ignored the outcome of uploads

**Found by** reading the code, and by a tester, which is a language model.

**How it showed.** The status said "Accepting uploads" for all 60 s in which the helper's workers failed every relay, and while the only holders of some shards were
stopped, so that every session failed.

**Cause.** The headline followed only from a list of causes that the primary knows.

**Fix.** Each leader worker reports the ages of its last ack and of its failures since then. Only `unavailable`, `no_verdict`, `disk_full` and 8 s without an answer
to a complete body count as failures. Both operators show a refusal once failures span 5 s with no ack at any worker. It ends with the next ack, or 10 s after the last
failure. They also show one while an operator has no model in memory. Workers are told neither, so neither refuses an upload.

**Cost.** Workers' reports and the primaries' statuses have one more field each. A fault of unknown cause showed only while uploads failed at least every 10 s,
and a helper that refused every token looked like a fault of the phones. [A later design](../status-evidence.md) shows both.

**Tests.** Those in the simulation's `status.rs` and in `outcomes.rs`, and `uploads_are_reported_as_refused_while_no_worker_has_a_shard_of_the_model`.
