# A call hung in a forked child

**Found by** a tester that is a language model, on real processes.

**How it showed.** Once the parent had made a call, no call of a `multiprocessing` child ended.

**Cause.** The child lacks the runtime's thread.

**Fix.** The call fails and names the cause. A new runtime would be unsafe, because the lost threads may have held locks.

**Cost.** A child must be spawned, or forked before the first call.

**Test.** `test_call_in_a_forked_child_fails_and_does_not_hang`.
