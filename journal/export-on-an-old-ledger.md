# The latest model cannot be exported after both ledgers are restored

This bug is open.

**Found by** a tester that is a language model, on real processes.

**How it showed.** All coordinators of both operators were backed up at version 3 and restored at version 7. The deployment stopped, as documented. Both operators listed
versions 0, 2 and 3, and could export only version 0. The workers had deleted versions 2 and 3. Version 7 was intact on four workers, but its export failed.
A new deployment would therefore lose every update since the last hourly or daily model before the backup.

**Cause.** `handle_list_models` and `handle_get_manifest` in `coordinator/queries.rs` read only the old chain, and only a synchronized ledger logs versions as missing.
No worker stores the signed record and the manifest of the latest version, so nothing can show which shards form it.

**What was tried.** No fix was attempted. One would store that record and manifest on the workers, and let the export verify and use them.

**Test.** `the_latest_model_can_be_exported_after_both_ledgers_are_restored` in `crates/duet/tests/cli/old_ledgers.rs` is expected to fail.
