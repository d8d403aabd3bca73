# Service discovery opens several connections on a slow link

**Found by** a tester that is a language model, on real processes. It is open.

**How it shows.** A session on a downlink of 12 kbit/s opens 4 connections, and is acked. After a failed attempt on a full uplink, sessions opened up to 15.

**Cause.** A read also goes to the next worker when the handshakes or the response take over a second. On such a link they always do.

**Not fixed.** No fix was tried. Before its first connection, a phone cannot tell a slow link from a dead worker, and a longer delay would slow every session that starts at a dead one.

**Test.** `service_discovery_needs_one_connection_on_a_slow_link` is expected to fail.
