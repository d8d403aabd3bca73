# Egress

At list prices the bytes that leave an operator cost twelve times its CPU time. An update caused 366 KB of them in 0.4.0 at 2,000,000 rows, and the range check added 10 to 19 KB.
The targets were 310 KB and then 270. **The result is 273 KB without the totals, and 276 with them in rounds of 200,000, so the second target is missed by 2%.** Under the ranking rule it is 294 KB.

## Method

Bytes are the `egress_bytes` of `duet simulate`. No run had rounds of 200,000, so the totals, 577 MB in each of the first two rounds, are divided by that number.

CPU times are all servers' milliseconds for each update, in three alternating runs of each commit and its parent. The runs had 200,000 rows, 2 rounds of 1,000 phones, Gaussian values of
deviation 1, and 2 one-thread workers for each operator, on 3 hyperthreads of a busy Intel Xeon (Emerald Rapids), without cross-crate LTO. Loopback makes bytes cheaper than a network does. Every check passed.

| Change | Egress at 2,000,000 rows | Phone sends | CPU before | CPU after |
|---|---|---|---|---|
| Coded words | -44.5 KB | -23.8 KB | 13.1, 12.7, 13.0 | 13.3, 13.2, 13.2 |
| The check share leaves the segment | -16.9 KB | 0 | 13.9, 13.1, 14.1 | 13.4, 12.7, 13.7 |
| Leases of the shared levels | -43.1 KB | 0 | 13.7, 13.2, 13.5 | 13.4, 13.7, 14.3 |
| GFNI in the code | 0 | 0 | Decoding both keys: 263, 264, 264 µs | 170, 170, 170 µs |

| What remains of a session at 2,000,000 rows | KB |
|---|---|
| The upload, to the helper | 121.9 |
| The fetch and its answer, between the operators | 98.7 |
| The answer, the ack and TLS, to the phone | 52.2 |
| The ledger and the sparsity check | 0.4 |
| Under the ranking rule: the range check's answer, and the Gram matrix | 9.6 and 8.4 |

## Coded words

A list has 352 words because cuckoo hashing needs slack, but at most 300 carry information. [docs/reference/keys.md](../docs/reference/keys.md#coded-lists) specifies the code that omits 48.

| Option | Verdict |
|---|---|
| 4 tables of 80 slots | A full key would fail 9 times in 100,000 at each level. |
| A code over GF(2) | It needs 40 spare words for 2^-40, so it would omit only 12. |
| Trying several matrices until one has a solution | The choice would depend on the rows. |
| A Reed-Solomon code over GF(2^16) | It never fails on a level and omits 52 words, 3 KB more. But the payloads' free directions are sums of columns, for which it has no useful bound. |
| One short MDS code for each table | A quarter of the multiplications, but the assignment must then balance the tables, which needs a new failure bound. |
| A random matrix over GF(256) | Chosen. The bound on an omitted row rises from 2^-38 to 2^-36 for each key. |

Only the last was built. An element is one bit of each of 8 bytes. The usual 8 bits of one byte would mix the bits of a lane, and the payloads can only be solved from the lowest bit up. It also makes a product two table
lookups of whole words, at addresses that depend on the public matrix alone. The 24 bytes of a payload's scalars and checksum have no 8 lanes of equal significance, and stay uncoded. With the last control bits and 4 bytes of
a selection word, 1.6 KB stay uncoded in all.

We expected about 50 µs for an update key. The tables took 145 µs more than no code, and GFNI takes about 70. Compiled as written, the multiplication by X became `vpmullq`, and removing that gained 5%.
A phone's keys and their verification took 2.9 ms before, and 4.9 ms with the tables. GFNI takes a sixth off that.

## The check share

The first plan was to send the helper only a hash of the leader's share, for 7 KB. The segments would then differ, and the helper's copies could no longer repair the leader's. But a stored upload needs only its roots. So the
proof follows the signature and is not stored at all, and the segments stay identical. The dealt transfers went to the helper, which made them egress. Giving the leader one offset for each has the same distribution, and
moves them into the same unstored part.

A serving worker used to decode each key only to drop it, and the evaluating worker opened it again. It now passes on the opened share. The runs above had no roles, so they do not show that.

## Leases

`shared-tree.md` rejected this, because the helper's serving worker must pass the levels to its evaluating one. Those bytes are not egress, but they are why the change saves no CPU time.

| Option | Verdict |
|---|---|
| A cache that evicts | A miss resends the segment, so a cache that is too small would raise the egress above what it was. |
| The helper pulls missing levels from the leader | It needs the resend too, for a broken link. |
| A first call that gathers the levels | One more round trip for every segment. |
| A lease, which a full store refuses | Chosen. Only a failure causes a miss. |

The first version dropped the levels when they were taken. A hedged relay then misses them, and its fast answer cancels the first relay. That was found by reading, after one overloaded run had relayed 219 KB for each upload, and the third
run of the table 130 KB instead of 122. Taken levels now stay for 5 s unless a lease needs their memory. Two later runs like the table's relayed 122 and 124 KB.

Three runs at 2,000,000 rows with roles, whose 6 workers shared 3 hyperthreads, relayed 126, 131 and 137 KB. Hedged calls, expired leases and misses were not told apart. The 273 KB above assume 122.

## The largest session

Without any fault the largest session still sent 233 KB instead of 190, because its upload went to another worker than its fetch. The phone left that worker after one `overloaded` refusal, and also when service discovery
stopped listing it, as after a change of its role. Two runs at 2,000,000 rows with roles and no refusal had 233,153 and 233,151 bytes. With the second cause removed, one run had 190,062.

## The CPU time outside the kernels

In the same load, after the first three changes, 45% of the servers' time is in the threads for I/O and for opening requests. The profile is flat:

| Work | Share of the servers' time |
|---|---|
| Sockets | 4.5% |
| Writing and reading files on tmpfs | 4.6% |
| Copies in user space | 3.9% |
| Ed25519, 8 verifications | 3.5% |
| Decoding keys, before GFNI | 3.2% |
| BLAKE3 | 2.9% |
| TLS records and handshakes | 2.4% |
| Allocation | 2.4% |
| HPKE | 2.1% |

A cache of verified tokens would save about 0.5% here and a quarter of that at 2,000,000 rows, and was not built. Neither was having the evaluating worker relay to the helper. It would take a fifth of the bytes off a serving
worker at the same total, which the split of the roles can do too, and would nest two hedged calls.

## A smaller key for later sessions

This was evaluated by counting bytes, and [built later](compact-key.md). After a deployment's first epoch the ranking rule sends at most 4 rows. That depends only on the base version and the co-signed parameters, so a smaller key would show nothing.

The code makes it cheap. A key with its own tree and 4 active leaves can keep all 352 slots, send 8 words of each list and derive the rest. The kernels, their batches and the checks would not change.

| KB at 2,000,000 rows | Today | With 4 rows |
|---|---|---|
| The top level | Shared with the fetch | 7.8 |
| The other levels, with their uncoded control bits | 34.6 | 3.6 |
| Payloads, with their uncoded 24 bytes | 86.6 | 10.5 |
| Egress for each update | 294 | 195 |
| The phone's session | 190 | 90 |

It would save a third of the egress, not half, because the fetch still needs 296 rows. The kernels' time depends on the catalog and would stay. It gains nothing in the first epoch. The work is in the envelope: the length of an upload
would depend on its header, so admission and segments need two sizes. It is the largest remaining gain in bytes.

## The relay's rules in 0.5.0

The leader omits the same levels from its relay. The helper's worker that answers a fetch keeps them for 20 s if that memory has room, and says so. For 12 s the leader names that worker instead of sending them, and the helper's
evaluating worker takes them from it. If that fails or takes 500 ms, the leader sends the whole segment, and omits nothing for 5 s. Both operators store the levels in any case.
