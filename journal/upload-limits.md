# The limit on a contribution's norm

## The problem

The range check admits some tens of times the limit that it is given, so the limit decides what a forger can do. The rating rule guaranteed only 31 in each lane, which is a norm of 248. An upload of 100 times an honest norm would then have been
12 to 33 times the limit, and would mostly have passed. The SDK therefore clips each row after noise and rounding, and the question is where.

## Honest norms

In lanes at the unit 8, without a clip:

| Data set | Rounds an epoch | Median | 90% | 99% |
|---|---|---|---|---|
| MovieLens 100K | 1 | 5 | 30 | 40 |
| MovieLens 100K | 4 | 27 | 48 | 73 |
| Amazon Digital Music | 200 | 17 | 36 | 73 |
| goodbooks-10k | 200 | 81 | 96 | 106 |

The large ones are noise: a rare row with 170 or more raters gets the full step times noise of 19 times the signal's energy.

## Options

Test RMSE by the limit in units, from one seed. These runs used at most 3,000 test users, so only MovieLens compares with `docs/reference/learning.md`.

| Data set, rounds an epoch, epochs | No clip | 8 | 6 | 4 | 3 |
|---|---|---|---|---|---|
| MovieLens 100K, 1, 10 | 0.8936 | 0.8937 | 0.8936 | 0.8927 | 0.8918 |
| Amazon Digital Music, 1, 10 | 0.8696 | 0.8696 | 0.8696 | 0.8693 | 0.8693 |
| MovieLens 100K, 4, 10 | 0.9210 | 0.9208 | 0.9201 | 0.9196 | 0.9202 |
| Amazon Digital Music, 200, 10 | 0.8801 | 0.8802 | 0.8803 | 0.8804 | 0.8805 |
| goodbooks-10k, 200, 4 | 0.8291 | 0.8306 | 0.8330 | 0.8379 | |

The first version derived the limit from the rule's noise, so that it would almost never apply: 102 at 200 rounds an epoch and 67 at one. That was the wrong goal. At 102, 100 times a norm of 56 passed about a quarter of the time, and at 67 so did
100 times MovieLens's 30. Clipping is post-processing, so it costs no privacy, and on the small sets it costs no quality either.

The limit is 8 units, which costs goodbooks-10k 0.18%, and 4 with one round an epoch, which cost nothing. The ranking rule needs no choice: its norm is exactly 8.

The clip scales in integers and rounds toward zero, so it never breaks a bound that the rule has already enforced, such as the sensitivity of the differential-privacy mode. That loses up to 5% of the norm of a clipped row.

## Not done

In the differential-privacy mode the whole upload has a norm of 640, but the check takes only a limit for each row. A bound on the total would admit about a sixth as much.
