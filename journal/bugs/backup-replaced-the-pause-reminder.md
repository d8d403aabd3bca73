# A backup from an earlier pause replaced the reminder of a later one

**Found by** a tester that is a language model, on real processes, in the fix of [restored-leader-sealed-during-its-pause.md](restored-leader-sealed-during-its-pause.md).

**How it showed.** The leader paused, took a backup, resumed and paused again. After a restore, workers that had missed the second pause brought the resume. Uploads were acked, although the helper's primary had known that pause.

**Cause.** The leader sends the first status of its term before it has received any. That status named the backup's pause, which replaced the later one at the helper.

**Fix.** A primary that has received no status neither ends nor replaces a pause that the other knows.

**Cost.** A pause at the start of a term can need one more exchange to replace an earlier one.

**Tests.** `a_backup_from_an_earlier_pause_does_not_replace_the_reminder` and `a_pause_before_the_first_exchange_of_a_term_replaces_the_reminder`.
