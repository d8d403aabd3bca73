# A cut-off worker kept a phone waiting for a published round

**Found by** a tester that is a language model, on real processes.

**How it showed.** After a reinstall, 6 of 15 phones got `device_busy` until `retry.timeout`, long after their round was published.

**Cause.** The worker compared the phone's busy round with its last status, and a phone stays on a worker that answers `device_busy`.

**Fix.** Only a worker whose status is current compares them. A cut-off worker answers `unavailable`, so the phone tries another.

**Cost.** The phone sends its upload once more, to that other worker.

**Test.** `a_worker_without_a_primary_sends_a_busy_device_elsewhere`.
