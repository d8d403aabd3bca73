# Two batches with one placeholder shared their rows

**Found by** a review of the documents by a language model.

**How it showed.** A second `duet catalog add` of the same placeholder seeds, without `--batch-id`, printed the first batch's rows.

**Cause.** The file's hash stood for its tracks as soon as it had one seed.

**Fix.** Without `--batch-id`, a repetition succeeds only if the file has at least two seeds and no two are equal. Otherwise it fails, and names the earlier rows.
Refusing every repetition would have broken the documented retry of an interrupted command. Two batches with the same sequence of distinct seeds are still taken for one.

**Test.** `batches_with_equal_files_get_distinct_rows`, which had required the shared rows.
