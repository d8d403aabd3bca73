# Uploads were acked while the helper could not reach the leader

**Found in** the project's own records. A fault check had shown it, and the table of promises had gained an exception for it.

**How it showed.** With a firewall that blocks only the connections that the helper opens, uploads were acked until two rounds awaited publication. No round could be published, because the helper's
workers fetch the leader's totals.

**Cause.** The leader opens every connection that an ack needs, and judged the helper's reachability by those alone.

**Fix.** Each worker already checks its links to the other operator. It now reports when none of them works. When every active worker reports that, the primary refuses uploads and says so in
its status for the other primary, which refuses them too.

**Cost.** After a repair, uploads resume only when one worker of each operator has reported a working link. `duet status --json` has the new field `is_cut_off` for each worker.

**Test.** `uploads_are_refused_while_the_helper_cannot_open_connections_to_the_leader` in `crates/duet/tests/promises/isolated_worker.rs`.
