# Clients without a token exhausted memory and descriptors

**Found** by a tester that is a language model. HTTP/2 connections with 256 unread responses took 957 KiB each, against a budget of 64 KiB, and a worker with 768 MiB
aborted at the 743rd. On the monitoring port, 1,100 idle connections took all 1,024 descriptors and stopped the rounds.

**Cause.** Only connections were counted, not their streams. The monitoring port had a server of its own, without a limit or a timeout.

**Fix.** Until a connection shows a valid token, its streams and unsent bytes are charged to an allowance of 32 KiB, and beyond that to 16 MiB that all such connections
share. A stream counts until h2 has written its last frame, because a window of one byte makes h2 queue the whole response. A connection is charged for its peak and is
closed when that does not fit, because h2 never shrinks its tables and a refused stream also queues a frame. The monitoring port now uses the same accept loop and HTTP/1.1
server as the phones' port, with 32 connections.

**Cost.** While others hold the shared part, a connection with more than four requests and no token is closed, which can fail an audit.

**Connections with a token.** One authenticated request at first lifted the limit for good. The streams of such connections now have a pool of their own: 16 MiB, and
6 KiB for each allowed connection. While it is exhausted, a proxy's connection that exceeds its earlier peak is closed. A phone stays within its allowance. The send buffers of
these connections, at most 128 KiB each, are not charged, because a phone on a slow link fills them.

**Tests.** `unread_streams_after_one_authenticated_request_have_a_memory_limit`, `unread_streams_of_unauthenticated_connections_share_a_memory_limit`, `a_silent_connection_without_tls_is_closed` and
`idle_connections_to_the_monitoring_port_give_way_to_new_ones`.
