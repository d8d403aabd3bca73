# The sparsity check

One key that does not cancel would add noise to every row of a model that never rolls back, so each upload is checked
before its ack. `docs/reference/keys.md` has the protocol and its proof. The target was 4.5 AES block times per row, for one key
at a time. `update-kernel.md` describes the machines and the method.

## What to check

These were decided on paper.

- **Outputs or states.** Checking the outputs would cost the whole update evaluation before each ack. Equal leaf states
  imply equal outputs, so the check needs only the tree: 1.5 AES blocks and 2 carry-less multiplications a row.
- **The parents of the leaves** would be 4 times cheaper to check, but would let a key change 1,216 rows.
- **A sum of fractions** needs a table of 8 bytes a row, and one multiplication between the operators. Power sums need
  no table, but the phone would have to prove each of its 300 powers. We found no way to factor the weights along the
  tree that costs less than reading them.

## Speed

| Change | ns per row |
|---|---|
| First version: products summed unreduced, fused with the last tree level | 1.12 at 200,000 rows on Zen 5; 2.85 on Zen 3 |
| Pin the order of the AES rounds | 1.04 |
| One vector's corrections after each AES round, instead of all after the last | 0.99 |
| Pin the control masks, which the compiler recomputed through a mask register | 0.94; 2.51 on Zen 3 |
| Prefetch the weights | 1.45 to 1.01 at 2,000,000 rows on Zen 5, with the median from 2.93 to 1.37; no gain on Zen 3 |
| The weights on huge pages, where a tenth of the time went to their page walks | 2.13 to 2.02 at 2,000,000 rows on a loaded Zen 5 |
| Chunks of 4,096, 65,536 or 131,072 rows instead of 16,384 (dropped) | No gain |
| Slots premultiplied in 16 bits, which saves a shift for each correction (dropped) | 2.31 to 2.25 at 200,000 rows, but 2.53 to 2.75 at 2,000,000 |

That is 2.6 block times on an idle Zen 5 core. The three polynomials use the hardware's carry-less multiplication, and so
do the table (30 ms at 2,000,000 rows, once for each verify key) and the phone's proof.

## Tests

A test that merely corrupts a key shows little, because any change breaks the honest proof. So the tests also rebuild the
proof for a key in which every row differs: it passes with 304 rows and fails with 305. Another flips single bits in the
tree, and requires rejection exactly when an independent evaluator sees a changed difference.

To test the constant-time claim, we decoded keys from uninitialized secret shares and ran all three kernels under
Valgrind's memcheck. It reported no branch or address that depends on them, on the AES-NI and portable back ends, and
did report a deliberate branch on the output. Valgrind cannot run the wider back ends.
