# The cost of the range check's kernel, and scans of 128 keys

The range check added 21% to the first pass with AVX-512, against a budget of 10% of the servers' CPU. The method is that of [four-bit-rows.md](four-bit-rows.md).

## Result

`duet bench --rows 2000000`, in release builds, with the medians of three alternating runs. "Now" also has paired lanes, the checksums of a check's inputs, and the decoding of coded words. It precedes the last two changes below.

| | 0.4.0 | Before | Now | Now, without limits | Now, at 4 bits |
|---|---|---|---|---|---|
| AVX-512 | 6.5 | 7.7 | 7.9 | 6.7 | 5.8 |
| AVX2 | 10.6 | 11.4 | 11.6 | 11.1 | 8.4 |

**So the default check did not become cheaper.** The rewrite only paid for those additions. Checked rows are 11% of the pass, and activities 4%. A checked row needs 164 AES rounds where its total needs 48 or 30,
so most of the rest could only go with fewer checked rows. The budget and the sample are unchanged, and so is what a forger can do.

## Each change

| Change | Gain |
|---|---|
| No iterator adapter or `copy_from_slice` in an inner loop | Without link-time optimization, 12.0 to 8.1 with AVX-512 and 18.9 to 11.8 with AVX2, together with the next row. Release builds had inlined them. |
| Buckets keep the skew, with a table of pairs of sign masks; activities take one permutation for 4 leaves | Not timed separately |
| Sign indices by bit operations, and offsets by volatile reads | 8.18 to 7.91 with AVX-512 |
| Sum half a leaf's buckets between the AES rounds of the next half | Every row checked: 35.5 to 31.0 with AVX-512. With 16 registers 50.6 to 55.0, so AVX2 does not. |
| Prefetch the next checked leaf's payloads | 1 to 3% of the pass in one comparison, and nothing in another |
| If every row is checked, its total reuses the check's expansion | With the two rows above, at 16 bits: 40.0 to 32.5 with AVX-512, and 54.7 to 45.1 with AVX2. At 8 bits: 36.4 to 31.3, and 49.8 to 43.9. |
| Keys without limits share a vector across base versions, and have no buckets | Up to 3 empty slots for each further version in a pass; not timed |

## Wrong guesses

- **Cache misses.** Sending every row to one bucket gained 2 to 3%, and reading one payload 4%.
- **Multiplications.** Removing all 25 gained under 2% of a sampled pass, and removing the residual's 16 gained 6% with every row checked.
- **A padded tile has no reader.** Its padding repeats the last leaf, whose activity it overwrites. The comparison with the reference found that.

## Scans

Two banks of 64 keys share the slicing of each record. These builds had no link-time optimization.

| Keys | 32 | 64 | 128 |
|---|---|---|---|
| AVX-512 | 1.73 | 1.33 | 1.26 |
| AVX2 | 2.45 | 2.00 | 1.85 |

At 128 keys the products are half of a scan with AVX2, and 40% with AVX-512.

## What is left

A pass costs as much as the next multiple of 4 keys with AVX-512. Passes of 21 keys on average, as on separate machines, thus waste about 7%. Passes of 11 keys on one saturated machine wasted 14%.
Segments whose sizes are multiples of 4 would remove most of that.
