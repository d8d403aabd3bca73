# A publication of an earlier release was voided

**Found by** a tester that is a language model, on real processes.

**How it showed.** 0.2.2 or 0.3.0 was stopped with a pending block that had a publication and no upload. Its coordinators were restored, and after the upgrade the holders of the shards
started 16 s late. With only the helper restored, a version that it had served was published again with another `serving_hash`. With both restored, the round's acked uploads were never published.

**Cause.** Earlier releases served a version, and deleted its uploads, before the leader's commit. Only a block with uploads was [exempt from voiding](pause-voided-an-ack-of-an-earlier-release.md).

**Fix.** A block with a publication is exempt too. A seal needs no exemption, because a block whose list was released is never voided.

**Test.** `a_publication_of_an_earlier_release_is_not_voided_for_missing_files`.
