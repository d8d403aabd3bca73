# A phone knows which uploads are its own

**The problem.** Testers that are language models found five ways in which a rating was summed twice or never. In two, the phone guessed: after an upload without
an ack it took every listing of the next `max_staleness` rounds for its own, and it delivered an old outbox without any check.

**The invariant.** The state that seals a listed upload accounts for every earlier upload of its subject. The phone asks for the last listing after its fetch, which covers all rounds
before its base version. The ledger keeps the upload out if the subject is in any later round. So the last listing decides alone: if it names an upload that this state
has sealed, nothing is lost, and otherwise every current rating may have been sent.

| Option | Why not |
|---|---|
| The phone asks before it delivers an old outbox | Two devices can race, and phones of 0.5.0 do not ask. With the ledger's rule the question adds nothing. |
| The leader withholds the upload, from its table of listings | The helper could not sign the expiry, because that table is no co-signed state. |
| Reject at once, and never sign the expiry | A phone of 0.5.0 then takes the other device's listing for its own, and repeats its other ratings. |
| Reject at once, and sign after the publication | The same happens if it trains before the signature exists. |
| **Decline until the other upload is published, then expire** | Chosen. A phone of 0.5.0 gets the signature when it asks, undoes the upload, finds the listing, and withholds its ratings. Later ones await an expiry [for every subject](bugs/expiry-of-a-superseded-upload-names-no-subject.md). |
| Recognize a listing by the round of `/v2/outcome` | It fails once the lists are deleted, and the leader alone can deny it. It remains for the listings of 0.5.0, which name no upload. |

The rule does not apply under `app_supplied`, which has no history. Rounds of earlier rules have no recorded devices, so the upgrade expires the uploads from before the latest version.

**What cannot be known.** Which ratings a lost state has sent is exactly what the operators must not learn, and no secret outlasts a reinstall under which they could keep it.
Two listeners, of whom one had sent a rating before the reinstall and one had not, give the phone the same inputs. The same holds for an empty library and one that the app has not loaded yet.
So the phone withholds, counts that in `withheld_rating_count`, and lets the app declare that an empty list is complete. These were considered and not built:

- Sending a withheld rating if its row has no rater. A restore or a seed resets that count, and the repeat would then identify the phone.
- Ending the wait for the first ratings after some sessions. That is a guess, and a wrong one repeats a whole library.
- Letting one of two devices with one subject stop uploading. It helps only if their sessions strictly alternate.

An upload whose lists are deleted before the phone asks for its expiry stays in the history, because the table of listings can have gaps.

**Cost.** The ledger keeps 8 bytes beside the 16 of each upload in the last `max_staleness` rounds: 26 MB for 16 rounds of 200,000, also in each checkpoint. Each publication sorts
and hashes one round of them, whose time was not measured. A reinstalled phone waits until its subject's last upload is published, and fetches again. A phone of 0.5.0 loses that one session instead. The phone's
state has format 6, and the SDK needs the route `/v2/named-listing`.

**Test.** `history_model.rs` in the SDK's tests draws sequences of ratings, cancellations, lost acks, true and false rejections, late deliveries, opt-outs, backups, reinstalls and
changes of device. Each rating must be counted once, or not at all if it existed when the phone learned of another state's upload. `DUET_HISTORY_SEEDS` sets the number of seeds.
