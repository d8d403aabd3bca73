//! Runs the windows against a model of a cluster, in virtual time.

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc;
use tokio::time::{sleep, sleep_until};

use super::*;

const WARM_UP: Duration = Duration::from_secs(30);
const MEASURED_TIME: Duration = Duration::from_secs(60);

/// Serving workers whose uploads share one bottleneck, and at each of which fetches always wait.
#[derive(Clone, Copy, Debug)]
struct Model {
    worker_count: usize,
    /// The capacity of the bottleneck.
    uploads_per_second: u32,
    /// The time of a fetch or an upload apart from the bottleneck.
    base_latency: Duration,
    /// The mean time from an answer to its upload.
    training_time: Duration,
    /// The share of the answers that lead to an upload.
    upload_share: f64,
}

const FLEET: Model = Model {
    worker_count: 4,
    uploads_per_second: 2200,
    base_latency: Duration::from_millis(300),
    training_time: Duration::from_millis(200),
    upload_share: 1.0,
};

struct Cluster {
    model: Model,
    rng: ChaCha8Rng,
    /// When the bottleneck has finished its queue.
    idle_time: Instant,
    /// The worker and the latency of each ack.
    acks: Vec<(usize, Duration)>,
}

type SharedCluster = Arc<Mutex<Cluster>>;

impl Cluster {
    fn draw_duration(&mut self, mean: Duration) -> Duration {
        mean.mul_f64(self.rng.random_range(0.7..1.3))
    }

    /// Returns when a batch of `upload_count` uploads that starts now ends.
    fn schedule_uploads(&mut self, upload_count: usize) -> Instant {
        let work = self.draw_duration(Duration::from_secs(upload_count as u64) / self.model.uploads_per_second);
        self.idle_time = self.idle_time.max(Instant::now()) + work;
        self.idle_time + self.draw_duration(self.model.base_latency)
    }
}

async fn run_worker(cluster: SharedCluster, worker_index: usize) {
    let (fetch_window, upload_window) = (Arc::<Window>::default(), Arc::<Window>::default());
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let run_phone = {
        let (cluster, window) = (cluster.clone(), upload_window.clone());
        move |()| {
            let mut state = cluster.lock();
            let Model { training_time, upload_share, .. } = state.model;
            let (delay, has_upload) = (state.draw_duration(training_time), state.rng.random_bool(upload_share));
            let (cluster, window, sender) = (cluster.clone(), window.clone(), sender.clone());
            tokio::spawn(async move {
                sleep(delay).await;
                if has_upload {
                    let (_request, start_time) = (window.add_request(), Instant::now());
                    let (responder, response) = tokio::sync::oneshot::channel::<()>();
                    let _ = (sender.send(responder), response.await);
                    cluster.lock().acks.push((worker_index, start_time.elapsed()));
                }
            });
        }
    };
    let run_fetches = async {
        loop {
            let batch_size = fetch_window.get_max_batch_size().min(128);
            fetch_window.wait_for_room(|| batch_size).await;
            let (permit, window, run_phone) =
                (fetch_window.start_batch(batch_size), upload_window.clone(), run_phone.clone());
            let base_latency = cluster.lock().model.base_latency;
            let latency = cluster.lock().draw_duration(base_latency);
            tokio::spawn(async move {
                sleep(latency).await;
                let hold_start = Instant::now();
                window.pace_answers(vec![(); batch_size], permit.get_deadline(), run_phone).await;
                permit.record_success(hold_start.elapsed());
            });
            // The scans limit the fetches to this rate.
            let Model { uploads_per_second, upload_share, worker_count, .. } = cluster.lock().model;
            let fetches_per_second = 3.0 * f64::from(uploads_per_second) / upload_share / worker_count as f64;
            sleep(Duration::from_secs_f64(batch_size as f64 / fetches_per_second)).await;
        }
    };
    let run_uploads = async {
        while let Some(first) = receiver.recv().await {
            let max_size = upload_window.get_max_batch_size().min(32);
            let room = upload_window.wait_for_room(|| max_size.min(1 + receiver.len())).await;
            let mut batch = vec![first];
            batch.extend(std::iter::from_fn(|| receiver.try_recv().ok()).take(room.min(max_size) - 1));
            let (permit, end_time) =
                (upload_window.start_batch(batch.len()), cluster.lock().schedule_uploads(batch.len()));
            tokio::spawn(async move {
                sleep_until(end_time).await;
                permit.record_success(Duration::ZERO);
                drop(batch);
            });
        }
    };
    tokio::join!(run_fetches, run_uploads);
}

/// Runs each of `models` in turn, and asserts that the last keeps the bottleneck busy, with a p99 below `max_latency`.
async fn assert_saturates(models: &[Model], max_latency: Duration) {
    let (model, rng) = (models[0], ChaCha8Rng::seed_from_u64(1));
    let cluster = Arc::new(Mutex::new(Cluster { model, rng, idle_time: Instant::now(), acks: Vec::new() }));
    (0..model.worker_count).for_each(|index| _ = tokio::spawn(run_worker(cluster.clone(), index)));
    for model in models {
        cluster.lock().model = *model;
        sleep(WARM_UP + 10 * model.base_latency).await;
    }
    cluster.lock().acks.clear();
    sleep(MEASURED_TIME).await;
    let Cluster { model, acks, .. } = &mut *cluster.lock();
    let utilization = acks.len() as f64 / MEASURED_TIME.as_secs_f64() / f64::from(model.uploads_per_second);
    acks.sort_by_key(|(_, latency)| *latency);
    let [p50, p99] = [50, 99].map(|percent| acks[acks.len() * percent / 100].1);
    let count_acks = |index| acks.iter().filter(|(worker_index, _)| *worker_index == index).count();
    let min_share = (0..model.worker_count).map(count_acks).min().unwrap() * model.worker_count * 100 / acks.len();
    let summary =
        format!("utilization={utilization:.2} p50={p50:.1?} p99={p99:.1?} min_share={min_share}% for {model:?}");
    assert!(utilization >= 0.95 && p99 <= max_latency && min_share >= 25, "{summary}");
}

#[tokio::test(start_paused = true)]
async fn fast_workers_saturate_their_bottleneck() {
    assert_saturates(&[FLEET], Duration::from_secs(2)).await;
}

#[tokio::test(start_paused = true)]
async fn a_link_whose_latency_exceeds_the_target_is_saturated() {
    let model = Model { base_latency: Duration::from_millis(1500), uploads_per_second: 800, ..FLEET };
    assert_saturates(&[model], Duration::from_secs(6)).await;
}

#[tokio::test(start_paused = true)]
async fn a_link_that_narrows_keeps_a_short_queue() {
    let model = Model { worker_count: 6, uploads_per_second: 110, base_latency: Duration::from_millis(60), ..FLEET };
    assert_saturates(&[model, Model { uploads_per_second: 34, ..model }], Duration::from_secs(3)).await;
}

#[tokio::test(start_paused = true)]
async fn the_limit_recovers_after_the_base_latency_has_risen() {
    let model = Model { uploads_per_second: 200, ..FLEET };
    let slow_model = Model { base_latency: Duration::from_secs(4), ..model };
    assert_saturates(&[model, slow_model], Duration::from_secs(15)).await;
}

#[tokio::test(start_paused = true)]
async fn fetches_without_an_upload_leave_the_bottleneck_busy() {
    assert_saturates(&[Model { uploads_per_second: 400, upload_share: 0.1, ..FLEET }], Duration::from_secs(2)).await;
}
