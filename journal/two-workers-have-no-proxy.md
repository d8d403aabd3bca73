# Two workers have no proxy

**Found by** the seeded simulation, when it cut the link between the only two workers of the helper.

**How it shows.** Nothing is acked or published until the link is repaired. Nothing is lost.

**Cause.** Only a third worker of the same operator carries calls around a broken link.

**Not fixed.** No fix has been tried. A coordinator could be the proxy, but would then carry every upload. The progress checker required a way around every single link,
although its limits are for `copy_count` connected workers. It now counts these two workers as affected, and the case has a test of its own. A reviewer that is a language model judged that narrow, and weaker than the promise, which stands.

**Test.** `rounds_are_published_with_a_broken_link_between_an_operators_only_two_workers` is expected to fail.
