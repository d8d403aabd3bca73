# A ledger that may be old needs evidence from outside

**Problem.** Two ledgers that are both restored agree with each other. Only the workers' records show a later ack, and the leader waited for just `copy_count` workers.
If those with the record were down, new acks went to a second branch. An operator without any disk had the mirror problem, and accepted any ledger that it had once signed.

**Options for the fork.**

| Option | Result |
|---|---|
| Wait for every worker that the ledger knows | A restored ledger does not know later workers, and one dead worker would stop every start after a loss of power. |
| Confirm each start at which both primaries are new | A loss of power would need an administrator, which the promises exclude. |
| Judge the ledger's age by a clock | A long outage looks the same, and a fresh backup can still lack an ack. |
| Detect a copied directory, and let the administrator declare other restores (chosen) | No effect on restarts, or on the restore of one operator. |

`origin-v1` holds its own inode number and creation time. The inode alone fails, because a restore first deletes the directory and the copy can get the same number.
The change time fails the other way, because an orchestrator that sets the owner of a volume changes it at every mount. A false detection, as on a file system without
stable inodes, costs one confirmation if both operators restart at once.

The mark ends when the operator's ledger has caught up, so two restores in sequence need nothing. At first the confirmation lived only in the term. A test then stopped the
leader just after its first ack, before the mark had ended, and the leader asked again. The confirmation now ends the leader's mark at once.

A volume snapshot preserves the file, and no process on that volume can tell it from a restart. `duet recover` on a directory with a replica therefore declares a restore.
A recovery that is requested on an empty directory marks no other coordinator, so two recoveries from lagging replicas still rely on the workers alone.

**The loss of every disk.** `duet recover` cannot see whether workers have survived, because no primary runs. It therefore asks for an audit checkpoint or `--trust-peer`
whenever no replica is left. Comparing the checkpoint with the peer's height in the command is not enough, because a deviating peer can show the command one ledger and the
coordinator another. The height goes into the coordinator's directory, and from there into the settings. Rounds after the audit stay exposed, which no stateless party can avoid.
