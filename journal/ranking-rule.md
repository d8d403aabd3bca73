# The ranking rule

## Problem

At 200 rounds an epoch the rating rule hardly personalized. On the Million Song Dataset its NDCG@10 was 0.049, where popularity has 0.039
and centralized iALS 0.133. It learns from the values of ratings, and most of the information is in which tracks a listener chose.

The ranking rule began as a NumPy prototype, whose constants the product keeps unless this page says otherwise. Figures here are NDCG@10 on a
validation tenth of the training files, from one seed. `docs/reference/ranking.md` has the test figures.

## One interface

`select_rows` and `train` are the steps of a session, for the SDK and for `--plaintext`. `TrainingRule` and `Scorer` are what a rule implements.

- **History.** The first plan gave the rule its own sent rows, rating epochs and cover count. The rating rule's history already had all three: a role and
  a first session for each row. With one history, undoing an expired upload and withholding after a reinstall serve both rules, and a switch sends no rare row twice.
  Age is therefore counted in sessions, not epochs.
- **Selection precedes the fetch that shows the rule.** A phone selects by the rule of its last session, and each rule accepts the other's selection.
- **Constant work.** Training is padded to 300 rows, and a test counts the multiplications. A simulation skips the padding: a library of 14 ratings would
  otherwise cost as much as one of 300, in each of a million sessions. Waiting for a measured worst case was rejected, because it depends on the phone's load.

## The Gram matrix

| Option | Verdict |
|---|---|
| Each serving worker computes it from its table | 4 billion products for each version on every worker at 2,000,000 rows |
| Partial sums in the serving shards, and the helper's mask binds their total | As safe for the phone, but no record would commit to the matrix directly |
| Builders report partial sums, and the matrix is in the manifest | Chosen. The primary receives 17 KB for each shard, so a report holds at most 256 builds. |

A manifest has no flags, and ledgers of every release hold manifests. The top bit of its shard count marks the matrix, so no stored format changes.
The record's `gram_hash` is also in the fetch's mask. Otherwise the leader could send the folded record, and make a phone train without whitening.

## Cover

The prototype gave each phone 16 cover rows. Once those are used, the few newcomers of a round make all its changes. Cover now continues for life, at the rate
that puts 250 rows into the smallest round for each row that a session may send. The prototype also accepted a candidate in proportion to its activity, which
in a large catalog rejects nearly all. Choosing among several candidates keeps the total rate fixed.

The first version had only that lifelong cover, on the guess that it made the initial cover unnecessary. It did not. Under churn, the devices with few sessions
are those with ratings left, and list intersection named a singleton update's sender 2.24 times as often as chance on the Million Song Dataset. With the prototype's
16 initial rows as well, it is 1.38. An older deployment is worse than either: see [ranking-cover.md](ranking-cover.md).

The lifelong cover costs little at first: on the Million Song Dataset, the test figure was 0.1554 after one epoch and 0.1546 after ten. On Amazon Digital Music, whose
listeners have 10 ratings, it fell from 0.1005 to 0.0955. A file's ratings never change, so `duet train` runs 2 epochs by default.

| MovieLens 100K, rounds in an epoch | 189 | 48 | 19 |
|---|---|---|---|
| After one epoch | 0.190 | 0.185 | 0.184 |

Rounds of fewer than 20 phones thus buy 3% for four times as many rounds on the cluster, and the default stops there.

## Imported embeddings

| Million Song Dataset, iALS | Version 0 | 5 rounds | One epoch |
|---|---|---|---|
| Norm `16 + 0.5 C`, true counts | 0.165 | 0.164 | 0.153 |
| Norm `16 + 1.5 C`, true counts | 0.166 | 0.165 | 0.159 |
| Norm `16 + 3 C`, true counts | | 0.165 | 0.162 |
| Norm `16 + 0.5 C`, no counts | 0.145 | 0.083 | 0.140 |
| Norm `16 + 1.5 C`, counts from the squared norms | 0.165 | 0.165 | 0.161 |

The prototype's 0.5 lost 7%. The product uses 2, because a higher slope also slows what a switched deployment can learn. Without counts, the first rounds' noise
erased the directions. Counts estimated from the norms did as well as the true ones.

## Scoring: what gained nothing

On goodbooks-10k, from 0.1879:

| Change | Result |
|---|---|
| 600 candidates in the second stage, not 200 | 0.1898, kept |
| The predicted rating in place of the bias | 0.1883 |
| Weights that grow with the rating | 0.1889 |
| Popularity's exponent 0.55 or 0.95 | 0.1799, 0.1870 |
| Affinity's exponent 0.2 or 1.2 | 0.1864, 0.1848 |
| The cosine's power 6 or 12 | 0.1705, 0.1895. With 12, the Million Song Dataset fell from 0.139 to 0.130. |

Imported iALS embeddings score 0.197 with the same scoring, so the remaining gap to centralized training is about 4%.
