# A model that could not be exported was listed

**Found by** a language model, from the code.

**How it showed.** With every copy of one shard overwritten, the export failed at both operators, and `duet model list` still showed the model 20 s later.
The loss of a part of a model's reversal went unnoticed in the same way.

**Cause.** The search for missing models counted damaged copies, and examined only the shards. An export also reads the reversal.

**Fix.** A model is missing if neither operator has an intact copy of one of the blobs that an export reads. Damaged copies are still kept and combined,
and the model is listed again if that succeeds.

**Cost.** A model can be unlisted while a shard is being reconstructed. The indices in `FindMissingVersions` now continue with the parts of the reversal.

**Tests.** `a_model_is_not_listed_if_every_copy_of_a_shard_is_damaged` and `a_model_is_missing_if_both_operators_lack_the_same_part_of_its_reversal`.

## The two latest models

**Cause.** They are never logged as missing, because phones fetch them. While the workers lack a shard of the latest one, no older model is logged either.

**Fix.** An export reads only its own operator's workers. So the primary now checks each model against its registered workers when it is asked for the list, and logs nothing.
`duet model list` omits an incomplete model, and names it on standard error. An export or a restore without `--model-version` still chooses the latest version and fails,
so it never takes an earlier one in its place.

**Cost.** A model is also unlisted while its holders are down, or until repair has copied a blob from the other operator. Nothing is omitted in a primary's first 1.5 s or so.
The first fix also omitted nothing while fewer than `copy_count` workers ran, which a tester that is a language model found. The reply to `ListModels` in RPC 3 has one more field.

**Tests.** `a_served_model_is_not_listed_if_both_operators_lack_the_same_shard` and `a_lost_latest_model_is_not_listed_and_no_earlier_one_is_exported_in_its_place`
run on real processes, and both fail without the fix.
