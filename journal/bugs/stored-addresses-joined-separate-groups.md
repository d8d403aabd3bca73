# Stored addresses let old processes and copies replace healthy coordinators

**Found by** a tester that is a language model. It showed the first case on real processes, and suspected the second from the code. No release had the bug.

**How it showed.**

- After all of an operator's coordinators had moved, the old machines booted and formed a group of their own. One restart of a moved coordinator then made its two healthy peers exit with `has replaced it`.
  No upload was acked until the old processes were stopped.
- A restore drill ran on the same network, from copied disks and with a deployment file that listed only its own addresses. Its coordinators waited. In a rolling restart of production, each took the index of
  the one that stopped, which never became ready again. Afterwards all three of the drill were ready and none of production, and no upload was acked.

**Cause.** To allow [a change of every address in one rolling restart](moved-coordinator.md#every-address-changes), a coordinator stored its peers' addresses in its directory, and at a start merged the claims of
whichever process answered there. The file kept the old addresses after a move, and every copy of the disk had it too.

**Fix.** The stored addresses are removed. A coordinator again starts only from its configured list, and from the processes that call it.

Writing the file whenever a claim changes would have fixed only the first case, and not for a disk from a backup. No rule on that file can fix the second. The first coordinator of a move and one of a drill have the same disk, a list
without any running member, and the same answers from the stored addresses. One must join and the other must not, so only a new command of the operator could tell them apart.

**Cost.** A rolling restart must keep one address. A change of all of them was of little use anyway: the tester saw acks stop until the workers and the other operator had restarted.
Copies of all members that list only each other form a second group, as a drill needs.

**Test.** `restart_after_a_move_does_not_let_old_processes_replace_members` and `copies_with_their_own_list_do_not_replace_a_stopped_member`. Both fail with the stored addresses.
