# A recovery revived missing lists

**Found by** a tester that is a language model, in the fix of [raised-retention-revived-deleted-versions.md](raised-retention-revived-deleted-versions.md).

**How it showed.** An operator that recovered from empty disks reported files without copies for good. They were lists that an earlier retention had deleted.

**Cause.** Only a list from before the current policy can be declared missing. An empty ledger logged its policy before it adopted the checkpoint, so the policy seemed to start at version 0.

**Fix.** When an empty ledger adopts a checkpoint, its policy starts at the adopted version.

**Test.** `the_lists_that_an_empty_ledger_adopts_can_be_missing`.
