use duet_dpf::{LANE_COUNT, ROW_BYTES, Row};
use futures::future::{BoxFuture, join_all};
use rand::rngs::ChaCha8Rng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;

use super::*;
use crate::worker::storage::delta::{encode_delta, find_delta_base};

const ROW_COUNT: usize = 200;

/// Its operations take a random time, and fail with `failure_probability`, before or after they take effect.
struct DiskState {
    files: BTreeMap<String, Payload>,
    /// The files that were removed since the last write, which syncs the directory.
    removed_files: Vec<(String, Payload)>,
    written_bytes: usize,
    failure_probability: f64,
    rng: ChaCha8Rng,
}

#[derive(Clone)]
struct MemoryDisk(Arc<Mutex<DiskState>>);

impl MemoryDisk {
    fn run_operation<T: Send>(
        &self,
        operation: impl FnOnce(&mut DiskState) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'_, io::Result<T>> {
        let draw_result = || {
            let state = &mut *self.0.lock();
            if state.rng.random_bool(state.failure_probability) { Err(Errno::MFILE) } else { Ok(()) }
        };
        let draw_delay = || tokio::time::sleep(Duration::from_millis(self.0.lock().rng.random_range(0..5)));
        Box::pin(async move {
            draw_delay().await;
            draw_result()?;
            let output = operation(&mut self.0.lock())?;
            draw_delay().await;
            Ok(draw_result().map(|()| output)?)
        })
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.0.lock().files.iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect())
    }
    fn get_free_bytes(&self) -> u64 {
        u64::MAX
    }
    fn write_file(&self, name: String, bytes: Payload) -> BoxFuture<'_, io::Result<()>> {
        self.run_operation(move |state| {
            state.written_bytes += bytes.len();
            state.files.insert(name, bytes);
            state.removed_files.clear();
            Ok(())
        })
    }
    fn read_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        self.run_operation(move |state| Ok(state.files.get(&name).cloned().ok_or(Errno::NOENT)?))
    }
    fn remove_file(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        self.run_operation(move |state| {
            state.removed_files.push(state.files.remove_entry(&name).ok_or(Errno::NOENT)?);
            Ok(())
        })
    }
}

/// The versions of one shard on one worker.
struct History {
    disk: MemoryDisk,
    store: Arc<BlobStore>,
    rows: Vec<Row>,
    latest: Option<(BlobId, Payload)>,
    version_count: u64,
    rng: ChaCha8Rng,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (files, removed_files) = Default::default();
        let state = DiskState { files, removed_files, written_bytes: 0, failure_probability: 0.0, rng: rng.fork() };
        let disk = MemoryDisk(Arc::new(Mutex::new(state)));
        let rows = Vec::from_iter((0..ROW_COUNT).map(|_| [(); LANE_COUNT].map(|()| rng.random())));
        Self { store: open_store(&disk), disk, rows, latest: None, version_count: 0, rng }
    }

    /// Changes each lane of the rows at `indices` by up to 8, and returns the new version and its delta.
    fn create_version(&mut self, indices: impl Iterator<Item = usize>) -> (BlobId, Payload, Option<Payload>) {
        for index in indices {
            self.rows[index].iter_mut().for_each(|lane| *lane = lane.wrapping_add(self.rng.random_range(-8..=8)));
        }
        let bytes = Payload::from(bytemuck::cast_slice(&self.rows).to_vec());
        let id = BlobId::Shard { version: Version(self.version_count), index: 0, hash: hash_bytes(&bytes) };
        self.version_count += 1;
        let base = self.latest.replace((id, bytes.clone()));
        let delta = base.and_then(|(base, base_bytes)| encode_delta((id, &bytes), (base, &base_bytes), ROW_COUNT));
        (id, bytes, delta)
    }

    fn count_stored_bytes(&self) -> usize {
        self.disk.0.lock().files.values().map(|bytes| bytes.len()).sum()
    }
}

fn open_store(disk: &MemoryDisk) -> Arc<BlobStore> {
    let limits = DiskLimits { max_bytes: None, reserve: DiskReserve::compute(0, 1, 1) };
    let (disk, compute) = (Box::new(disk.clone()), Arc::new(Compute::create_inline(|| Duration::ZERO)));
    Arc::new(BlobStore::open(WorkerId(1), disk, limits, compute, Arc::default(), Counter::default()).unwrap())
}

/// Stores a version as `Storage` does: as `delta` if that gives its bytes, and else against the nearest version.
async fn store_version(store: &Arc<BlobStore>, (id, bytes, delta): (BlobId, Payload, Option<Payload>)) -> bool {
    let (_guard, delta) = match delta {
        Some(delta) if store.expand_delta(id, delta.clone()).await.is_some() => (None, Some(delta)),
        _ => store.encode_against_nearest(id, bytes.clone()).await,
    };
    store.write_conditionally(id, (bytes, delta), || true).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn every_confirmed_version_stays_readable_under_concurrent_changes_errors_and_losses_of_power() {
    for seed in 0..100 {
        let mut history = History::new(seed);
        let (mut versions, mut confirmed) = (BTreeMap::new(), BTreeSet::new());
        for _ in 0..40 {
            let (store, rng) = (history.store.clone(), &mut history.rng.fork());
            let changed_count = rng.random_range(0..=if seed % 2 == 0 { 20 } else { 120 });
            let new = history.create_version((0..ROW_COUNT).sample(rng, changed_count).into_iter());
            // An old version is stored again as a repair does, or is deleted.
            let old = versions.keys().copied().sample(rng, 4);
            let (restored, deleted) = old.split_at(rng.random_range(0..=old.len().min(2)));
            let deleted = Vec::from_iter(deleted.iter().copied().filter(|id| confirmed.remove(id)));
            versions.insert(new.0, new.1.clone());
            let writes = Vec::from_iter(restored.iter().map(|id| (*id, versions[id].clone(), None)).chain([new]));
            history.disk.0.lock().failure_probability = if rng.random_bool(0.3) { 0.05 } else { 0.0 };
            let (results, ..) = tokio::join!(
                join_all(writes.iter().map(|version| store_version(&store, version.clone()))),
                join_all(deleted.iter().map(|id| store.remove_file(*id))),
                store.compact_families(),
                join_all(confirmed.iter().sample(rng, 3).into_iter().map(|id| store.read(*id))),
            );
            confirmed.extend(writes.iter().zip(results).filter(|(_, is_stored)| *is_stored).map(|((id, ..), _)| *id));
            history.disk.0.lock().failure_probability = 0.0;
            if rng.random_bool(0.2) {
                let state = &mut *history.disk.0.lock();
                state.files.extend(state.removed_files.drain(..).filter(|_| rng.random()));
            } else {
                store.recover_leftovers().await;
            }
            if history.disk.0.lock().removed_files.is_empty() && rng.random_bool(0.2) {
                history.store = open_store(&history.disk);
            }
            for id in &confirmed {
                assert_eq!(history.store.read(*id).await.ok().as_ref(), Some(&versions[id]), "seed={seed} {id:?}");
            }
        }
        let store = open_store(&history.disk);
        assert_eq!(store.get_stored_bytes(), history.count_stored_bytes() as u64, "seed={seed}");
        join_all(store.list_blobs().into_iter().map(|id| store.remove_file(id))).await;
        assert!(store.compact_families().await, "seed={seed}");
        assert_eq!((history.count_stored_bytes(), store.get_stored_bytes()), (0, 0), "seed={seed}");
    }
}

/// Publishes 200 rounds a day for 9 days under the default retention, and returns the most bytes that were stored and the
/// bytes written in a round, in models. `list_changes` returns the rows that a round changes.
async fn measure_retention(list_changes: fn(usize) -> std::ops::Range<usize>) -> (f64, f64) {
    const ROUND_COUNT: usize = 9 * 200;
    let (mut history, mut retained, mut max_bytes) = (History::new(0), BTreeMap::new(), 0);
    for round in 0..ROUND_COUNT {
        let version = history.create_version(list_changes(round).map(|index| index % ROW_COUNT));
        retained.insert(round, version.0);
        assert!(store_version(&history.store, version).await);
        let is_first_of_period = |other: usize, periods_per_day: usize, period_count: usize| {
            let get_period = |round: usize| round * periods_per_day / 200;
            (other == 0 || get_period(other - 1) < get_period(other))
                && get_period(other) + period_count > get_period(round)
        };
        let is_kept = |other| other + 2 > round || is_first_of_period(other, 24, 24) || is_first_of_period(other, 1, 7);
        for (_, id) in retained.extract_if(.., |other, _| !is_kept(*other)) {
            history.store.remove_file(id).await;
        }
        assert!(history.store.compact_families().await);
        max_bytes = max_bytes.max(history.count_stored_bytes());
    }
    assert!(retained.len() >= 31, "{} models are retained", retained.len());
    for id in retained.values() {
        history.store.read(*id).await.unwrap();
    }
    let (model_bytes, written_bytes) = ((ROW_COUNT * ROW_BYTES) as f64, history.disk.0.lock().written_bytes);
    (max_bytes as f64 / model_bytes, written_bytes as f64 / model_bytes / ROUND_COUNT as f64)
}

#[tokio::test(start_paused = true)]
async fn the_retained_models_take_little_more_than_one_if_another_tenth_of_the_rows_changes_each_day() {
    let (stored, written) = measure_retention(|round| round / 10..(round + 1) / 10).await;
    println!("stored={stored:.2} written={written:.3}");
    assert!(stored < 1.6 && written < 0.02, "stored={stored} written={written}");
}

#[tokio::test(start_paused = true)]
async fn the_retained_models_take_little_more_than_two_if_one_tenth_of_the_rows_changes_in_every_round() {
    let (stored, written) = measure_retention(|_| 0..ROW_COUNT / 10).await;
    println!("stored={stored:.2} written={written:.3}");
    assert!(stored < 2.4 && written < 0.06, "stored={stored} written={written}");
}

#[tokio::test(start_paused = true)]
async fn versions_that_are_restored_at_once_share_one_whole_file() {
    let mut history = History::new(0);
    let versions = Vec::from_iter((0..10).map(|round| history.create_version(round..round + 5)));
    join_all(versions.iter().rev().map(|(id, bytes, _)| store_version(&history.store, (*id, bytes.clone(), None))))
        .await;
    let files = history.disk.0.lock().files.clone();
    let is_whole = |id: BlobId| find_delta_base(id, &files[&format_name(id)]).is_none();
    assert_eq!(versions.iter().filter(|(id, ..)| is_whole(*id)).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_missing_base_makes_its_dependent_a_damaged_copy_and_takes_no_new_delta() {
    for damage in [Some(Payload::from(vec![0; ROW_COUNT * ROW_BYTES])), None] {
        let mut history = History::new(0);
        let [base, dependent, next] = [0, 1, 2].map(|round| history.create_version(round..round + 5));
        assert!(store_version(&history.store, base.clone()).await);
        assert!(store_version(&history.store, dependent.clone()).await);
        history.disk.0.lock().files.remove(&format_name(base.0));
        history.disk.0.lock().files.extend(damage.map(|bytes| (format_name(base.0), bytes)));
        history.store.events.take();
        assert!(history.store.expand_delta(next.0, next.2.unwrap()).await.is_none());
        assert!(history.store.read(dependent.0).await.is_err());
        assert_eq!(history.store.events.take(), [Event::Damaged(dependent.0)]);
        assert!(store_version(&history.store, dependent.clone()).await);
        assert_eq!(history.store.read(dependent.0).await.unwrap(), dependent.1);
    }
}
