# A revocation that revoked nothing

A tester, which is a language model, found three cases in which `duet revoke` succeeded and an earlier credential kept its access.

| Case | Cause |
|---|---|
| The key directory was restored from the documented backup | The commands learned which certificates exist from the three credential files, which the backup does not hold. |
| One rotation ran with a clock that was 30 days ahead | The record of replaced certificates dropped those that seemed expired. |
| The certificate had expired while its connection was open | The verifier reports an expiry before a revocation, and only a revocation closed the connection. |

## The fix

A complete record of issued certificates is not enough, because a backup is older than the last rotation. A time of issue or a counter is
not enough either, because a wrong clock or an old backup repeats it. So each rotation draws a random ID, and each certificate
names the IDs of its own and all known earlier rotations. A credential file and the profile list the IDs that a certificate must name.
No earlier certificate can name a new random ID. `duet revoke` fails unless all three current credentials are from the latest rotation.

An open connection is now verified as of its certificate's last valid second. No certificate is dropped from a record any more.

## Costs

- A certificate grows by 17 bytes with each rotation, [up to 128](../bounded-certificates.md), and the revocation list by three entries.
- Phones know only the revocation list. They accept a worker's certificate that no file of the administrator records, unless it is passed to `duet revoke`.
- After a rotation from a backup that is older than the last revocation, nodes with the old file refuse new connections of
  nodes with the new one until they get their own, unless the profile or the deployment file has that revocation.

## Tests

`credentials_that_an_old_backup_does_not_record_are_revoked` and `a_credential_that_has_expired_by_the_local_clock_is_revoked` in
`duet-config`, and `revocation_closes_a_connection_whose_certificate_has_expired` in `duet-transport`.
