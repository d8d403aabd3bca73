//! Builds an index on one worker of each operator, and has both sign its record if their results are equal.
//!
//! The leader's first serving worker decides. Two workers that both take themselves for the first only waste a build, because
//! an index is a function of its version.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::{ModelLocations, TIMING, WorkerId};
use duet_model::Index;
use duet_protocol::http::ErrorCode;
use duet_protocol::{IndexRecord, Party, Payload, Signature, Signed, SignedIndex, Version, hash_bytes};
use duet_transport::{Router, Side};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::entries::{CopiedVersion, EntrySource};
use super::reissue::{IndexReissuer, get_reissued_version};
use super::replication::IndexReplicator;
use super::schedule::{IndexState, classify_index};
use super::store::{Build, IndexStore};
use crate::Failure;
use crate::api::{SignIndex, StartIndexBuild};
use crate::worker::compute::{Compute, Priority};
use crate::worker::fetch::ServingTables;
use crate::worker::keyring::Keyring;
use crate::worker::network::Network;
use crate::worker::view::{View, wait_for_value};
use crate::worker::{Identity, Shared, route};

/// The pause after a build is this multiple of its duration, so that builds take under 5% of one worker.
const PAUSE_FACTOR: u32 = 20;
/// These bound the duration that counts for the pause. A build that takes longer has mostly waited for the processor.
const BASE_CPU_TIME: Duration = Duration::from_millis(500);
const CPU_TIME_PER_ROW: Duration = Duration::from_micros(10);
/// An index stays in memory during this pause after its successor's build, so a refresh has at least this long.
const MIN_PAUSE: Duration = Duration::from_secs(5);
/// The pause after a failure. Each further failure adds the duration of its build, up to [`PAUSE_FACTOR`] times.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// After this many failures an index is built, because either operator may lack some planes of the earlier one.
const MAX_REISSUE_FAILURE_COUNT: u32 = 3;
/// The helper holds a request for its signature this long.
const SIGNATURE_WAIT: Duration = Duration::from_secs(1);
/// The helper's build may end this long after the leader's, plus [`PAUSE_FACTOR`] times the duration of that.
const MIN_HELPER_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct IndexBuilder {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    view: Arc<View>,
    network: Arc<Network>,
    tables: Arc<ServingTables>,
    store: Arc<IndexStore>,
    source: Arc<EntrySource>,
    replicator: Arc<IndexReplicator>,
    reissuer: IndexReissuer,
    attempts: Mutex<Attempts>,
    helper_build: watch::Sender<HelperBuild>,
}

/// The leader's attempts to publish an index.
#[derive(Clone, Copy, Default)]
struct Attempts {
    last_end_time: Option<Instant>,
    /// The duration of the last attempt's own build, or zero if it failed before that.
    build_time: Duration,
    /// The failures since the last success.
    failure_count: u32,
}

enum BuildInput {
    Rows(CopiedVersion),
    /// An earlier index, and the version for whose rows it is reissued.
    Index(Box<SignedIndex>, Version),
}

#[derive(Clone, Default)]
enum HelperBuild {
    #[default]
    None,
    Running(Version),
    Finished(Arc<Build>),
}

impl IndexBuilder {
    pub(super) fn new(
        shared: &Shared,
        tables: Arc<ServingTables>,
        store: Arc<IndexStore>,
        source: Arc<EntrySource>,
        replicator: Arc<IndexReplicator>,
    ) -> Self {
        Self {
            identity: shared.identity.clone(),
            compute: shared.compute.clone(),
            keyring: shared.keyring.clone(),
            view: shared.view.clone(),
            network: shared.network.clone(),
            reissuer: IndexReissuer::new(shared, store.clone(), replicator.clone()),
            tables,
            store,
            source,
            replicator,
            attempts: Mutex::default(),
            helper_build: watch::Sender::default(),
        }
    }

    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        match self.identity.party {
            Party::Leader => Router::new(),
            Party::Helper => route(self, Self::handle_start_build).merge(route(self, Self::handle_sign_index)),
        }
    }

    /// Leader: builds, co-signs and loads the index of the newest loaded version, if that is due and this worker is the first.
    /// An index of which some plane `is_lost` counts as none.
    pub(super) async fn build_if_due(&self, is_lost: bool) {
        let Some(loaded) = self.tables.get_loaded_record().filter(|_| self.is_first_worker()) else { return };
        let (parameters, version) = (self.identity.deployment.get_parameters(), loaded.record.version);
        let Attempts { last_end_time, build_time, failure_count } = *self.attempts.lock();
        let newest = self.store.get_newest_record().filter(|_| !is_lost);
        let state = classify_index(parameters, &loaded.record, newest.as_ref());
        let pause = match state {
            IndexState::Current | IndexState::Unused => return,
            _ if failure_count > 0 => RETRY_DELAY + build_time * (failure_count - 1).min(PAUSE_FACTOR),
            IndexState::Missing | IndexState::BeforeCatalogUpdate => Duration::ZERO,
            IndexState::Outdated => {
                let max_cpu_time = BASE_CPU_TIME + CPU_TIME_PER_ROW * parameters.catalog_rows;
                MIN_PAUSE.max(build_time.min(max_cpu_time) * PAUSE_FACTOR)
            }
        };
        if last_end_time.is_some_and(|time| time.elapsed() < pause) {
            return;
        }
        let mut build_time = Duration::ZERO;
        let may_reissue = state == IndexState::Missing && !is_lost && failure_count < MAX_REISSUE_FAILURE_COUNT;
        let source = if may_reissue { self.reissuer.find_source(version).await } else { None };
        let result = self.publish_index(version, source, &mut build_time).await;
        if let Err(error) = &result {
            tracing::warn!(%version, error = format!("{error:#}"), "cannot publish an index");
        }
        let failure_count = if result.is_ok() { 0 } else { failure_count.saturating_add(1) };
        *self.attempts.lock() = Attempts { last_end_time: Some(Instant::now()), build_time, failure_count };
    }

    /// Helper: frees a finished build that the leader has not signed, if it is not newer than `version`.
    pub(super) fn discard_build(&self, version: Version) {
        self.helper_build.send_if_modified(|state| {
            let is_obsolete = matches!(state, HelperBuild::Finished(build) if build.record.version <= version);
            is_obsolete.then(|| std::mem::take(state)).is_some()
        });
    }

    pub(super) fn is_first_worker(&self) -> bool {
        let directory = self.view.get_directory(Side::Own);
        let servers = directory.members.iter().filter(|member| member.is_active() && member.role.serves_fetches());
        servers.map(|member| member.id).min() == Some(self.identity.id)
    }

    async fn publish_index(
        &self,
        version: Version,
        source: Option<SignedIndex>,
        build_time: &mut Duration,
    ) -> Result<()> {
        let helpers = self.network.list_neighbors(Side::Peer, |member| member.role.serves_fetches());
        let helper = helpers.first().context("the helper has no serving worker")?.get_id();
        let start_helper = async {
            Ok(self
                .network
                .call_worker(
                    Side::Peer,
                    helper,
                    StartIndexBuild { version, source: source.clone() },
                    TIMING.attempt_timeout,
                )
                .await??)
        };
        let (input, ()) = tokio::try_join!(biased; self.prepare_input(version, source.clone()), start_helper)?;
        let start_time = Instant::now();
        let build = self.build_index(input).await?;
        *build_time = start_time.elapsed();
        let key = self.keyring.get_secrets()?.derive_receipt_key();
        let signed = Signed::new(&key, self.identity.deployment.get_id(), build.record.clone());
        let helper_timeout = MIN_HELPER_TIMEOUT + *build_time * PAUSE_FACTOR;
        let helper_signature = timeout(helper_timeout, self.request_signature(helper, &signed)).await;
        let helper_signature = helper_signature.with_context(|| format!("the helper is {helper_timeout:?} late"))??;
        self.load_build(build, signed.signature, helper_signature).await
    }

    async fn request_signature(&self, helper: WorkerId, record: &Signed<IndexRecord>) -> Result<Signature> {
        loop {
            let request = SignIndex { record: record.clone() };
            if let Some(signature) =
                self.network.call_worker(Side::Peer, helper, request, TIMING.attempt_timeout).await?
            {
                return Ok(signature);
            }
        }
    }

    async fn handle_start_build(
        self: Arc<Self>,
        StartIndexBuild { version: row_version, source }: StartIndexBuild,
    ) -> Result<Result<(), Failure>> {
        let version = source.as_ref().map_or(row_version, |source| get_reissued_version(&source.record));
        let previous = self.helper_build.borrow().clone();
        let claim = |state: &mut HelperBuild| {
            let is_idle = !matches!(state, HelperBuild::Running(_));
            is_idle.then(|| *state = HelperBuild::Running(version)).is_some()
        };
        if previous.get_version() == Some(version) {
            return Ok(Ok(()));
        }
        if !self.helper_build.send_if_modified(claim) {
            return Ok(Err(Failure::new(ErrorCode::Overloaded, "the worker is building another index")));
        }
        // The task outlives a cancelled call, so the state never stays `Running`.
        let (sender, receiver) = tokio::sync::oneshot::channel();
        tokio::spawn(async move {
            let input = self.prepare_input(row_version, source).await;
            let _ = sender.send(
                input.as_ref().map(drop).map_err(|error| Failure::new(ErrorCode::UnknownVersion, format!("{error:#}"))),
            );
            let build = async { self.build_index(input?).await }.await;
            let log_error = |error: &_| tracing::warn!(%version, error = format!("{error:#}"), "cannot build an index");
            self.helper_build
                .send_replace(build.inspect_err(log_error).map_or(HelperBuild::None, HelperBuild::Finished));
        });
        Ok(receiver.await?)
    }

    async fn handle_sign_index(self: Arc<Self>, SignIndex { record: signed }: SignIndex) -> Result<Option<Signature>> {
        let deployment = &self.identity.deployment;
        let record = signed.verify(&deployment.get_profile(Party::Leader).keys.receipt, deployment.get_id())?;
        let get_result = |state: &HelperBuild| (!matches!(state, HelperBuild::Running(_))).then(|| state.clone());
        let Ok(state) = timeout(SIGNATURE_WAIT, wait_for_value(&self.helper_build, get_result)).await else {
            return Ok(None);
        };
        let HelperBuild::Finished(build) = state else {
            anyhow::bail!("this worker has not built index {}", record.version);
        };
        self.discard_build(record.version);
        ensure!(
            build.record == *record,
            "the operators' indexes differ: the leader has {record:?}, the helper {:?}",
            build.record
        );
        let signature = self.keyring.get_secrets()?.derive_receipt_key().sign(deployment.get_id(), record);
        tokio::spawn(async move {
            if let Err(error) = self.load_build(build, signed.signature, signature).await {
                tracing::warn!(error = format!("{error:#}"), "cannot load an index");
            }
        });
        Ok(Some(signature))
    }

    async fn prepare_input(&self, version: Version, source: Option<SignedIndex>) -> Result<BuildInput> {
        Ok(match source {
            Some(source) => BuildInput::Index(source.into(), version),
            None => BuildInput::Rows(self.source.copy_version(version).await?),
        })
    }

    async fn build_index(&self, input: BuildInput) -> Result<Arc<Build>> {
        let copy = match input {
            BuildInput::Rows(copy) => copy,
            BuildInput::Index(source, version) => return self.reissuer.reissue_index(&source, version).await,
        };
        let start_time = Instant::now();
        let (gram, entries) = self.source.gather_entries(&copy).await?;
        let (gather_ms, thread_count) = (start_time.elapsed().as_millis() as u64, self.compute.get_thread_count());
        let build = self
            .compute
            .run(Priority::Index, move || {
                create_build(&copy.locations, Index::from_entries(&gram, entries, thread_count))
            })
            .await;
        let elapsed_ms = start_time.elapsed().as_millis() as u64;
        tracing::info!(version = %build.record.version, gather_ms, elapsed_ms, "built an index");
        Ok(Arc::new(build))
    }

    async fn load_build(
        &self,
        build: Arc<Build>,
        leader_signature: Signature,
        helper_signature: Signature,
    ) -> Result<()> {
        let signed = SignedIndex { record: build.record.clone(), leader_signature, helper_signature };
        self.replicator.distribute_build(signed, build).await
    }
}

impl HelperBuild {
    fn get_version(&self) -> Option<Version> {
        match self {
            Self::None => None,
            Self::Running(version) => Some(*version),
            Self::Finished(build) => Some(build.record.version),
        }
    }
}

fn create_build(locations: &ModelLocations, Index { public, pages }: Index) -> Build {
    let public_part = Payload::from(borsh::to_vec(&public).expect("the masses of an index are numbers"));
    let (source, chunk_hashes) = (&locations.version.record, IndexRecord::compute_chunk_hashes(&pages));
    let record = IndexRecord {
        version: source.version,
        record_hash: source.compute_hash(),
        change_count: source.changes.change_count,
        public_hash: hash_bytes(&public_part),
        pages_hash: IndexRecord::compute_pages_hash(&chunk_hashes),
    };
    Build { record, public_part, chunk_hashes, pages }
}
