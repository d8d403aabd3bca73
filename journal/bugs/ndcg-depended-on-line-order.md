# NDCG@10 depended on the order and the repeats of lines

**Found** by a tester that is a language model.

**How it showed.** On one data set `popularity_ndcg_at_10` was 0.0394, 0.0434 with the training lines sorted, and 0.0248 with every test line twice.

**Cause.** The first 10,000 users of the file were scored, and a repeated test line counted again in the ideal gain. Equally popular tracks were also ranked in the file's order.

**Fix.** The 10,000 users are selected by the hash of their IDs, a track is relevant once, and track IDs break ties. The model's own score still varies with the order, as it
does with `--seed`, because the order decides each row's initial values.

**Cost.** Reported values change for files with repeats, ties or more than 10,000 users.

**Test.** `ndcg_does_not_depend_on_the_order_or_the_repeats_of_lines`.
