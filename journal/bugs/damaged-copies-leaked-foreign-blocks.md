# Damaged copies gave the other operator foreign blocks

**Found by** a reviewer that is a language model.

**How it showed.** A worker answered any worker of the other operator with what was left of a damaged file. No hash vouches for those bytes, and a misdirected
write can have put any block of the disk there, such as part of a credential.

**Fix.** One call served both operators, so its handler could not tell them apart. There are now two. `ReadDamagedCopy` is for the own workers.
`ReadDamagedCopies` is for the other operator's, and fails without `--share-damaged-copies`. The requester logs that refusal.

**Cost.** A file that only the damaged copies of both operators together determine now waits for an administrator, and so does a round that needs it.
The copies stay on the disks, so nothing is lost. A reconstruction from one operator's copies still needs no action.

**Test.** `a_damaged_copy_gives_the_other_operator_no_foreign_block`.
