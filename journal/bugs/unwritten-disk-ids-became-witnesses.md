# Disk IDs that were never written became witnesses

**Found by** a tester, a language model, on real processes.

**How it showed.** Three of four workers had full disks at the upgrade from 0.3.0, and an approval failed. After their repair and restart, every withdrawal applied but failed.

**Cause.** The approval named IDs that existed only in memory. The restart replaced them, so no withdrawal could reach those witnesses. The
[fix for wiped witnesses](wiped-witness-counted.md) introduced this.

**Fix.** A worker reports `is_disk_id_volatile` until it has written a new ID. An approval neither names such a worker nor counts its reply, so a successful one always has witnesses.

**Cost.** After the repair of such a disk, an approval that needs the worker waits for its next report. `duet status --json` has the new field for each worker.

**Test.** `a_worker_that_cannot_store_its_disk_id_becomes_no_witness`.
