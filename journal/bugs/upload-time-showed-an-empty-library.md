# The upload's time showed an empty library

**Found by** a tester that is a language model, on real processes.

**How it showed.** A reinstalled phone without ratings uploaded 2 to 4 s after its listing query in every session, and any other after 1 to 2 s.

**Cause.** It recorded its ratings as sent in a write of its own, which had its own delay.

**Fix.** The write that fills the outbox records them.

**Test.** `a_reinstalled_phone_writes_its_state_equally_often_with_and_without_ratings`.
