//! A deployment with fixed keys, and the operators' side of each message.

use duet_dpf::{
    Backend, Evaluator, FetchDecoder, FetchEvaluator, LANE_COUNT, Row, ServingRow, ServingTable, generate_fetch,
    generate_update,
};
use duet_protocol::*;
use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;

/// Not a power of two, and enough for tree levels whose nodes share correction words.
pub const CATALOG_ROWS: u32 = 20_000;
pub const PARTIES: [Party; 2] = [Party::Leader, Party::Helper];
pub const DEVICE_SEED: Secret = Secret([3; 32]);
pub const FETCHED_ROWS: [u32; 3] = [CATALOG_ROWS - 1, 0, 4097];
pub const UPDATED_ROWS: [(u32, Row); 2] = [(5, [-7; LANE_COUNT]), (CATALOG_ROWS - 1, [i32::MAX; LANE_COUNT])];

pub const KEY_EXPIRY: duet_protocol::Day = duet_protocol::Day(20_830);

pub struct Fixture {
    pub deployment: Deployment,
    pub sealing_keys: SealingKeys,
}

impl Fixture {
    pub fn new() -> Self {
        let deployment = Deployment::new(create_profile(Party::Leader), create_profile(Party::Helper)).unwrap();
        let [leader, helper] = [(Party::Leader, 0x11), (Party::Helper, 0x22)].map(|(party, byte)| {
            get_secret(party).sign_sealing_key(&deployment, SealingKeyId::new(KEY_EXPIRY, [byte; 10])).unwrap()
        });
        Self { deployment, sealing_keys: SealingKeys { leader, helper } }
    }

    pub fn seal_upload(&self, seed: u64) -> Request {
        let (rng, device_key) = (&mut ChaCha12Rng::seed_from_u64(seed), SigningKey::from_seed(&DEVICE_SEED));
        let (shares, _) = generate_update(self.deployment.get_catalog(), &UPDATED_ROWS, rng).unwrap();
        Request::seal_upload(&self.deployment, &self.sealing_keys, &device_key, Version(0), &shares, rng).unwrap()
    }

    pub fn seal_fetch(&self, seed: u64) -> (Request, MaskSecret, FetchDecoder) {
        let (rng, device_key) = (&mut ChaCha12Rng::seed_from_u64(seed), SigningKey::from_seed(&DEVICE_SEED));
        let (shares, decoder) = generate_fetch(self.deployment.get_catalog(), &FETCHED_ROWS, rng).unwrap();
        let (request, secret) =
            Request::seal_fetch(&self.deployment, &self.sealing_keys, &device_key, Version(0), shares, rng).unwrap();
        (request, secret, decoder)
    }

    /// Answers `request` from the rows of [`create_row`], as both operators would.
    pub fn answer_fetch(&self, request: &Request, version: SignedVersion) -> FetchResponse {
        let (catalog, record) = (self.deployment.get_catalog(), &version.record);
        let rows: Vec<_> = (0..CATALOG_ROWS).map(create_serving_row).collect();
        let table = ServingTable::from_rows(catalog, &record.compute_hash().0, &rows).unwrap();
        let evaluator = FetchEvaluator::new(catalog.clone(), Backend::detect());
        let [(leader_answer, _), (helper_answer, secret)] = PARTIES.map(|party| {
            let (key, secret) = request.open_fetch(catalog, party, &derive_opening_key(request, party)).unwrap();
            (evaluator.answer_fetches(&[key], &table).unwrap().remove(0), secret)
        });
        let helper_answer = secret.unwrap().mask_answer(record, helper_answer, &mut ChaCha12Rng::seed_from_u64(0));
        FetchResponse::new(version, leader_answer, &helper_answer)
    }

    /// Returns the nonzero rows of the update in `request`.
    pub fn evaluate_upload(&self, request: &Request) -> Vec<(u32, Row)> {
        let (catalog, evaluator) = (self.deployment.get_catalog(), self.create_evaluator());
        let [leader, helper] = PARTIES.map(|party| {
            let key = request.open_update(catalog, party, &derive_opening_key(request, party)).unwrap();
            evaluator.sum_shares(&[&key]).unwrap()
        });
        let subtract = |(left, right): (&Row, &Row)| std::array::from_fn(|lane| left[lane].wrapping_sub(right[lane]));
        (0..).zip(leader.iter().zip(&helper).map(subtract)).filter(|(_, row)| *row != [0; LANE_COUNT]).collect()
    }

    pub fn sign_header(&self, ack_root: Digest, record_hash: Digest) -> CosignedHeader {
        let [previous_hash, body_hash, state_hash] = [0xa1, 0xa2, 0xa3].map(|byte| Digest([byte; 32]));
        let header = BlockHeader { height: 9, previous_hash, body_hash, state_hash, ack_root, record_hash };
        let sign = |party| get_secret(party).derive_identity_key().sign(self.deployment.get_id(), &header);
        CosignedHeader { leader_signature: sign(Party::Leader), helper_signature: sign(Party::Helper), header }
    }

    /// Returns the version that results from `round` with `list`. Its model hash is arbitrary.
    pub fn sign_version(&self, round: Round, list: &[UploadId]) -> SignedVersion {
        let record = VersionRecord {
            version: round.get_output_version(),
            previous_hash: Digest([0xb1; 32]),
            list: ListSummary::new(round, list),
            noise_contributions: None,
            model_hash: Digest([0xb2; 32]),
            changes: Default::default(),
            serving_hash: None,
            gram_hash: None,
            losses: Vec::new(),
            catalog: None,
            quality: None,
        };
        SignedVersion { header: self.sign_header(Digest::default(), record.compute_hash()), record }
    }

    /// Returns an ack from the block that appended `list`, and an ack from the published list.
    pub fn create_acks(&self, round: Round, list: &[UploadId], upload_id: UploadId) -> [Ack; 2] {
        let (tree, version) = (UploadTree::from_list(round, list), self.sign_version(round, list));
        let proof = tree.find_proof(upload_id).unwrap();
        [
            Ack { header: self.sign_header(tree.get_root(), Digest::default()), record: None, proof: proof.clone() },
            Ack { header: version.header, record: Some(version.record), proof },
        ]
    }

    fn create_evaluator(&self) -> Evaluator {
        Evaluator::new(self.deployment.get_catalog().clone(), Backend::detect())
    }
}

pub fn get_secret(party: Party) -> OperatorSecret {
    OperatorSecret::from_root(Secret([if party == Party::Leader { 1 } else { 2 }; 32]))
}

pub fn derive_opening_key(request: &Request, party: Party) -> OpeningKey {
    let id = request.get_key_id(party);
    OpeningKey::from_seed(id, &get_secret(party).derive_opening_seed(id).unwrap())
}

pub fn create_profile(party: Party) -> Profile {
    let parameters = r#"{"catalog_rows": 20000, "seed": 7, "min_round_size": 2, "max_round_size": 100}"#;
    Profile::new(get_secret(party).derive_public_keys(), serde_json::from_str(parameters).unwrap())
}

/// Lane `j` of row `i` is `100 * i - j`.
pub fn create_row(index: u32) -> Row {
    std::array::from_fn(|lane| 100 * index as i32 - lane as i32)
}

pub fn create_list(upload_count: u128) -> Vec<UploadId> {
    (1..=upload_count).map(|number| UploadId(number.to_be_bytes())).collect()
}

pub fn flip_bit(bytes: &[u8], bit_index: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[bit_index / 8] ^= 1 << (bit_index % 8);
    bytes
}

pub fn create_serving_row(index: u32) -> ServingRow {
    ServingRow::new(&create_row(index), [0; 3])
}
