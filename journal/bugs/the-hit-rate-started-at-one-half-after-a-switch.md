# The hit rate started at one half after a switch of rule

**Found by** a tester that is a language model, on real processes.

**How it showed.** With random ratings, `duet status` showed a hit rate of 49% after the phones' first sessions under the ranking rule, and then a drop to 11%.

**Cause.** Only its fetch shows a phone the rule in force, so its first one after a switch has the rating rule's single cover candidate. Against one negative, chance is 1/2.

**Fix.** With `k < 8` negatives a hit counts with the probability `(k + 1) / 9`, so chance is always 1/9.

**Cost.** Such a report is at most `(k + 1) / 9` for a good model, so the rate is low while many phones have their first session. Phones of 0.5.0 still report the high rate.

**Test.** `a_report_with_one_negative_has_the_same_chance_rate`.
