# The multiset hash had no key

**Found by** a reviewer that is a language model.

**How it showed.** A search among 2^18 chosen segments found two disjoint sets with the same hash. No attack on a total was known.

**Cause.** The hash was a sum of public 128-bit values, and the leader chooses the segments.

**Fix.** Each element is hashed under a key that its operator derives from a secret of its own. Neither the key nor a hash leaves the operator.

**Cost.** Each element hashes 32 more bytes. No stored data holds such a hash.

**Test.** `chosen_segments_give_no_collision` finds a collision under one key, and shows that it is none under another.
