# The compact, authenticated fetch

In 0.2.2 a phone read its rows out of the answer unchecked. One flipped bit in a worker's table gave phones wrong rows, and
either operator could XOR a mark into one answer and find that phone's rows in the sum. An answer had 95,744 bytes, and each
worker kept two exact tables of 544 MB. [docs/reference/fetch.md](../docs/reference/fetch.md) specifies what replaced it.
`fetch-kernel.md` describes the kernel of 0.2.2, whose bit matrices remain. `zen3-kernels.md` has the later changes to the scan.

The limits at 2,000,000 rows were 60,000 received bytes a session, no larger request, 600 MB of a worker's memory, and about
1.3 ns for each (key, row) in batches of 64.

## Where the hashes go

The difference of the parties' leaf states is a MAC key that only the phone knows. A leaf has 32 rows, so the tag covers the
leaf's Merkle root, and each row needs a path of 5 hashes. These designs were compared on paper, and only the last was built.

| Design | Bytes scanned for each row | Request bytes added | Why not |
|---|---|---|---|
| One leaf for each row, and no paths | 96 | 24,288 | The request, and 32 times the tree work |
| Each row carries its 5 sibling hashes | 160 | 0 | Two tables take 640 MB, and the scan is 1.4 times the chosen one's |
| Each of a leaf's 62 hashes has its own selection bits | 111 | 10,912 | The request |
| The same, with one value for each inner node: the XOR of its children | 96 | 5,456 | The request. Gathering a 16-byte record also costs nearly as much as gathering a row. |
| One single-point key for each slot, with trees in slot order | 96 | about 400 | Four sets of hashes: 288 MB a table, and 2.5 times the hashing |
| Rows carry one value, and each 4 rows share a record of the other four | 112 | 1,408 | Chosen |

Packing the 4 spare bits of each tree word takes back 1,232 of those bytes. So the request grew by 176 bytes at 2,000,000 rows,
and by 704 at 200,000, which misses the limit. Deriving a node's selection bits as the XOR of its children's would cost nothing, but
two requested rows below one node then cancel.

Two cuckoo tables of thousands of buckets, compressed linearly to 352 slots, would halve the scan. The failure bound needs about
6,000 buckets and a structured hash, and the compression then costs more than it saves below a million rows.

A session receives 56,328 bytes of answer, up to 640 of record and 1,728 of ack. That leaves 1,304 for service discovery, so a
phone now asks for 6 workers instead of 32. The helper's separate tag became redundant. Its mask gained a nonce, because a
replayed request that met a memory error would have shown the leader two answers under one mask.

Each worker hashes every version: 6,000,000 BLAKE3 compressions. `blake3::platform::hash_many` does it, with the copy and the
checksums, in 84 ms. That interface is outside the crate's stable API, so the phone and the reference evaluator use `keyed_hash`,
and every fetch test compares the two.

## The roofline

A row costs 4 tables times 112 bytes. One GFNI instruction covers 8 records, 8 keys and 8 bytes, and one byte shuffle covers 4
records, 8 keys and 4 bytes. These counts for one row and 64 keys are estimated from the disassembled loops:

| Step | AVX-512 instructions | AVX2 instructions |
|---|---|---|
| Multiply | 310 | 730 |
| Slice the records, and build the matrices | 70 | 230 |
| Look up and prefetch the records | 90 | 90 |
| Expand the trees: 8 AES blocks, and the tag | 130 | 190 |
| Transpose the selection bits, and verify the checksums | 15 | 35 |

About 290 of the first column and 740 of the second need one of 4 vector pipes. At 3.05 GHz, the clock with all cores busy, that
is 0.37 and 0.95 ns for each (key, row) on a whole core, and twice that on a thread whose sibling does the same.

## The kernel

The old kernel sorted 320,000 rows by their slots in two tables, and read them twice at random. With 96-byte records a chunk of
8,192 rows fits the L2 cache, so the new one reads memory once, in order, and then visits the chunk once for each table. It needs
no separate path for one or two keys.

The machines were 32 virtual CPUs of an AMD Zen 5 that other tenants share. A single thread's time varied by a factor of 1.7 from run
to run, so the first table gives medians of paired ratios, over 15 to 21 alternating scans of 2,000,000 rows on a busy machine.

| Change, by itself | AVX-512, 16 keys | AVX-512, 64 keys | AVX2, 16 keys | AVX2, 64 keys |
|---|---|---|---|---|
| Prefetch the next slot's records | 0.83 | 0.87 | 0.83 | 0.89 |
| Prefetch the next slot's sums | 0.92 | 0.82 | 1.04 | 0.86 |
| Prefetch the next key's correction words | 1.00 | 0.91 | 1.02 | 0.95 |
| Chunks of 4,096 records, before any prefetch | 0.89 | 1.04 | 0.81 | 1.16 |
| Chunks of 16,384 records, before any prefetch | 1.15 | 1.05 | 1.34 | 1.07 |
| After the prefetches: expand each key over 131,072 rows at once instead of 32,768 | 0.87 | 0.84 | 1.07 | 0.89 |
| The same over 262,144 rows, with a prefetch of the output that was later dropped | 0.95 | 0.80 | 0.93 | 0.83 |

The second table has all 32 threads scanning tables of their own, in ns for each (key, row) at 64 keys, without decoding the keys. Where
a version was timed more than once, the cell has its slowest run.

| Version | AVX-512 | AVX2 |
|---|---|---|
| The first, without prefetches | 2.82 | 4.70 |
| All prefetches, and windows of 131,072 rows | 1.42 | 2.59 |
| Windows of 262,144 rows | 1.40 | 2.58 |
| Two terms at once, for the three-way XOR; this is the present kernel | 1.30 | 2.48 |
| Not kept: chunks of 4,096 records | 1.32 | 2.53 |
| Not kept: 4 octets of keys in the registers instead of 2 | 1.26 | |
| Not kept: one pair of tables at a time, to compare with the second row | 1.39 | 2.53 |

The present kernel's best run took 1.22 ns. In the runs that alternated it with 4 octets, it took 1.22 to 1.27, and they took 1.20 to 1.26.
At 200,000 rows that variant took 1.69 ns, and 2.96 on AVX2, because clearing and restoring the sums is a fixed cost.

**The wrong guess** was, as in `fetch-kernel.md`, that bandwidth set the limit. The first version took 0.88 ns on one thread and 2.6 on
32, where 0.2.2 took 2.1, and its sums move 600 bytes a row. So the commit "Try scanning one pair of cuckoo tables at a time" halved the
sums that a chunk touches. It gained nothing, and prefetching halved the time: the limit was latency. Spreading the records'
prefetches over the multiplication was no better on AVX2, and 14% slower on AVX-512, than one burst for each slot.

A batch costs about 30 ns a row before its first key on AVX-512, and 50 on AVX2, which is 40% and a third of a full batch. What is left is that
cost, and the trees: holding one node of 4 keys in a vector, as the update kernel does, would save about a tenth of the instructions.

## Latency

A leader gathers fetches for up to 400 ms. A local cluster on those 32 CPUs, with rounds of 6,000, published 681 updates a second
when saturated. At 476 a second, fetch p99 was 0.87 s in the steady state, and 1.15 s over the whole run with its start. That is one run.

## Damaged tables

Recomputing a table's hashes takes about 80 ms, so a check that uses under 1% of a core finds an error after up to 20 s. Until then
nearly every fetch through that worker would fail. But the scan must bring each chunk into the cache anyway, and summing it on the way
finds a flipped bit before any phone does. That pass is 7% of a scan, and runs at the speed of memory.

## Old phones

An SDK of 0.2.2 retries every error of service discovery, and polls for its last upload's version while ignoring errors. It would never
see an instruction to upgrade unless both reads succeed. So a record is hashed in its old shape, with `serving_hash` folded into
`model_hash`, which that SDK can verify. Answering every other path with `not_found` made an old `duet audit` accuse the leader of a
missing record, so reads get `malformed`.

Only a block can ack an upload of an unpublished round. A new kind of ledger entry for outcome queries would have changed the rules. The
existing rules already ack a listed upload whose check fails, so a query is a receipt with unequal check shares, for a segment that never opens.

## Tables and scans on a worker in 0.5.0

A worker keeps the serving tables of up to two versions, in 117 bytes each for a row of its [range](../docs/design/architecture.md#ranges), and no exact rows. One that also evaluates uploads frees the
older table 3 s after both operators serve the newer, and uses its memory for the next accumulator. A worker verifies each shard
against the manifest, whichever worker it comes from, and moves its rows to their positions. It computes the hashes once it has all shards.

A scan is linear, so an operator's answer is the XOR of one scan of each range. The worker that has the batch sends the opened keys and the pinned version to the least busy
serving worker of each other range, and to another if that one fails or is late (`worker/fetch/scanner.rs`). The helper masks only the XOR. With several ranges a worker merges
all keys that reach it within 400 ms, up to 128, into one scan.

| Check | When | Finds |
|---|---|---|
| A checksum of each 1,024 rows with their hashes | In every scan, which then fails | A bit that flipped after the rows were hashed |
| The shard's hash, and all Merkle hashes again | Continuously, over 20 s for each table of 2,000,000 rows, and at once after a failed scan | Also an error before or during the hashing |
| A hash of the precomputed order of a scan | Once in each of those passes | A bit that flipped in it |

The worker reads any damaged shard again and hashes the table again. It logs an error, counts the repair in `duet_damaged_serving_shards_total` and reports a wrong result.
A second report within an hour [cordons](../docs/reference/operations.md#cordons) it. Phones retry meanwhile.
