# Recycling blob files

Version 0.4.0 removed this, because it [kept deleted uploads on the disk](bugs/deleted-uploads-stayed-on-disk.md).

## The problem

In a profile of a local cluster on ext4, the workers spent 1.8 ms a session in `write`, 0.6 ms in `openat` and 0.5 ms in `fsync`, of 17 ms of server time.
Most of `write` was the first touch of new page cache: this virtual machine returns free memory to its host within seconds, and a publication deletes
a whole round's segments at once. Most of `openat` was ext4's search for a free inode, which skips the recently deleted ones.

## Options

A C program wrote, synced and renamed files as a worker does. The table gives the writing thread's CPU time for one file in microseconds. Each figure is
one run, on a Zen 5 virtual machine at a load average of 100.

| Method | 0.2 MB | 1.6 MB | 6.3 MB |
|---|---|---|---|
| A new file | 2,047 | 6,706 | 14,830 |
| A new file, direct I/O from an aligned copy | 2,104 | 2,463 | 3,619 |
| **An existing file, overwritten** | 513 | 956 | 2,490 |
| An existing file, direct I/O from an aligned copy | 383 | 1,014 | 1,559 |

Direct I/O was the first plan. But nearly every round has a further pass, which reads every segment again. It would then read from the device, between the
seal and the publication: 1.6 GB for each of 24 workers at full scale. Overwriting gains most of the same and keeps the cache.

A log of many segments in one file would also save one of the two syncs. It needs a new stored format, and new rules for damage and deletion, and was not built.

## What keeps it safe

- A write has the same steps as before: a temporary name, a sync, a rename, and a sync of the directory.
- A deleted file is reused only after a later write has synced the directory. Otherwise a loss of power could restore its old name with new contents.
- A file with a second link is not reused, because that link may be a backup.
- A read that overlaps a deletion can see new contents. Its hash then fails, and the blob is already out of the inventory, so no damage is reported.
- Spare files take at most an eighth of the free space, expire after 90 s, and are deleted at start.

## The result

In a cluster run of 4 rounds of 3,000 phones, `write` took 0.62 ms a session and `fsync` 0.28 ms. The two runs before, of 5 rounds of 1,200, had
1.12 and 1.78 ms, and 0.45 and 0.47 ms. The first two rounds of a run find no spare file.

`openat` did not fall reliably: 0.45 to 0.79 ms against 0.56 to 0.76 ms in three alternating pairs of runs. The simulator keeps every version, so the
number of files grows with each round, and with 1,500 phones a round the shards are about as many files as the segments.
