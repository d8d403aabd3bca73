# The documents contradicted each other

**Found by** a language model that listed every promise of the documents with its source.

**Cause.** A fact was stated on several pages, and a change updated only one of them.

**Fix.** Each case was settled by reading the code. Where the code breaks the promise, the promise stays and refers to the README's known issues.

| One page said | Another said | What holds |
|---|---|---|
| Rejected bytes are never applied. | A rejection is unsigned, and a query's `expired` is not always final. | The promise holds for attempts, between operators that follow the protocol. A query is made only when no attempt can arrive. |
| The SDK retries `unknown`. | Two such codes say to stop. | It drops the upload after `lists_deleted` and `key_expired` (`Error::ends_upload`). |
| The differential-privacy mode gives a guarantee. | An old ledger yields a difference without noise. | A known issue. |
| The guard reverses a single forgery, and nothing honest. | It had reversed honest rows, and missed forgeries. | It now reverses [only impossible sums](reversed-honest-ratings.md), and reports plausible forgeries. |
| Timing reveals nothing about ratings. | Slow training shows their number. | A known issue. |
| An expired outbox trains again. | One from 0.2.2 fails the call. | `run_session` trains again in both cases, and `flush_outbox` fails in both. |
| Restoring all coordinators needs no action. | Later backups must be deleted. | A later backup is now [set aside](coordinators-after-repairs.md) without any action. |
| A one-sided upload is stored for at most 30 s. | Epochs stop in an outage, and a deleted file stays for up to 90 s. | A known issue. |
| A phone changes at most 300 rows. | It can change 304. | The SDK changes at most 300, and the sparsity check admits 304. |
| Only an approved change seals a round in a pause. | A reversal does too. | Both do. |
| An SDK of 0.1.0 still trains. | Wire version 1 is refused. | It is refused. |
| A worker keeps nothing between a fetch and its upload. | It caches the tree. | It has done so since 0.3.0, and the measurement is from 0.2.0. |

**Test.** None, because only text changed.
