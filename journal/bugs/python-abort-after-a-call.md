# Python aborted at exit after a successful call

**Found by** a tester that is a language model, on real processes.

**How it showed.** On a busy machine, 119 of 544 programs that made one call and ended printed "FATAL: exception not rethrown" and exited with SIGABRT.

**Cause.** Since the fix in [kotlin-call-without-a-dispatcher.md](kotlin-call-without-a-dispatcher.md), a callback can outlast its call. The exit handler waited
only for pending calls, so CPython terminated the callback's thread during finalization.

**Fix.** Each callback holds a read lock. The exit handler ends by taking the write lock, after which only its own thread runs callbacks.

**Cost.** An exit waits for the running callbacks.

**Test.** `test_interpreter_exits_cleanly_during_the_callback_of_an_ended_call`.
