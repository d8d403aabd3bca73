# An import lost the statuses of an export

**Found by** testers that are language models, on real processes. The removed tracks were a documented limit.

**How it showed.** A deployment that started from an export, as after the loss of `root.key`, had three faults. Seeded tracks that had been a listener's top 3 were in no list.
The 400 unassigned rows got cover and entered the index. Removed tracks and the quality row were recommended.

**Cause.** Only the serving shards held the statuses, and version 0 has none. The import also ignored the export's `assigned_rows`.

**Fix.** An export has the tensor `statuses`. The import writes each into the spare lane of version 0, which `initial_model_hash` covers, and the workers read it from there ([design](../converting-rows.md)).
It prints the export's `assigned_rows`, and refuses another value: the first value in the old configuration would give the added tracks' rows to other tracks.

**Test.** `an_import_of_an_export_keeps_every_status`.
