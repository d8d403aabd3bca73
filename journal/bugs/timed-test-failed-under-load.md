# A timed test failed under load

The Python test that the work before a fetch does not depend on the number of ratings compared CPU times of the calling thread, with a limit of two times.
Beside two builds it measured 435 µs for 1,000 ratings and 186 µs for 10. Probably the longer `set_ratings` just before the measurement had left the caches colder.

The test now counts that thread's function calls, with the same limit and sizes. It finds 321 for both, and 32,400 if the ratings are passed to the call, which it requires to exceed the limit.
The SDK's call runs on another thread, which neither version measures. A reviewer, a language model, found the count as strict for the conversion of ratings. Unlike a time, it misses a loop inside one native call on the calling thread.
