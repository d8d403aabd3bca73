# `duet parameters` ignored an agreed change

**Found by** a tester that is a language model.

**How it showed.** Both operators approved `--rule app_supplied`, which waited behind a small open round. Both then ran `--rule built_in`. The commands succeeded, and the guard
was turned off afterwards.

**Cause.** The command returned as soon as its values equalled those in force, before it looked for a pending approval or an agreed change.

**Fix.** A command that names values fails in both cases, as it does for any other values. Without values it still only shows those in force.

**Cost.** Naming the values in force also fails while a restore is pending.

**Test.** `values_in_force_are_refused_while_another_change_would_replace_them` in `crates/duet/tests/cli/parameters.rs`.
