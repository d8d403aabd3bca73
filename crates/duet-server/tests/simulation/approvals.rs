//! An approval and its withdrawal under random crashes, restarts and partitions of the coordinators.

use std::time::Duration;

use duet_protocol::Party;
use duet_server::{Admin, Approval, CosignedChange};
use duet_transport::Role;

use crate::publication::set_down;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::{choose, draw_duration};
use crate::worker_states::run_command;

const TRIAL_COUNT: usize = 12;

async fn approve_change(admin: Admin) -> anyhow::Result<()> {
    let change = CosignedChange::SetParameters(admin.get_synchronized_status().await?.changes.parameters);
    admin.approve_change(Approval { sequence_number: 0, change }).await
}

/// Waits for a synchronized primary of the leader, and returns whether it has an approval.
fn has_approval(scenario: &mut Scenario) -> bool {
    let get_status = |admin: Admin| async move { admin.get_synchronized_status().await };
    let status = (0..10).find_map(|_| run_command(scenario, get_status).ok());
    status.expect("the leader has no synchronized primary").changes.own_approval.is_some()
}

#[test]
fn an_approval_outlasts_the_crash_of_any_one_coordinator_at_a_time() {
    assert_within_limit("lost approvals", 0, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options { phone_count: 0, ..Options::default() });
        scenario.run_for(10);
        run_command(&mut scenario, approve_change).unwrap();
        let coordinators = scenario.world.topology.list_nodes(Party::Leader, Role::Coordinator);
        let is_lost = |_: &usize| {
            scenario.run_for(5);
            let primary = scenario.world.find_primary(Party::Leader).unwrap();
            let nodes = Vec::from_iter(has_trigger.then(|| choose(&[primary, choose(&coordinators)])));
            set_down(&mut scenario, &nodes, true);
            scenario.run_until(get_time() + draw_duration(0..5000));
            set_down(&mut scenario, &nodes, false);
            !has_approval(&mut scenario)
        };
        (0..TRIAL_COUNT).filter(is_lost).count() as u64
    });
}

/// One coordinator, which may be the primary, is cut off during the withdrawal. Any of the others then restart.
#[test]
fn no_coordinator_revives_a_withdrawn_approval() {
    assert_within_limit("revived approvals", 0, |directory, has_trigger| {
        let mut scenario = Scenario::start(directory, Options { phone_count: 0, ..Options::default() });
        let coordinators = scenario.world.topology.list_nodes(Party::Leader, Role::Coordinator);
        let is_revived = |_: &usize| {
            scenario.run_for(10);
            run_command(&mut scenario, approve_change).unwrap();
            scenario.run_until(get_time() + draw_duration(0..500));
            let isolated = choose(&coordinators);
            let mut others = Vec::from_iter(coordinators.iter().copied().filter(|id| *id != isolated && has_trigger));
            scenario.cut_links(&[isolated], &others);
            let withdraw = |admin: Admin| async move { admin.withdraw_approval().await };
            assert!((0..10).any(|_| run_command(&mut scenario, withdraw).is_ok()), "no withdrawal succeeds");
            others.retain(|_| rand::random_bool(0.75));
            set_down(&mut scenario, &others, true);
            scenario.world.network.links.cuts.clear();
            scenario.run_until(get_time() + Duration::from_millis(choose(&[0, 100, 3000])));
            set_down(&mut scenario, &others, false);
            has_approval(&mut scenario)
        };
        (0..TRIAL_COUNT).filter(is_revived).count() as u64
    });
}
