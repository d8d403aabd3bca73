# A cut-off worker hid a removal

**Found by** a tester that is a language model, on real processes.

**How it showed.** With one of three workers cut off from the other nodes, a third of the refreshes succeeded with all 10 removed tracks in the top 10.

**Cause.** The routes of the index's record and of the removals answered from the last version that the worker had heard of.

**Fix.** Both require a synchronized status and that status's latest version, which also protects phones of 0.5.0. A worker can learn late that it is cut off, so the SDK now asks for the
removals after its fetch, with the fetched version as the minimum. That request follows the drawn delay, so its time does not depend on the ratings.

**Cost.** Refreshes wait during an election. `Connection::get_removed_rows` has one more parameter.

**Tests.** `a_worker_without_its_primary_serves_neither_the_index_nor_the_removals` and `an_index_from_before_catalog_updates_serves_refreshes_without_the_removed_tracks`.
