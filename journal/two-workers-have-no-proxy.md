# Two workers have no proxy

**Found by** the seeded simulation, when it cut the link between the only two workers of the helper.

**How it shows.** Nothing is acked or published until the link is repaired. Nothing is lost.

**Cause.** Only a third worker of the same operator carries calls around a broken link.

**Not fixed.** No fix has been tried. A coordinator could be the proxy, but would then carry every upload.
The progress checker exempted this link for a while. Two reviewers that are language models judged that weaker than the promise, so it was undone.
None of the first 1,200 seeds fails on this bug at present, but a change that shifts the seeds can make one fail.

**Test.** `rounds_are_published_with_a_broken_link_between_an_operators_only_two_workers` is expected to fail.
