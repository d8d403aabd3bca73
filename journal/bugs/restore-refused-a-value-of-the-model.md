# A restore refused a value that was not in its file

**Found by** a tester that is a language model, on real processes.

**How it showed.** A file with new rater counts and no biases was refused, because a row of the model had a bias above 4.

**Cause.** A new count encodes every lane again, and that applied the limit for a file's values to those of the model too.

**Fix.** A value that the file lacks need only fit its lane.

**Test.** `a_new_rater_count_keeps_a_large_bias_that_the_file_lacks`.
