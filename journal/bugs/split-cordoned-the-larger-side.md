# A split could cordon the larger side

**Found by** a reviewer that is a language model.

**How it showed.** Two workers that noticed a split one report before the other five stayed active.

**Cause.** The first confirmed accusation decided which side was believed.

**Fix.** The first accusation waits up to 2 s longer if its reporter has more accusers than its target. Workers probe only a few others, so nearly equal sides can still go either way.

**Cost.** A cordon can begin 2 s later.

**Test.** `a_split_keeps_the_larger_side`.
