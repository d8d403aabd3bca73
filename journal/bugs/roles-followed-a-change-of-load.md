# The roles followed every change of load

**Found by** a run on the reference fleet, and again by a language model's runs with slow phones and outages.

**How it showed.** After a load stopped, 26 of 33 workers served where 12 should, and the next load needed 50 s to reach its rate. With phones that trained for 45 s, between 7 and 21 served. An outage took 12 to 21.

**Cause.** The primary took every 15 s of utilizations for a steady state. Each worker's median could describe another moment. Fetches precede their uploads, so a cold start loads only the serving workers,
and a stop only the evaluating ones. In an outage the serving workers are busy with refusals. The ranges were balanced by the same medians.

**Fix.** Workers also report the keys of fetches and of uploads that they evaluate. The primary keeps only the samples under load, and uses an interval only if it had the usual mix of the two ([design](../roles.md#measuring-only-a-steady-load)).

**Cost.** Two more numbers in each report. A load with another lasting mix is balanced only after 150 s.

**Tests.** `the_split_outlasts_a_cold_start_an_outage_and_a_stop_however_long_phones_train` and `the_split_follows_a_lasting_load_in_which_half_of_the_fetches_have_no_upload` in `duet-control`.
