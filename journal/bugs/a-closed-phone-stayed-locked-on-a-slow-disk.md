# A closed phone stayed locked on a slow disk

**Found by** a tester that is a language model, on real processes.

**How it showed.** With 1.2 s for each fsync, an app closed a phone during the write of its outbox. 6 of 6 following opens failed with "in use by
another phone".

**Cause.** That write and the write of the count of sent bytes held the lock for longer than the 2 s for which the bindings wait for any lock.

**Fix.** The bindings track the storage of each closed phone. While one of this process holds the directory, opening waits for up to 60 s. Any other
holder still gives the error after 2 s.

**Cost.** Opening blocks until those writes have ended.

**Test.** `test_phone_that_is_closed_during_a_slow_write_can_be_reopened`.
