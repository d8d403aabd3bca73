# An iterable with a length lost its ratings

**Found by** a tester that is a language model, on real processes.

**How it showed.** With `tqdm(iter(ratings))`, Python's `run_session` was acked and changed 0 of 10 rated rows, and `recommend` predicted 3.500 in place of 1.103.

**Cause.** UniFFI iterates twice over a list argument. The fix of [iterator-lost-its-ratings](iterator-lost-its-ratings.md) took a length as proof that this is possible, and left `recommend` out.

**Fix.** Both calls require `ratings` that can be indexed, or a dictionary's values. A first version required a `Sequence`, and so refused NumPy arrays and pandas series, which 0.3.0 took.
The candidates, which are often a NumPy array, are copied once.

**Test.** `test_iterable_with_a_length_loses_no_items` and `test_ratings_in_a_numpy_array_equal_those_in_a_list`.
