# A compact key

## The problem

After a deployment's first epoch the ranking rule sends at most 4 rows, in a key for 300. That key is three fifths of the bytes that the servers move, and [bytes cost](cost-of-a-byte.md) as much as
half an evaluation. Whether a session has that limit follows from the base version and the co-signed parameters, so a smaller key shows nothing about the phone.

## Options

Every option decodes to an ordinary key, so the kernels, their batches and both checks stay as they are. Sizes are those of the public share at 2,000,000 rows, where a full one has 164,265 bytes.

| Option | KB | Verdict |
|---|---|---|
| The existing code over GF(256), with 8 sent words in each list | 22 | [The first plan](egress.md#a-smaller-key-for-later-sessions). It needs a second solver, and still sends every control bit and 24 bytes of every payload. |
| A code over GF(2) with 44 words in each list | 30 | One solver for everything |
| One word for each table in the levels, and GF(2) for the payloads | 21.1 | Chosen. 4 nodes can each have one of the 4 tables, so the levels need no code and cannot fail. |
| One word for each table in the payloads too | 10 | Impossible: a leaf has only two control bits, so that serves 2 rows. |

The top level's 7.8 KB remain, because the kernels derive the leader's top states from its root. So do the 17 KB of the proof and the transfers, which now pass only from the phone to its worker.
The compact key has its own tree. The fetch's tree would cost the phone nothing, but its 43 KB would be stored four times.

## The envelope

The length of a request selects its layout, and the signature then covers the version byte. If that byte selected the layout, one flipped bit would make an upload `malformed`, which ends it.
A segment has no lengths, and is split by the version bytes. The leader stores only uploads in which the two agree.

## The result

These are two runs of `duet simulate` with `source = "ranking"` at 2,000,000 rows, in one round of 200 phones. Every check passed. The egress omits the totals and the index, which do not grow with the phones, and version 0 has no Gram matrix.

| KB for each update | Full key | `compact = true` |
|---|---|---|
| Sent by the largest session | 190.1 | 89.7 |
| The relay of the upload | 122.2 | 22.1 |
| Egress | 283 | 183 |

Each stored copy shrinks from 165 to 22 KB. The kernels' time does not change, and a fleet was not measured with compact keys.

The privacy argument is an extension of the full key's, and has had no outside review.
