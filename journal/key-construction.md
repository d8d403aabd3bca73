# Key construction

A phone must hide up to 300 rows among 2,000,000, send at most 250,000 bytes a round, and cost a server as little as
possible for each (phone, row). `docs/reference/keys.md` specifies the result. Times here are nanoseconds per (phone, row) on one
thread, at 200,000 rows. `update-kernel.md` describes the two machines and the method.

## One tree instead of buckets

One DPF for each row costs 300 leaf expansions per (phone, row), and DPFs in cuckoo buckets cost 3. One tree with cuckoo
tables of correction words costs 1, at the price of 4 conditional corrections for each node. `benchmarks/peer-dpf`
builds the buckets on fss-rs, and is 35 to 67 times slower in the same run on a loaded machine (`docs/reference/performance.md`).
fss-rs ties the seed to the output size, which would have meant 34 AES blocks for each node. We gave it
16-byte seeds and our 17-block leaf instead, so that it is not compared at its worst.

## 3 tables against 4

The same code builds with `TABLE_COUNT = 3` and `TABLE_SIZE = 144`, and passed the benchmark's result checks. Failure is
a union bound over minimal Hall violators: k indices that cover exactly k - 1 slots, each at least twice.

| Tables | Failure at one level | Sent at 2M rows | Answer | Update, Zen 3 | Check | Fetch | Update, Zen 5 | Check | Fetch |
|---|---|---|---|---|---|---|---|---|---|
| **4 x 88** | 2^-42.8 | 243,418 | 95,744 | 21.5 | 2.50 | 4.61 | 10.3 | 0.97 | 1.68 |
| 3 x 144 | 2^-36.1 | 293,498 | 117,504 | 20.6 | 2.34 | 3.92 | 10.2 | 0.90 | 1.40 |

We expected 3 tables to take a quarter off the payload work. They gain 1 to 4% on the update, because more slots mean
more lookup tables and fewer rows for each. The three kernels together gain 3 to 6%, for 21% more bytes to send, relay,
hash and store, and they break both byte limits. 4 tables stay.

The bound is steep: 4 x 84 gives 2^-5.2 and 4 x 92 gives 2^-70.2. With 3 tables it is flat, because small violators
dominate: 3 x 128 gives 2^-1.4, 3 x 200 gives 2^-40.4 and 3 x 255 gives 2^-43.6.

## One tree for fetch and update

The control bits of an update key's leaves differ in exactly the row's table, so they are valid selection bits. A phone
could send the tree with its fetch, and only payloads and proof with its upload. Commit d64290a builds the fetch side.

| | Sent at 2M rows | Fetch, Zen 3 | Fetch, Zen 5 |
|---|---|---|---|
| **Separate trees** | 243,418 | 4.61 | 1.68 |
| Shared, and the servers keep the tree | 188,058 | 6.83 | 2.77 |
| Shared, and the phone sends it again | 272,986 | 6.83 | 2.77 |

Sharing saves 23% of what a phone sends and adds 8% to the three kernels, because a fetch then expands one leaf for each
row instead of one for 32. Running the sparsity check on that same expansion would win most of that back, but only on
the worker that answered the fetch. The real cost is elsewhere: both operators would hold 85 KB for each phone between
its fetch and its upload, across worker failures; an upload would no longer be one self-contained message that any
worker can take; the two messages would be linked; and a phone could only update rows that it had fetched. The stored
upload would not shrink. Separate trees stayed, until `shared-tree.md` found a way to share only the upper levels.

## Smaller choices

These were decided by counting operations and bytes. The alternatives were not built.

- **Arity 4 at the bottom.** A 512-bit vector then holds the 4 children of one node, so a correction is one load instead
  of a gather, and a leaf costs 1.5 AES blocks instead of 2. It adds 5,280 bytes. A second such level would save 0.125
  blocks more and leave no room under 250,000 bytes for headers. Arity 4 throughout would add 32 KB.
- **A flat top level.** A dense binary tree down to M nodes costs M words, and so does one word for each of the M nodes.
  The flat level removes the dense case from the code, and lets a key with no active row cancel.
- **One slot hash for all levels.** The failure bound is a union over levels anyway. One table of 4 bytes a row then
  serves every level of both trees, the payloads and the answers.
- **Slot hashes with locality,** so that neighboring rows share loads. Adjacent rows are exactly what phones rate when
  a catalog is sorted by popularity, and every structure that we sketched lost the bound for them. Sorting rows by slot
  gets the locality with a fully random hash.
- **Control bits as the lanes' sign bits.** One arithmetic shift makes all four masks. The same four bits serve as the
  counter, and they lie on distinct AES diagonals, which the update kernel uses.
- **120-bit seeds** would make a word exactly 16 bytes, and **half-tree** expansion would halve the tree's AES. Both
  weaken the security argument for about 2% of the bytes or of the time.

## The failure bound of the slots

Model the permutation and the hash as random, and fix any 300 rows independently of them, adjacent or not, in one section or in many. Their
positions are 300 independent draws, each uniform in its section, conditioned on being distinct.

First ignore that condition. The ancestor of a uniform position covers a part of its section in proportion to its
probability, and `point` is uniform within that part. So the 24 top bits of `point` are uniform, and the ancestor's 4 slots
are uniform and independent. If two draws share an ancestor, give the second a hash of its own, which only adds a node to
the matching. The level then has 300 nodes with independent uniform slots, and fails with probability below 2^-42.8.
Rounding makes each node's slots at most 1 + 2^-16 times as likely as uniform ones, which adds less than 1% to that.

At worst all draws are in the smallest section. They are then distinct with probability above 1/2 at 65,536 rows, and 0.95 at 1,048,576. The condition therefore at most
doubles the bound, to 2^-41.8 at every level. Smaller catalogs would lose more, which is why they keep independent slots.

## The failure bound of the payloads

Matroid partitioning finds such a choice whenever one exists. None exists only if some `k` leaves have edges whose ranks in the two
graphs add up to `k - 1`, and then each of their slots belongs to at least two of them. Three leaves with the same four slots would be
such a set, with probability 2^-29.6 under independent slots. So the hash gives every leaf its own **cell**, or combination of four
slots: at most `G` consecutive positions can fall into one segment, and their digits differ. With several sections, the leaves that can fall into a block have distinct inputs of `permute`, all below `1331 G`.

Model the permutation and the hash as random, and let `M = G S` be the number of cells. The positions that can fall into a segment do
so independently, with probabilities that add up to `N / S`, and the shuffle sends them to random cells. By Maclaurin's inequality, any
`k` given cells then all have a position with probability at most `(N / M)^k`. They all have an active one with probability at most
`300! / (300 - k)! / M^k`, as under independent uniform slots, divided by the probability that `k` uniform positions are distinct. So a
union bound over the sets of distinct cells applies:

| Sets | Bound at `G = 13` |
|---|---|
| Small ones, mostly six leaves that combine two edges of one graph with three of the other | 2^-43.4 |
| Large ones that are connected in both graphs, and so cover `k + 1` slots | 2^-42.2 |
| Large ones with a small further component | 2^-45.0 |

The division at most doubles the last two rows, so the assignment fails with probability below 2^-40.7, and below 2^-41.4 at
2,000,000 rows. The table sums the leading terms of each kind numerically. Each further component makes a term about 7 times smaller.

With several sections, 300 independent positions have independent uniform blocks, and distinct positions in a block get random distinct cells of at least 17,303. No block has 13 of them, except with probability 2^-67, and then
that is at most 1.1 times as likely as under independent slots. Distinct positions again cost a factor of at most 2. The whole table times 2.2 is below 2^-40.4, and with the default sections of 1,048,576 rows the bound is 2^-41.3.
