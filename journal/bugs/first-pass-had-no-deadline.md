# The first pass had no deadline

**Found by** a tester that is a language model.

**How it showed.** One evaluating worker accepted connections and could open none to its operator's other workers. It stayed active, and nothing was published until the repair.

**Cause.** The worker could not read the next version's widths, so it never evaluated its batches. An assignment ended only with a report or a cordon.
A batch whose evaluation failed also returned to the same worker for ever, if that worker had the shortest queue.

**Fix.** Once a round is sealed and next in line, each wait for a worker's next evaluated batch has a limit that follows the other workers' waits. A late worker
is told to drop its accumulator, and all its batches of the round go to others, so none is in two. The multiset hash still guards every total.
A worker that is late in two consecutive rounds is cordoned. A batch that has failed twice on one worker goes to the next.

Four rules keep a saturated operator from repeating work. Every evaluated batch restarts the wait. Nothing moves unless another worker has finished.
The limit includes the time to repeat the worker's share. And it doubles each time it passes within a round.

**Cost.** A late worker's share is evaluated twice. The RPC has one more command.

**Test.** `a_batch_that_its_worker_never_evaluates_moves_to_another_worker` and the others in `tests/control/leases.rs` of `duet-control`.
