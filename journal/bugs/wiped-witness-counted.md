# A wiped witness counted

**Found by** a tester, a language model, on real processes.

**How it showed.** One of three workers missed a confirmed withdrawal, and another lost its disk. After a restore to before the approval, the wiped worker registered
first and the stale one second. The withdrawn change was published.

**Cause.** A witness was an address. The primary removed one that registered with default settings, but only if its ledger had a pending approval at that moment.

**Fix.** A worker stores a random `DiskId` in `ledger-record-v1`, and reports it when it registers and when it confirms a record. A witness's ID derives from that and
the address, so a wiped worker is another witness, in any order of registrations. The removal is deleted.

**Cost.** The file, the registration and the reply have 8 more bytes. A worker writes the file at every start, and waits up to 0.5 s for that if it had none.

**Limit.** A worker that has never been able to write the file registers all the same, but [becomes no witness](unwritten-disk-ids-became-witnesses.md).

**Test.** `a_wiped_worker_is_no_witness_of_an_approval_that_another_worker_restores_later`.
