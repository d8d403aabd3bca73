# A new primary refused uploads until its workers had registered

**How it showed.** At 49 sessions a second, the death of the helper's primary failed 61 uploads with `no_verdict`. Their p99 was 2.5 s, against 0.75 s for the leader's primary.

**Cause.** The leader reaches a new primary within milliseconds, often before any worker does. Its status had no workers, which the leader took for an outage.

**Fix.** A lack of workers counts only after the registration period of 1.5 s, in the status for the other operator and in that for the workers.

**Test.** `a_new_primary_refuses_no_upload_while_its_workers_register`.
