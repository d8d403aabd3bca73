# Service discovery opened several connections on a slow link

**Found by** a tester that is a language model, on real processes.

**How it shows.** A session on a downlink of 12 kbit/s opens 4 connections, and is acked. After a failed attempt on a full uplink, sessions opened up to 15.

**Cause.** A read also goes to the next worker when the handshakes or the response take over a second. On such a link they always do.

**Fix.** Each packet of the handshakes restarts a delay of 2 s, and a full packet takes 1 s at 12 kbit/s. A dead machine completes no TCP handshake, so it still costs 1 s.
Both delays follow `connect_timeout`, which an app already has to raise for a slower link.

**Cost.** A paused worker, whose kernel accepts connections, costs 2 s instead of 1 s.

**Test.** `service_discovery_needs_one_connection_on_a_slow_link`. It has a slow uplink and a long `connect_timeout`, so it covers only the second part of the fix.
