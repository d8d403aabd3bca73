//! The protocol logic of the mock.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use duet_dpf::{Backend, Evaluator, FetchEvaluator, LANE_COUNT, Row, ServingRow, ServingTable};
use duet_model::{Settings, TrackStatus};
use duet_protocol::http::{Endpoint, ErrorCode, ServiceInfo, Window};
use duet_protocol::*;

pub const CATALOG_ROWS: u32 = 1000;
pub const TOKEN: &str = "valid-token";

const PARTIES: [Party; 2] = [Party::Leader, Party::Helper];

/// A deviation in the answer to one fetch or upload.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Answers with an error, and commits nothing.
    Error(ErrorCode),
    /// Answers with a code of a later version and this outcome, and commits nothing.
    UnrecognizedCode(&'static str),
    /// Commits, then breaks the connection.
    LostResponse,
    /// Commits, then answers that the upload has expired.
    FalseRejection,
    /// Commits only if the upload can enter a round, and answers that it has expired in either case.
    UnconditionalRejection,
    /// Answers 502 without problem details, as a proxy would.
    BadGateway,
    /// Appends 1 MiB to the response.
    OversizedResponse,
    /// Answers correctly after many probe delays.
    SlowResponse,
    /// Never answers, and keeps the worker's thread blocked most of the time.
    Stall,
    /// Answers with an error without reading the body.
    EarlyError(ErrorCode),
    /// Refuses as overloaded without reading the body, and names a window.
    Overload(Window),
    /// Never answers.
    NoResponse,
    /// The leader signs in the helper's place, and commits nothing.
    ForgedSignature,
    /// Sends the valid ack of another upload, and commits nothing.
    WrongUpload,
    /// Both operators answer from version 0.
    StaleVersion,
    /// The helper answers from version 0, and the leader attaches the latest record.
    StaleHelper,
    /// One operator flips the lowest bit of this byte of its answer.
    AlteredAnswer(Party, usize),
}

pub struct Operators {
    pub deployment: Deployment,
    pub service: ServiceInfo,
    /// What the records of further versions name.
    pub changed_parameters: Option<MutableParameters>,
    pub faults: VecDeque<Fault>,
    /// The service discoveries that a worker counts as the start of a session.
    pub session_start_count: usize,
    /// The fetches and uploads that have carried a refusal ticket.
    pub ticket_count: usize,
    pub version_request_count: usize,
    /// Every fetch and upload that arrived whole.
    pub requests: Vec<Request>,
    /// The list of each round, the open one last.
    pub lists: Vec<Vec<UploadId>>,
    pub versions: Vec<(SignedVersion, Vec<Row>)>,
    /// For each future restore, the total number of fetches that precede it, and its rows.
    pub scheduled_restores: VecDeque<(usize, Vec<Row>)>,
    /// Whether all phones have one subject. Otherwise no listing query finds an upload, and no upload supersedes another.
    pub has_one_subject: bool,
    /// The rows that each upload of that subject changes, whether it is listed or not.
    pub changed_rows: BTreeMap<UploadId, Vec<u32>>,
    /// The rows that are served as unassigned. Phones rate them as usual, and send them no cover.
    pub unassigned_rows: Vec<u32>,
    pub listing_queries: Vec<NamedListingQuery>,
    /// This many of the first listings name no upload, like those of 0.5.0.
    pub unnamed_listing_count: usize,
    /// The fault of the next upload, before any of `faults`.
    pub upload_fault: Option<Fault>,
    /// Whether the leader signs each expiry, last listing and index in the helper's place.
    pub forges_statements: bool,
    /// The failure of every outcome query and expiry query.
    pub query_failure: Option<ErrorCode>,
    /// The version of the index that both operators sign.
    pub index_version: Version,
    change_count: u64,
    next_rows: Vec<Row>,
    secrets: [OperatorSecret; 2],
    evaluator: Evaluator,
}

impl Operators {
    pub fn sign_index(&self) -> duet_protocol::SignedIndex {
        let hash = duet_protocol::hash_bytes(&self.index_version.0.to_le_bytes());
        let record = duet_protocol::IndexRecord {
            version: self.index_version,
            record_hash: hash,
            change_count: 0,
            public_hash: hash,
            pages_hash: hash,
        };
        let sign = |party: Party| {
            let secrets = self.secrets[party as usize].derive_worker_secrets(&self.deployment, party);
            secrets.derive_receipt_key().sign(self.deployment.get_id(), &record)
        };
        let helper_signature = sign(if self.forges_statements { Party::Leader } else { Party::Helper });
        duet_protocol::SignedIndex { leader_signature: sign(Party::Leader), helper_signature, record }
    }

    pub fn new(authority_pem: &str, urls: Vec<String>, learning: Settings) -> Self {
        let secrets = PARTIES.map(|_| OperatorSecret::from_root(Secret::generate(&mut rand::rng())));
        let parameters = Parameters { learning, ..Parameters::new(CATALOG_ROWS, 1, 100) };
        let [leader, helper] = secrets.each_ref().map(|secret| Profile {
            endpoints: urls[..1].to_vec(),
            authority_pem: authority_pem.into(),
            ..Profile::new(secret.derive_public_keys(), parameters.clone())
        });
        let deployment = Deployment::new(leader, helper).unwrap();
        let service = ServiceInfo {
            library_phase: Some(duet_model::LibraryPhase::Open),
            grown_version: None,
            awaits_app_rule: false,
            deployment_id: deployment.get_id(),
            sealing_keys: sign_sealing_keys(
                &secrets,
                &deployment,
                SealingKeyId::new(super::compute_key_expiry(), [0; 10]),
            ),
            endpoints: urls.into_iter().map(|url| Endpoint { url, weight: 1 }).collect(),
            out_of_service_urls: Vec::new(),
            max_age_seconds: 3600,
            pacing: Default::default(),
        };
        let mut next_rows = vec![[0; LANE_COUNT]; CATALOG_ROWS as usize];
        duet_model::generate_initial_rows(&deployment.get_parameters().learning, 0, 0, &mut next_rows);
        let evaluator = Evaluator::new(deployment.get_catalog().clone(), Backend::detect());
        let (changed_parameters, faults, requests, lists, versions) = Default::default();
        let mut operators = Self {
            deployment,
            service,
            changed_parameters,
            index_version: Version(0),
            faults,
            session_start_count: 0,
            ticket_count: 0,
            version_request_count: 0,
            requests,
            lists,
            versions,
            scheduled_restores: VecDeque::new(),
            has_one_subject: false,
            changed_rows: BTreeMap::new(),
            unassigned_rows: Vec::new(),
            listing_queries: Vec::new(),
            unnamed_listing_count: 0,
            upload_fault: None,
            forges_statements: false,
            query_failure: None,
            change_count: 0,
            next_rows,
            secrets,
            evaluator,
        };
        operators.publish_version();
        operators
    }

    pub fn get_latest_rows(&self) -> &[Row] {
        &self.versions.last().unwrap().1
    }

    /// Returns the latest rows as phones fetch them.
    pub fn list_served_rows(&self) -> Vec<Row> {
        self.create_serving_rows(self.get_latest_rows()).iter().map(ServingRow::decode).collect()
    }

    fn create_serving_rows(&self, rows: &[Row]) -> Vec<ServingRow> {
        let mut rows = Vec::from_iter(rows.iter().map(|row| ServingRow::new(row, [0; 3])));
        self.unassigned_rows.iter().for_each(|&index| rows[index as usize].set_status(TrackStatus::Unassigned as u8));
        rows
    }

    pub fn list_requests(&self, kind: RequestKind) -> Vec<&Request> {
        self.requests.iter().filter(|request| request.get_header().kind == kind).collect()
    }

    pub fn rotate_sealing_keys(&mut self, id: SealingKeyId) {
        self.service.sealing_keys = sign_sealing_keys(&self.secrets, &self.deployment, id);
    }

    pub fn publish_version(&mut self) {
        let version = Version(self.versions.len() as u64);
        let list = version.get_source_round().map(|round| ListSummary::new(round, &self.lists[round.0 as usize]));
        let record = VersionRecord {
            version,
            previous_hash: self.versions.last().map(|(signed, _)| signed.record.compute_hash()).unwrap_or_default(),
            list: list.unwrap_or_default(),
            noise_contributions: None,
            model_hash: hash_bytes(&encode_rows(&self.next_rows)),
            changes: OperatorChanges {
                change_count: self.change_count,
                parameters: self.changed_parameters,
                ..Default::default()
            },
            serving_hash: None,
            gram_hash: None,
            losses: Vec::new(),
            catalog: None,
            quality: None,
        };
        let header = self.sign_header(Digest::default(), record.compute_hash());
        self.versions.push((SignedVersion { record, header }, self.next_rows.clone()));
        self.lists.push(Vec::new());
    }

    /// Publishes versions until an upload of the latest one has expired.
    pub fn publish_until_expiry(&mut self) {
        (0..self.deployment.get_parameters().max_staleness).for_each(|_| self.publish_version());
    }

    /// Lists an upload if it can still enter a round.
    pub fn deliver_upload(&mut self, request: &Request) {
        if self.find_round(request.get_upload_id()).is_none() && self.find_refusal(request).is_none() {
            self.commit_upload(request);
        }
    }

    pub(super) fn take_fault(&mut self, kind: RequestKind) -> Option<Fault> {
        self.upload_fault.take_if(|_| kind == RequestKind::Upload).or_else(|| self.faults.pop_front())
    }

    pub(super) fn answer_outcome_query(&mut self, query: OutcomeQuery) -> Result<Vec<u8>, ErrorCode> {
        self.query_failure.map_or(Ok(()), Err)?;
        let round = self.find_round(query.upload_id).ok_or(ErrorCode::Expired)?;
        Ok(self.create_ack(query.upload_id, round).encode())
    }

    pub(super) fn answer_expiry_query(&mut self, query: OutcomeQuery) -> Result<Vec<u8>, ErrorCode> {
        self.query_failure.map_or(Ok(()), Err)?;
        if !self.forges_statements && self.find_round(query.upload_id).is_some() {
            return Err(ErrorCode::NotFound);
        }
        if !self.forges_statements && !self.is_stale(query.base_version) {
            let is_superseded = self.is_superseded(query.base_version);
            return Err(if is_superseded { ErrorCode::Expired } else { ErrorCode::UnknownVersion });
        }
        Ok(encode(&self.derive_receipt_key(!self.forges_statements).sign(self.deployment.get_id(), &Expiry(query))))
    }

    pub(super) fn answer_listing_query(&mut self, query: NamedListingQuery) -> Result<Vec<u8>, ErrorCode> {
        self.listing_queries.push(query);
        let index = self.lists.iter().rposition(|list| !list.is_empty()).filter(|_| self.has_one_subject);
        let upload_count = self.lists.concat().len() as u32;
        let listing = index.map(|index| NamedListing {
            round: Round(index as u64),
            upload_count,
            upload_prefix: self.lists[index][0]
                .0
                .first_chunk()
                .copied()
                .filter(|_| upload_count as usize > self.unnamed_listing_count),
        });
        let key = self.derive_receipt_key(!self.forges_statements);
        Ok(encode(&listing.map(|listing| SignedListing::new(&key, &self.deployment, TOKEN, listing))))
    }

    fn derive_receipt_key(&self, is_helper: bool) -> SigningKey {
        let index = usize::from(is_helper);
        self.secrets[index].derive_worker_secrets(&self.deployment, PARTIES[index]).derive_receipt_key()
    }

    fn find_round(&self, upload_id: UploadId) -> Option<Round> {
        self.lists.iter().position(|list| list.contains(&upload_id)).map(|index| Round(index as u64))
    }

    fn is_stale(&self, base_version: Version) -> bool {
        self.versions.len() as u64 > base_version.0 + u64::from(self.deployment.get_parameters().max_staleness)
    }

    fn is_superseded(&self, base_version: Version) -> bool {
        let mut published_lists = self.lists[..self.lists.len() - 1].iter().skip(base_version.0 as usize);
        self.has_one_subject && published_lists.any(|list| !list.is_empty())
    }

    fn find_refusal(&self, upload: &Request) -> Option<ErrorCode> {
        let base_version = upload.get_header().version;
        match self.find_round(upload.get_upload_id()) {
            Some(_) => None,
            None if self.is_stale(base_version) || self.is_superseded(base_version) => Some(ErrorCode::Expired),
            None => (self.has_one_subject && !self.lists.last()?.is_empty()).then_some(ErrorCode::DeviceBusy),
        }
    }

    fn create_ack(&self, upload_id: UploadId, round: Round) -> Ack {
        let tree = UploadTree::from_list(round, &[upload_id]);
        let header = self.sign_header(tree.get_root(), Digest::default());
        Ack { header, record: None, proof: tree.find_proof(upload_id).unwrap() }
    }

    pub(super) fn answer_request(
        &mut self,
        kind: RequestKind,
        tree_id: Option<TreeId>,
        mut body: Bytes,
        fault: Option<Fault>,
    ) -> Result<Vec<u8>, ErrorCode> {
        if let Some(id) = tree_id {
            let catalog = self.deployment.get_catalog();
            let fetch = self.requests.iter().find(|request| request.get_tree_id(catalog) == id);
            let (fetch, levels) = (fetch.ok_or(ErrorCode::UnknownTree)?, Request::locate_shared_levels(catalog));
            let (head, tail) = body.split_at(levels.start);
            body = [head, &fetch.as_bytes()[levels], tail].concat().into();
        }
        let request = Request::decode(&self.deployment, kind, body).unwrap();
        request.verify_signature().unwrap();
        self.requests.push(request.clone());
        if kind == RequestKind::Upload && self.has_one_subject {
            let rows = (0..).zip(self.evaluate_upload(&request)).filter(|(_, row)| *row != [0; _]);
            self.changed_rows.insert(request.get_upload_id(), rows.map(|(index, _)| index).collect());
        }
        match (fault, kind) {
            (Some(Fault::Error(code)), _) => Err(code),
            (Some(Fault::FalseRejection), RequestKind::Upload) => {
                self.commit_upload(&request);
                Err(ErrorCode::Expired)
            }
            (Some(Fault::UnconditionalRejection), RequestKind::Upload) => {
                self.deliver_upload(&request);
                Err(ErrorCode::Expired)
            }
            (_, RequestKind::Upload) => {
                self.find_refusal(&request).map_or_else(|| Ok(self.answer_upload(&request, fault).encode()), Err)
            }
            _ if request.get_header().version.0 >= self.versions.len() as u64 => Err(ErrorCode::UnknownVersion),
            _ => {
                let response = self.answer_fetch(&request, fault);
                self.apply_due_restore();
                Ok(encode(&response))
            }
        }
    }

    fn apply_due_restore(&mut self) {
        let fetch_count = self.list_requests(RequestKind::Fetch).len();
        if let Some((_, rows)) = self.scheduled_restores.pop_front_if(|(due_count, _)| *due_count == fetch_count) {
            (self.next_rows, self.change_count) = (rows, self.change_count + 1);
            self.publish_version();
        }
    }

    fn answer_fetch(&self, request: &Request, fault: Option<Fault>) -> FetchResponse {
        let (first, latest) = (&self.versions[0], self.versions.last().unwrap());
        let (signed, rows) =
            if matches!(fault, Some(Fault::StaleVersion | Fault::StaleHelper)) { first } else { latest };
        let catalog = self.deployment.get_catalog();
        let rows = self.create_serving_rows(rows);
        let table = ServingTable::from_rows(catalog, &signed.record.compute_hash().0, &rows).unwrap();
        let evaluator = FetchEvaluator::new(catalog.clone(), Backend::detect());
        let [(leader_answer, _), (helper_answer, secret)] = PARTIES.map(|party| {
            let (key, secret) = request.open_fetch(catalog, party, &self.derive_opening_key(request, party)).unwrap();
            let mut answer = evaluator.answer_fetches(&[key], &table).unwrap().remove(0);
            if let Some(Fault::AlteredAnswer(culprit, offset)) = fault {
                answer[offset] ^= u8::from(culprit == party);
            }
            (answer, secret)
        });
        let helper_answer = secret.unwrap().mask_answer(&signed.record, helper_answer, &mut rand::rng());
        let mut version = if fault == Some(Fault::StaleHelper) { latest.0.clone() } else { signed.clone() };
        forge_signature(&mut version.header, fault);
        FetchResponse::new(version, leader_answer, &helper_answer)
    }

    fn answer_upload(&mut self, request: &Request, fault: Option<Fault>) -> Ack {
        let upload_id = if fault == Some(Fault::WrongUpload) { UploadId::default() } else { request.get_upload_id() };
        let listed_round = self.find_round(upload_id);
        if listed_round.is_none() && !matches!(fault, Some(Fault::WrongUpload | Fault::ForgedSignature)) {
            self.commit_upload(request);
        }
        let mut ack = self.create_ack(upload_id, listed_round.unwrap_or(Round(self.lists.len() as u64 - 1)));
        forge_signature(&mut ack.header, fault);
        ack
    }

    fn commit_upload(&mut self, request: &Request) {
        let rows = self.evaluate_upload(request);
        for (lane, term) in self.next_rows.as_flattened_mut().iter_mut().zip(rows.as_flattened()) {
            *lane = lane.wrapping_add(*term);
        }
        self.lists.last_mut().unwrap().push(request.get_upload_id());
    }

    fn evaluate_upload(&self, request: &Request) -> Vec<Row> {
        let mut rows = vec![[0_i32; LANE_COUNT]; self.next_rows.len()];
        for (party, sign) in PARTIES.into_iter().zip([1, -1]) {
            let opening_key = self.derive_opening_key(request, party);
            let key = request.open_update(self.deployment.get_catalog(), party, &opening_key).unwrap();
            let share = self.evaluator.sum_shares(&[&key]).unwrap();
            for (lane, term) in rows.as_flattened_mut().iter_mut().zip(share.as_flattened()) {
                *lane = lane.wrapping_add(term.wrapping_mul(sign));
            }
        }
        rows
    }

    fn derive_opening_key(&self, request: &Request, party: Party) -> OpeningKey {
        let id = request.get_key_id(party);
        OpeningKey::from_seed(id, &self.secrets[usize::from(party == Party::Helper)].derive_opening_seed(id).unwrap())
    }

    fn sign_header(&self, ack_root: Digest, record_hash: Digest) -> CosignedHeader {
        let [previous_hash, body_hash, state_hash] = Default::default();
        let header = BlockHeader { height: 1, previous_hash, body_hash, state_hash, ack_root, record_hash };
        let [leader_signature, helper_signature] =
            self.secrets.each_ref().map(|secret| secret.derive_identity_key().sign(self.deployment.get_id(), &header));
        CosignedHeader { header, leader_signature, helper_signature }
    }
}

fn sign_sealing_keys(secrets: &[OperatorSecret; 2], deployment: &Deployment, id: SealingKeyId) -> SealingKeys {
    let [leader, helper] = secrets.each_ref().map(|secret| secret.sign_sealing_key(deployment, id).unwrap());
    SealingKeys { leader, helper }
}

fn forge_signature(header: &mut CosignedHeader, fault: Option<Fault>) {
    if fault == Some(Fault::ForgedSignature) {
        header.helper_signature = header.leader_signature;
    }
}

fn encode_rows(rows: &[Row]) -> Vec<u8> {
    rows.as_flattened().iter().flat_map(|lane| lane.to_le_bytes()).collect()
}
