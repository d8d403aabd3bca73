# A report of damaged copies exceeded the limit of a message

**Found by** a tester that is a language model, on real processes.

**How it showed.** A worker with 420,000 empty files never kept a session, and deleted none of them.

**Cause.** Each damaged copy is one event, and a report held all queued events: 17.6 MB, against a limit of 16 MiB.

**Fix.** A report holds at most 10,000 events, and the next one follows at once.

**Test.** `many_events_are_sent_in_consecutive_reports`.
