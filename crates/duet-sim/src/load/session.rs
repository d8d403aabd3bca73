//! One session of one phone, on the real SDK.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use duet_client::{Outcome, Phone, PhoneOptions, RetryPolicy, TrainingInput, UpdateKeys};
use duet_protocol::http::{DEVICE_LIMIT_WINDOW, ErrorCode};
use duet_protocol::{Request, RequestKind, Round};
use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;
use tokio::time::sleep;

use super::Load;
use super::arrivals::Arrival;
use super::interceptor::SessionInterceptor;
use super::plan::SessionPlan;
use super::population::{IdlePhone, count_reserved_sessions};
use crate::fingerprint::Fingerprint;
use crate::history::{Attempt, AttemptResult, Upload, UploadKind};
use crate::recorder::wait_until;

/// Tokens stay valid for longer than any run.
const TOKEN_LIFETIME: Duration = Duration::from_hours(30 * 24);
/// Phones retry for longer than any fault lasts. The SDK does not wait for a delay of this length, so a phone that reaches
/// its device limit returns at once.
const MAX_RETRY_TIMEOUT: Duration = Duration::from_secs(DEVICE_LIMIT_WINDOW.start_seconds as u64);

pub(super) enum SessionResult {
    Acked(IdlePhone, Round),
    /// The planned upload was rejected, or the phone gave up or reached its device limit. The phone retires, and another
    /// session must replace it.
    Failed,
    /// The plan had no valid upload, or the load was complete before the upload.
    EndedAsPlanned,
}

/// What a fetch leaves for the upload.
enum UploadInput {
    Rows(TrainingInput),
    Keys(UpdateKeys, Fingerprint),
}

impl SessionResult {
    fn create_unacked(plan: SessionPlan) -> Self {
        if plan.upload.is_some_and(UploadKind::may_be_listed) { Self::Failed } else { Self::EndedAsPlanned }
    }
}

impl Load {
    pub(super) async fn run_session(
        self: Arc<Self>,
        mut idle: IdlePhone,
        plan: SessionPlan,
        arrival: Arrival,
    ) -> Result<SessionResult> {
        let mut _slot = match arrival.slot {
            Some(slot) => slot,
            None => self.slots.acquire_slot(RequestKind::Fetch).await,
        };
        let uplink = self.scenario.phones.uplink_kbit_per_second;
        let interceptor = Arc::new(SessionInterceptor::new(self.recorder.clone(), plan, uplink));
        let mut phone = self.open_phone(&idle, &interceptor)?;
        let mut rng = ChaCha12Rng::seed_from_u64(plan.seed);
        let pregenerated_session = idle.pregenerated_session.take().filter(|_| plan.has_ordinary_keys());
        // The large futures are boxed, so that a waiting session does not hold their memory.
        let fetch = Box::pin(async {
            let started_at = arrival.time.into_std();
            let Some(session) = pregenerated_session else {
                let (growth_count, grown_version) = *self.recorder.growths.borrow();
                if growth_count > 0 {
                    // An app learns of new rows only once their version is published.
                    phone.raise_min_version(grown_version).await?;
                }
                let ratings = self.ratings[growth_count].generate_ratings(idle.id, plan.hit_round);
                let input = phone.fetch_training_input(&ratings, &mut rng).await?;
                ensure!(input.dropped_row_count == 0, "its key omits {} rows", input.dropped_row_count);
                self.recorder.record_fetch(idle.id, (plan.hit_round, growth_count), started_at, &input)?;
                return Ok(UploadInput::Rows(input));
            };
            let (fetched, keys) = phone.fetch_with_keys(session.keys).await?;
            let rows = fetched.rows.into_iter().collect::<Option<Vec<_>>>().context("its key omits a row")?;
            self.recorder.summarize_fetch(idle.id, (None, 0), started_at, fetched.version, &rows);
            Ok(UploadInput::Keys(keys, session.fingerprint))
        });
        let input = match fetch.await {
            Err(error) if error.downcast_ref().is_some_and(duet_client::Error::is_transient) => {
                return Ok(SessionResult::create_unacked(plan));
            }
            result => result.with_context(|| format!("the fetch of phone {} failed", idle.id.0))?,
        };
        let Some(kind) = plan.upload else { return Ok(SessionResult::EndedAsPlanned) };

        let awaited_round = plan.is_late.then(|| self.join_late_phones()).flatten();
        let training_time = self.scenario.phones.draw_training_time(&mut rng);
        if awaited_round.is_some() || !training_time.is_zero() {
            drop(_slot);
            // This closes the connection, because the phones that wait can far outnumber the file descriptors.
            phone = self.open_phone(&idle, &interceptor)?;
            sleep(training_time).await;
            if let Some(round) = awaited_round {
                wait_until(&self.recorder.open_round, |open_round| *open_round > round).await;
                self.late_count.fetch_sub(1, Ordering::Relaxed);
            }
            _slot = self.slots.acquire_slot(RequestKind::Upload).await;
        }

        let mut permit = None;
        if let Some(extra_round) = &self.extra_round {
            permit = extra_round.acquire_permit().await;
            if permit.is_none() {
                return Ok(SessionResult::EndedAsPlanned);
            }
        }
        let upload_index = match input {
            UploadInput::Rows(input) => {
                let (upload_id, rows) = Box::pin(self.prepare_upload(&mut phone, plan, input, rng)).await?;
                self.recorder.record_upload(idle.id, upload_id, kind, plan.has_hostile_values, &rows)?
            }
            UploadInput::Keys(keys, fingerprint) => {
                let id = Box::pin(phone.prepare_with_keys(keys)).await?;
                self.recorder.add_upload(Upload { phone: idle.id, id, fingerprint, kind })
            }
        };
        interceptor.set_upload_index(upload_index);
        let round = match kind {
            UploadKind::Valid | UploadKind::Malformed | UploadKind::OutOfRange | UploadKind::Forged => {
                Box::pin(send_until_verdict(&mut phone, plan)).await?
            }
            UploadKind::Truncated => Box::pin(self.send_truncated(&phone, &interceptor)).await.map(|()| None)?,
            UploadKind::OneSided => Box::pin(self.send_one_sided(&phone, plan, upload_index)).await.map(|()| None)?,
        };
        if let Some((permit, round)) = permit.zip(round) {
            permit.record_ack(round);
        }
        Ok(match round {
            Some(round) if kind.may_be_listed() => SessionResult::Acked(idle, round),
            _ => SessionResult::create_unacked(plan),
        })
    }

    fn open_phone(&self, idle: &IdlePhone, interceptor: &Arc<SessionInterceptor>) -> Result<Phone> {
        let timeout = self
            .scenario
            .phones
            .retry_timeout_seconds
            .map_or(Duration::MAX, Duration::from_secs_f64)
            .min(MAX_RETRY_TIMEOUT);
        // A scenario expects a verdict for each upload, however many attempts its faults cause.
        let retry = RetryPolicy { timeout, max_sent_bytes: u64::MAX, ..RetryPolicy::default() };
        let options = PhoneOptions { retry, upload_delay: Duration::ZERO..=Duration::ZERO };
        let connection = self.connection.with_own_sockets().with_interceptor(interceptor.clone());
        let mut phone = Phone::open(connection, idle.storage.clone(), options)?;
        phone.allow_any_update();
        phone.declare_no_library();
        // A subject of an earlier run would count as reinstalled, and withhold its rows.
        let subject = format!("phone-{}-{}-{}", self.scenario.seed, self.target.first_round, idle.id.0);
        phone.set_token(self.target.token_issuer.issue_token(&subject, &phone.get_public_key(), TOKEN_LIFETIME));
        Ok(phone)
    }

    /// Returns the open round and counts one more phone as waiting for its seal, unless it is the last round or the
    /// other sessions could then no longer fill it.
    fn join_late_phones(&self) -> Option<Round> {
        let open_round = self.get_open_round();
        let filled_count = (open_round.0 - self.target.first_round.0 + 1) * u64::from(self.scenario.phones_per_round);
        let needed_count = self.shard.get_part(filled_count) + count_reserved_sessions(&self.scenario, self.shard);
        let max_count = self.quota.load(Ordering::Relaxed).saturating_sub(needed_count);
        let increment = |count| (count < max_count).then_some(count + 1);
        self.late_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment).ok().map(|_| open_round)
    }

    async fn send_truncated(&self, phone: &Phone, interceptor: &Arc<SessionInterceptor>) -> Result<()> {
        let connection = self.unreliable_connection.with_own_sockets().with_interceptor(interceptor.clone());
        let worker = connection.choose_worker(None).await?;
        // The interceptor records the result, and the phone does not retry.
        let _ = connection.send_upload(&worker, phone.get_token()?, &get_outbox(phone).await?).await;
        Ok(())
    }

    async fn send_one_sided(&self, phone: &Phone, plan: SessionPlan, upload_index: usize) -> Result<()> {
        let sender =
            self.target.one_sided_sender.as_ref().context("one-sided uploads need the leader's credentials")?;
        let started_at = sender
            .store_upload(plan.storing_party, self.get_open_round(), phone.get_token()?, &get_outbox(phone).await?)
            .await?;
        let interval = self.recorder.convert_interval(started_at, Instant::now());
        self.recorder.lock_history().attempts.push(Attempt { upload_index, interval, result: AttemptResult::Unknown });
        Ok(())
    }
}

/// Sends the outbox, and returns the round of its ack, or `None` if it is rejected or deferred, or the retries time out.
async fn send_until_verdict(phone: &mut Phone, plan: SessionPlan) -> Result<Option<Round>> {
    if plan.is_duplicated {
        let (connection, token, request) = (phone.get_connection(), phone.get_token()?, get_outbox(phone).await?);
        let first_worker = connection.choose_worker(None).await?;
        let second_worker = connection.choose_worker(Some(&first_worker)).await?;
        let send = |worker| connection.send_upload(worker, token, &request);
        if let (Ok(ack), _) | (_, Ok(ack)) = tokio::join!(send(&first_worker), send(&second_worker)) {
            phone.record_ack(&ack).await?;
            return Ok(Some(ack.get_round()));
        }
    }
    match phone.flush_outbox().await {
        Ok(ack) => Ok(ack.map(|ack| ack.get_round())),
        // Every session that replaces this one could be rejected too, so the load would never end.
        Err(error) if plan.upload == Some(UploadKind::Valid) && error.get_code() == Some(ErrorCode::OutOfRange) => Err(error).context(
            "the range check rejected a valid upload; the sources \"uniform\" and \"gaussian\" require rule=app_supplied",
        ),
        Err(error) if error.get_outcome() == Outcome::Rejected || error.is_transient() || error.get_library_phase().is_some() => Ok(None),
        Err(error) => Err(error).context("an upload ended without a verdict"),
    }
}

async fn get_outbox(phone: &Phone) -> Result<Request> {
    phone.get_outbox().await?.context("the outbox is empty")
}
