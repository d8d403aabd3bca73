//! Executes a training plan through the private protocol, on a local cluster with one SDK phone for each user.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use duet_client::{Connection, ConnectionOptions, ErrorCode, MemoryStorage, Phone, PhoneOptions, RetryPolicy};
use duet_local::{LocalCluster, LocalOptions, TemporaryDirectory};
use duet_model::{Rating, Row};
use duet_protocol::{Parameters, Party, Request, Round, Secret, SigningKey, Version};
use duet_server::{Admin, InitialModel};
use duet_training::{Backend, InjectedUpdate, Plan};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::ProgressDisplay;

/// Sessions in flight: enough to fill every worker's batches, and within a default limit of 1,024 open files.
const SESSION_CONCURRENCY: usize = 256;
/// Covers the operators' noise for 100,000 rows on two cores. Without noise a publication takes under a second.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(600);
const PUBLICATION_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Longer than any round, so that none is sealed before it has all of the plan's uploads.
const ROUND_DEADLINE: Duration = Duration::from_secs(24 * 3600);
/// After this long, an older index will do.
const INDEX_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// A running cluster and its phones. Dropping it stops the nodes and deletes their data.
pub struct ClusterBackend {
    plan: Arc<Plan>,
    connection: Connection,
    phones: Vec<Arc<Mutex<Phone>>>,
    display: ProgressDisplay,
    leader: Admin,
    version: Version,
    /// The uploads that the operators have rejected. Only an injected one can be among them.
    rejected_upload_count: u64,
    library_schedule: duet_training::LibrarySchedule,
    /// The rows of `version`, once downloaded.
    rows: Option<Vec<Row>>,
    cluster: LocalCluster,
    /// Declared after `cluster`, so that it is deleted after the nodes have ended.
    _directory: TemporaryDirectory,
}

impl ClusterBackend {
    /// Starts a cluster that seals each round once it has all of the plan's uploads, and enrolls the phones.
    pub async fn start(plan: Arc<Plan>, display: ProgressDisplay) -> Result<Self> {
        let round_size = plan.schedule.round_size;
        let faulty_phone_count = u32::from(plan.injected_update.is_some());
        // The ledger of a development cluster takes every library, so the plan alone decides which rounds have them.
        let min_round_size = round_size.min(duet_model::DEFAULT_MIN_ROUND_SIZE - 1);
        let mut parameters = Parameters {
            seed: plan.seed,
            learning: plan.settings.clone(),
            ..Parameters::new(plan.get_row_count(), min_round_size, round_size + faulty_phone_count)
        };
        parameters.options.quality_row = plan.get_quality_row();
        parameters.set_default_sections();
        let hash_rows = |rows| {
            let rows: &[Row] = rows;
            InitialModel::new(&parameters, move |indices| {
                Ok(rows[indices.start as usize..indices.end as usize].to_vec())
            })
        };
        let initial_model = plan.initial_rows.as_deref().map(hash_rows).transpose()?;
        parameters.initial_model_hash = initial_model.as_ref().map(InitialModel::compute_hash);
        let directory = TemporaryDirectory::create()?;
        let options = LocalOptions::new(std::env::current_exe()?, directory.path(), parameters);
        let cluster = LocalCluster::create(LocalOptions { round_deadline: ROUND_DEADLINE, ..options })?;
        cluster.start_all()?;
        if let Some(model) = &initial_model {
            import_rows(&cluster, model).await?;
        }
        cluster.wait_until_started().await?;
        println!("Started a leader and a helper, {} processes in all.", cluster.list_nodes().len());

        let options = ConnectionOptions { max_worker_count: 32, ..ConnectionOptions::default() };
        let connection = Connection::new(cluster.get_deployment().clone(), options)?;
        let mut options = PhoneOptions { upload_delay: Duration::ZERO..=Duration::ZERO, ..PhoneOptions::default() };
        options.retry.max_sent_bytes = u64::MAX;
        let enroll_phone = |user| {
            let mut phone = Phone::open(connection.clone(), MemoryStorage::default(), options.clone())?;
            phone.set_token(cluster.issue_token(&format!("phone-{user}"), &phone.get_public_key()));
            Ok(Arc::new(Mutex::new(phone)))
        };
        let phones = (0..plan.dataset.ratings.len()).map(enroll_phone).collect::<Result<_>>()?;
        let leader = cluster.get_admin(Party::Leader)?;
        Ok(Self {
            plan,
            connection,
            phones,
            display,
            leader,
            version: Version(0),
            rejected_upload_count: 0,
            library_schedule: Default::default(),
            rows: None,
            cluster,
            _directory: directory,
        })
    }

    /// Lets the phone of `user` refresh its cache from the index of the latest version, and returns its best `count` unrated tracks.
    pub async fn recommend_tracks(&self, user: usize, count: usize) -> Result<Vec<Rating>> {
        let (mut phone, ratings) = (self.phones[user].lock().await, &self.plan.dataset.ratings[user]);
        let deadline = Instant::now() + INDEX_TIMEOUT;
        while phone.refresh_cache(ratings, None).await?.index_version < self.version && Instant::now() < deadline {
            sleep(RETRY_DELAY).await;
        }
        Ok(phone.get_home_screen().recommend_tracks(ratings, &[], count)?)
    }

    /// Returns the latest version without the changes that the guard has marked in it.
    pub async fn download_corrected_rows(&self) -> Result<Vec<Row>> {
        self.leader.download_corrected_model(self.version).await
    }

    /// Returns the hit rate that the phones have reported.
    pub async fn get_quality_trend(&self) -> Result<duet_model::QualityTrend> {
        Ok(self.leader.get_ledger_status().await?.quality_trend)
    }

    /// Returns the number of injected uploads that the range check has rejected.
    pub fn get_rejected_upload_count(&self) -> u64 {
        self.rejected_upload_count
    }

    /// Returns once `round`, whose uploads are all acked, is published.
    async fn publish_round(&self, round: Round) -> Result<()> {
        let version = round.get_output_version();
        let is_listed = |update: &InjectedUpdate| update.round == round.0 && self.rejected_upload_count == 0;
        let is_full = self.plan.injected_update.as_ref().is_none_or(is_listed);
        let poll_head = async {
            // A query fails during an election, which is no reason to give up.
            while !matches!(self.leader.get_head().await, Ok(Some(head)) if head.record.version >= version) {
                self.cluster.check_nodes()?;
                if !is_full {
                    // This is refused until the leader has committed the last ack, and again once the round is sealed.
                    _ = self.leader.seal_round(round).await;
                }
                sleep(PUBLICATION_POLL_INTERVAL).await;
            }
            Ok(())
        };
        let result = timeout(PUBLICATION_TIMEOUT, poll_head).await;
        result.map_err(|_| anyhow!("version {version} was not published within {PUBLICATION_TIMEOUT:?}"))?
    }
}

impl Backend for ClusterBackend {
    type Error = anyhow::Error;

    async fn inject_upload(&mut self, rows: &[(u32, Row)]) -> Result<()> {
        // A `Phone` would refuse these rows in the differential-privacy mode, so the request is sealed here.
        let (deployment, connection) = (self.cluster.get_deployment(), &self.connection);
        let (shares, dropped_rows) = duet_dpf::generate_update(deployment.get_catalog(), rows, &mut rand::rng())?;
        ensure!(dropped_rows.is_empty(), "the key of the injected update omits {} rows", dropped_rows.len());
        let key = SigningKey::from_seed(&Secret::generate(&mut rand::rng()));
        let token = self.cluster.issue_token("faulty-phone", &key.get_public_key());
        let sealing_keys = retry_call(async || connection.get_sealing_keys().await).await?;
        let request = Request::seal_upload(deployment, &sealing_keys, &key, self.version, &shares, &mut rand::rng())?;
        let send_upload =
            async || connection.send_upload(&connection.choose_worker(None).await?, &token, &request).await;
        match retry_call(send_upload).await {
            Ok(_) => {}
            Err(error)
                if error.downcast_ref().and_then(duet_client::Error::get_code) == Some(ErrorCode::OutOfRange) =>
            {
                self.rejected_upload_count += 1;
            }
            Err(error) => {
                return Err(error.context("the injected update was neither acked nor rejected for its values"));
            }
        }
        Ok(())
    }

    async fn run_round(&mut self, round: u64, users: &[u32]) -> Result<()> {
        let library_phase = self.library_schedule.start_round(users);
        let sessions = stream::iter(users).map(|&user| {
            let phone = self.phones[user as usize].clone();
            let task = tokio::spawn(run_session(self.plan.clone(), phone, user, (round, library_phase)));
            async { task.await?.inspect(|()| self.display.count_upload()) }
        });
        let result: Result<()> = sessions.buffer_unordered(SESSION_CONCURRENCY).try_collect().await;
        // The log of a node that ended explains a failed session better than the phone can.
        self.cluster.check_nodes()?;
        result.with_context(|| format!("a session of round {round} failed"))?;
        self.publish_round(Round(round)).await?;
        (self.version, self.rows) = (Round(round).get_output_version(), None);
        Ok(())
    }

    async fn get_rows(&mut self) -> Result<&[Row]> {
        let rows = match self.rows.take() {
            Some(rows) => rows,
            None => self.leader.download_model(self.version).await?,
        };
        Ok(self.rows.insert(rows))
    }
}

/// Gives `model` to both operators of a cluster that is starting.
async fn import_rows(
    cluster: &LocalCluster,
    model: &InitialModel<impl Fn(Range<u32>) -> Result<Vec<Row>> + Sync>,
) -> Result<()> {
    let deadline = Instant::now() + RetryPolicy::default().timeout;
    for party in [Party::Leader, Party::Helper] {
        // The import is refused until the operator has a primary and enough workers.
        while let Err(error) = cluster.get_admin(party)?.import_model(model).await {
            cluster.check_nodes()?;
            ensure!(Instant::now() < deadline, "cannot import the initial rows: {error:#}");
            sleep(RETRY_DELAY).await;
        }
    }
    Ok(())
}

/// Repeats `call` while it fails with a transient error.
async fn retry_call<T>(call: impl AsyncFn() -> Result<T, duet_client::Error>) -> Result<T> {
    let repeat_call = async {
        loop {
            match call().await {
                Err(error) if error.is_transient() => sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    };
    Ok(timeout(RetryPolicy::default().timeout, repeat_call).await??)
}

async fn run_session(
    plan: Arc<Plan>,
    phone: Arc<Mutex<Phone>>,
    user: u32,
    (round, library_phase): (u64, duet_model::LibraryPhase),
) -> Result<()> {
    let mut phone = phone.lock().await;
    let mut rng = plan.create_session_rng(round, user);
    // No later version exists, because the round is sealed only after this upload.
    phone.raise_min_version(Version(round)).await?;
    let mut input = phone.fetch_training_input(&plan.dataset.ratings[user as usize], &mut rng).await?;
    input.min_round_size = plan.get_assumed_round_size(plan.settings.rule);
    input.library_phase = library_phase;
    phone.prepare_upload(input, rng).await?;
    let acked_round = phone.flush_outbox().await?.context("the outbox was empty")?.get_round();
    ensure!(acked_round == Round(round), "the upload was acked for round {acked_round}");
    Ok(())
}
