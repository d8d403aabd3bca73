//! Starts a worker on the caller's runtime, disk and network.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{KeyRates, WorkerInfo};
use duet_protocol::{Deployment, Party};
use duet_transport::Client;

pub use super::Worker;
use super::compute::Compute;
pub use super::ledger_record::LEDGER_RECORD_FILE;
pub use super::model_record::MODEL_RECORD_FILE;
pub use super::record_pages::RECORD_PAGE_PREFIX;
pub use super::release_log::RELEASE_FILE_PREFIX;
pub use super::storage::delta::find_delta_base;
pub use super::storage::disk::Disk;
pub use super::storage::store::{format_name as format_blob_name, parse_name as parse_blob_name};
use super::{Identity, MemoryFaults, Shared};
use crate::Monitor;
use crate::stall::StallMonitor;

impl Worker {
    /// Starts a worker whose jobs run on the caller's thread, each between two delays from `get_job_delay`.
    pub fn start_embedded(
        (party, deployment): (Party, Deployment),
        info: WorkerInfo,
        (shares_damaged_copies, memory_bytes): (bool, Option<u64>),
        client: Client,
        disk: Box<dyn Disk>,
        faults: Arc<MemoryFaults>,
        get_job_delay: fn() -> Duration,
    ) -> Result<(Self, Monitor)> {
        let identity = Identity { shares_damaged_copies, memory_bytes, ..Identity::new(party, info, deployment) };
        let compute = Compute::create_inline(get_job_delay);
        // Work takes no processor time here. A fixed, arbitrary utilization under a steady load keeps the roles changing.
        let utilization_percent = rand::random_range(0..=100_u8);
        let key_rates = KeyRates { fetch_keys_per_second: 1, update_keys_per_second: 1 };
        let meters = (StallMonitor::start_task(), Arc::new(move |_| (utilization_percent, key_rates)) as _);
        let shared = Shared { faults, ..Shared::new(identity, client, compute, meters, Monitor::default()) };
        Ok((Self::start(&shared, shared.open_store(disk, None)?), shared.monitor.clone()))
    }
}
