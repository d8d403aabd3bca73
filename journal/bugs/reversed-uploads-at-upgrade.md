# The upgrade from 0.2.2 reversed acked uploads

**Found by** a tester that is a language model.

**How it showed.** An app with its own updates followed the changelog's steps under traffic, and 21 of 55 uploads that 0.2.2 had acked were reversed.

**Cause.** The open round is never empty under traffic. A change of the rule waits for that round, which was built with the guard of the built-in rule.

**Fix.** A round that holds an upload of 0.2.2 is built without the guard. Both operators know those rounds from the co-signed state, so they build the same shards.
The guard then starts without history, which no longer matters: nothing is reversed by history, and the norm is tested only once the guard has seen `max_staleness` versions.

**Cost.** A faulty upload in one of the up to three rounds that are unpublished at the upgrade stays.

**Tests.** `a_round_with_an_upload_from_before_the_guard_is_built_without_it` and `a_new_state_does_not_limit_the_norm_by_versions_that_it_has_not_seen`.
