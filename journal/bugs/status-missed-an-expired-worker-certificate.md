# The status misses an expired certificate of the workers

**Found by** a tester that is a language model, on real processes.

**How it shows.** A rotation missed the leader's workers, and their certificate expired. No session succeeded in 45 s, and `duet status` said "Accepting uploads".

**Cause.** Connections between nodes outlive a certificate. A phone's failed handshake is no failed upload, and a worker does not report its expiry to the primary.

**Fix.** Each worker reports whether its certificate has expired by the operator's agreed time. See [what the status can know](../status-evidence.md).

**Test.** `an_expired_certificate_of_the_leaders_workers_shows_as_a_refusal`.
