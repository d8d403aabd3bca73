# Faults of name servers stopped an operator

**Found** by a tester that is a language model, with private name servers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two coordinators swapped addresses, their records followed after 100 s, and no primary was ever elected | A connection's name was checked only for 90 s, and the wrong node kept it alive | The checks continue while the other end answers calls with errors | `record_that_is_stale_for_minutes_is_still_followed` |
| During an outage of DNS, a lost primary stopped the rounds | Each new connection needed a lookup | A process remembers each name's last addresses, and uses them if a lookup fails or takes over 250 ms | `a_failed_lookup_returns_the_last_addresses_and_a_later_one_replaces_them` |
| With the first name server down, `duet status` reported an outage | The resolver's fallback takes 5 s, and a query has 2 s | A command resolves the coordinators before its first call | `a_prefetched_name_does_not_wait_for_a_silent_name_server` |
| A node with an IPv6 name listened on IPv4 for good | A failed lookup at the start chose IPv4 | It then listens on both versions | `node_whose_name_does_not_resolve_listens_on_every_ip_version` |

**Cost.** A name that has been deleted, or whose lookup is slow, is dialed at its old address. Another node there fails the TLS handshake or refuses the calls.
A name that the process has never resolved still needs a name server.
