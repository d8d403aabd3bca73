# The first two rounds needed a second pass

**Found** in the project's own records.

**How it showed.** With 200,000 rows on 500 machines they took up to 83 s to publish, and uploads were refused meanwhile.

**Cause.** The width of a row's sum is predicted from earlier rounds, which a new deployment lacks. Every row started at 8 bits.

**Fix.** In a catalog of up to 262,144 rows, a round without a prediction has 16 bits. The rule applies when a history is read, so serving tables and their hashes are unchanged.

One pair of runs shared the cores of a busy machine, in debug builds. They used `saturated-200k.toml` with 4 rounds of 3,000 phones, a deviation of 57.2 and a concurrency of 256.

| | Before | After |
|---|---|---|
| Seal to publication of the first round | 53.9 s | 9.6 s |
| Of the second | 54.6 s | 6.8 s |
| Of the third | 8.3 s | 18.4 s |
| Refused uploads | 115 | 0 |

**Cost.** Those two rounds take 9 AES blocks for each row and key instead of 5, and up to 16 MiB more for each accumulator, as later rounds of such a catalog already could.

**Later.** A larger catalog first kept 8 bits, and now starts at 16 too ([correcting-wraps.md](../correcting-wraps.md)). In any catalog, a row beyond 16 bits needs a widened pass.

**Test.** `the_first_two_rounds_need_no_widened_pass`.
