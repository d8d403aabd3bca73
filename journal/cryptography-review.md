# Review of the version 2 cryptography, 2027-01-08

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
| 4 | Low | The multiset hash does not resist chosen inputs. | Open |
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
| Changed openings | They reveal two masked values at one challenge, which [keys.md](../docs/keys.md#privacy) now says. |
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
