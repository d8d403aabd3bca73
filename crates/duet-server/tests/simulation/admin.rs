//! One operator's administrator, who watches the status and keeps the settings as the active faults require.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use duet_protocol::{Party, SealingKeyId};
use duet_server::{Admin, Change};
use parking_lot::Mutex;

use crate::checkers::SharedCheckers;
use crate::topology::Topology;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct RequiredSettings {
    pub is_paused: bool,
    pub draining_addresses: BTreeSet<String>,
    /// A key to rotate to, once.
    pub sealing_key_id: Option<SealingKeyId>,
}

pub async fn run_admin(
    party: Party,
    topology: Arc<Topology>,
    client: duet_transport::Client,
    settings: Arc<Mutex<RequiredSettings>>,
    checkers: SharedCheckers,
) {
    let admin = Admin::new(client, topology.deployment.clone(), party);
    let mut latest_version = None;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        if let Ok(head) = admin.get_head().await {
            let version = head.map(|head| head.verify(&topology.deployment).unwrap().version);
            assert!(version >= latest_version, "P2: the {party:?} went back from {latest_version:?} to {version:?}");
            latest_version = version;
        }
        let Ok(status) = admin.get_ledger_status().await else { continue };
        let change = {
            let mut settings = settings.lock();
            let draining_addresses = BTreeSet::from_iter(status.draining_addresses.iter().cloned());
            let address = draining_addresses.symmetric_difference(&settings.draining_addresses).next().cloned();
            (status.is_paused != settings.is_paused)
                .then_some(Change::SetPaused(settings.is_paused))
                .or(address.map(|address| Change::SetDraining {
                    is_draining: !draining_addresses.contains(&address),
                    address,
                }))
                .or_else(|| settings.sealing_key_id.take().map(Change::RotateSealingKey))
        };
        checkers.lock().observe_status(party, status);
        // A change that fails is made again after the next status.
        if let Some(change) = change {
            _ = admin.configure(change).await;
        }
    }
}
