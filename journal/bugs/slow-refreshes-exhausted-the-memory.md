# Slow refreshes exhausted a worker's memory

**Found by** a review of the source, and shown on real processes by a tester. Both are language models.

**How it showed.** With 45 page fetches a second over links of 32 kbit/s, a worker of the leader aborted after about 45 s.

**Cause.** An answer of about 400 KB outlived its request's permit, and a connection is budgeted at 64 KiB.

**Fix.** A fetch reserves its answer together with its body, before anything is computed. The reservation is part of the response's bytes, so it ends when they are sent or dropped.
Page answers may fill only half of that memory, so that refreshes stop no session.

**Cost.** With the minimum memory, about 60 page answers can be in progress at a worker, and further refreshes get 429. A fetch of rows reserves about 60 KB more.

**Test.** `unread_answers_stay_within_the_memory_for_bodies_and_those_of_pages_leave_room_for_sessions`.
