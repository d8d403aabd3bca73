# A Python phone could not be closed

**Found by** a tester that is a language model, on real processes.

**How it showed.** A traceback or a cancelled task kept the phone alive, so its directory could not be reopened.

**Cause.** Only the destructor unlocked it.

**Fix.** The bindings have `shut_down`, and Python has `close` and `with`. `del` still closes a phone only if it removes the last reference.

**Cost.** None.

**Test.** `test_closing_a_phone_ends_its_calls_and_unlocks_its_directory`.
