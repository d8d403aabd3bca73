# Review of the version 2 cryptography, 2027-01-08

A [second review](#second-review) below covers the later changes.

This is a review by a language model that wrote none of the code. **No outside human review has taken place.** It read the
source and the specifications at commit 90166f7, and ran three small Python models. It ran none of the Rust code, and no attack
against a deployment. [verification.md](verification.md) has the reviews of version 1.

The questions were whether one operator can learn a phone's rows or values (P0), whether every version is the exact sum, and
whether a phone can change more than 304 rows. Findings 1 to 5 need an operator that deviates from the protocol. The review found no
leak to an operator that follows it, and no way for a phone to change more rows.

## Findings

| | Severity | Finding | State |
|---|---|---|---|
| 1 | High | A withheld upload of 0.2.2 is exposed by the checksums of a later round. | Fixed as proposed below |
| 2 | Medium | An error message gives the other operator the hash of a partial sum. | Fixed as proposed below |
| 3 | Medium | A leader can still mark one phone's rows, through a published version. | Open; in the threat model |
| 4 | Low | The multiset hash does not resist chosen inputs. | [Fixed](bugs/multiset-hash-had-no-key.md) |
| 5 | Low | One round can get two draws of noise during the upgrade. | Open; in the changelog |
| 6 | Low | The documented probability that a wrapped row passes was too small. | Corrected |

**1. A withheld upload of 0.2.2.** The ledger treats a round as legacy only if it had uploads when the rules changed. A receipt that the
helper signed before the upgrade stays valid after it, for an epoch that the leader chose. The leader can thus list one such upload in a
later round, within `max_staleness`. That round's first pass never ends, but the helper still ran a widened pass on request, which added the
old upload's lanes and no checksum. The residual of each opened row was then minus that upload's checksum, whatever the other uploads and the
noise were. In a model with 200 other uploads and noise, the nonzero residuals were exactly its 100 rows. The smallest fix is to
evaluate a version 1 key only in a replicated pass.

**2. Hashes in error messages.** A failed `GetTotal` returned its cause to the other operator, and three causes named the digest of a part. In a
replicated pass that digest covers one worker's sum, without noise. The leader chooses the rows of a pass and the helper's worker for each upload,
and knows its own shares. With one row and few uploads, a digest tests whether those uploads changed the row. One of the errors occurs when a
worker has dropped its parts at a publication and another has not yet. The smallest fix is to return a constant message.

**3. A mark in a version.** The leader adds a mark with a true checksum to its total, so both operators build and sign a marked version. It
removes the mark in the next round, and serves the marked version to one phone only. That phone's answer verifies, and the mark has the effect
that an altered answer had in 0.2.2. The difference is that the mark is now in a version that the helper holds. There is no small fix. A plausibility
test of each round's changes would limit the mark, and a minimum number of uploads for each base version in a round would keep it from
singling out a phone.

**4. The multiset hash.** It is an unkeyed sum of 128-bit hashes, and the leader chooses the segment IDs. Wagner's generalized birthday
algorithm finds 64 uploads whose hashes add up to zero with lists of about 2^19 entries. A helper's accumulator that held such a set beside
the listed uploads would pass. The review found no way to get one there, because the worker also tracks each upload exactly. So the hash guards against
faults, and only that tracking guards against the leader. Keying the hash with a secret of the operator would make it do both.

**5. Two draws of noise.** The sampler changed. An operator that released a round's total before the upgrade releases it with other noise
afterwards, which doubles that round's share of `rho`. The changelog asks for every sealed round to be published first, and nothing enforces
that. The leader decides when a round is published, so the helper's administrator must check it too.

**6. The probability of a wrap.** With odd weights, an even number of lanes that wrap by an odd multiple of 2^t passes with probability
2^(t - 63), twice the documented figure. A model with a 16-bit checksum measured 2^-10.9 for t = 4 and 2^-6.9 for t = 8. The page also omitted that t can
exceed the width, and that a false checksum reveals its upload's rows.

## What was examined without a finding

| Part | What holds |
|---|---|
| Counters | All 18 are distinct, which a compile-time assertion checks. Nodes and leaves have different AES keys, and each mask is used once. |
| Payloads | The solver converges, and maps the other party's expansions one to one onto the payloads. A model checked every expansion for 200 systems of 3 leaves and 3 bits. |
| Padding | Padding rows are active leaves with the value zero. Unused slots are random. An absent key of a vector adds nothing. |
| Slots | The argument for the Z-order slots holds for a random permutation, and so for runs of adjacent rows. |
| Fused check | It covers every position below the row count. Later leaves have the weight zero and reach no total. |
| Changed openings | They reveal two masked values at one challenge, which [keys.md](../docs/design/key-security.md#privacy-of-the-sparsity-check) now says. |
| Server kernels | In the source, indices depend only on public slots and rows. Table lookups have secret entries and public indices. |
| Compiled kernels | In an x86 release build, every mask register holds a constant, and no vector is tested or moved to a bit mask. The two gathers take public offsets. |
| Fetch tag | Every byte of an answer is tested, with one result. Any error passes with probability at most 2^-62, whatever the rows are. |
| Fetch hashes | Each input has its index, and rows and nodes differ in length. The key and the mask depend on the record, and the mask on a fresh nonce. |
| After a failed fetch | The phone uses no row, and draws a new key and new padding. |
| Totals | No carry leaves an operator. Every width and every pass of a row gives the same sum with the same noise, so chosen queries add nothing. |
| Subtraction | The hash follows the keys that were really evaluated, also when a segment is relayed twice. |
| Noise | The alias table uses disjoint random bits for the column, the sign and the threshold. Each row has its own stream. |
| Access | `ProxyCall`, `RepeatCheck`, `ComputeTotal` and `SumAccumulators` refuse the other operator. |
| Outcome queries | Their receipts name an epoch that never opens, so they list nothing even if the leader copies the helper's share. |
| Record hash | A folded record has the same hash, but no manifest matches it, because the two model hashes have different domains. |

## What was not covered

- The source of the SSE, AVX2, AVX-512 and Arm back ends, and any measurement of timing. The disassembly was only searched for masks and gathers.
  The Valgrind and single-step checks of version 1 were not repeated for the new kernels.
- The bound of 2^-42.8 for independent slots, which was taken as given. That a Feistel network of 10 rounds acts as a random
  permutation on 300 inputs is an assumption: at 65,536 rows a digit has only 256 values, too few for the known proofs.
- The privacy accounting, the sampler's error bounds, and what the sums themselves reveal.
- The loading and repair of serving tables, Raft, checkpoints and recovery, TLS, tokens, admission, and the bindings.
- Denial of service. An operator can request any number of further passes from the other.
- Formal proofs. The arguments in the docs were checked by reading.

## Second review

Another language model, which also wrote none of the code, read the changes from commit 882b4a1 to faa7f23. They are the shared tree, the payload slots, the check's
sibling products, the [defenses against one operator](deviating-operator.md), operator updates, the guard, worker roles and the RPC framing. It recomputed one bound,
and ran five deviations against real processes: `deviating_helper.rs` and `false_responses.rs` in `crates/duet/tests/promises/`. It found no fault in the keys.

| | Severity | Finding | State |
|---|---|---|---|
| 7 | High | The helper can list uploads under invented devices, through an outcome query. | Fixed |
| 8 | Medium | Forged counts still make phones omit their noise. | Open; in the threat model |
| 9 | Low | The helper can have an honest leader reject an upload and list it too. | Fixed |
| 10 | Low | Anyone can read restored rows and reversed sums, without a token. | Open; in the threat model |
| 11 | Low | A phone sets no upper limit on an HPKE key's expiry. | Open; in the threat model |

**7. The receipt of an outcome query.** The first review considered only a deviating leader here. The leader compared the receipt's upload ID and base version,
but not its segment, its device or its share of the check. The helper could name an open segment, any device and the leader's constant share, and the ledger then listed the upload.
It needed no device of its own, because it can cause a query by answering any upload with `key_expired`. That defeated the separate token issuers. In the test, the upload was acked
under a random device. By reading, the segment could also be one that the helper wrote, which would fill a round with updates that it knows. Both operators now build the
receipt with one function, and the leader compares all of it.

**8. Forged counts.** The guard serves a suspect without a mark, because the next round's honest contributions are its evidence. One upload can claim 200,000 contributions in a round of that size.
A phone that last fetched the row 200 rounds earlier then measures a rate of 1,000, and it adds no noise from a rate of 207. Marking suspects would reverse every real hit. Requiring
a high rate in two consecutive sessions would stop a single forgery, but not a repeated one. A complete fix needs a proof that each count in an upload is 0 or 1, and authenticated totals.

**9. A rejected upload in a receipt.** The leader used the share zero for an upload that the helper had refused to check, and accepted a receipt that named it with that share. In the test, the
upload was listed and the phone was told that it was rejected. The phone's record at sealing kept this from revealing anything. The leader now refuses such a receipt.

**10. Public operator updates.** `duet audit` needs no credential, so these routes have none. A restore of all rows publishes the model, and a device can have any of its rows reversed to read that round's
exact sum. A device could already fetch rounded rows of every version. The routes name no device.

**11. A distant expiry.** An operator whose clocks jump ahead signs a key that phones accept until that later day. An upper limit would also refuse current keys on a phone whose clock is behind.

### The failure bound of the payloads

A separate program counted the dependent sets with associated Stirling numbers. It allowed up to three further components of parallel edges in each graph, and enumerated the small
sets of up to 4 by 5 distinct edges. The results support the documented 2^-40.7.

| Sets | Documented | Recomputed |
|---|---|---|
| Small | 2^-43.4 | 2^-43.7 |
| Large and connected | 2^-42.2 | 2^-42.2 |
| Large, with further components | 2^-45.0 | 2^-45.0 |
| Of 20 to 99 leaves | | 2^-109 |
| All large ones, if the last table had 90 slots | | 2^-39.8 |

Adjacent rows are no special case, because every catalog permutes its rows before this hash, including one below 65,536 rows. That rests on the same assumption about the Feistel network as above.

### What the second review examined without a finding

| Part | What holds |
|---|---|
| Shared tree | The code keeps all six [conditions](shared-tree.md#the-six-conditions). A fetch key is sent again only if no answer to it failed verification. |
| Sizes and timing | The omitted length is a constant of the catalog, and a cache miss does not depend on rows. The send times are drawn before the slots are assigned and the payloads solved. |
| Payloads | The two zero payloads are in different graphs, so both can be roots. A forest keeps the map from expansions to payloads one to one. |
| Soundness of the check | The sibling products are fixed before the challenge, so a false one adds a constant and removes no pole. Both siblings keep their own weight, also at an odd row count. |
| Privacy of the check | The new elements are masked by the helper's share, and enter the transcript only under `a`. |
| Server kernels | In the source, control bits only form masks for AND and byte selection. Every address and prefetch follows from public slots. |
| Tokens | The issuer's key type fixes the algorithm. The helper gets only its own token. |
| HPKE keys | A key is retired only after the epochs that could use it are closed and their rounds published. |
| Release records | Checkpoints, single blocks and plans are all checked, and every total waits for its record. |
| Revocation | The own list precedes the peer's, so the peer cannot replace it. Both ends of a connection check it. |
| RPC framing | The caller's side and role come from its certificate, and are checked before a body is buffered. |
| Co-signed changes | An endorsement names the contents and the sequence number. New limits apply only after a round without uploads, and such a round needs no total. |
| Roles | `EvaluateSegment`, `ForwardFetch` and `ReadWidths` refuse the other operator. `GetBacklog` gives it a count of requests. |

It did not cover the compiled kernels, any measurement of timing, the guard's statistical limits, `duet audit`, or denial of service.
