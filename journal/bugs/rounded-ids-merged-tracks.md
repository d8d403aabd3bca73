# IDs that `%g` had rounded merged tracks

**Found by** a tester that is a language model, with `duet train`.

**How it showed.** In a file from `np.savetxt(fmt='%g')`, 59 tracks became 2.

**Cause.** Only the notation of spreadsheets was recognized.

**Fix.** An ID in exponent notation is also refused if it has at least six digits, and fewer than its value needs. `%g` drops trailing zeros, but one ID without them refuses the file. It has no cost.

**Test.** `an_id_in_exponent_notation_is_refused_only_if_it_is_rounded`.
