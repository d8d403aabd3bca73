# One device could hold the memory for answers

**Found by** a tester that is a language model, in the source of an earlier fix.

**How it showed.** A device that read no answer could fill a worker's budget for bodies, and so stop uploads.

**Cause.** An answer kept its memory, but not its slot among the device's four requests.

**Fix.** It keeps both until it is sent or dropped.

**Test.** `an_unread_answer_counts_as_a_request_of_its_device`.
