# An eviction can delete the last copies of old models

**Found by** a tester that is a language model, on real processes. Only the leader retained these models. Earlier releases lose them with the leader's disks alone.

**How it shows.** The leader's workers lost their disks while one of the helper's was down. Repair filled the helper's other disks, and the eviction destroyed 12 retained models.
In another case, 50 s with one full and one stopped worker evicted every such model, and the later loss of two of the leader's disks destroyed 20.

**Cause.** An eviction asks neither whether the other operator still has a copy, nor whether a worker is about to return.

**Not fixed.** No fix was tried. Waiting for the other operator's word would let it stop this one's uploads by claiming a loss.

**Test.** `an_evicted_version_counts_as_lacking_copies` is expected to fail. It shows that an eviction removes copies unreported, and not the later loss.
