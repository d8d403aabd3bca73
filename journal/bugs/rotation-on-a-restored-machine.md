# A rotation on a restored machine cuts the operators apart

**Found by** a tester that is a language model. It is open, and 0.3.0 did not have it.

**How it shows.** The administrator's whole directory is restored from before the last revocation, and the credentials are rotated. The other operator then refuses
them until it gets a new profile, and uploads are refused meanwhile. Restoring only the key directory is harmless.

**Cause.** A certificate names every rotation that its issuer knows, and the other operator requires those of the last revocation. No file on the restored machine has them.

**Why it is open.** Without those IDs or a trusted clock, the new certificate looks exactly like a revoked one. A node could keep its old credential instead of loading
such a one, but `duet revoke` would then report success and revoke nothing, which is the worse bug that the IDs fixed. `duet rotate` could ask a running node, but the
restored `admin.pem` is itself revoked.

**Test.** The expected failure `a_rotation_on_a_restored_machine_needs_no_new_profile` in `duet-config`.
