# A former primary denied a listing

**Found by** a tester that is a language model, on real processes.

**How it showed.** A primary and a worker were paused and cut off together. Once resumed, they answered that a subject with a published upload had no listing. No double count was shown.

**Cause.** The primary compared its ledger only with that worker's version, which was as old.

**Fix.** The query names the version that the phone has fetched, and each operator answers only from a ledger that has it. The ledger [covers the later rounds](../phone-history.md).
The worker compares the two, so that no phone can make a call to the primary fail. Phones of 0.5.0 send no version, and can still get that answer.

**Test.** `a_ledger_that_lacks_the_fetched_version_answers_no_listing_query` and `a_listing_query_names_the_fetched_version`.
