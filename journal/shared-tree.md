# One tree for a session

A session sent 253,000 bytes at 2,000,000 rows, and the target was 205,000. [docs/reference/keys.md](../docs/reference/keys.md#one-tree-for-a-session) specifies the result.

## Where the bytes were

| Part | Before | After |
|---|---|---|
| Payloads | 98,560 | 98,560 |
| Upper levels in the upload | 49,712 | 0 |
| Upper levels in the fetch | 48,480 | 48,480 |
| The three lowest levels | 40,480 | 39,952 |
| Proof | 7,320 | 7,320 |
| Selection words | 7,040 | 7,040 |
| Envelopes, nonces and roots | 662 | 678 |
| Both bodies | 252,254 | 202,030 |

A later change to the payload slots and the proof added 296 bytes.

## Options

These were judged by counting bytes. Only the last was built.

| Option | Saves | Verdict |
|---|---|---|
| 4 tables of 84 slots | 10 KB | The bound on a failed assignment rises from 2^-42.8 to 2^-5.2. |
| Binary levels throughout | 11 KB | A leaf costs 2 AES blocks instead of 1.375. |
| Fetch leaves of 64 rows | nothing | The selection words grow by more than a level. |
| Payloads of 16 bits, which servers widen | 48 KB | Widened shares are wrong when they straddle the modulus. A phone that draws again in that case biases the shares of its own rows. |
| The upload names the fetch's tree | 48,480 bytes | Chosen. |
| Two words' last control bits in one byte, in update keys too | 1,760 bytes | Chosen. Without it the headers and two tokens would not fit. |

`key-construction.md` rejected a shared tree, because the fetch then had one leaf for each row, and because both operators had to keep the tree
across failures. Here the fetch keeps its leaves of 32 rows, and the cache is only a way to compress one link.

## What it costs

An update key permutes the rows, and its slots depend on that. A permutation that keeps 32 neighbors together would give 32 adjacent rated rows the
same few slots. So the serving table is permuted instead, and a worker scatters each shard's rows over it.

The figures are CPU time on one thread of a Zen 5 whose cores were all busy, in three alternating runs of each version.

| | 200,000 rows, before | After | 2,000,000 rows, before | After |
|---|---|---|---|---|
| Store and hash one version | 7.2 to 7.7 ms | 11.9 to 12.4 ms | 78 to 81 ms | 123 to 146 ms |
| Read all its shards, to pass them on or to verify them | 1.2 to 1.5 ms | 3.4 to 4.6 ms | 14 to 15 ms | 53 to 62 ms |
| Decode an update key | 3 us | 6 to 7 us | 4 to 5 us | 12 us |
| Answer a fetch | 0.21 to 0.23 ms | 0.21 to 0.22 ms | 1.7 to 2.2 ms | 1.7 to 1.9 ms |

A one-core machine spends about 8 ms on each MB that it receives, so a session saves 0.24 ms at 200,000 rows and 0.39 ms at 2,000,000. A worker
of each operator pays for the first two rows once a round. By this estimate, which was not measured end to end, the change gains from about 60
sessions for each serving worker and round at 200,000 rows, and from about 520 at 2,000,000. A round of 200,000 sessions is above that with up to
380 serving workers. Verifying two tables in the background costs another 0.2% of a core. Over loopback, where bytes are far cheaper, the change
gains server time only in much larger rounds.

Touching 128 rows in a short loop before copying them, to have more cache misses in progress, gained nothing.

## Between the operators

[egress.md](egress.md#leases) later reversed this decision. The leader then still sent the helper whole uploads. Its fetches go to the helper's serving workers and its uploads to the evaluating ones, so the helper
would have to pass the levels from one to the other, which costs as many bytes. A segment also mixes uploads whose fetches went to different workers.

## The cache

The first plan named the tree by a hash of its levels. The upload's signature already covers them, so the tree's nonce is enough, and nothing is
hashed twice. The same cache keeps a whole upload that was refused after its body, which is what holds a reinstalled phone and a phone under
overload below 300 KB.

A caller's own rows get a new tree even if the last fetch happened to request all of them. Otherwise the size of an upload would show whether it had.

## A fault in the simulator

The simulator's throttled uplink sent the whole request under the length of the shorter body. So the first attempt of all 360 uploads in `slow-workers.toml` failed, and the
median upload took 1.29 s instead of 0.60 s. Phones then avoided the healthy workers, and the slowest upload took 2.8 to 13.8 s in five runs, against 2.3 to 2.8 s before the shared tree.
We first blamed a busy machine, and then the rarer pings. The uplink now throttles the body that it is given.

## The six conditions

| Condition | Reason | How it is kept |
|---|---|---|
| A tree gets one set of lower levels. | Two sets would differ only in some of their words, which shows the active slots. | Their randomness is drawn with the tree. Generating the update consumes the tree, which cannot be cloned or stored, so a phone that trains again takes a new one. |
| `leaf_nonce` is drawn for each update key. | Two proofs under one share would reveal all rows, and two payloads under one mask their values. | The leaf key and the helper's proof share depend on it. |
| The selection bits have an AES key of their own. | Under `node_key` they would have the same masks as the next level's words. | [`selection_key`](../docs/reference/fetch.md#the-key) |
| A tree whose fetch failed verification is dropped. | Its state differences are the keys of the answer's tag, and each serves one answer. | The SDK keeps the tree with its fetch key, and drops both. |
| Of a fetch, a worker caches only public words, for the device key that signed them. | With cached roots, a leader could have the helper evaluate levels of its own below the phone's tree. | The upload seals its roots again, bound to the hash of its whole public share. |
| The upload's ID and signature cover the whole key. | No operator depends on the cache for what it checks, stores or applies. | The worker inserts the levels as it reads the body, and the outbox holds the whole upload. |
