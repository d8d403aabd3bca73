# A lost list gives no final answer until its retention ends

**Found by** a language model, from the code.

**How it shows.** After all four copies of a list are lost, a phone that retries an upload which could be in that list gets `unavailable`, and keeps the upload in its outbox.

**Cause.** A list that the primary has seen is never logged as missing.

**Not fixed.** No fix was tried. The primary cannot tell a lost list from one whose holders are down, and a final answer for those was an
[earlier bug](stopped-workers-made-lists-count-as-deleted.md). The loss is beyond the three disks that are promised.

**Test.** `a_retry_gets_a_final_answer_after_every_copy_of_its_list_is_lost` is expected to fail.
