# A model that could not be exported was listed

**Found by** a language model, from the code.

**How it showed.** With every copy of one shard overwritten, the export failed at both operators, and `duet model list` still showed the model 20 s later.
The loss of a part of a model's reversal went unnoticed in the same way.

**Cause.** The search for missing models counted damaged copies, and examined only the shards. An export also reads the reversal.

**Fix.** A model is missing if neither operator has an intact copy of one of the blobs that an export reads. Damaged copies are still kept and combined,
and the model is listed again if that succeeds.

**Cost.** A model can be unlisted while a shard is being reconstructed. The indices in `FindMissingVersions` now continue with the parts of the reversal.

**Tests.** `a_model_is_not_listed_if_every_copy_of_a_shard_is_damaged` and `a_model_is_missing_if_both_operators_lack_the_same_part_of_its_reversal`.

**Still open.** The two latest models are never logged as missing, because phones fetch them. No fix was tried.
`a_served_model_is_not_listed_if_both_operators_lack_the_same_shard` is expected to fail.
