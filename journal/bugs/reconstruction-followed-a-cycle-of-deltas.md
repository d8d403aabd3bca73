# A shard stayed lost although its files were intact

**Found by** a tester that is a language model, in 2 of 14 attempted downgrades to 0.4.0. The cause was inferred from the files, and the test reproduces it.

**How it showed.** Every copy of a shard was marked as damaged, and one version stayed `Lost at both operators`.

**Cause.** The reconstruction took one file for each version from any holder, preferred a delta, and never went back. One holder can store A against B and another B against A,
so it followed a cycle, or a base that only the other holder had lost.

**Fix.** It searches all intact files breadth first, visits each version once, and ends at the first whole file. Only the copies that are not intact are combined.

**Test.** `one_intact_holder_determines_every_version_however_the_others_encode_it`.
