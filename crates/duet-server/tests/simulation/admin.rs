//! One operator's administrator, who watches the status, keeps the settings as the active faults require, and approves
//! the planned changes.

pub mod catalog;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use duet_control::ChangeStatus;
use duet_protocol::{MutableParameters, Party, SealingKeyId};
use duet_server::{Admin, Approval, Change, CosignedChange};
use parking_lot::Mutex;

use crate::changes::ChangeKind;
use crate::checkers::SharedCheckers;
use crate::system::get_time;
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
    if party == Party::Leader && !topology.catalog_updates.is_empty() {
        let (admin, topology) = (admin.clone(), topology.clone());
        tokio::spawn(async move { catalog::run_catalog_updates(&admin, &topology.catalog_updates).await });
    }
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
        let changes = status.changes.clone();
        checkers.lock().observe_status(party, status);
        // A change that fails is made again after the next status.
        if let Some(change) = change {
            _ = admin.configure(change).await;
        }
        _ = advance_changes(&admin, party, &topology, &changes).await;
    }
}

/// Takes this administrator's next step towards the next planned change.
async fn advance_changes(
    admin: &Admin,
    party: Party,
    topology: &Topology,
    status: &ChangeStatus,
) -> anyhow::Result<()> {
    let sequence_number = status.agreed_count;
    let planned = topology.changes.get(sequence_number as usize).filter(|_| status.scheduled_change.is_none());
    let Some(planned) = planned else { return Ok(()) };
    let create_approval = |parameters| Approval { sequence_number, change: CosignedChange::SetParameters(parameters) };
    let unilateral = create_approval(MutableParameters { max_round_size: 50 + party as u32, ..status.parameters });
    let has_unilateral = status.own_approval.as_ref().is_some_and(|own| own.hash == unilateral.compute_hash());
    let is_due = get_time() >= planned.approval_times[party as usize];
    match &planned.kind {
        _ if !is_due && planned.is_disputed && !has_unilateral => admin.approve_change(unilateral).await,
        _ if is_due && has_unilateral => admin.withdraw_approval().await,
        _ if !is_due || !status.lacks_approval(sequence_number) => Ok(()),
        ChangeKind::SetParameters(parameters) => admin.approve_change(create_approval(*parameters)).await,
        ChangeKind::Restore(rows) => {
            let parameters = topology.deployment.get_parameters().apply_changes(Some(status.parameters));
            let admin = admin.with_geometry(parameters.get_geometry())?;
            admin.approve_restore(sequence_number, &admin.prepare_restore(|index| rows.get(&index).copied())?).await
        }
    }
}
