# A lost history withheld ratings silently

**Found by** testers that are language models, on real processes.

**How it showed.** A reinstalled phone took all unsent ratings as sent, and so did one without ratings with its first ones. Two devices with one subject sent no new rating. The app saw only acks.

**Cause.** The phone [cannot know](../phone-history.md) which ratings another state has sent, nor whether an empty list is complete.

**Fix.** Only in part. A session reports `withheld_rating_count`, and an app can declare that its list is complete. Without that declaration the first ratings are still withheld,
because the guide lets an app run sessions before it has loaded its ratings.

**Test.** `an_old_outbox_repeats_no_rating_of_a_later_installation`, `the_first_ratings_after_a_reinstall_are_sent_if_the_empty_list_was_complete`, and the expected failure
`the_first_ratings_after_a_reinstall_without_any_are_sent`.
