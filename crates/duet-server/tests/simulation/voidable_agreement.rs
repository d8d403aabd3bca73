//! The helper has signed a block that lowers the retention, and the leader does not get that signature.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use duet_control::ChangeStatus;
use duet_ledger::RetentionPolicy;
use duet_protocol::{MutableParameters, ParameterOptions, Parameters, Party};
use duet_server::api::Cosign;
use duet_transport::{Method, Role, RpcError};
use futures::FutureExt;

use crate::changes::{ChangeKind, PlannedChange};
use crate::endpoint::Message;
use crate::publication::set_down;
use crate::scenario::{Options, Scenario, assert_within_limit, start_servers};

/// The approval time in seconds and `retained_models` of each change.
const CHANGES: [(u64, u64); 2] = [(0, 20), (30, 2)];

/// In the control the helper's coordinators do not restart.
#[test]
fn the_helper_deletes_versions_only_after_the_leader_has_committed_a_lower_retention() {
    assert_within_limit("versions that were deleted early", 0, |directory, has_restart| {
        let (mut scenario, is_signature_lost) = start_scenario(directory);
        let versions = list_helper_versions(&scenario);
        assert!(versions.len() >= 5, "the helper stores only {versions:?}");
        run_past_signature(&mut scenario, has_restart);
        let deleted_count = versions.difference(&list_helper_versions(&scenario)).count();
        is_signature_lost.store(false, Ordering::Relaxed);
        scenario.run_for(20);
        assert!(list_helper_versions(&scenario).intersection(&versions).count() <= 2, "the retention has no effect");
        deleted_count as u64
    });
}

/// In the control the helper's coordinators do not restart.
#[test]
fn the_helper_shows_a_change_as_agreed_only_after_the_leader_has_committed_it() {
    assert_within_limit("changes that were shown early", 0, |directory, has_restart| {
        let (mut scenario, is_signature_lost) = start_scenario(directory);
        let before = get_helper_changes(&scenario);
        run_past_signature(&mut scenario, has_restart);
        let during = get_helper_changes(&scenario);
        assert_eq!((during.parameters, during.retention), (before.parameters, before.retention));
        assert!(during.is_proposed && during.own_approval.is_some() && during.scheduled_change.is_none());
        is_signature_lost.store(false, Ordering::Relaxed);
        scenario.run_for(20);
        assert_eq!(get_helper_changes(&scenario).agreed_count, before.agreed_count + 1);
        during.agreed_count - before.agreed_count
    });
}

/// Runs until just before the second change, whose signature is lost for as long as the returned flag is set.
fn start_scenario(directory: &Path) -> (Scenario, Arc<AtomicBool>) {
    let mut scenario = Scenario::start(directory, Options { plan_changes, ..Options::default() });
    let is_signature_lost = Arc::new(AtomicBool::new(true));
    let carrier_flag = is_signature_lost.clone();
    start_servers(&mut scenario.world, Role::Coordinator, move |endpoint, call| {
        let is_dropped = carrier_flag.load(Ordering::Relaxed)
            && call.method_name == Cosign::NAME
            && (borsh::from_slice::<Cosign>(&call.request).unwrap().proposal.body.agreement)
                .is_some_and(|agreement| agreement.approval.sequence_number == 1);
        let filter_response =
            move |response| if is_dropped { Err(RpcError::NoAnswer("timed out".into())) } else { response };
        endpoint.send(Message::Rpc(call)).map(filter_response).boxed()
    });
    scenario.run_for(CHANGES[1].0 - 1);
    (scenario, is_signature_lost)
}

fn run_past_signature(scenario: &mut Scenario, has_restart: bool) {
    scenario.run_for(5);
    let [leaders, helpers] = [Party::Leader, Party::Helper].map(|party| {
        let ids = scenario.world.topology.list_nodes(party, Role::Coordinator);
        let change_count =
            scenario.world.nodes[&ids[0]].get_coordinator().unwrap().read_chain(|chain| chain.get_change_count());
        assert_eq!(change_count, 1 + u64::from(party == Party::Helper));
        ids
    });
    if has_restart {
        scenario.cut_links(&leaders, &helpers);
        [true, false].into_iter().for_each(|is_down| set_down(scenario, &helpers, is_down));
    }
    scenario.run_for(15);
    scenario.world.network.links.cuts.clear();
}

fn plan_changes(parameters: &Parameters) -> Vec<PlannedChange> {
    let plan_change = |(seconds, model_count)| {
        let options = ParameterOptions::from(RetentionPolicy::from_counts(model_count, 100)).merge(parameters.options);
        PlannedChange {
            kind: ChangeKind::SetParameters(MutableParameters { options, ..parameters.into() }),
            approval_times: [Duration::from_secs(seconds); 2],
            is_disputed: false,
        }
    };
    CHANGES.map(plan_change).into()
}

/// Returns the versions of which a worker of the helper stores a shard.
fn list_helper_versions(scenario: &Scenario) -> BTreeSet<String> {
    let list_files = |id| Vec::from_iter(scenario.world.nodes[&id].files.lock().contents.keys().cloned());
    let names = scenario.list_workers(Party::Helper).into_iter().flat_map(list_files);
    names.filter_map(|name| Some(name.strip_prefix("shard-")?.split_once('-')?.0.to_owned())).collect()
}

fn get_helper_changes(scenario: &Scenario) -> ChangeStatus {
    scenario.world.checkers.lock().statuses[Party::Helper as usize].as_ref().unwrap().changes.clone()
}
