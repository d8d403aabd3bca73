# Both bounds of 2^-40 in the largest rounds

Reviews by language models found that two promised probabilities held only for usual rounds. [The totals](../docs/design/totals.md#the-probability-of-a-wrong-row) and the
[range check](../docs/reference/range-check.md#what-passes) state the results.

## A wrong row

A row with many wraps at 16 bits passes its checksum with probability 2^-47. If it is the only such row of its shard, nothing else makes the owner doubt it. With one in each of 512 shards that is 2^-37.8.

| Option | Verdict |
|---|---|
| Once any shard has such a row, all shards repeat their rows near the limit | It needs no assumption on how many lanes are large. But the wrong row is in a shard that is already built, so every builder would keep its totals until the last shard is verified, and both primaries would have to agree on a further pass that neither shard asks for. Not built. |
| Always widen a row of 16 bits with one lane of 5/8 of the limit | The prediction leaves rows at 16 bits up to 7/8, so a round with such a row would always have a widened pass. |
| Give those rows 32 bits by the prediction | A row that first reaches 5/8 still costs a pass, and the missing factor is only 2^-3. |
| **Always widen a row with 12 such lanes** | Chosen. Uniform lanes have 24 on average. The largest Gaussian row that is predicted to fit has 4, and 12 in under 0.1% of the cases. |

The test forces a match of the checksum on every row with more than 8 wraps, at deviations from 16,000 to 10^8. Fewer than 1 in 256 stay wrong. A row can fit and still be saturated in every round, if all its lanes are near 25,000.
The prediction therefore gives it a full score. An ordinary round pays one comparison for each lane of its rows of 16 bits.

Writing out the whole sum showed two more terms that the reviews had let pass:

- A comment held that 4 bits leave enough of the checksum for any number of rows. But 30,000,000 rows times 2^-62 is 2^-37.2, and a round of 3,000,000 uploads after an empty one can overfill them all. Rows of 4 bits are now repeated
  like the others if their shard has a row beyond correction. The rule for 8 bits would take lanes from 5, and so many ordinary rows. From 10 it takes only rows with at least 10 contributions.
- A candidate at 4 bits could correct one pair twice, and such residuals were not known to be distinct. That was 2^-50 for each row with several wraps, and so 2^-40 with a thousand. Such a match now counts as none.

One assumption remains, as before: a row with many wraps does not look small. Lanes that are all near multiples of 65,536 do.

## An honest upload is rejected

The derivation counted every projection outside its interval as a rejection, which gave 2^-59.8 for an upload, and 2^-38.3 for the 3,158,064 uploads that `max_staleness = 1` allows.

The first plan was to widen each interval by a few percent, which changes the vectors and admits larger forgeries. It is not needed. The secret offset makes both shares uniform, so a projection that is `e` outside an interval of
length `l` fails with probability at most `e / l`. The rare excess is nearly always 1 or 2 of the row's limits, in an interval of 22 to 112. And the mean excess has a Chernoff bound too, since `x <= exp(t x - 1) / t`.

| For one upload | Any excess | Rejection |
|---|---|---|
| Activity | 2^-61.4 | 2^-65.8 |
| Bias and count | 2^-62.4 | 2^-71.1 |
| Embedding | 2^-60.9 | 2^-69.5 |

That is 2^-43.7 in a round of 2^22, and a test shows that no valid parameters allow a larger one. The check itself is unchanged. The slack could narrow two intervals by about 4%, which is not worth new vectors.
