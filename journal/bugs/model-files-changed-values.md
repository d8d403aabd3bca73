# Model files changed values silently

**Found by** testers that are language models.

**How it showed.** With `rule = "app_supplied"`, an export and a restore of that file changed 577 of 4,000 rows. In the differential-privacy mode they changed half of
the rater counts, an import at `noise_multiplier = 64` changed components by up to 0.62, and `export --rows` wrote embeddings 9 times too large. Every command succeeded.

**Cause.** The files went through `Track::decode` and `Track::encode`, which clamp so that a phone can use any row. Lane 66 was not in the file. `export --rows` assumed
settings without noise, because `model.npy` holds none.

**Fix.** An export divides without a clamp, and a safetensors file also holds the exact rows, since a float32 has only 24 bits. Reading a file keeps a lane
that decodes to the file's float, and otherwise encodes the float or fails. Preferring the exact rows outright would have ignored edits and a change of unit.
`export --rows` takes the settings from `report.json`, and does not guess without it.

The project's records also said that a restore could bring back a change that the guard reversed a round after its version. The guard [now](reversed-honest-ratings.md)
reverses only marked changes, which an export and a restore leave out.

**Cost.** A safetensors export is twice as large, and is assembled in memory. `export --rows` without a report needs `--unit`.

**Tests.** `a_restore_of_an_export_keeps_every_lane`, `exported_values_are_not_clamped_and_edits_of_them_apply` and `a_value_that_exceeds_a_lane_under_noise_is_refused` in
`crates/duet-training/tests/training/model_files.rs`, and `trained_rows_are_exported_in_the_scale_of_their_run` in `crates/duet/tests/cli/train.rs`.
The tester's import at `noise_multiplier = 64` now stops at the import, which names the limit of 3.38.
