# A stale upload was alone in a row that awaited its reversal

**Found by** a language model that examined the guard's marks.

**How it showed.** An upload that was trained before a row failed the guard was the row's only contribution in the next round. Both operators see its base version, which names the device.

**Cause.** Phones left out a row with a pending mark, because its lanes, from which they judge its rate, can hold anything.

**Fix.** A pending mark gives the row's rater count and rate without the failed round, and phones choose their rows by those as usual. A first contribution counts itself and takes the row's parameters
as zero. A repeat is noise. Expiring stale uploads would let any device reject everybody's, and serving the corrected row would mix two versions in one fetch.

**Cost.** The row gets one round of noise, and its first contributions of that round shrink its embedding. Only the stale upload has a signal in the embedding, so it is hidden by the others' noise and not by
their ratings. Phones of 0.3.0 still leave the row out.

**Tests.** `a_stale_upload_is_not_alone_in_a_row_that_awaits_its_reversal`, `a_row_that_awaits_its_reversal_gets_the_usual_counts` and `reversals_make_no_rater_repeat_a_rare_row`.
