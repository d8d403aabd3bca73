//! Shows that each check can fail, on histories that both operators have signed.

use std::cell::Cell;

use duet_protocol::{
    BlockHeader, CatalogChange, CatalogRecord, CosignedHeader, FileGroup, MutableParameters, OperatorChanges,
    OperatorSecret, Parameters, Profile, Secret, UpdateOrigin, UpdatePart, UploadTree, hash_bytes,
};

use super::*;

const MAX_STALENESS: u32 = 2;

struct History {
    deployment: Deployment,
    /// Indexed by party, then by version.
    versions: [Vec<SignedVersion>; 2],
    /// Indexed by party, then by round.
    lists: [Vec<Option<Vec<UploadId>>>; 2],
    /// Indexed by party: the operator update that it serves for any round, and the update's only part.
    updates: [Option<(OperatorUpdate, Vec<u8>)>; 2],
    /// Indexed by party.
    has_credentials: [bool; 2],
    /// The number of latest versions that are published only once a list has been requested.
    unpublished_count: Cell<usize>,
}

impl PublicRecords for History {
    async fn download_version(&self, party: Party, version: Option<Version>) -> Result<Option<SignedVersion>> {
        let versions = &self.versions[party as usize];
        let versions = &versions[..versions.len() - self.unpublished_count.get()];
        Ok(version.map_or(versions.last(), |version| versions.get(version.0 as usize)).cloned())
    }

    async fn download_list(&self, party: Party, round: Round) -> Result<Option<Vec<UploadId>>> {
        self.unpublished_count.set(0);
        Ok(self.lists[party as usize][round.0 as usize].clone())
    }

    async fn download_operator_updates(&self, party: Party, _: Round) -> Result<Option<Vec<OperatorUpdate>>> {
        Ok(self.updates[party as usize].clone().map(|(update, _)| vec![update]))
    }

    fn has_credential(&self, party: Party) -> bool {
        self.has_credentials[party as usize]
    }

    async fn download_update_part(&self, party: Party, _: Round, _: Digest) -> Result<Option<Vec<u8>>> {
        ensure!(self.has_credential(party), "unauthorized");
        Ok(self.updates[party as usize].clone().map(|(_, part)| part))
    }
}

impl History {
    /// Publishes one version for each of `lists`, whose entries stand for upload IDs.
    fn new(lists: &[&[u8]]) -> Self {
        Self::with_changes(lists, &[])
    }

    /// Like [`Self::new`], with `changes` in the records from version 1 on.
    fn with_changes(lists: &[&[u8]], changes: &[OperatorChanges]) -> Self {
        let [leader, helper] = PARTIES.map(build_profile);
        let deployment = Deployment::new(leader, helper).unwrap();
        let mut history = Self {
            deployment,
            versions: Default::default(),
            lists: Default::default(),
            updates: PARTIES.map(|_| Some(build_update())),
            has_credentials: [true; 2],
            unpublished_count: Cell::new(0),
        };
        let mut record = VersionRecord {
            version: Version(0),
            previous_hash: Digest::default(),
            list: ListSummary::default(),
            noise_contributions: None,
            model_hash: Digest::default(),
            changes: Default::default(),
            serving_hash: None,
            gram_hash: None,
            losses: Vec::new(),
            catalog: None,
            quality: None,
        };
        let mut versions = vec![history.sign_version(record.clone(), 1)];
        for (round, list) in (0..).map(Round).zip(lists) {
            let (version, previous_hash) = (round.get_output_version(), record.compute_hash());
            let list = ListSummary::new(round, &build_list(list));
            let changes = changes.get(round.0 as usize).cloned().unwrap_or_default();
            record = VersionRecord { version, previous_hash, list, changes, ..record };
            versions.push(history.sign_version(record.clone(), version.0 + 1));
        }
        history.versions = PARTIES.map(|_| versions.clone());
        history.lists = PARTIES.map(|_| lists.iter().map(|list| Some(build_list(list))).collect());
        history
    }

    /// Gives the record of `version` the `losses`, and signs it and all later ones again.
    fn add_losses(&mut self, version: usize, losses: Vec<Loss>) {
        self.versions[0][version].record.losses = losses;
        self.sign_records(version);
    }

    /// Signs the leader's record of `version` and all later ones again, and gives them to the helper.
    fn sign_records(&mut self, version: usize) {
        for index in version..self.versions[0].len() {
            let previous_hash = self.versions[0][index - 1].record.compute_hash();
            let record = VersionRecord { previous_hash, ..self.versions[0][index].record.clone() };
            self.versions[0][index] = self.sign_version(record, index as u64 + 1);
        }
        self.versions[1] = self.versions[0].clone();
    }

    fn new_valid() -> Self {
        Self::new(&[&[1, 2], &[3, 4, 5], &[6, 7], &[8, 9]])
    }

    fn sign_header(&self, height: u64, record_hash: Digest, ack_root: Digest) -> CosignedHeader {
        let zero = Digest::default();
        let header =
            BlockHeader { height, previous_hash: zero, body_hash: zero, state_hash: zero, ack_root, record_hash };
        let [leader_signature, helper_signature] =
            PARTIES.map(|party| get_secret(party).derive_identity_key().sign(self.deployment.get_id(), &header));
        CosignedHeader { header, leader_signature, helper_signature }
    }

    fn sign_version(&self, record: VersionRecord, height: u64) -> SignedVersion {
        SignedVersion { header: self.sign_header(height, record.compute_hash(), Digest::default()), record }
    }

    fn sign_ack(&self, round: Round, list: &[u8]) -> Ack {
        let tree = UploadTree::from_list(round, &build_list(list));
        let proof = tree.list_proofs().next().unwrap();
        Ack { header: self.sign_header(1, Digest::default(), tree.get_root()), record: None, proof }
    }

    /// Makes `parties` serve a co-signed version 2 with another height or model.
    fn replace_version(&mut self, parties: &[Party], height: u64, model_hash: Digest) {
        let signed = self.sign_version(VersionRecord { model_hash, ..self.versions[0][2].record.clone() }, height);
        parties.iter().for_each(|&party| self.versions[party as usize][2] = signed.clone());
    }

    fn get_auditor(&self) -> Auditor<'_, Self> {
        Auditor { deployment: &self.deployment, records: self }
    }
}

fn get_secret(party: Party) -> OperatorSecret {
    OperatorSecret::from_root(Secret([party as u8; 32]))
}

fn build_profile(party: Party) -> Profile {
    Profile::new(
        get_secret(party).derive_public_keys(),
        Parameters { max_staleness: MAX_STALENESS, ..Parameters::new(10, 2, 3) },
    )
}

fn build_list(bytes: &[u8]) -> Vec<UploadId> {
    bytes.iter().map(|&byte| UploadId([byte; 16])).collect()
}

fn build_update() -> (OperatorUpdate, Vec<u8>) {
    let part = UpdatePart { rows: vec![(3, [1; _])], ..UpdatePart::default() }.encode();
    (OperatorUpdate { origin: UpdateOrigin::Reversal(Version(1)), parts: [(0, hash_bytes(&part))].into() }, part)
}

/// Returns a history with a reversal in version 2, a higher maximum from version 3 and a restore in version 5.
fn build_changed_history(alter: fn(&mut [OperatorChanges; 5])) -> History {
    let hash = Some(build_update().0.compute_hash());
    let parameters = Some(MutableParameters { max_round_size: 4, ..(&build_profile(Party::Leader).parameters).into() });
    let changed = OperatorChanges { change_count: 1, parameters, ..Default::default() };
    let mut changes = [
        OperatorChanges { next_reversal: hash, ..Default::default() },
        OperatorChanges { reversal: hash, ..Default::default() },
        changed.clone(),
        changed.clone(),
        OperatorChanges { change_count: 2, restore: hash, ..changed },
    ];
    alter(&mut changes);
    History::with_changes(&[&[1, 2], &[], &[], &[3, 4, 5, 6], &[]], &changes)
}

#[track_caller]
fn assert_violation<T: std::fmt::Debug>(result: Result<T>, expected: &str) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}

#[tokio::test]
async fn accepts_a_lagging_operator_and_deleted_old_lists() {
    let mut history = History::new_valid();
    history.versions[0].pop();
    history.lists[1][0] = None;
    let report = history.get_auditor().check_history(None).await.unwrap();
    assert_eq!(report.head.record.version, Version(3));
    assert_eq!((report.first_version, report.upload_count), (Version(2), 5));
    let checkpoint = Some(&history.versions[0][0]);
    assert_violation(history.get_auditor().check_history(checkpoint).await, "no longer retained");
}

#[tokio::test]
async fn detects_each_violation() {
    type Corruption = fn(&mut History);
    let cases: [(Corruption, &str); 10] = [
        (|history| history.versions[1][2].header.leader_signature.0[0] ^= 1, "helper's record of version 2: invalid"),
        (|history| history.replace_version(&[Party::Helper], 3, Digest([1; 32])), "different records of version 2"),
        (|history| history.replace_version(&PARTIES, 3, Digest([1; 32])), "the hash chain breaks at version 3"),
        (|history| history.replace_version(&PARTIES, 2, Digest::default()), "version 2 is out of order"),
        (|history| history.versions.iter_mut().for_each(|versions| versions.swap(1, 2)), "got version 1, expected 2"),
        (|history| history.lists[1][1] = Some(build_list(&[3, 5, 4])), "the helper's list of round 1 is not the one"),
        (|history| history.lists[0][2] = None, "the leader lacks the record or the list of version 3"),
        (|history| *history = History::new(&[&[1, 2], &[3]]), "its round has 1 uploads, expected 2..=3"),
        (|history| *history = History::new(&[&[1, 2], &[3, 1]]), "applied twice, in versions 1 and 2"),
        (|history| *history = History::new(&[&[1, 1]]), "applied twice, in versions 1 and 1"),
    ];
    for (corrupt, expected) in cases {
        let mut history = History::new_valid();
        corrupt(&mut history);
        assert_violation(history.get_auditor().check_history(None).await, expected);
    }
}

#[tokio::test]
async fn checks_operator_updates_and_parameter_changes() {
    let changes = build_changed_history(|_| {}).get_auditor().check_history(None).await.unwrap().changes;
    assert_eq!((changes.reversal_count, changes.operator_update_row_count), (1, 2));
    assert_eq!((changes.restore_versions, changes.parameter_changes[0].0), (vec![Version(5)], Version(3)));
    let alter_update = |alter: fn(&mut Option<(OperatorUpdate, Vec<u8>)>)| {
        let mut history = build_changed_history(|_| {});
        alter(&mut history.updates[1]);
        history
    };
    for (history, expected) in [
        (build_changed_history(|changes| changes[2].reversal = changes[1].reversal), "exactly the reversal"),
        (build_changed_history(|changes| changes[2].next_reversal = changes[1].reversal), "exactly the reversal"),
        (build_changed_history(|changes| changes[..2].fill(Default::default())), "neither uploads nor a change"),
        (build_changed_history(|changes| changes[4].change_count = 1), "without a co-signed change"),
        (build_changed_history(|changes| changes[4].change_count = 3), "change_count=3, after 1"),
        (build_changed_history(|changes| changes[2].change_count = 0), "shares a round with uploads"),
        (build_changed_history(|changes| changes[3].parameters = None), "its round has 4 uploads, expected 2..=3"),
        (alter_update(|update| *update = None), "the helper's operator updates of version 5 are missing"),
        (alter_update(|update| update.as_mut().unwrap().0.parts.clear()), "not the ones that both operators signed"),
        (alter_update(|update| update.as_mut().unwrap().1[20] ^= 1), "the rows of shard 0 are not the signed ones"),
    ] {
        assert_violation(history.get_auditor().check_history(None).await, expected);
    }
}

#[tokio::test]
async fn checks_catalog_updates_against_the_policy() {
    let audit_removal = async |change, removed_rows: Vec<u32>, update_count| {
        let (mut history, part) =
            (History::new(&[&[1, 2], &[]]), UpdatePart { removed_rows, ..Default::default() }.encode());
        let update = OperatorUpdate { origin: UpdateOrigin::Catalog(0), parts: [(0, hash_bytes(&part))].into() };
        let catalog = CatalogRecord::add_update(None, Version(2), change, update.compute_hash());
        history.versions[0][2].record.catalog = Some(CatalogRecord { update_count, ..catalog });
        history.sign_records(2);
        history.updates = PARTIES.map(|_| Some((update.clone(), part.clone())));
        history.get_auditor().check_history(None).await
    };
    let (addition, removal) =
        (CatalogChange::Add { first_row: 9, row_count: 1 }, CatalogChange::Remove { row_count: 1 });
    assert_eq!(audit_removal(removal, vec![3], 1).await.unwrap().changes.catalog_updates, [(Version(2), removal)]);
    assert_violation(audit_removal(removal, vec![3, 4], 1).await, "they remove 2 rows, expected 1");
    assert_violation(audit_removal(removal, vec![3], 2).await, "update_count: 2");
    assert_violation(audit_removal(addition, vec![], 1).await, "expected the first unassigned row 10");
}

#[tokio::test]
async fn reads_rows_only_with_a_credential_and_always_checks_their_hashes() {
    for (has_credentials, parties, row_count) in [([false, false], &[][..], 0), ([false, true], &["helper"], 2)] {
        let mut history = History { has_credentials, ..build_changed_history(|_| {}) };
        let changes = history.get_auditor().check_history(None).await.unwrap().changes;
        assert_eq!((&changes.rows_read_from[..], changes.operator_update_row_count), (parties, row_count));
        history.updates[0].as_mut().unwrap().0.parts.clear();
        assert_violation(history.get_auditor().check_history(None).await, "not the ones that both operators signed");
    }
}

#[tokio::test]
async fn accepts_a_list_that_passes_its_retention_during_the_audit() {
    let mut history = History::new(&[&[1, 2], &[3, 4], &[5, 6], &[7, 8], &[9, 10]]);
    history.lists[0][..2].fill(None);
    history.unpublished_count.set(2);
    let report = history.get_auditor().check_history(None).await.unwrap();
    assert_eq!((report.first_version, report.head.record.version), (Version(3), Version(3)));
    history.unpublished_count.set(3);
    assert_violation(history.get_auditor().check_history(None).await, "version 2 has passed its retention");
}

#[tokio::test]
async fn only_a_signed_loss_explains_an_empty_round_or_a_missing_list() {
    let mut history = History::new(&[&[1, 2], &[3, 4], &[], &[5, 6]]);
    let checkpoint = history.versions[0][0].clone();
    assert_violation(history.get_auditor().check_history(None).await, "neither uploads nor a change");
    history.add_losses(3, vec![Loss::Round(None)]);
    history.lists[1][0] = None;
    assert_violation(history.get_auditor().check_history(Some(&checkpoint)).await, "no longer retained");
    history.add_losses(4, vec![Loss::Files(FileGroup::Lists, [0].into_iter().collect())]);
    let report = history.get_auditor().check_history(Some(&checkpoint)).await.unwrap();
    assert_eq!((report.first_version, report.upload_count, report.changes.losses.0.len()), (Version(0), 4, 2));

    // An operator cannot hide a loss, although the folded record has the same hash.
    let original = std::mem::take(&mut history.versions[0][3].record.losses);
    assert_violation(history.get_auditor().check_history(None).await, "the leader's record of version 3");
    history.versions[0][3].record.losses = original;
    history.versions[0][3].record = history.versions[0][3].record.fold_optional_fields();
    assert_violation(history.get_auditor().check_history(None).await, "two different records of version 3");
    history.versions[0] = history.versions[1].clone();
    history.add_losses(2, vec![Loss::Round(None)]);
    assert_violation(history.get_auditor().check_history(None).await, "its round is void, but has uploads");
}

#[tokio::test]
async fn a_round_below_its_minimum_needs_the_change_that_releases_it() {
    for (min_round_size, is_valid) in [(1, true), (2, false)] {
        let parameters = MutableParameters { min_round_size, ..(&build_profile(Party::Leader).parameters).into() };
        let change = OperatorChanges { change_count: 1, parameters: Some(parameters), ..Default::default() };
        let history = History::with_changes(&[&[1], &[]], &[OperatorChanges::default(), change]);
        assert_eq!(history.get_auditor().check_history(None).await.is_ok(), is_valid);
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_is_briefly_behind_the_checkpoint_is_no_rollback() {
    let history = History::new_valid();
    let checkpoint = history.versions[0].last();
    history.unpublished_count.set(2);
    let catch_up = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        history.unpublished_count.set(0);
    };
    let auditor = history.get_auditor();
    let (result, ()) = tokio::join!(auditor.check_history(checkpoint), catch_up);
    assert_eq!(Some(&result.unwrap().head), checkpoint);
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_exposes_a_rollback_and_a_fork() {
    let checkpoint = Some(&History::new_valid().versions[0][2]);
    let report = History::new_valid().get_auditor().check_history(checkpoint).await.unwrap();
    assert_eq!((report.first_version, report.upload_count), (Version(2), 7));
    assert_violation(History::new(&[&[1, 2]]).get_auditor().check_history(checkpoint).await, "already published");
    let fork = History::new(&[&[1, 2], &[3, 4], &[5, 6]]);
    assert_violation(fork.get_auditor().check_history(checkpoint).await, "two different records of version 2");
}

#[tokio::test]
async fn a_checkpoint_hides_no_repeated_upload() {
    let lists: [&[u8]; 6] = [&[1, 2], &[3, 4], &[5, 6], &[7, 8], &[9, 10], &[11, 12]];
    for first in 1..lists.len() {
        for second in first + 1..=lists.len().min(first + MAX_STALENESS as usize) {
            let (mut lists, repeated) = (lists, [lists[first - 1][0], 99]);
            lists[second - 1] = &repeated;
            let history = History::new(&lists);
            for checkpoint in &history.versions[0][..second] {
                let expected = format!("applied twice, in versions {first} and {second}");
                assert_violation(history.get_auditor().check_history(Some(checkpoint)).await, &expected);
            }
        }
    }
    let mut history = History::new(&lists);
    history.lists[1][1] = None;
    let check = async |version: usize| history.get_auditor().check_history(Some(&history.versions[0][version])).await;
    assert_violation(check(3).await, "version 2 is no longer retained");
    assert_eq!(check(4).await.unwrap().first_version, Version(4));
}

#[tokio::test]
async fn an_ack_must_be_signed_and_in_its_list() {
    let history = History::new_valid();
    let check = async |ack| history.get_auditor().check_ack(&ack, Version(4)).await;
    assert_eq!(check(history.sign_ack(Round(1), &[4, 5])).await.unwrap(), Round(1));
    assert_violation(check(history.sign_ack(Round(1), &[5, 6])).await, "acked for round 1, but is not in its list");
    assert_violation(check(history.sign_ack(Round(4), &[10])).await, "round 4 is not published yet");
    let mut forged = history.sign_ack(Round(1), &[6]);
    forged.proof.round = Round(2);
    assert_violation(check(forged).await, "the ack is invalid");
}
