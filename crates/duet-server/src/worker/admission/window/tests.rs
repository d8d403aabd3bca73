//! Runs the windows and the credits against a model of a cluster, in virtual time.

use duet_protocol::DeviceId;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, sleep_until};

use super::*;
use crate::worker::admission::SessionAdmission;

const OVERLOAD_FACTOR: u32 = 5;
const WARM_UP: Duration = Duration::from_secs(45);
const MEASURED_TIME: Duration = Duration::from_secs(60);

/// Serving workers whose uploads share one bottleneck, and which get [`OVERLOAD_FACTOR`] times its capacity.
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
    /// The sessions that start at each worker at time zero.
    burst_size: usize,
}

const FLEET: Model = Model {
    worker_count: 4,
    uploads_per_second: 2200,
    base_latency: Duration::from_millis(300),
    training_time: Duration::from_millis(200),
    upload_share: 1.0,
    burst_size: 0,
};

struct Cluster {
    model: Model,
    rng: ChaCha8Rng,
    /// When the bottleneck has finished its queue.
    idle_time: Instant,
    /// The worker and the latency of each ack.
    acks: Vec<(usize, Duration)>,
    /// The uploads that a worker would have refused for its backlog.
    refused_upload_count: usize,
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

type Responder = oneshot::Sender<()>;

/// Queues a request at `window`, and waits for its response.
async fn send_request(window: &Window, queue: &mpsc::UnboundedSender<Responder>) {
    let (_request, (responder, response)) = (window.add_request(), oneshot::channel());
    let _ = (queue.send(responder), response.await);
}

async fn gather_batch(
    window: &Arc<Window>,
    queue: &mut mpsc::UnboundedReceiver<Responder>,
    max_size: usize,
) -> (Vec<Responder>, BatchPermit) {
    let mut batch = vec![queue.recv().await.unwrap()];
    let max_size = window.get_max_batch_size().min(max_size);
    let room = window.wait_for_room(|| max_size.min(1 + queue.len())).await;
    batch.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(room.min(max_size) - 1));
    let permit = window.start_batch(batch.len());
    (batch, permit)
}

async fn run_worker(cluster: SharedCluster, worker_index: usize) {
    let (fetch_window, upload_window) = (Arc::<Window>::default(), Arc::<Window>::default());
    let sessions =
        Arc::new(SessionAdmission::new(Arc::default(), [fetch_window.clone(), upload_window.clone()], 100_000, 1));
    let ((fetch_sender, mut fetches), (upload_sender, mut uploads)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let run_session = || {
        let (cluster, fetch_window, upload_window) = (cluster.clone(), fetch_window.clone(), upload_window.clone());
        let (fetch_sender, upload_sender) = (fetch_sender.clone(), upload_sender.clone());
        let (sessions, device) = (sessions.clone(), DeviceId(cluster.lock().rng.random()));
        async move {
            let max_backlog = Duration::from_secs(3);
            if sessions.estimate_backlog() > max_backlog {
                return;
            }
            let Ok(permit) = sessions.admit_fetch(device, max_backlog).await else { return };
            send_request(&fetch_window, &fetch_sender).await;
            permit.record_answer();
            let Model { training_time, upload_share, .. } = cluster.lock().model;
            let delay = cluster.lock().draw_duration(training_time);
            sleep(delay).await;
            if cluster.lock().rng.random_bool(upload_share) {
                let start_time = Instant::now();
                cluster.lock().refused_upload_count +=
                    usize::from(sessions.exceeds_upload_wait(Duration::from_secs(16)));
                sessions.lock_credits().record_upload(device);
                send_request(&upload_window, &upload_sender).await;
                sessions.lock_credits().record_ack(device, start_time.elapsed());
                cluster.lock().acks.push((worker_index, start_time.elapsed()));
            }
        }
    };
    let run_arrivals = async {
        let (mut arrival_time, burst_size) = (Instant::now(), cluster.lock().model.burst_size);
        (0..burst_size).for_each(|_| _ = tokio::spawn(run_session()));
        loop {
            let Model { uploads_per_second, upload_share, worker_count, .. } = cluster.lock().model;
            let interval = Duration::from_secs(worker_count as u64).mul_f64(upload_share) / uploads_per_second;
            arrival_time += cluster.lock().draw_duration(interval / OVERLOAD_FACTOR);
            sleep_until(arrival_time).await;
            tokio::spawn(run_session());
        }
    };
    let run_fetches = async {
        loop {
            let (batch, permit) = gather_batch(&fetch_window, &mut fetches, 128).await;
            let base_latency = cluster.lock().model.base_latency;
            let latency = cluster.lock().draw_duration(base_latency);
            tokio::spawn(async move {
                sleep(latency).await;
                permit.record_success();
                drop(batch);
            });
        }
    };
    let run_uploads = async {
        loop {
            let (batch, permit) = gather_batch(&upload_window, &mut uploads, 32).await;
            let end_time = cluster.lock().schedule_uploads(batch.len());
            tokio::spawn(async move {
                sleep_until(end_time).await;
                permit.record_success();
                drop(batch);
            });
        }
    };
    let run_epochs = async {
        for epoch in 0.. {
            [&fetch_window, &upload_window].iter().for_each(|window| window.set_epoch(epoch));
            sleep(Duration::from_secs(10)).await;
        }
    };
    tokio::join!(run_arrivals, run_fetches, run_uploads, run_epochs);
}

/// Starts `model` with a bottleneck that does nothing for `startup_time`.
fn start_cluster(model: Model, startup_time: Duration) -> SharedCluster {
    let (rng, idle_time) = (ChaCha8Rng::seed_from_u64(1), Instant::now() + startup_time);
    let cluster = Arc::new(Mutex::new(Cluster { model, rng, idle_time, acks: Vec::new(), refused_upload_count: 0 }));
    (0..model.worker_count).for_each(|index| _ = tokio::spawn(run_worker(cluster.clone(), index)));
    cluster
}

/// Runs each of `models` in turn, and asserts that the last reaches `min_utilization` with a p99 below `max_latency`.
async fn assert_saturates(models: &[Model], min_utilization: f64, max_latency: Duration) {
    let cluster = start_cluster(models[0], Duration::ZERO);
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
    assert!(utilization >= min_utilization && p99 <= max_latency && min_share >= 40, "{summary}");
}

#[tokio::test(start_paused = true)]
async fn fast_workers_saturate_their_bottleneck() {
    assert_saturates(&[FLEET], 0.95, Duration::from_secs(2)).await;
}

#[tokio::test(start_paused = true)]
async fn phones_that_train_as_long_as_the_sdk_keep_the_queue_short() {
    let model = Model { uploads_per_second: 1200, training_time: Duration::from_millis(1500), ..FLEET };
    assert_saturates(&[model], 0.95, Duration::from_secs(2)).await;
}

#[tokio::test(start_paused = true)]
async fn a_burst_at_a_new_cluster_causes_no_refused_upload() {
    for (startup_ms, training_ms) in [(0, 200), (1500, 200), (0, 1500), (2500, 1500)] {
        let training_time = Duration::from_millis(training_ms);
        let model = Model { uploads_per_second: 600, training_time, burst_size: 1600, ..FLEET };
        let cluster = start_cluster(model, Duration::from_millis(startup_ms));
        sleep(Duration::from_secs(20)).await;
        let Cluster { acks, refused_upload_count, .. } = &*cluster.lock();
        let (ack_count, max_latency) = (acks.len(), acks.iter().map(|(_, latency)| *latency).max().unwrap());
        assert!(
            *refused_upload_count == 0 && ack_count >= 7000 && max_latency <= Duration::from_secs(10),
            "refused_upload_count={refused_upload_count} ack_count={ack_count} max_latency={max_latency:?} for {model:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_whose_latency_exceeds_the_target_is_saturated() {
    let model = Model { base_latency: Duration::from_millis(1500), uploads_per_second: 800, ..FLEET };
    assert_saturates(&[model], 0.8, Duration::from_secs(12)).await;
}

#[tokio::test(start_paused = true)]
async fn a_link_that_narrows_keeps_a_short_queue() {
    let model = Model { worker_count: 6, uploads_per_second: 110, base_latency: Duration::from_millis(60), ..FLEET };
    assert_saturates(&[model, Model { uploads_per_second: 34, ..model }], 0.95, Duration::from_secs(4)).await;
}

#[tokio::test(start_paused = true)]
async fn the_limit_recovers_after_the_base_latency_has_risen() {
    let model = Model { uploads_per_second: 200, ..FLEET };
    let slow_model = Model { base_latency: Duration::from_millis(1800), ..model };
    assert_saturates(&[model, slow_model], 0.8, Duration::from_secs(15)).await;
}

#[tokio::test(start_paused = true)]
async fn fetches_without_an_upload_leave_the_bottleneck_busy() {
    assert_saturates(&[Model { uploads_per_second: 400, upload_share: 0.1, ..FLEET }], 0.95, Duration::from_secs(2))
        .await;
}
