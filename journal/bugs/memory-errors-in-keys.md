# A memory error in a key showed its rows

Both were thought to need another protocol, because one share alone looks random.

**On the phone.** A flipped payload bit failed the checksums of the rows that use it, which both operators see. The phone holds both shares, so `verify_update` follows the nodes whose states differ,
and compares the leaves, the proof and the dealt transfers. A test flips 600 bits one at a time, and the phone refuses exactly those keys that the operators would reject or sum wrongly.

**At an operator.** The other operator could search for the flip that cancels a failed total in all rows but one. The error is in a copy of known bytes, so a sum of its words finds it. A pass tests
the decoded keys and their packed copies after its last read, and the worker discards the accumulator. A test before the pass would save that accumulator in some cases, but not cover the pass itself.

Errors in arithmetic, in node states, or before the sum is taken remain. The fault region `key_before_checksum` keeps the second worker's confirmation under test.
