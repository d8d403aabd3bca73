//! Wakes separate phones, each with its own connection and the SDK's defaults, and prints what their sessions cost.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use duet_client::{Attempt, Connection, Deployment, Interceptor, MemoryStorage, Phone, PhoneOptions, Rating};
use duet_config::TokenIssuer;
use serde::Serialize;
use tokio::task::JoinSet;

#[derive(Parser)]
struct Arguments {
    deployment: PathBuf,
    issuer_key: PathBuf,
    #[arg(long, default_value_t = 1)]
    phone_count: u32,
    /// The phones wake at even intervals within this time.
    #[arg(long, default_value_t = 0.0)]
    wake_seconds: f64,
    /// Replaces the SDK's retry timeout.
    #[arg(long)]
    retry_seconds: Option<f64>,
    /// Replaces the SDK's random upload delay with a fixed one.
    #[arg(long)]
    upload_delay_seconds: Option<f64>,
    /// The account of every phone. By default each has its own.
    #[arg(long)]
    subject: Option<String>,
    /// After a failed session, a phone runs the next one when the SDK tells it to, until one is acked.
    #[arg(long)]
    until_acked: bool,
}

/// One line of the output, in JSON.
#[derive(Serialize)]
struct SessionResult {
    /// The time since the first phone woke.
    start_seconds: f64,
    end_seconds: f64,
    session_count: u32,
    attempt_count: u64,
    sent_bytes: u64,
    received_bytes: u64,
    /// `None` if the session was acked.
    error: Option<String>,
    /// Whether the error named a window in which to return.
    has_retry_window: bool,
}

#[derive(Default)]
struct AttemptCounter {
    attempt_count: AtomicU64,
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

impl Interceptor for AttemptCounter {
    fn observe_attempt(&self, attempt: &Attempt<'_>) {
        self.attempt_count.fetch_add(1, Relaxed);
        self.sent_bytes.fetch_add(attempt.sent_bytes, Relaxed);
        self.received_bytes.fetch_add(attempt.received_bytes, Relaxed);
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let deployment: Deployment = serde_json::from_slice(&std::fs::read(&arguments.deployment)?)?;
    let issuer = TokenIssuer::load(&arguments.issuer_key)?;
    let mut options = PhoneOptions::default();
    options.retry.timeout = arguments.retry_seconds.map_or(options.retry.timeout, Duration::from_secs_f64);
    let upload_delay = arguments.upload_delay_seconds.map(Duration::from_secs_f64);
    options.upload_delay = upload_delay.map_or(options.upload_delay, |delay| delay..=delay);

    let (start_time, mut sessions) = (Instant::now(), JoinSet::new());
    for phone_index in 0..arguments.phone_count {
        let offset = Duration::from_secs_f64(arguments.wake_seconds) * phone_index / arguments.phone_count;
        tokio::time::sleep_until((start_time + offset).into()).await;
        let counter = Arc::<AttemptCounter>::default();
        let connection = Connection::new(deployment.clone(), Default::default())?.with_interceptor(counter.clone());
        let mut phone = Phone::open(connection, MemoryStorage::default(), options.clone())?;
        let subject = arguments.subject.clone().unwrap_or_else(|| phone.get_public_key().to_string());
        phone.set_token(issuer.issue_token(&subject, &phone.get_public_key(), Duration::from_hours(1)));
        sessions.spawn(run_session(phone, counter, start_time, arguments.until_acked));
    }
    for result in sessions.join_all().await {
        println!("{}", serde_json::to_string(&result)?);
    }
    Ok(())
}

async fn run_session(
    mut phone: Phone,
    counter: Arc<AttemptCounter>,
    start_time: Instant,
    until_acked: bool,
) -> SessionResult {
    let row_count = phone.get_connection().get_deployment().get_catalog().row_count();
    let rows = rand::seq::index::sample(&mut rand::rng(), row_count as usize, 100);
    let ratings =
        Vec::from_iter(rows.iter().map(|row| Rating { row: row as u32, value: rand::random_range(1.0..5.0) }));
    let start_seconds = start_time.elapsed().as_secs_f64();
    let (mut error, mut session_count) = (phone.run_session(&ratings).await.err(), 1);
    while until_acked && error.is_some() {
        tokio::time::sleep(phone.get_next_session_delay()).await;
        (error, session_count) = (phone.run_session(&ratings).await.err(), session_count + 1);
    }
    SessionResult {
        start_seconds,
        end_seconds: start_time.elapsed().as_secs_f64(),
        session_count,
        attempt_count: counter.attempt_count.load(Relaxed),
        sent_bytes: counter.sent_bytes.load(Relaxed),
        received_bytes: counter.received_bytes.load(Relaxed),
        has_retry_window: error.as_ref().is_some_and(|error| error.get_retry_window().is_some()),
        error: error.map(|error| error.to_string()),
    }
}
