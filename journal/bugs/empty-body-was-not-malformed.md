# An empty request was refused, and not rejected

**Found by** the seeded simulation, when a phone truncated its upload to 0 bytes and retried it without end.

**How it showed.** The answer was `unauthenticated`, which asks for a retry. The protocol gives a body of the wrong length the final `malformed`.

**Cause.** The version byte was read before the length was checked, and its absence counted as a damaged header.

**Fix.** An empty body goes to the check of the length. It costs nothing.

**Tests.** `wrong_length_or_kind_is_refused` and `malformed_requests_are_rejected`, which had required the wrong error for this case.
