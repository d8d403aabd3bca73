# A round that reaches an unreported quota is not published

**Found by** a tester that is a language model, by reading the code.

**How it showed.** In the seeded simulation, with a quota on the files of each of the helper's workers, 26 uploads of the ledger were unpublished 100 s after the quota was set.
It was not run on a real quota.

**Cause.** The reserve is measured with `statvfs`, which shows no user or group quota. A worker learns of one from `EDQUOT`, when no room is left for a publication.

**Open.** No fix was attempted. A worker would have to occupy its reserve with placeholder files, release them for a publication and restore them before it takes uploads again,
which is a new mechanism in every write and does not hold on a file system that compresses. `quotactl` covers only some local file systems.
`--max-disk-bytes` keeps a worker below a quota on bytes.

**Test.** `an_open_round_is_published_if_it_reaches_an_unreported_quota`, an expected failure.
