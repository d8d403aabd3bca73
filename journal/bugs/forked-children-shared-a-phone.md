# Forked children shared a phone

**Found by** a tester that is a language model, on real processes.

**How it showed.** A Python program opened a phone and forked a pool before its first call. The calls failed with storage errors in 6 of 6 runs, and in one the
state was corrupt for good.

**Cause.** A child inherits the directory's lock, and all processes wrote the same temporary file. The check for a fork started only with the first call.

**Fix.** The state belongs to the process that opened the phone. In any other, every access to it fails with `InvalidArgument`. That replaces the destructor's own check.

**Cost.** A program that forks to become a daemon must open the phone afterwards.

**Test.** `test_forked_child_cannot_use_the_phone_of_its_parent`.
