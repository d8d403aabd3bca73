# Checking every row by default

## The problem

Above 32,768 rows, 0.5.0 range-checked only the popular rows and a secret sample. One modified client could put a huge value into any other row and get an ack.
The guard then reversed that row's sum, and with it the round's honest acked contributions. The option that prevents this was off.

## Changing a running deployment

A phone deals the randomness of the range check once. If an upload met two challenges, the second transcript would leak its values. So the default cannot
simply change with the program.

| Option | Result |
|---|---|
| The first block of the new rules schedules a change of parameters | The record would show it. But it expires every session in progress, waits for the open round to fill, and blocks restores and catalog updates meanwhile. A new deployment would need another path. |
| A new version of `duet.toml` that writes `true` | Reaches no existing deployment. |
| The chain records the first version with the new default (chosen) | No round is added and no upload expires. A new chain records 0. |

The recorded version is the one that the open round produces. Workers derive the challenge of the open round's input before it is published, so no earlier one is safe.
A chain under earlier rules computes the same value, so a stale status and a new one agree. An explicit `checks_every_row` is never overridden.

The guard treats a round as fully checked only once no upload with a sampled base version can enter it. That is `max_staleness` rounds after the upgrade,
and until then the gap stays open.

## The cost

No format changes but the chain's state. At 2,000,000 rows on AVX2, the first pass takes 39 ns for each phone and row in place of 10.3. Evaluation is about half of a
saturated round, so a round should take `1 + 0.5 * 2.8`, or 2.4 times as long. **That was an estimate, and [a fleet](every-row-on-separate-machines.md) later took 3.3 times as long.** `duet plan` first used it: 28 ns a row
in place of 8.2 gives 2.4 times the 28 ms of an update at 2,000,000 rows. Compact keys and AVX-512 were not measured.

`duet bench` now reports the check of every row as `update_ns_per_row`, because that is what the servers run.

## Tests that changed

- Two tests of `duet train` injected a row that the guard then reversed. That command has no way to a sampled check, so one test now requires the rejection in both modes.
- Four cluster tests and one of the quality signal describe the sampled check, and now ask for it. The plan's comparison with the measured runs does too.
