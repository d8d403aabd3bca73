# Python raised built-in errors for numbers out of range

**Found by** a tester that is a language model, on real processes.

**How it showed.** `row=-1`, `row=2**32` and `value=1e40` raised `ValueError` or `OverflowError`.

**Cause.** UniFFI converts the arguments before the SDK validates them.

**Fix.** The Python class raises `InvalidArgumentError` for them.

**Cost.** None.

**Test.** `test_number_outside_its_type_is_an_invalid_argument`.
