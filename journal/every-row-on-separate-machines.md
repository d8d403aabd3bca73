# Checking every row on separate machines

## The question

How long does the reference fleet's round take now that [every row is checked](checking-every-row.md), with full keys and with compact keys, and where does its time go?
Both were only estimated. One machine cannot hold a round of 200,000 phones over 2,000,000 rows, and has neither the sums over 33 workers nor their network cost.
