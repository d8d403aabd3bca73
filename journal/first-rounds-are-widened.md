# The first two rounds need a second pass

**Found** in the project's own records.

**How it shows.** In a large deployment they took up to 83 s to publish, and uploads were refused meanwhile.

**Cause.** The width of a row's sum is predicted from earlier rounds, which a new deployment lacks.

**Not fixed.** No fix has been tried.

**Test.** `the_first_two_rounds_need_no_widened_pass` is expected to fail.
