# `duet local` dropped the workers that held its files

**Found by** a lead from a tester that is a language model, and then shown on real processes.

**How it showed.** A directory that had run with `--workers 6` was started with `--workers 2`. The command printed nothing in 25 s, no worker served a version, and 36 files lacked copies.

**Cause.** The launcher simply did not start the other workers. They held every copy of some files at both operators.

**Fix.** It refuses to remove `copy_count` workers or more at one start, and names the lowest count. A count that is lowered twice before the copies are restored has the old effect,
until it is raised again. No file is deleted.

**Cost.** Going from 3 workers to 1 takes two starts.

**Test.** `a_reopened_directory_cannot_lose_copy_count_workers_at_once`.
