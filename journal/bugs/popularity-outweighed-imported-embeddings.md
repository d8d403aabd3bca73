# Popularity outweighed imported embeddings

Under the rating rule, imported iALS embeddings scored an NDCG@10 of 0.123 on a validation part of the Million Song Dataset, and 0.052 after 2,700 sessions. The rows were
intact. `Listener::rank` added `ln(1 + C)` to 1.5 times a cosine. An import has no counts, so the first ones decided the order.

A smaller fixed weight on popularity would harm embeddings that the rule has trained itself, which say little about choice. The cosine's weight is now the slope of a
log-likelihood ratio, estimated for each listener from how well the embeddings separate the rated tracks from the candidates.

| Weight | Version 0 | 2,700 sessions | One epoch | MovieLens 100K, trained from random rows |
|---|---|---|---|---|
| 1.5 | 0.123 | 0.052 | 0.047 | 0.149 |
| The estimate | 0.120 | 0.125 | 0.114 | 0.153 |
| Twice the estimate | 0.118 | 0.124 | 0.113 | 0.146 |
| The estimate, and a tenth of it above the listener's mean cosine | 0.127 | 0.100 | 0.088 | 0.136 |

Training for ratings still changes the rows. With likes alone it adds only noise, and in a synthetic set whose genres have identical embeddings an epoch took the NDCG from 0.52 to 0.11.
Such data needs the ranking rule.
