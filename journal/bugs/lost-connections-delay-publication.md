# Connections that were lost together were replaced one after another

**Found by** a tester that is a language model, on real processes.

**How it showed.** The packets of all open connections between nodes were dropped, as by a stateful firewall after its restart, and new connections worked. No round was
published for 16 to 27 s, or for 12 to 18 s if only the connections between the operators were lost. No data was lost. A complete outage of 2 s left a gap of 3.6 s.

**Cause.** The pool has a control and a bulk connection for each destination. It replaced each after its own ping timeout, 7 s and 10 s, which started at its next use.
So the timeouts of the connections that a round needs in turn added up.

**Fix.** A client pings idle connections too, so the timeouts on all nodes run concurrently. After 4 s of silence, new calls open a new connection, and use the old one only if it
answers first or the new one is refused. The old one may only be congested, so it keeps its calls in progress and its timeout.

On real processes on a busy machine, the longest gap between publications was 8.0 s in both runs with all connections lost, against 13.7 s and over 30 s with an earlier build.
With the connections between the operators lost it was 6.8 s, against 10.2 s.

**Cost.** An idle connection carries a ping every 2 s instead of every 10 s. The effect on a large cluster was not measured. A congested link can get further connections.

**Calls in progress.** A call on a lost bulk connection still failed only after 10 s, because silence did not tell such a connection from a congested one: a ping waits
behind megabytes in the socket's buffers, and only a whole frame of 256 KiB counted as an answer. Now every byte counts, and the receiver of a large message sends a pong each
second while its bytes arrive. Silence then means that nothing moves, so both kinds of connection have one timeout, of 7 s. Shortening the timeout alone would have closed
working connections below about 5 Mbit/s with 4 MB buffered, by calculation.

**Test.** `connections_that_are_lost_together_are_replaced_together`, `congested_connection_keeps_its_calls_when_it_is_replaced` and
`congested_connection_takes_new_calls_if_its_replacement_is_refused`. For calls in progress, `a_call_in_progress_on_a_lost_bulk_connection_ends_in_time_for_its_round` and
`a_frame_that_arrives_slowly_is_confirmed_and_fails_only_when_its_bytes_stop`.
