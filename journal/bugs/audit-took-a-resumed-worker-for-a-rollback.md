# The audit took a resumed worker for a rollback

**Found by** a tester that is a language model, on real processes.

**How it showed.** If a paused worker resumed as `duet audit --checkpoint` connected, the audit failed with "an operator's latest version is 3, but version 6 was already published".

**Cause.** A worker answers from its last status until it notices that it has lost its primary, and the audit took one worker's answer for the operator's.

**Fix.** The audit reads a head below its checkpoint again, for up to 20 s. No age limit at the worker could close the gap, because it can be paused between the test and the answer.

**Cost.** A real rollback is reported 20 s later.

**Test.** `a_worker_that_is_briefly_behind_the_checkpoint_is_no_rollback`.
