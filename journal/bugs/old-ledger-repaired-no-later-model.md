# While blocks were lost, the latest model was not repaired

**Found by** a tester that is a language model, on real processes.

**How it showed.** Both operators ran on restored coordinators, and had not yet approved the abandonment. Worker disks were replaced one at a time, 20 s apart. The copies of a shard
of the latest version went from four to none, and the abandonment returned that shard to version 0.

**Cause.** The scheduler examined only the versions that the ledger knew. Nothing gave a new disk the later model's record either, so replacing every disk would have hidden the version itself.

**Fix.** While the ledger lacks a block, the primary finds the latest model among its workers and at the other operator (`coordinator/abandonment/later_model.rs`). It gives the record to
every worker, and the scheduler repairs the model's files, also from the other operator. The stored lists and shards of all later versions are repaired too.

**Limits.** A list of which one operator loses both copies at once is copied back only after the abandonment. The pages of records are not copied to new disks until then.

**Test.** `the_latest_model_outlasts_the_replacement_of_every_disk_while_blocks_are_lost`, and the tester's script.
