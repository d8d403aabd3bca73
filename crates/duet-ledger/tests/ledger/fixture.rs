//! A deployment with known keys, and two ledgers that commit blocks without faults.

use std::sync::Arc;

use duet_ledger::{
    Attestation, Block, BlockBody, Chain, CheckedUpload, Command, CosignReply, Ledger, Manifest, Policy, Publication,
    Receipt, RetentionPolicy, Rules, SegmentId, Submission, Verdict,
};
use duet_protocol::{
    Deployment, DeviceId, Digest, OperatorSecret, Parameters, Party, Profile, Secret, Signed, SigningKey, UploadId,
    Version, decode, encode, hash_bytes,
};

pub const PARTIES: [Party; 2] = [Party::Leader, Party::Helper];
/// The shards of the 2,000 rows in [`Keys::new`].
pub const SHARD_COUNT: u32 = 2;
pub const MAX_ROUND_SIZE: u32 = 200;
/// The output of the sparsity check that the leader reports for every upload.
pub const VALID_SHARE: [u8; 8] = [7; 8];

/// A deployment and the private keys of both operators.
#[derive(Clone)]
pub struct Keys {
    pub deployment: Arc<Deployment>,
    identity_keys: [SigningKey; 2],
    receipt_key: SigningKey,
}

impl Keys {
    pub fn new(min_round_size: u32, max_staleness: u32) -> Self {
        Self::with_parameters(Parameters { max_staleness, ..Parameters::new(2000, min_round_size, MAX_ROUND_SIZE) })
    }

    /// Returns the keys of a deployment with `min_round_size=2` and `max_staleness=2`.
    pub fn with_retention(retention: RetentionPolicy) -> Self {
        Self::with_parameters(Parameters {
            max_staleness: 2,
            options: retention.into(),
            ..Parameters::new(2000, 2, MAX_ROUND_SIZE)
        })
    }

    pub fn with_parameters(parameters: Parameters) -> Self {
        let secrets = [1, 2].map(|byte| OperatorSecret::from_root(Secret([byte; 32])));
        let [leader, helper] =
            secrets.each_ref().map(|secret| Profile::new(secret.derive_public_keys(), parameters.clone()));
        let deployment = Arc::new(Deployment::new(leader, helper).unwrap());
        let receipt_key = secrets[1].derive_worker_secrets(&deployment, Party::Helper).derive_receipt_key();
        Self { deployment, identity_keys: secrets.map(|secret| secret.derive_identity_key()), receipt_key }
    }

    pub fn get_identity_key(&self, party: Party) -> &SigningKey {
        &self.identity_keys[party as usize]
    }

    pub fn create_ledger(&self, party: Party, policy: &Policy) -> Ledger {
        Ledger::new(self.deployment.clone(), party, self.get_identity_key(party).clone(), policy)
    }

    /// Returns what a replica holds after it has installed a serialized snapshot of `ledger`.
    pub fn restore_ledger(&self, party: Party, policy: &Policy, ledger: &Ledger) -> Ledger {
        let mut restored = self.create_ledger(party, policy);
        restored.restore_snapshot(decode(&encode(&ledger.take_snapshot())).unwrap()).unwrap();
        restored
    }

    pub fn sign_submission(&self, segment: SegmentId, uploads: &[CheckedUpload]) -> Submission {
        self.sign_receipt(Receipt { segment, uploads: uploads.iter().cloned().map(Some).collect() })
    }

    pub fn sign_receipt(&self, receipt: Receipt) -> Submission {
        let leader_shares = vec![VALID_SHARE; receipt.uploads.len()];
        Submission { receipt: Signed::new(&self.receipt_key, self.deployment.get_id(), receipt), leader_shares }
    }

    /// Returns the helper's publication of `manifest`, if that can be the next version of `chain`.
    pub fn sign_publication(&self, chain: &Chain, manifest: Manifest) -> Option<Publication> {
        let attestation = Attestation(chain.derive_next_record(&manifest)?.compute_hash());
        let attestation = Signed::new(self.get_identity_key(Party::Helper), self.deployment.get_id(), attestation);
        Some(Publication { manifest, attestation })
    }
}

/// Both operators' ledgers.
#[derive(Clone)]
pub struct LedgerPair {
    pub keys: Keys,
    pub policy: Policy,
    /// The rules of [`Self::create_body`].
    pub rules: Rules,
    pub leader: Ledger,
    pub helper: Ledger,
    segment_count: u64,
}

impl LedgerPair {
    /// Returns empty ledgers.
    pub fn new(keys: Keys, policy: Policy) -> Self {
        let [leader, helper] = PARTIES.map(|party| keys.create_ledger(party, &policy));
        Self { keys, policy, rules: Rules::LATEST, leader, helper, segment_count: 0 }
    }

    /// Returns ledgers that have published version 0, with `min_round_size=2` and `max_staleness=2`.
    pub fn with_initial_version(round_size: u32) -> Self {
        let mut pair = Self::new(Keys::new(2, 2), Policy::new(round_size));
        pair.publish_version();
        pair
    }

    pub fn get_chain(&self) -> &Chain {
        self.leader.get_chain()
    }

    /// Returns a body without entries.
    pub fn create_body(&self) -> BlockBody {
        BlockBody { rules: self.rules, round_size: self.policy.round_size, ..BlockBody::default() }
    }

    /// Returns the submission of a new segment in the current epoch.
    pub fn create_submission(&mut self, uploads: &[CheckedUpload]) -> Submission {
        self.segment_count += 1;
        let segment = SegmentId { epoch: self.get_chain().get_epoch(), hash: create_digest(self.segment_count) };
        self.keys.sign_submission(segment, uploads)
    }

    /// Returns the publication of the next version, if its round is sealed.
    pub fn create_publication(&self) -> Option<Publication> {
        self.keys.sign_publication(self.get_chain(), create_manifest(self.get_chain().get_next_version()))
    }

    /// Runs the three commits of one block.
    pub fn commit_block(&mut self, body: BlockBody) -> Block {
        self.leader.apply(Command::Propose(body)).unwrap();
        self.cosign_pending_block()
    }

    /// Runs the last two commits of the leader's pending block.
    pub fn cosign_pending_block(&mut self) -> Block {
        let (proposal, block) = (**self.leader.get_pending().unwrap()).clone();
        self.helper.apply(Command::Append(Box::new(proposal.clone()))).unwrap();
        let Some(CosignReply::Signed(signature)) = self.helper.get_cosign_reply(&block.header) else {
            panic!("the helper did not sign block {}", block.header.height);
        };
        self.leader.apply(Command::Commit(Box::new(proposal.attach_signature(signature)))).unwrap();
        block
    }

    pub fn commit_submission(&mut self, submission: Submission) -> Vec<Verdict> {
        self.commit_block(BlockBody { submissions: vec![submission], ..self.create_body() }).verdicts.remove(0)
    }

    pub fn submit_uploads(&mut self, uploads: &[CheckedUpload]) -> Vec<Verdict> {
        let submission = self.create_submission(uploads);
        self.commit_submission(submission)
    }

    /// Seals the open round with new uploads, which are trained on the latest version.
    pub fn fill_round(&mut self) {
        let (round, base_version) = (self.get_chain().get_open_round(), self.get_chain().get_next_version().0 - 1);
        let numbers = (self.get_chain().get_open_upload_count()..self.policy.round_size).map(u64::from);
        let uploads: Vec<_> =
            numbers.map(|number| create_upload(1000 * (round.0 + 1) + number, base_version)).collect();
        assert!(self.submit_uploads(&uploads).iter().all(|verdict| *verdict == Verdict::Included(round)));
    }

    pub fn publish_version(&mut self) {
        let version = self.get_chain().get_next_version();
        self.commit_block(BlockBody { publication: self.create_publication(), ..self.create_body() });
        assert!(self.get_chain().get_version(version).is_some());
    }

    /// Seals and publishes `round_count` rounds.
    pub fn complete_rounds(&mut self, round_count: u32) {
        for _ in 0..round_count {
            self.fill_round();
            self.publish_version();
        }
    }

    pub fn advance_epoch(&mut self) {
        self.commit_block(BlockBody { advances_epoch: true, ..self.create_body() });
    }
}

/// Returns ledgers with 3 published rounds, a sealed round, an open round and two open epochs.
pub fn create_populated_pair() -> LedgerPair {
    let mut pair = LedgerPair::with_initial_version(2);
    pair.complete_rounds(3);
    pair.advance_epoch();
    (0..3).for_each(|number| _ = pair.submit_uploads(&[create_upload(number, 3)]));
    pair
}

/// Returns a valid upload whose ID and device both derive from `number`.
pub fn create_upload(number: u64, base_version: u64) -> CheckedUpload {
    let bytes = create_digest(number).truncate();
    CheckedUpload {
        id: UploadId(bytes),
        device: DeviceId(bytes),
        base_version: Version(base_version),
        helper_share: VALID_SHARE,
        class: duet_model::UploadClass::Undeclared,
    }
}

pub fn create_manifest(version: Version) -> Manifest {
    // Tests compare hashes that depend on these bytes, so they do not follow the wire version.
    let compute_hash = |index| hash_bytes(&borsh::to_vec(&(2_u8, version, index)).unwrap());
    Manifest::from_shards((0..SHARD_COUNT).map(compute_hash).collect())
}

pub fn create_digest(number: u64) -> Digest {
    hash_bytes(&number.to_le_bytes())
}
