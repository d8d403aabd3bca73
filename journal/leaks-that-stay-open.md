# Leaks that stay open

The project's own records list these, and a tester that is a language model found the one in the bindings. Each has a test that is expected to fail. No fix was built for any of them.

## No fix exists in this design

| Leak | Why | Expected failure |
|---|---|---|
| An operator fills a round around one phone | The sum is exact and public, so whoever knows all other terms knows the last. The other operator cannot tell who controls a certified device. Only noise bounds this, as in the differential-privacy mode. | `a_round_that_an_operator_fills_does_not_show_the_remaining_update` |
| An operator that has lost every disk signs a second list of a round | Its state is the same whether or not it released that round. Refusing every checkpoint would make the loss final for both operators. It takes a record outside the cluster. | `a_helper_that_has_lost_every_disk_signs_no_second_list_of_a_round` |
| The default protection is a heuristic | An exact sum shows a row's only contribution. Endless cover would hide which device is new, but would fill the model with noise. | `a_new_device_among_old_ones_is_not_the_only_sender_of_a_rare_row` |
| A phone outlasts `upload_delay` | No finite delay covers every phone. Rounding the time up to a multiple of the delay would only make the leak coarser. | `a_phone_that_outlasts_upload_delay_does_not_show_its_number_of_ratings` |

## A fix needs another protocol, interface or format

| Leak | What a fix takes | Expected failure |
|---|---|---|
| A marked version | Authenticated totals, or [a separate round for each base version](deviating-operator.md#what-stays-open) | `a_version_that_one_phone_trains_on_does_not_show_its_rows` |
| Foreign blocks in a damaged copy | A checksum for each block of a stored file. Sending no damaged copy would lose acked uploads that [four copies recover](damaged-copies.md#reconstruction). | `a_damaged_copy_gives_the_other_operator_no_foreign_block` |
| The bindings convert the ratings before a delay is drawn | Passing the ratings in a separate call. The generated code converts them before the SDK runs. | `test_the_work_before_a_fetch_does_not_depend_on_the_number_of_ratings` Version 0.5.0 fixed this with `set_ratings`. |
