# A coordinator was ready before it could vote

**Found by** a tester that is a language model.

**How it showed.** It replaced two followers' disks one at a time, waited for `/readyz` in between, and got "quorum lost".

**Cause.** A coordinator was ready once it knew its primary, which a learner does while its address's vote still belongs to the lost disk.

**Fix.** It is ready only when it also holds the only vote of its address.

**Test.** `a_new_disk_is_ready_only_when_it_has_taken_over_the_vote`, a unit test of that condition.
