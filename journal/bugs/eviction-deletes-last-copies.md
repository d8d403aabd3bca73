# An eviction deleted the last copies of old models

**Found by** a tester that is a language model, on real processes. Only the leader retained these models. Earlier releases lose them with the leader's disks alone.

**How it showed.** The leader's workers lost their disks while one of the helper's was down. Repair filled the helper's other disks, and the eviction destroyed 12 retained models.
In another case, 50 s with one full and one stopped worker evicted every such model, and the later loss of two of the leader's disks destroyed 20.
`duet status` showed no file as lacking copies.

**Cause.** An eviction made blobs garbage, whatever the other operator still stored. It lasted an hour, even if the worker whose absence had caused it returned.
A reviewer, also a language model, noticed that a restored ledger resumed an eviction that had ended since its backup.

**Fix.**

- An evicted blob is no longer required, but is not garbage. The primary deletes it only after the other operator's primary has answered that it has all its copies
  of that blob and has not evicted it. Until then the blob is repaired and drained like any other.
- An eviction ends when the disks have space and more workers are active than at its last step, or when the ledger adopts a state that is more than one block ahead.
- Evicted blobs count as lacking copies, in `duet status` and in the metric.

A report of whole versions in the ledger was rejected without a trial. It would be out of date at each later publication, and one lost list would keep all later ones from eviction.

**Cost.** A full operator refuses uploads until the other has repaired its copies, and by then it may have evicted more versions than it had to.
An operator can keep the other's disks full by denying that it has copies, but it can stop uploads anyway. RPC 3 has one more call, `FindReplicatedBlobs`.

**Tests.** `an_eviction_deletes_no_file_until_the_other_operator_has_its_copies` shows the loss without the fix. Also `an_evicted_version_counts_as_lacking_copies`,
`an_eviction_ends_when_a_worker_returns`, `the_eviction_of_a_restored_ledger_ends_with_its_adoption` and `garbage_stays_garbage_through_late_reports_and_evictions`.

**Still open.** An evicted version has only the other operator's `copy_count` copies. It is lost with them, also if their loss or damage was not yet detected at the answer.
Disks without room can keep either these copies or the uploads, so only
more space closes this. `an_evicted_version_survives_the_loss_of_the_other_operators_worker_disks` is expected to fail.
