# The ranking rule in the differential-privacy mode

The mode had only the rating rule, which ranks worse than popularity under noise. The ranking rule's one-bit lanes are 95% noise, which the operators' noise makes unnecessary.

## One budget for three groups of lanes

The operators' noise gives the embeddings, the biases and the counts a third of the budget each. A listener with 100 ratings uses a third of the counts' share, and the embeddings matter most.

| Option | Verdict |
|---|---|
| Other deviations for this rule | The sampler, the guard's limits and the checkers would all depend on the rule. A fixed split still wastes what a small library leaves. |
| The same deviations, and one bound on the sum of the three squared ratios | Chosen. The Gaussian mechanism needs only that sum, so the accounting is unchanged. With 100 ratings the embeddings get about 2.1 of 3 instead of 1. |

The range check keeps the rating rule's limits for this mode. Lanes are truncated, because rounding to nearest would need a margin of 4 for each row's norm, which loses as much.

## Decoding

A row does not show how many rounds have added noise to it. Operators could count them in the activity lane, but the variance overflows it within 200 rounds. The decoder therefore assumes the noise of a whole run.
Early in the run every row then has the lowest reliability, which only scales all embeddings alike.

## Trials

goodbooks-10k's validation tenth, 4,400 listeners, epsilon 6.1, 200 rounds, one run each. Popularity has 0.051. The noise differs between runs, and its effect was not measured, but the many results near 0.118 suggest
that the first row was a low draw.

| Change | NDCG@10 |
|---|---|
| None: equal norms, the neighbor term, a count prior of one deviation | 0.115 |
| No neighbor term | 0.119 |
| A count prior of 0.3 deviations (adopted) | 0.119 |
| The ridge plus 2 in recommendation; plus 1 in training | 0.119; 0.118 |
| A lowest reliability of 0.005 | 0.121 |
| Half of the assumed noise | 0.118 |
| Norms in proportion to the square root of the count | 0.128 |
| Norms in proportion to the count, with three of the changes above | 0.123 |

Spending the budget on popular rows was the only clear gain, and it did not carry over: the Million Song Dataset fell from 0.051 to 0.048, and at 10 rounds the steeper weights gave 0.153 against 0.164. So the norms are equal, and the
signal is that of the ordinary rule without the row's mean.

Biases at the unit 16, 24 and 48 gave an RMSE of 0.866 and 0.864 on goodbooks-10k, and 0.772 and 0.769 on the other set, for slightly lower NDCG. At 200 rounds none reaches biases without noise.

Imported directions get three times the norm of a run's noise. In a generated test NDCG@10 still fell from 0.52 to 0.39, and to 0.38 with eight times: the loss is in the counts, whose noise of 270 exceeded the imported mean of 200.
