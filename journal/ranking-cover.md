# What the ranking rule's cover costs, and what it does not hide

Both bugs below are open. Of the options, the rule has adopted only the residual's mean, and "the present rule" is the one without it. Every figure is from one seed.

## A model without new ratings degrades

`cover_does_not_degrade_a_model_without_new_ratings` shows it on 2,000 generated listeners. The real data here is Amazon Digital Music's validation
split, so its figures are lower than those of `docs/reference/ranking.md`. Both runs have 365 epochs of 10 rounds, and the limits of a `min_round_size` of 4,000.
On Amazon, the phones sent 52,397 ratings and 198,405 cover rows.

### The cause is the noise in the embedding sums

An observer of `run_observed_round` summed the rated contributions separately. The last version was then scored with each group of lanes taken from
either those sums or the true ones. The bias sum was rescaled to the chosen count, so that a count does not change the decoded bias.

| Lanes that include cover | NDCG@10, Amazon | NDCG@10, generated likes |
|---|---|---|
| None | 0.0787 | 0.474 |
| Bias | 0.0778 | 0.474 |
| Count | 0.0752 | 0.453 |
| Embedding sums and activity | 0.0374 | 0.254 |
| All | 0.0307 | 0.244 |

A cover row adds as much noise as a rating, and no signal. The first explanation, that cover counts as raters, accounts for less than a tenth of the loss.
The guess that only the lifelong cover matters was wrong too: the 16 initial rows alone cause two thirds of it.

### Options

In the last six rows, cover's residual has the row's bias as its mean, as a rating's does, and not 0. The last five also give cover's embedding lanes an
expected value. 1.79 is the norm of a rating's signal. The anchor is the row's direction after epoch 1. RMSE was about 0.888 after epoch 1 in every run that measured it.

| Amazon | NDCG@10, epoch 1 | 30 | 100 | 365 | RMSE, epoch 365 |
|---|---|---|---|---|---|
| The present rule | 0.078 | 0.058 | 0.039 | 0.031 | 0.934 |
| No lifelong cover, which weakens privacy | 0.078 | 0.058 | 0.046 | 0.046 | 0.920 |
| No initial cover, which weakens privacy | 0.082 | 0.072 | 0.058 | 0.035 | 0.926 |
| The residual alone | 0.078 | 0.058 | 0.040 | 0.031 | 0.905 |
| The row's `mean_contribution` | 0.080 | 0.058 | 0.043 | 0.036 | 0.904 |
| `1.0 unit(S)` | 0.076 | 0.057 | 0.047 | 0.043 | 0.904 |
| `1.79 unit(S)` | 0.077 | 0.059 | 0.051 | 0.047 | 0.904 |
| `1.79 anchor` | 0.078 | 0.068 | 0.062 | 0.063 | 0.903 |
| `1.79 unit(anchor - unit(S))` | 0.078 | 0.073 | 0.070 | 0.068 | 0.902 |

- **A signal along the current sums** is a small change, but it also reinforces the noise that the row already has. It recovers a third of the loss at most.
- **A signal back toward an anchor** recovers about four fifths, and is the most promising. It needs an older direction for each cover candidate, from more lanes or
  from a second version, and a rule for advancing the anchor. It also opposes what new ratings teach, which these runs cannot show.
- **The residual's mean** is one line, and removes about two thirds of the rise in RMSE. It does nothing for NDCG. A rating's residual has the same mean, so it also makes cover harder to recognize.
- **Serving an earlier version** while the later ones are worse changes nothing that a phone sends. It needs a live measure of quality, and keeps no later rating. It was not tried.

The five signals and the residual use only public rows, so cover still says nothing about its sender's taste. An operator can compute the same signal, however, and
test whether a singleton update follows it. That could separate cover from ratings, which would weaken the cover. `duet leakage` has no such method, and needs one
before any of the signals is adopted. The leakage of these options has not been measured.

## Naming in an older deployment

The earlier figure, 2.24 times chance, came from 10 epochs of a build without initial cover. It understates an older deployment, in which new devices send a row in
every session and all others in one of 16. List intersection favors the devices with the fewest sessions, so its advantage can approach 16.

`Plan::with_churn` did not show this on generated data. In three runs of 40 to 80 epochs, with 6,000 to 12,000 devices, the worst method had 1.43 to 1.82.
A likely reason is that 30% of its devices join late, so new ones are never few. `naming_stays_within_its_limit_after_the_initial_cover` has its own schedule: 17 rounds of the same 4,000
devices, and then rounds of 4,000 while a few join.

| New devices in a round | Later rounds | Tracks | Cover | List intersection / chance, 1 contributor | 2 to 9 contributors |
|---|---|---|---|---|---|
| 10 | 30 | 1,000 | The present rule | 8.0 | 1.9 |
| 1 | 100 | 2,000 | The present rule | 10.0 | 2.2 |
| 2 | 60 | 500 | The present rule (the test) | 11.2 | 3.4 |
| 2 | 60 | 500 | No initial cover | 11.1 | 11.9 |
| 2 | 60 | 500 | Lifelong probability 1/4 | 3.9 | 2.4 |
| 2 | 60 | 500 | Lifelong probability 1 | 0.6 | 1.1 |

The test's 11.2 is 28 right guesses of 9,973, where chance has 2.5. In the last row only 180 updates were singletons, too few to measure: half a right guess gave another
method 11.1. With the present rule, linking stayed at or below 0.12%, and rare tracks within 0.6 points of chance.

The advantage follows the ratio between a new and an old device's probability of sending. A limit of 2 thus needs either of the following.

- **Cover in half of all sessions.** That is 8 times the lifelong noise, so the degradation must be fixed first.
- **New devices that send as rarely as old ones, within a factor of 2.** With one probability for a session's slot, which a rating takes before cover does, the
  number of rows would not depend on the device at all. That adds no noise, and might make the initial cover unnecessary, which also slows the degradation. In return,
  ratings after the first epoch would arrive 8 to 16 times more slowly. The trial below shows both sides.

In the trial, every session after the bootstrap had its slot with a probability of 1/16, and always filled it. On the table's three schedules, list intersection
for 1 contributor fell to 1.0, 0.8 and 0.6. The worst of all methods was 2.4, 1.2 and 2.1. The two above the limit rest on about 4 and 6 right guesses, so larger runs
must decide them. `the_ranking_rule_stays_within_the_leakage_limits_under_churn` passed, but `the_ranking_rule_learns_new_tracks_from_new_listeners` failed: in 8 epochs,
NDCG@10 went from 0.331 to 0.332, where it requires 0.4. The trial was therefore not kept. A higher common probability with anchored cover is the next thing to measure.
