# The status misses an expired certificate of the workers

**Found by** a tester that is a language model, on real processes.

**How it shows.** A rotation missed the leader's workers, and their certificate expired. No session succeeded in 45 s, and `duet status` said "Accepting uploads".

**Cause.** Connections between nodes outlive a certificate. A phone's failed handshake is no failed upload, and a worker does not report its expiry to the primary.

**Not fixed.** No fix was tried. Workers would have to report it. Their metric has the expiry, and `DuetCredentialExpiring` fires 21 days before it.

**Test.** `an_expired_certificate_of_the_leaders_workers_shows_as_a_refusal` is expected to fail.
