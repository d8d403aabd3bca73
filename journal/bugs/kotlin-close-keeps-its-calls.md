# Kotlin's `close()` did not end a phone's calls

**Found by** a tester that is a language model, on real processes.

**How it showed.** After `close()`, another process could not open the directory, and a queued session was acked 11 s later. `shutDown()` has neither fault.

**Cause.** The generated `close()` only frees the object, as the garbage collector does. The SDK cannot tell the two apart, and must not end the call of a collected phone.

**Fix.** `kotlin/uniffi.toml` renames the generated class, and the handwritten subclass in `kotlin/Phone.kt` calls `shutDown()` when it is closed. An app's source is unchanged.

**Cost.** The build has one more option and one more file. The commands of 0.3.0 still work, and give the old `close()`. The new one blocks until the calls have ended,
for at most 2 s.

**Test.** `test_closing_a_kotlin_phone_ends_its_calls`. `.ci/checks/bindings` also compiles the example with the commands of 0.3.0.
