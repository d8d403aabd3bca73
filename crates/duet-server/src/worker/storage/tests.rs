use std::collections::BTreeSet;
use std::time::Duration;

use borsh::BorshDeserialize;
use duet_control::RoundStatus;
use duet_protocol::{Digest, Party, Round};
use duet_transport::{Client, EncodedCall};
use futures::FutureExt;
use parking_lot::Mutex;

use super::disk::FileSystemDisk;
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
    let meters = (StallMonitor::start_task(), Arc::new(|| 0_u8) as _);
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
