# Commands that held whole models

## The problem

`duet model import` and `export` read or built every array in memory, and `duet check` held two models. At 30,000,000 rows that is about 16 GB for an import, 31 GB for a safetensors export and 16 GB for a check,
by the figures below and by arithmetic. `duet audit` reads no model, and took 19 MiB at 2,000,000 rows.

## The choices

- **Import** reads any run of rows from the file by its offset, and converts the file twice: once for the hash, which must match before anything is sent, and once to send it. A memory map would have been
  less code, but it counts against `ulimit -v`, and a file that shrinks kills the process. A temporary file of rows would take 8 GB.
- **Export** knows each tensor's offset from the number of rows, and writes each shard to all four while the next ones are downloaded. The NumPy writer's call for each value is gone.
- **The check** needed the difference of two versions. Its fingerprint is linear, so it now keeps one for each version and subtracts them. That hashes unchanged rows too, and spares a second download.

## Measurements

One run each on four CPUs of a busy Zen 5, so the CPU time says more than the wall time. The old and the new program gave the same model hashes and the same `.npy` export.

| | Rows | Peak memory, MiB: before, after | CPU seconds | Wall seconds |
|---|---|---|---|---|
| The hash of an import, 64 columns | 2,000,000 | 1,043, 28 | 4.1, 2.2 | 3.1, 0.9 |
| The same, 16 columns | 20,000,000 | 6,514, 81 | 22.9, 15.0 | 15.8, 6.7 |
| The same, 64 columns of float16 | 20,000,000 | after: 101 | after: 20.4 | after: 9.9 |
| Export to safetensors | 2,000,000 | 2,072, 51 | 7.8, 1.6 | 7.5, 1.6 |
| Export to `.npy` | 2,000,000 | 1,049, 52 | 2.9, 1.1 | 2.8, 1.1 |

An export, the sending of an import and a check were not timed at 20,000,000 rows, because they need a cluster of that size.

## What is left

`duet model restore` still holds a whole model, and so does `duet model export --rows`, whose input comes from `duet train`.
