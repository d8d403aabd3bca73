# Kotlin's `close()` does not end a phone's calls

**Found by** a tester that is a language model, on real processes.

**How it shows.** After `close()`, another process could not open the directory, and a queued session was acked 11 s later. `shutDown()` has neither fault.

**Cause.** The generated `close()` only frees the object, as the garbage collector does. The SDK cannot tell the two apart, and must not end the call of a collected phone.

**Not fixed.** No fix has been tried. It needs a handwritten class around the generated one, as Python has.

**Test.** `test_closing_a_kotlin_phone_ends_its_calls` is expected to fail.
