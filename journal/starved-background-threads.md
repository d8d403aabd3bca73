# Other programs starve a publication

**Found by** a tester that is a language model, on real processes.

**How it shows.** The helper's three workers shared one core with 16 busy loops, at 300,000 rows. In four runs a round stayed unpublished until the loops ended, after 87 to 145 s.
With the background threads at niceness 0, every round took at most 27 s.

**Cause.** A publication's job that starts in a gap runs on a thread of niceness 14, and stays there when the publication becomes urgent.

**Not fixed.** No fix has been tried. A thread cannot raise its priority again without privileges. Removing that pool would work, and would delay the passes of a loaded worker.

**Test.** `a_publication_job_does_not_wait_for_starved_background_threads` is expected to fail.
