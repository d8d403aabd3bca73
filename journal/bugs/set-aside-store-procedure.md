# The procedure for set-aside stores could delete the only recent one

**Found by** a tester that is a language model, on real processes.

**How it showed.** After restores of both operators around a recovery, each abandoned coordinator had two directories `superseded-TIME`. The newer was an empty learner's store. In 1 of 2 runs the older one was a
follower's, with 150 of 151 blocks. By then the procedure had emptied the other coordinators' directories. Nothing was signed wrongly.

**Cause.** `docs/reference/operations.md` assumed one set-aside store that is recent enough, and did not say to keep the other directories.

**Fix.** [The procedure](../../docs/reference/operations.md#a-ledger-that-may-be-out-of-date) first copies every coordinator's directory, and then tries each set-aside store of either operator.

**Test.** None in the repository, because only the document changed.
