use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use borsh::BorshDeserialize;
use duet_control::RoundStatus;
use duet_ledger::SegmentId;
use duet_protocol::{Digest, Party, Round};
use duet_transport::{Client, EncodedCall};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::disk::{Disk, FileSystemDisk};
use super::store::DiskLimits;
use super::*;
use crate::Monitor;
use crate::fixture::{create_deployment, create_directory};
use crate::stall::StallMonitor;

#[tokio::test(start_paused = true)]
async fn replicas_avoid_every_holders_zone_and_are_not_limited_to_the_first_neighbors() {
    const COPY_COUNT: usize = 10;
    let mut directory = create_directory(3 * COPY_COUNT);
    for (index, member) in directory.members.iter_mut().enumerate() {
        member.info.zone = format!("zone-{}", index / 3);
    }
    let addresses = Arc::new(Mutex::new(vec![directory.members[0].info.address.clone()]));
    let holders = addresses.clone();
    let client = Client::with_carrier(Arc::new(move |call: EncodedCall| {
        holders.lock().push(call.address);
        std::future::ready(Ok(borsh::to_vec(&Ok::<(), Failure>(())).unwrap().into())).boxed()
    }));
    let identity = Identity::new(Party::Leader, directory.members[0].info.clone(), create_deployment());
    let meters = (StallMonitor::start_task(), Arc::new(|_| Default::default()) as _);
    let shared = Shared::new(identity, client, Compute::create_inline(|| Duration::ZERO), meters, Monitor::default());
    let empty_status = RoundStatus::deserialize(&mut &[0; 1024][..]).unwrap();
    shared.view.status.send_replace(Some(Arc::new(RoundStatus { copy_count: COPY_COUNT as u32, ..empty_status })));
    shared.view.set_directory(Arc::new(directory.clone()));
    let data_directory = tempfile::tempdir().unwrap();
    let disk = Box::new(FileSystemDisk::open(data_directory.path(), Digest::default()).unwrap());
    let storage = Storage::new(&shared, shared.network.clone(), shared.open_store(disk, None).unwrap());

    let id = BlobId::List { round: Round(0), hash: hash_bytes(&[]) };
    storage.store_replicas(id, Payload::default(), &[]).await.unwrap();
    let addresses = addresses.lock();
    let holders = directory.members.iter().filter(|member| addresses.contains(&member.info.address));
    let zones = BTreeSet::from_iter(holders.map(|member| &member.info.zone));
    assert_eq!((addresses.len(), zones.len()), (COPY_COUNT, COPY_COUNT));
}

/// Writes one file at a time, at 4 MiB a second, and keeps none.
#[derive(Default)]
struct CappedDisk(tokio::sync::Mutex<()>);

impl Disk for CappedDisk {
    fn list_files(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(Vec::new())
    }
    fn get_free_bytes(&self) -> u64 {
        u64::MAX
    }
    fn write_file(&self, _: String, bytes: Payload) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            let _guard = self.0.lock().await;
            sleep(Duration::from_secs(bytes.len() as u64) / (4 << 20)).await;
            Ok(())
        })
    }
    fn read_file(&self, name: String) -> BoxFuture<'_, io::Result<Payload>> {
        panic!("{name} was read")
    }
    fn remove_file(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        panic!("{name} was deleted")
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_segments_on_a_capped_disk_delays_neither_a_list_nor_later_segments_for_long() {
    let limits = DiskLimits { max_bytes: None, reserve: DiskReserve::compute(0, 1, 1) };
    let store = BlobStore::open(
        WorkerId(1),
        Box::<CappedDisk>::default(),
        limits,
        Arc::new(Compute::create_inline(|| Duration::ZERO)),
        Arc::default(),
        Default::default(),
    );
    let (store, bytes) = (Arc::new(store.unwrap()), Payload::from(vec![0; 2 << 20]));
    let hash = hash_bytes(&bytes);
    let measure_write = async |id| {
        let start_time = Instant::now();
        store.write(id, bytes.clone()).await.unwrap();
        start_time.elapsed()
    };
    let write_segment = |epoch| measure_write(BlobId::Segment(SegmentId { epoch, hash }));
    let write_list = async {
        sleep(Duration::from_secs(1)).await;
        measure_write(BlobId::List { round: Round(0), hash }).await
    };
    let burst = timeout(TIMING.attempt_timeout, join_all((0..500).map(write_segment)));
    let (burst_result, list_duration) = tokio::join!(burst, write_list);
    assert!(burst_result.is_err());
    let durations = [list_duration, write_segment(500).await];
    assert!(durations.iter().all(|duration| duration.as_secs() < 5), "a list and a later segment took {durations:?}");
}

#[tokio::test(start_paused = true)]
async fn segments_that_wait_for_a_slow_disk_do_not_fill_its_reserve() {
    const MAX_BYTES: u64 = 32 << 20;
    let client = Client::with_carrier(Arc::new(|_: EncodedCall| std::future::pending().boxed()));
    let identity = Identity::new(Party::Leader, create_directory(1).members[0].info.clone(), create_deployment());
    let meters = (StallMonitor::start_task(), Arc::new(|_| Default::default()) as _);
    let shared = Shared::new(identity, client, Compute::create_inline(|| Duration::ZERO), meters, Monitor::default());
    let store = shared.open_store(Box::<CappedDisk>::default(), Some(MAX_BYTES)).unwrap();
    let (storage, bytes) = (Storage::new(&shared, shared.network.clone(), store), Payload::from(vec![0; 2 << 20]));
    let hash = hash_bytes(&bytes);
    let store_segment = |epoch| storage.store_locally(BlobId::Segment(SegmentId { epoch, hash }), bytes.clone());
    let stored_count = join_all((0..100).map(store_segment)).await.iter().flatten().count();
    let stored_bytes = storage.store.get_stored_bytes();
    assert_eq!(stored_bytes, (stored_count * bytes.len()) as u64);
    assert!((MAX_BYTES..=MAX_BYTES + (16 << 20)).contains(&stored_bytes), "stored_bytes={stored_bytes}");
    assert!(!storage.store.is_out_of_space());
}
