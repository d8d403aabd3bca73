# A worker with a flipped bit in its receipt seed is not cordoned

**Found by** a tester, a language model, on real processes.

**How it shows.** One targeted bit of `receipt_seed` was flipped in one of the helper's workers. In two runs of 60 s, 184 and 249 attempts got 503 with
`the upload reached the ledger too late`, beside 541 and 736 acks, and 3 honest uploads expired in each. The worker stayed active. A run without the flip had 1,734 acks and no error.

**Cause.** A worker keeps the secrets of its first registration, so it signs every receipt with a wrong key. The leader's worker submits a receipt without verifying its signature.
The ledger declines the segment as `VoidSegment`, and nothing reports the signer.

**Fix.** The [checksum of the secrets](corrupt-noise-seed-stops-publication.md) covers this seed too.

**Test.** `a_worker_with_a_corrupt_receipt_seed_does_not_keep_failing_uploads` flips the bit in the response to the first registration. Without the fix, the ledger declined
42 to 86 attempts between 40 and 70 s with seeds 0 to 19.
