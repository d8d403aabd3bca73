# Old waits cordoned a healthy worker

**Found by** a language model, in 1 of 600 seeds of the simulation.

**How it showed.** In a run with long passes and no fault, a worker was late in two consecutive rounds, and was cordoned as slow.

**Cause.** Its limit came from the median of the other workers' last waits. One of them was from an early round with no long pass, and outweighed the repetition, which had taken as long as the late worker.

**Fix.** After a round with a late worker, only that round's waits set the next limit. The seed passes with this change alone.

**Test.** `a_worker_is_not_late_again_if_the_repetition_took_as_long`.
