# A late repair delayed publication

**Found by** a tester that is a language model.

**How it showed.** With gateways, a worker that was cut off from its coordinators stayed active. Each version whose list it had to store took about 15 s.

**Cause.** A worker reads a new list directly from a coordinator, and no other worker got a repair while one had it in progress.

**Fix.** An urgent repair also starts on an idle worker once its worker has ended no repair for 3 s. Builds and parts had the same gap while fewer than half of them had
finished, and now also start on an idle worker after 30 s.

**Cost.** A repeated repair can leave a surplus copy, which is deleted later.

**Still open.** The repetition can go to another such worker, and the time limit doubles each time. With 6 of 34 workers cut off, 3 of 58 affected publications in three runs
took 11.6 to 15.7 s, and most about 4 s. `a_copy_of_a_sealed_list_that_three_workers_cannot_load_is_made_by_another` is expected to fail.

**Test.** `a_copy_of_a_sealed_list_that_one_worker_cannot_load_is_made_by_another` and `builds_and_parts_without_a_finished_peer_also_start_on_an_idle_worker`.
