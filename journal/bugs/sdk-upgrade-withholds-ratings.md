# An upgrade of the SDK withholds ratings

**Found by** a tester that is a language model, on real processes, after the fix of [the restored backup](restored-backup-took-a-lost-upload-for-its-own.md).

**How it showed.** Under 0.5.0 an ack was lost, the listener opted out and in, and a session learned that the upload was listed, but got no ack itself. The upgraded SDK withheld the ratings that were unsent then.

**Cause.** Such a state has forgotten the upload's ID, and keeps only the end of its window. The migration dropped that bound, so the listing looked like a lost session's.

**Fix.** Format 6 keeps the bound until the phone's next ack, which supersedes the forgotten upload. Until then a lost session in that window stays hidden, as it did under 0.5.0:
nothing in the state tells the two apart. That remains a known issue.

**Test.** `a_state_of_0_5_0_that_has_forgotten_its_discarded_upload_withholds_nothing`, and the two tests after it.
