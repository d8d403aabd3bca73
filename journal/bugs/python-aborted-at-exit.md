# Python aborted if it exited during a call

**Found by** a tester that is a language model, on real processes.

**How it showed.** With calls on a daemon thread, 29 of 40 exits ended in SIGABRT.

**Cause.** CPython terminates a thread that calls back during finalization, and Rust aborts on that unwinding.

**Fix.** An exit handler closes the phones with pending calls, and waits until their callbacks have run.

**Cost.** An exit waits up to 5 s for an event loop that is blocked.

**Test.** `test_interpreter_exits_cleanly_during_calls`.
