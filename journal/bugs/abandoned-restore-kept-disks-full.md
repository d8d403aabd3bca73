# A failed or withdrawn restore kept disks full for an hour

**Found by** a tester, which is a language model, as a lead. The test below confirmed it.

**How it showed.** The rows of a withdrawn restore stayed on full disks.

**Cause.** Rows without an approval were deleted only after an hour of one primary's term, because an administrator may still be storing the rest.

**Fix.** While an active worker is full, they are deleted once none has been stored or approved for 6 epochs, about a minute. An endorsement lasts 3 epochs.

**Cost.** A restore command that is suspended for a minute beside a full disk can lose rows that it has stored, and must be repeated. An election still restarts both times.

**Tests.** `a_withdrawn_restore_is_deleted_soon_if_a_disk_is_full`.
