# An agreed change vanished in a recovery

**Found by** testers that are language models, on real processes.

**How it showed.** A removal or a change of parameters was agreed and waited for its round. Both backups held it, but after an abandonment of blocks it was never applied. With backups
from before an agreed restore, `duet confirm-ledger` succeeded and the restore was gone. No command or audit named either loss.

**Cause.** The abandonment cleared whatever was scheduled, because the lost blocks might have applied it. The block of an agreement did not count as acked, so no worker recorded it.

**Fix.** Under rules 5 the record from which the chain continues decides whether a scheduled change or catalog update was published, and one that was not stays. An agreement is an acked block, which workers
record within about a second. The preview of lost blocks says that their unpublished changes are given up. This fix [voided intact rounds](lost-agreement-voided-the-open-round.md) at first.

**Open.** Workers record only the height of that block. What was agreed after the backups and not published is therefore not applied, and the rows of such an addition go to the next one.
The ledger also forgets the inputs of the additions that lost blocks have published, so a repeated command adds those tracks again. Both need the update itself in the workers' records and in the approval, which was not attempted.

**Tests.** `a_change_that_the_old_ledger_holds_is_applied_once_after_lost_blocks`, `an_update_that_the_old_ledger_holds_is_applied_once_after_lost_blocks`, `a_ledger_from_before_an_agreed_change_lacks_an_acked_block`.
