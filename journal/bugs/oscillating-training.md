# Training oscillated on polarized ratings

**Found by** a tester that is a language model.

**How it showed.** With two camps of listeners who like opposite halves of the catalog, test RMSE swung between 0.60 and 0.89 after the third epoch.

**Cause.** The step ignored the curvature, which is the squared norm of the listener's vector. If all vectors are parallel, the curvatures of a row's raters add up,
and a round moved a popular row several times as far as its optimum.

**Fix.** A phone scales its gradient and its share of the weight decay so that concurrent steps cover at most 1.8 times that distance. The factor is at most 1 and precedes the
clipping and the noise. So the size of the noise and the guard's limits are unchanged, and the limits also hold for phones of 0.3.0.

These variants still oscillated: a limit of 2, an unscaled weight decay, and a curvature estimated along the leading directions of the Gram matrix, with or without tighter clipping.

**Cost.** The bound is pessimistic if the vectors are not parallel. With [the new prediction](../embedding-noise-in-predictions.md), mean RMSE on MovieLens 100K is 0.9010, where 0.3.0 had 0.8972.
Rows also return more slowly from [an upload that the guard passes](recovery-from-one-upload.md). With 10,000 polarized listeners an alternation remains, which decays from 2.4% to 0.4% by the tenth epoch.

**Tests.** In `training_converges_on_polarized_ratings` RMSE falls to 0.55. `unit_64_gives_the_rows_of_version_0_2_2` now has ratings that keep the factor at 1, and its hash was computed again with version 0.2.2.
