# An upgrade of the SDK withholds ratings

**Found by** a tester that is a language model, on real processes, after the fix of [the restored backup](restored-backup-took-a-lost-upload-for-its-own.md).

**How it showed.** Under 0.5.0 an ack was lost, the listener opted out and in, and a session learned that the upload was listed, but got no ack itself. The upgraded SDK withheld the ratings that were unsent then.

**Cause.** Such a state has forgotten the upload's ID, so it cannot tell that listing from a lost session's.

**Fix.** None. Taking the listing for its own, as 0.5.0 did, would repeat the ratings of a lost session. The session reports the withheld ratings.

**Test.** The expected failure `a_state_of_0_5_0_that_has_forgotten_its_discarded_upload_withholds_nothing`.
