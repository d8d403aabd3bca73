# Kotlin's callbacks were nested in a coroutine without a dispatcher

**Found by** a tester that is a language model, on real processes.

**How it showed.** With `Dispatchers.Unconfined`, the JVM printed "JNA: could not detach thread" 236 times in 10 s. Android's runtime may abort on such a detach,
which has not been run. Also, `close()` took its whole timeout of 2 s while the code after such a call was running, even on another phone. In 0.3.0 such a call
[hung](kotlin-call-without-a-dispatcher.md) instead.

**Cause.** The coroutine polls again inside the `Wake` callback, on a thread of the SDK, and UniFFI then ran the `Ready` callback on that thread. JNA detaches a native
thread after each callback, also after an inner one. The app's code ran inside the `Wake` callback too, and `shut_down` waits for that callback to return.

**Fix.** On a thread of the SDK, `run_continuation` passes the `Ready` callback to another thread, and ends the wait for the `Wake` callback. Running it on the same thread
afterwards would deadlock an app that makes a blocking call there.

**Cost.** One more change of thread for each call without a dispatcher.

**Tests.** `test_kotlin_callbacks_are_not_nested` and `test_kotlin_close_does_not_wait_for_its_caller`. The tester's program printed the message 105 times without the fix, and never with it.
