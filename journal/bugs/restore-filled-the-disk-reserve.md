# A restore filled the disk reserve

**Found by** a tester that is a language model.

**How it showed.** A restore of all rows left nearly full disks without a free byte, and neither the acked round nor the restore was published.

**Cause.** A worker stored the rows of a restore whatever space it had.

**Fix.** That of [full-disks-stopped-publication.md](full-disks-stopped-publication.md): only a publication writes into the reserve, so the command fails.

**Test.** `a_restore_is_refused_while_only_the_reserve_is_free`.
