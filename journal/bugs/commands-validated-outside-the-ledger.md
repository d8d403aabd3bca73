# Commands were validated outside the ledger

**Found by** a tester that is a language model, on real processes.

**How it showed.**

- Two drains at once, of three workers with `copy_count = 2`, were both accepted, and uploads stopped.
- Of two approvals at once, one overwrote the other, and the overwritten command reported its change as published.
- `duet remove` succeeded for a running worker just after an election, and returned it to service.

**Cause.** The drain was tested by the command, on a status that it had read earlier. The primary validated two approvals before it logged either, and the command compared only
sequence numbers. A new primary's list of workers is empty, which the command took for proof that the worker had stopped.

**Fix.** The primary validates, logs and applies one command at a time, and holds that lock until the command is applied even if its caller has gone. The test of a drain has moved
there, and counts the workers that the ledger does not drain. The primary that commits a removal also decides it, and only once it has been the primary for a session timeout. A command that waits for its change fails
if its approval is no longer the operator's latest.

**Cost.** After an election `duet drain` waits for the workers to register, and `duet remove` for `worker_timeout_ms`.

**Tests.** `of_concurrent_commands_that_exclude_each_other_only_one_succeeds` in `crates/duet/tests/promises/pending_block.rs`;
`a_new_primary_takes_an_absent_worker_for_stopped_only_after_a_session_timeout` in `crates/duet-control/tests/control/states.rs`.
