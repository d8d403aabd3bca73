# The check of reversals accepted cancelled honest rounds

**Found** in the project's own records.

**Cause.** The check accepted a return to the value of any earlier round, in any row that a hostile upload had once had. It had been loosened for a guard that reversed several rounds.

**Fix.** A reversal may have only rows of the preceding round's hostile uploads, and must cancel exactly that round.

**Tests.** The planted violations `reverse_honest_round_before_hostile_one` and `reverse_honest_round_after_hostile_one`.
