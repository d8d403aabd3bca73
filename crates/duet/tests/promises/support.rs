//! A small cluster, devices that seal their own requests, and the check that a version is exact.

use std::time::Duration;

use anyhow::{Context, ensure};
use duet_client::{Connection, ConnectionOptions, Error, Phone, PhoneOptions, RetryPolicy, Storage, VerifiedAck};
use duet_config::PARTIES;
use duet_dpf::{Backend, Evaluator, KeyShares, Row};
use duet_local::{LocalCluster, LocalOptions, Node, NodeRole};
use duet_protocol::{
    OpeningKey, OperatorSecret, Parameters, Party, Request, Round, Secret, SigningKey, UploadId, Version,
};
use duet_server::MemoryFault;
use duet_server::api::SetMemoryFault;
use duet_transport::{Role, Side};
use rand::RngExt;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

/// An update key for this many rows has 4 levels, and the model has 6 shards.
pub const CATALOG_ROWS: u32 = 6000;
/// Ends a test that would otherwise hang. No assertion depends on it.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const WORKER_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct TestCluster {
    pub nodes: LocalCluster,
    pub connection: Connection,
    _directory: TempDir,
}

pub struct Device {
    pub key: SigningKey,
    pub token: String,
}

/// A valid upload, with its plaintext.
pub struct Upload {
    pub request: Request,
    pub token: String,
    pub rows: Vec<(u32, Row)>,
}

impl TestCluster {
    /// Starts [`WORKER_COUNT`] workers and 1 coordinator for each operator. A round is sealed at exactly `round_size` uploads.
    pub async fn start(round_size: u32, configure: impl FnOnce(&mut LocalOptions)) -> Self {
        let cluster = Self::create(round_size, configure);
        cluster.start_nodes().await;
        cluster
    }

    /// Starts a cluster whose workers accept [`Self::set_memory_fault`].
    pub async fn start_with_memory_faults(round_size: u32, workers_per_operator: usize) -> Self {
        let cluster = Self::create(round_size, |options| options.workers_per_operator = workers_per_operator);
        for node in cluster.nodes.list_nodes() {
            cluster.nodes.extend_environment(node.id, [("DUET_ALLOW_MEMORY_FAULTS", "true".into())]);
        }
        cluster.start_nodes().await;
        cluster
    }

    /// Does the same as [`Self::start`], but starts no node.
    pub fn create(round_size: u32, configure: impl FnOnce(&mut LocalOptions)) -> Self {
        let directory = TempDir::new().unwrap();
        let mut parameters = Parameters::new(CATALOG_ROWS, round_size, round_size);
        parameters.learning.rule = duet_model::Rule::AppSupplied;
        let mut options = LocalOptions::new(env!("CARGO_BIN_EXE_duet"), directory.path(), parameters);
        (options.workers_per_operator, options.coordinators_per_operator, options.worker_thread_count) =
            (WORKER_COUNT, 1, 1);
        configure(&mut options);
        let nodes = LocalCluster::create(options).unwrap();
        let connection = Connection::new(nodes.get_deployment().clone(), ConnectionOptions::default()).unwrap();
        Self { nodes, connection, _directory: directory }
    }

    pub async fn start_nodes(&self) {
        self.nodes.start_all().unwrap();
        self.nodes.wait_until_ready().await.unwrap();
    }

    /// Returns the number of bits that `worker` has flipped.
    pub async fn set_memory_fault(&self, worker: &Node, fault: Option<MemoryFault>) -> u64 {
        let client = self.nodes.get_rpc_client(worker.id.party, Role::Admin).unwrap();
        client.call(Side::Own, &worker.rpc.advertised.to_string(), SetMemoryFault { fault }, TIMEOUT).await.unwrap()
    }

    pub fn create_device(&self) -> Device {
        let key = SigningKey::from_seed(&Secret::generate(&mut rand::rng()));
        Device { token: self.nodes.issue_token(&key.get_public_key().to_string(), &key.get_public_key()), key }
    }

    pub fn open_phone(&self, connection: Connection, storage: impl Storage) -> Result<Phone, Error> {
        self.open_phone_with_limit(connection, storage, RetryPolicy::default().max_sent_bytes)
    }

    pub fn open_phone_with_limit(
        &self,
        connection: Connection,
        storage: impl Storage,
        max_sent_bytes: u64,
    ) -> Result<Phone, Error> {
        let retry =
            RetryPolicy { timeout: TIMEOUT, max_retry_after: POLL_INTERVAL, max_sent_bytes, ..RetryPolicy::default() };
        let mut phone =
            Phone::open(connection, storage, PhoneOptions { retry, upload_delay: Duration::ZERO..=Duration::ZERO })?;
        phone.set_token(self.nodes.issue_token(&phone.get_public_key().to_string(), &phone.get_public_key()));
        Ok(phone)
    }

    /// Returns the key of a random update, and that update.
    pub fn generate_shares(&self) -> (KeyShares, Vec<(u32, Row)>) {
        let rng = &mut rand::rng();
        let indices = rand::seq::index::sample(rng, CATALOG_ROWS as usize, 50).into_iter();
        let mut rows: Vec<_> = indices.map(|index| (index as u32, std::array::from_fn(|_| rng.random()))).collect();
        let (shares, dropped) =
            duet_dpf::generate_update(self.nodes.get_deployment().get_catalog(), &rows, rng).unwrap();
        rows.retain(|(index, _)| !dropped.contains(index));
        (shares, rows)
    }

    pub async fn seal_shares(&self, device: &Device, base_version: u64, shares: &KeyShares) -> Request {
        let keys = wait_until_ok(async || self.connection.get_sealing_keys().await).await;
        let deployment = self.nodes.get_deployment();
        Request::seal_upload(deployment, &keys, &device.key, Version(base_version), shares, &mut rand::rng()).unwrap()
    }

    pub async fn create_upload(&self, device: &Device, base_version: u64) -> Upload {
        let (shares, rows) = self.generate_shares();
        Upload { request: self.seal_shares(device, base_version, &shares).await, token: device.token.clone(), rows }
    }

    /// Sends `request` until the result is not transient.
    pub async fn send_request(&self, token: &str, request: &Request) -> Result<VerifiedAck, Error> {
        let make_attempt = async || match self
            .connection
            .send_upload(&self.connection.choose_worker(None).await?, token, request)
            .await
        {
            Err(error) if error.is_transient() => Err(error),
            result => Ok(result),
        };
        wait_until_ok(make_attempt).await
    }

    pub async fn send_upload(&self, upload: &Upload) -> Round {
        self.send_request(&upload.token, &upload.request).await.unwrap().get_round()
    }

    /// Fills `round`, which already holds `uploads`, and checks that its version adds exactly those and the new ones.
    pub async fn complete_round(&self, round: u64, uploads: &[&Upload]) {
        let mut updates: Vec<_> =
            uploads.iter().map(|upload| (upload.request.get_upload_id(), upload.rows.clone())).collect();
        while updates.len() < self.nodes.get_deployment().get_parameters().max_round_size as usize {
            let upload = self.create_upload(&self.create_device(), round).await;
            assert_eq!(self.send_upload(&upload).await, Round(round));
            updates.push((upload.request.get_upload_id(), upload.rows));
        }
        self.check_round(Round(round), &updates).await;
    }

    /// Checks that both operators publish `round` with exactly `updates`.
    pub async fn check_round(&self, round: Round, updates: &[(UploadId, Vec<(u32, Row)>)]) {
        let mut expected_model = self.download_model(Party::Leader, round.get_input_version()).await;
        for (index, row) in updates.iter().flat_map(|(_, rows)| rows) {
            let lanes = expected_model[*index as usize].iter_mut().zip(row);
            lanes.for_each(|(lane, change)| *lane = lane.wrapping_add(*change));
        }
        let mut expected_list: Vec<UploadId> = updates.iter().map(|(id, _)| *id).collect();
        expected_list.sort();
        for party in PARTIES {
            let mut list = wait_until_ok(async || self.connection.get_list(party, round).await).await;
            list.sort();
            assert_eq!(list, expected_list, "the {party:?}'s list of round {round}");
            let model = self.download_model(party, round.get_output_version()).await;
            assert!(model == expected_model, "the {party:?}'s model is not the sum of round {round}");
        }
        self.nodes.check_nodes().unwrap();
    }

    /// Waits until every worker of the leader has `version` in memory.
    pub async fn wait_until_loaded(&self, version: Version) {
        let admin = self.nodes.get_admin(Party::Leader).unwrap();
        let check_workers = async || {
            let workers = admin.get_status().await?.ledger.context("there is no primary")?.workers;
            let loaded_count = workers.iter().filter(|worker| worker.load.loaded_version >= Some(version)).count();
            ensure!(loaded_count == WORKER_COUNT, "{loaded_count} workers have loaded version {version}");
            Ok(())
        };
        wait_until_ok(check_workers).await;
    }

    /// Erases the disks of the nodes of `party` that have one of `roles`, and restarts them as after `duet recover`.
    pub fn lose_disks(&self, party: Party, roles: &[NodeRole]) {
        let nodes =
            self.nodes.list_nodes().iter().filter(|node| node.id.party == party && roles.contains(&node.id.role));
        for node in nodes.clone() {
            self.nodes.kill(node.id).unwrap();
            std::fs::remove_dir_all(&node.data_directory).unwrap();
            if node.id.role == NodeRole::Coordinator {
                let (directory, address) = (node.data_directory.clone(), node.rpc.advertised.to_string());
                let (policy, secret) = (duet_ledger::Policy::new(0), self.load_secret(party));
                duet_server::bind_coordinator_directory(
                    &directory,
                    self.nodes.get_deployment(),
                    party,
                    &policy,
                    &secret,
                )
                .unwrap();
                let group = duet_consensus::Options { directory, addresses: vec![address.clone()], address };
                duet_consensus::recreate_group(&group).unwrap();
            }
        }
        nodes.for_each(|node| self.nodes.start(node.id).unwrap());
    }

    pub fn load_secret(&self, party: Party) -> OperatorSecret {
        self.nodes.get_operator(party).load_secret(self.nodes.get_deployment()).unwrap()
    }

    pub fn derive_opening_key(&self, party: Party, request: &Request) -> OpeningKey {
        let id = request.get_key_id(party);
        OpeningKey::from_seed(id, &self.load_secret(party).derive_opening_seed(id).unwrap())
    }

    pub fn create_evaluator(&self) -> Evaluator {
        Evaluator::new(self.nodes.get_deployment().get_catalog().clone(), Backend::detect())
    }

    /// Returns the first `row_count` rows of the sum that `party` computes for `uploads`.
    pub fn evaluate_uploads(&self, party: Party, uploads: &[Request], row_count: u32) -> Vec<Row> {
        let evaluator = self.create_evaluator();
        let open =
            |upload: &Request| upload.open_update(evaluator.catalog(), party, &self.derive_opening_key(party, upload));
        let keys: Vec<_> = uploads.iter().map(|upload| open(upload).unwrap()).collect();
        evaluator.sum_shares(&Vec::from_iter(&keys)).unwrap()[..row_count as usize].to_vec()
    }

    /// Waits until `version` is published.
    pub async fn download_model(&self, party: Party, version: Version) -> Vec<Row> {
        let admin = self.nodes.get_admin(party).unwrap();
        wait_until_ok(async || admin.download_model(version).await).await
    }
}

/// Repeats `operation` until it succeeds, and panics with its last error after [`TIMEOUT`].
pub async fn wait_until_ok<T, E: std::fmt::Display>(mut operation: impl AsyncFnMut() -> Result<T, E>) -> T {
    let mut last_error = String::new();
    let repeat = async {
        loop {
            match operation().await {
                Ok(value) => return value,
                Err(error) => last_error = format!("{error:#}"),
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(TIMEOUT, repeat).await.unwrap_or_else(|_| panic!("no success within {TIMEOUT:?}: {last_error}"))
}
