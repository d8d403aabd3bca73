# A lost list gives no final answer until its retention ends

**Found by** a language model, from the code.

**How it shows.** After all four copies of a list are lost, a phone that retries an upload which could be in that list gets `unavailable`, and keeps the upload in its outbox.

**Cause.** A list that the primary has seen is never logged as missing.

**No automatic fix.** The loss is beyond the three disks that are promised, and no answer is safe for every case that looks the same.

One attempt let a list be logged as missing whenever no registered worker of either operator had it. On real processes the retry then got `lists_deleted`, as intended.
But so did a retry whose list was intact on one stopped worker, and that phone would drop an upload whose ack exists. Every earlier list also counts as deleted with a missing one.
That is an [earlier bug](stopped-workers-made-lists-count-as-deleted.md), so the attempt was undone.

No other rule can separate the two cases with what the operators store. Take two deployments with the same history, in which only worker W of the leader still has the list, and W stops.
In the first its disk is destroyed, and in the second it returns at some later time. Until then both ledgers, all running workers and all messages are equal, so both give
the same answer. A final answer is false in the second, and a timeout only selects the outages for which it is false.

A log of every disk that ever held a list was rejected without a trial. It would decide only the case in which all those disks run and have each lost the file, which is the case of the test.
It would not decide the loss of disks, nor any list from before an upgrade, a restore or a recovery. It would also need a record for each lost list, and a commit before a new disk stores one.
Only an administrator knows that a disk will not return, and states that with [`duet abandon`](../abandoning-lost-data.md).

**Tests.** `a_retry_gets_a_final_answer_after_every_copy_of_its_list_is_lost` runs that command.
`a_retry_gets_no_final_answer_while_the_last_holder_of_its_list_is_down` passes, and failed with the attempt.
