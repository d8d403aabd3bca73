# Both operators can release a round below its minimum

**Problem.** When traffic fell, acked uploads waited in the open round without limit. A lower `min_round_size` was a change, and a change follows the open round.

**Options.**

| Option | Why not |
|---|---|
| Seal at a deadline, whatever the size | The leader chooses which uploads enter a round, so it could isolate a phone by waiting. |
| Void the round | It loses acked uploads. |
| Apply an agreed minimum at once | A routine change of parameters would let the leader seal whichever round is open at the fixed minimum, far below the recent one. |
| Apply it after a day (chosen) | The leader needs the helper's approval, and must stall the deployment visibly for a day. |

The day counts from the round's first upload and not from its opening. Otherwise the first upload after an idle day could be sealed at once. It is measured in epochs, which
the helper keeps from running fast. The state has 8 more bytes under rules 4.

The phones chose their signal share from the `min_round_size` that was in force, and cannot be asked again. So the released size is not below the safe minimum of that share.
A round with fewer uploads than that still waits, which is the privacy promise and not a fault.

**What stays.** A restore releases nothing, because its administrators have approved no small sum. A lower minimum that is agreed afterwards
[joins the waiting restore](abandoning-lost-data.md#parameters-behind-a-waiting-change).
