# An issuer key of small order verified unsigned tokens

**Found** by a tester that is a language model. With a placeholder of 64 zeros in `token_issuers`, about a quarter of the tokens with an all-zero signature passed.

**Cause.** `jsonwebtoken` does not use strict Ed25519 verification, unlike the rest of Duet, and nothing tested the point.

**Fix.** Such a key verifies no token, and a configuration that lists one is refused. A deployment file that lists one still loads, so that phones keep working.

**Cost.** One more point decompression for each Ed25519 issuer and token. An operator with such a key must replace it before the upgrade.

**Tests.** `an_issuer_key_of_small_order_verifies_no_token` and `a_key_of_small_order_is_refused`.
