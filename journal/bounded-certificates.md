# Certificates that do not grow for ever

**Problem.** A certificate named every rotation, in 17 bytes each, so that [a revocation needs no clock and no record](bugs/revocation-that-revoked-nothing.md).
By calculation it exceeded the 64 KiB of a handshake after about 3,850 rotations. Every phone also received that list.

| Option | Result |
|---|---|
| A counter and one random ID | A backup repeats the counter, so a certificate from a lost rotation with a higher one would outlast a revocation. |
| A hash chain | It is drawn in advance, so a backup repeats it too. |
| Name only revocations | It grows as before for an operator that revokes after each rotation, as the manual advises. |
| Require one ID, and name the last 128 and all that a file requires | Chosen. The IDs take at most 2.2 kB. |

Requiring only the latest ID is as strict as requiring all, because no earlier certificate can name it. Verifiers and file formats are unchanged, so the files of 0.4.0,
which require many IDs, keep working, and the first new certificate names all of them.

Two drafts were wrong on paper. Keeping a required ID at its old position dropped it at the first rotation after a new profile, before the other operator had loaded that. So required IDs move to the
front. Merging the profile's revocations into the requirement at every rotation made that set grow again, so a revocation is merged only if the key directory may not know it.

**Cost.** A verifier that misses more than 128 rotations, after the administrator's files have stopped requiring its ID, refuses the new certificates until it gets its files. The revocation list still grows by three
entries a revoked rotation, but it is in no handshake.

**Tests.** `certificates_stay_small_and_are_accepted_exactly_until_they_are_revoked` runs 5,000 rotations, and `credentials_of_0_4_0_work_until_they_are_revoked_and_their_successors_are_small` uses files.
