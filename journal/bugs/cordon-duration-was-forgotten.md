# A new primary forgot the duration of a cordon

**Found by** a reviewer that is a language model.

**How it showed.** A cordon of 64 s ended 4 s after a change of primary.

**Cause.** A worker told a new primary only the reason of its cordon.

**Fix.** The primary tells the worker the duration, and each registration carries that and the elapsed time, also after the cordon has ended.

**Cost.** The duration is still lost if the worker and the primary both restart.

**Test.** `a_new_primary_keeps_the_duration_of_a_repeated_cordon`.
