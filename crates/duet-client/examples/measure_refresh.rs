//! Measures the refreshes of new phones, and the calls on their caches. Arguments: `DEPLOYMENT ISSUER_KEY PHONE_COUNT BURST_COUNT`
//!
//! Each burst has `PHONE_COUNT` phones that start at once, so that the workers batch their fetches as they do under load.

mod account;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use duet_client::{Attempt, Connection, Deployment, FileStorage, Interceptor, Phone, PhoneOptions, Rating};
use futures::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};

const RATING_COUNT: usize = 300;
/// Leaves one processor the time to choose the pages of every phone in a burst.
const UPLOAD_DELAY_PER_PHONE: Duration = Duration::from_millis(300);

#[derive(Default)]
struct Traffic {
    fetch_count: AtomicU64,
    size_bytes: AtomicU64,
}

impl Interceptor for Traffic {
    fn observe_attempt(&self, attempt: &Attempt<'_>) {
        self.fetch_count.fetch_add(1, Relaxed);
        self.size_bytes.fetch_add(attempt.sent_bytes + attempt.received_bytes, Relaxed);
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, deployment, issuer_key, phone_count, burst_count] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("expected the arguments DEPLOYMENT ISSUER_KEY PHONE_COUNT BURST_COUNT");
    };
    let deployment: Deployment = serde_json::from_slice(&std::fs::read(deployment)?)?;
    for _ in 0..burst_count.parse()? {
        measure_burst(&deployment, issuer_key, phone_count.parse()?).await?;
    }
    Ok(())
}

async fn measure_burst(deployment: &Deployment, issuer_key: &str, phone_count: u32) -> Result<()> {
    let (directory, traffic) = (tempfile::tempdir()?, Arc::new(Traffic::default()));
    let upload_delay = UPLOAD_DELAY_PER_PHONE * phone_count;
    let open_phone = |index: u32| -> Result<(Phone, Vec<Rating>)> {
        let connection = Connection::new(deployment.clone(), Default::default())?.with_interceptor(traffic.clone());
        let options = PhoneOptions { upload_delay: upload_delay..=upload_delay, ..Default::default() };
        let mut phone = Phone::open(connection, FileStorage::open(directory.path().join(index.to_string()))?, options)?;
        phone.set_token(account::request_token(issuer_key, phone.get_public_key())?);
        let rows =
            rand::seq::index::sample(&mut rand::rng(), deployment.get_catalog().row_count() as usize, RATING_COUNT);
        Ok((phone, rows.iter().map(|row| Rating { row: row as u32, value: rand::random_range(1.0..5.0) }).collect()))
    };
    let mut phones: Vec<_> = (0..phone_count).map(open_phone).collect::<Result<_>>()?;

    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let initial_cpu_time = get_cpu_time()?;
    try_join_all(phones.iter_mut().map(|(phone, ratings)| phone.refresh_cache(ratings, None))).await?;
    let cpu_time = (get_cpu_time()? - initial_cpu_time) / phone_count;
    let [fetch_count, size_bytes] =
        [&traffic.fetch_count, &traffic.size_bytes].map(|sum| sum.load(Relaxed) as f64 / f64::from(phone_count));
    let (mut recommendation_time, mut similarity_time) = (Duration::ZERO, Duration::ZERO);
    for (phone, ratings) in &phones {
        let start_time = Instant::now();
        let row = phone.get_home_screen().recommend_tracks(ratings, &[], 10)?[0].row;
        let middle_time = Instant::now();
        phone.get_home_screen().find_similar_tracks(row, &[], 10)?;
        recommendation_time = recommendation_time.max(middle_time - start_time);
        similarity_time = similarity_time.max(middle_time.elapsed());
    }
    println!(
        "a refresh: {fetch_count:.2} fetches of {size_bytes:.0} B, CPU {cpu_time:.1?}, a cache of {} B; slowest top 10: \
         {recommendation_time:.1?}; slowest similar tracks: {similarity_time:.1?}",
        std::fs::metadata(directory.path().join("0/cache"))?.len()
    );
    Ok(())
}
