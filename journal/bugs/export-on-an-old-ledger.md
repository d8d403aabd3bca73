# The latest model could not be exported after both ledgers were restored

**Found by** a tester that is a language model, on real processes.

**How it showed.** All coordinators of both operators were backed up at version 3 and restored at version 7. The deployment stopped, as documented. Both operators listed
versions 0, 2 and 3, and could export only version 0. The workers had deleted versions 2 and 3. Version 7 was intact on four workers, but its export failed.
A new deployment would therefore lose every update since the last hourly or daily model before the backup.

**Cause.** `handle_list_models` and `handle_get_manifest` in `coordinator/queries.rs` read only the old chain, and only a synchronized ledger logs versions as missing.
No worker stored the signed record and the manifest of the latest version, so nothing could show which shards formed it.

**Fix.** Every worker writes the record and the manifest of each new version to `model-record-v1`, and never replaces them with an earlier version's.
A primary whose ledger has not caught up asks its workers for later models. The worker, the primary and the export each verify both operators' signatures.
If a later model exists, the list omits the old ledger's models whose shards are gone, and shows no ages.

The primary does not log these models, because its chain has not published them. Nor do they travel in registrations, which would grow by 125 KB at 2,000,000 rows.

**Limits.** Hourly and daily models from after the backup stay on the workers, but cannot be exported. A version that no running worker has heard of is not offered.

**Cost.** One synced write on each worker for each version. RPC 3 has one more method. While a ledger has not caught up, a list or an export waits
1 s for it, and up to 5 s for a worker that does not answer.

**Tests.** `the_latest_model_can_be_exported_after_both_ledgers_are_restored` and
`restarted_workers_give_old_ledgers_the_latest_model_if_its_signatures_are_valid`. On real processes under load, both operators exported equal files
of version 403 after a restore of all six coordinators. Without the fix both exports failed.
