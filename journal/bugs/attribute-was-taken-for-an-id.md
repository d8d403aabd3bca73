# An attribute was taken for the user or the track

**Found by** a tester that is a language model, with `duet train`.

**How it showed.** With the header `listener_id,track_id,rating,is_premium_user`, MovieLens 100K had 2 users, and the exit status was 0.

**Cause.** Any words could precede `user` or `track`, and such a name won if its noun or suffix ranked higher.

**Fix.** A name with such words is refused if a plain name competes with it, if a column of unknown meaning precedes it, or if it has no suffix such as `id` and any such column exists.
The names of services, as in `spotify_track_id`, do not count as such words. A second tester found four headers that the first version of the fix still misread, and two that it refused
needlessly. A third found that accepting those two let eight others be misread, such as `user,track,rating,parent_track_id`, so they are refused again. It also found an artist taken
for the track beside `isrc`: any column of unknown meaning now competes with an artist or an album. `track_index` is still preferred to `track_name`, because it usually is an ID.

**Cost.** A header such as `user,acme_track_id,track_name,rating` or `user_id,artist_id,plays,country` needs `--columns`.

**Test.** `an_attribute_is_not_taken_for_the_user_or_the_track`.
