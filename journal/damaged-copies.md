# Damaged copies

## The problem

Version 0.2.2 deleted a copy at the moment it failed its hash, without knowing whether another was intact. With two workers at
each operator, ten acked uploads, and one bit flipped in each file (another bit on each worker), 20 seconds left 0 of 8 segment files and
0 of 4 shard files, and uploads were refused for good. Any three of those copies determine the file.

The scrubber was meant to find damage before it reaches every copy. It read through the page cache, where a small worker's files stay for ever:
`read_bytes` in `/proc/PID/io` did not move in 5 s.

After the change the same run keeps all 12 files and accepts uploads, and the scrubber reads 1.4 MB from the device in 5 s.

## When a damaged copy may go

| Option | Result |
|---|---|
| Delete it when the scheduler counts enough other copies | Unsafe, and my first plan. The scheduler counts every copy that has not been read since it was damaged, so the first of four damaged copies would go. |
| Rename it, so that the mark survives a restart | Needs a write on a disk that is failing, adds a stored format, and races with a write of the intact file under the first name. |
| Leave the file, mark it in memory, and remove it only by overwriting it or as garbage (chosen) | The only deletion left is that of garbage. After a restart the copy counts again until it is next read, like any damage that has not been found yet. |

The scheduler lists damaged copies apart from the others. It deletes them with the garbage, waits for them in a drain, and prefers their
workers as the targets of a restore, which is what normally removes them. A copy that is restored elsewhere leaves the damaged file in place until it is garbage.

## Reconstruction

A vote on each bit handles three or more copies. It decides nothing with two, and an operator has two: it would depend on the other
operator for every repair, and be lost once two of the four copies are gone.

| Option | Result |
|---|---|
| A checksum for each block, or an erasure code, in the file | Locates damage exactly, and repairs a single copy. It changes the stored format, adds work to every write on the path of an ack, and does nothing for existing files. |
| Try the combinations of the differences, hashing the file for each | A segment of 6 MB takes milliseconds to hash, so a second allows about 9 differences. |
| The same, on BLAKE3's tree (chosen) | The hashes of each subtree are computed once for each of its own combinations, so a combination costs about one compression. The limit is 2^20 combinations, for 64 MiB. |

The search runs under three rules for the vote, because each fails where another works. A sector of zeros should abstain when it
stands for an unreadable one, but a shard can hold real zeros, and then a single flipped bit in another copy would win. A majority is wrong when two
copies share an error, which only unanimity notices. Differences are tried by chunk (for an overwritten block) and by bit (for two copies damaged
in the same chunk), and each copy is left out once (for a file with another file's contents). The hash verifies every result, so a wrong rule costs only time.

One copy alone is not repaired. Trying each of a segment's 48 million bits would take a minute or more, for the rarest case.

Only a restore reconstructs. A read that finds no intact copy fails as before, and the reports of the damage that it caused make the scheduler order the restore.
That keeps the search, and the transfer of up to ten copies, out of the reach of a public request for a list.

## The scrubber

`O_DIRECT` needs aligned buffers and is refused by some file systems. `posix_fadvise(DONTNEED)` before an ordinary read is one call, and
suffices because every file was synced. The old pause of 500 ms allowed 12 MB/s of segments, which was free from the cache but is not from a disk. The pause
now also follows the file's size and the read's duration. A pass starts at a random file, so that restarts do not starve the last ones.

## The rules in 0.5.0

A shard counts for the next version only together with the other blobs of its build, and only if that build had the chain's list and base
(`scheduler/build.rs`).

Each scan restores missing copies, moves copies that share a zone, and has surplus ones deleted (`scheduler/placement.rs`). Acked uploads and the
latest models have repair slots of their own, and a retry waits behind first attempts (`scheduler/repair.rs`). A worker deletes a surplus copy only after
`copy_count` others have read and verified theirs (`worker/storage/store/surplus.rs`). If only cordoned workers of its operator have a blob, a worker
asks them and the other operator at the same time.

A worker runs four restores at once from each of three sources: its operator's nodes that are not cordoned, the other operator, and cordoned workers or damaged
copies (`worker/storage/repair.rs`). A source that hangs takes no permits from the others. A worker whose reads have all hung for 10 s
fails other nodes' reads after 100 ms, until the device answers one. A restore that waits for the third source asks the first two
again 1.5 s after each failure. The administrator's commands ask faulty holders last.

A copy fails if it has another hash, if it is larger than 256 MiB, or if the file system returns any error for it. Errors of the process
(`EMFILE`, `ENFILE`, `ENOMEM`, `ENOBUFS`, `EAGAIN` and `EINTR`) leave the copy as it is. At a start, a copy also fails if it is empty or its size cannot be read.

A copy that fails no longer counts, also after a restart, and is restored from an intact one at either operator. A disk whose reads keep failing is
cordoned. The damaged file stays on the disk until an intact copy replaces it, `copy_count` other workers have verified theirs, or the file is no longer needed. If no intact copy is left, a worker reconstructs the file from the damaged
ones, and accepts the result only if it has the right hash.

A file system can refuse to replace or delete a file whose inode is corrupt. The worker starts and serves its other files, and the copy is restored on
another worker. It logs `cannot delete a blob` or `cannot delete a temporary file`, and keeps trying. If the file is one that the worker must rewrite,
its writes fail and it is cordoned. In both cases, stop the worker and run `fsck`.

A starting worker ignores its `ledger-record-v2` only if the file is absent, or was read and is invalid. After any I/O error it logs
`cannot read the file ledger-record-v2` and repeats the read every second. Until a read succeeds it leaves the file as it is and does not register, so the
deployment goes on as if the worker were stopped. If the error lasts, as with a bad sector:
