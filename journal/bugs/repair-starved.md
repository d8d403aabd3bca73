# Repair starved behind builds and behind files that exist nowhere

**Found by** two testers that are language models.

**How it showed.** With 200,000 rows and 3 workers, a segment whose four copies were damaged was not reconstructed in 120 s, and its round
was not published. During an outage of the other operator, over 100 files kept one copy for 60 s after a worker's loss. And with about 1,000
required files that no disk had, older files were never copied again.

**Cause.** A worker had 32 slots for all tasks. Builds took them and waited for totals, which waited for the repair. Each scan also began
with the same files, so those that failed took the slots again.

**Fix.** Builds take no slot. What rounds and fetches need has its own slots, and the rest shrinks to 4 while any of it waits. In each class
first attempts precede retries, and the retry that has waited longest is next. A retry prefers a worker that has not failed it. The sweep of
old versions stays on a window until each of its files has had an attempt.

**Cost.** A worker can have 64 repairs queued instead of 32. It still runs 4 at once.

**Tests.** `builds_that_wait_for_their_totals_take_no_repair_slot`, `blobs_that_exist_nowhere_do_not_starve_an_older_one` and
`an_acked_upload_does_not_wait_for_the_repair_of_the_archive` in `duet-control`.
