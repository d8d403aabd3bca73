# Other programs starve a publication

**Found by** a tester that is a language model, on real processes.

**How it showed.** The helper's three workers shared one core with 16 busy loops, at 300,000 rows. In four runs a round stayed unpublished until the loops ended, after 87 to 145 s.
With the background threads at niceness 0, every round took at most 27 s.

**Cause.** A publication's job that starts in a gap ran on a thread of niceness 14, and stayed there when the publication became urgent.

**Fix.** Those threads have niceness 4, as those of fetches do. A thread cannot raise its priority again without privileges.

**Cost.** Such a job takes more of a core from a pass that starts beside it. That was not measured.

**Still open.** In one rerun a round took up to 54 s, against 136 s before. Niceness 0 would end that, but a job that starts in a gap would then delay the phones'
requests that end the gap.

**Tests.** `a_publication_job_has_at_least_the_priority_of_a_fetch`. `a_publication_job_has_the_priority_of_other_programs` is expected to fail.
