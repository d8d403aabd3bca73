# A Kotlin call hung without a dispatcher

**Found** in the project's own records.

**How it showed.** A call from `Dispatchers.Unconfined` or a bare `suspend fun main` never ended.

**Cause.** UniFFI notifies the caller while it holds the future's lock. Such a coroutine continues inside the notification, and its next poll needs that lock.

**Fix.** The bindings wrap UniFFI's `rust_future_poll`, and notify from a thread of the blocking pool.

**Cost.** One change of thread for each call. The wrapper depends on the paths in UniFFI's generated code, whose version is pinned.

**Test.** `test_kotlin_call_ends_without_a_dispatcher`.
