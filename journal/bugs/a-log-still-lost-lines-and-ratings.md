# A log still lost its first lines and its ratings

**Found by** a tester that is a language model, on real processes, in its check of an earlier fix.

**How it showed.** A headerless log lost leading lines such as `#9 Dream,a`, even with `--comments=false`. A column `last_rating` before the IDs was ignored.

**Cause.** Any leading line with a space counted as a note, and any column before the IDs as row numbers.

**Fix.** The option decides first, a note needs a space right after its marker, and no column whose name has a word for a rating is skipped.

**Test.** `no_line_of_a_log_is_taken_for_something_else`.
