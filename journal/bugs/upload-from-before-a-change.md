# An upload from before a change named its device

**Found by** a tester that is a language model.

**How it showed.** One phone trained, was interrupted, and delivered its outbox after both operators had restored retrained embeddings. Of about 10,400
singleton updates in that round, an honest operator picked out 20 or 21 of this phone's 21 rows, and read most of the ratings. Raising
`rounds_per_epoch` from 1 to 200 did the same.

**Cause.** A first contribution holds the row's embedding in the upload's base version, and its noise follows that version's parameters. The ledger
took such an upload for `max_staleness` rounds after a change, and both operators see each device's base version.

**Fix.** Under rules 3 the chain records the version that the latest change produces, as soon as that change's round is sealed. An upload with an earlier base
version is `expired` unless it is listed. At the upgrade both operators derive that version from the records of the lists that they must hold.
Refusing the upload in the leader's workers would not do, because the leader is one of the two parties that the rule protects against.

Ordinary staleness does not name a device in this way, by the formulas and not by a measurement: a contribution moves an embedding by less than 1/128 of its step,
and each step's noise is far larger.

**Cost.** Rules 3 and ledger format 3. Every session that fetches before the change's version is served, and uploads after its round is sealed, is rejected. The phone
keeps its record of participation, because a rejection is unsigned, so its first contributions of that session are lost, and in the
differential-privacy mode the session counts.

**Tests.** `an_upload_from_before_a_change_expires_unless_it_is_listed` and `a_change_under_the_second_rules_expires_earlier_uploads_after_the_upgrade` in
`duet-ledger`, and `new_round_sizes_apply_from_the_next_round_and_no_change_reveals_a_small_round` on a real cluster. The seeded simulation fails if an upload crosses a change.
