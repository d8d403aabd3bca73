//! Members whose addresses change, and two processes for one member.

use std::time::Duration;

use duet_consensus::{Problem, ReplicaRole};

use crate::fixture::Group;

#[tokio::test(flavor = "multi_thread")]
async fn members_restart_with_the_future_address_of_another() {
    let mut group = Group::launch(3).await;
    let [second, first, moved] = group.order_members().await;
    let future_socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for index in [first, second] {
        group.wait_until("the first member is ready", |group| group.get_status(first).is_ready()).await;
        group.options[index].addresses[moved] = future_socket.local_addr().unwrap().to_string();
        group.restart(index).await;
    }
    tokio::time::sleep(Duration::from_secs(15)).await;
    assert!(group.get_status(second).is_ready(), "the restarted member has no primary");
}

#[tokio::test(flavor = "multi_thread")]
async fn addresses_change_in_a_rolling_restart_of_any_order() {
    let cases: [(usize, &[usize]); 7] =
        [(3, &[0]), (3, &[1]), (3, &[2]), (3, &[0, 1]), (3, &[1, 2]), (5, &[0, 4]), (5, &[0, 1, 2, 3])];
    for has_empty_disk in [false, true] {
        let runs = cases.map(|(member_count, moved_indices)| async move {
            change_addresses(&mut Group::launch(member_count).await, moved_indices, has_empty_disk).await;
        });
        futures::future::join_all(runs).await;
    }
}

/// A restore drill on the same network. The copies list only each other.
#[tokio::test(flavor = "multi_thread")]
async fn copies_with_their_own_list_do_not_replace_a_stopped_member() {
    let mut group = Group::launch(3).await;
    let copies = copy_all_members(&mut group).await;
    group.stop(0).await;
    for copy in copies {
        group.start(copy).await;
    }
    wait_until_ready(&group, &copies[..1]).await;
    group.start(0).await;
    assert_groups_are_separate(&group, [0, 1, 2], copies).await;
    wait_until_ready(&group, &[0, 1, 2]).await;
}

/// The old processes have the newer claims, and the restored disk has last run with their addresses.
#[tokio::test(flavor = "multi_thread")]
async fn restart_after_a_move_does_not_let_old_processes_replace_members() {
    let mut group = Group::launch(3).await;
    let moved = copy_all_members(&mut group).await;
    let backup = group.back_up(moved[0]);
    for index in 0..3 {
        group.stop(index).await;
    }
    for members in [moved, [0, 1, 2]] {
        for index in members {
            group.start(index).await;
        }
        wait_until_ready(&group, &members).await;
    }
    group.stop(moved[0]).await;
    group.restore(moved[0], &backup);
    group.start(moved[0]).await;
    assert_groups_are_separate(&group, [0, 1, 2], moved).await;
    wait_until_ready(&group, &moved).await;
}

/// Two members move twice. The one that keeps its address is the first to get the third list.
#[tokio::test(flavor = "multi_thread")]
async fn interrupted_change_continues_with_a_third_list() {
    let mut group = Group::launch(3).await;
    let (second, third) = (copy_all_members(&mut group).await, copy_all_members(&mut group).await);
    let steps = [
        (second, 0, second[0]),
        (second, 1, second[1]),
        (third, 2, 2),
        (third, second[0], third[0]),
        (third, second[1], third[1]),
    ];
    for (list, index, successor) in steps {
        group.stop(index).await;
        let addresses = [list[0], list[1], 2].map(|index| group.options[index].address.clone());
        group.options[successor].addresses = addresses.into();
        group.start(successor).await;
        wait_until_ready(&group, &[successor]).await;
        group.commit(3).await;
    }
    group.wait_for_agreement().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_change_survives_restarts_and_is_reverted() {
    let mut group = Group::launch(3).await;
    group.stop(0).await;
    let moved = group.copy_to_new_address(0).await;
    group.start(moved).await;
    group.wait_for_agreement().await;
    for indices in [&[1][..], &[1, 2], &[moved, 1, 2]] {
        for &index in indices {
            group.stop(index).await;
        }
        for &index in indices {
            group.start(index).await;
        }
        group.wait_for_agreement().await;
    }
    group.stop(moved).await;
    group.start(0).await;
    group.wait_for_agreement().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_of_a_running_member_waits_until_that_stops() {
    let mut group = Group::launch(3).await;
    let copy = copy_running_member(&mut group, 0).await;
    group.start(copy).await;
    let expected = Some(Problem::Duplicate(group.options[0].address.clone()));
    group.wait_until("the copy names the original", |group| group.get_status(copy).problem == expected).await;
    group.commit(3).await;
    group.assert_invariant("the copy waits", |group| group.get_status(copy).role == ReplicaRole::Restarting).await;
    group.stop(0).await;
    group.wait_for_agreement().await;
}

/// The copy does not reach the original, which is the primary and still reaches both followers.
#[tokio::test(flavor = "multi_thread")]
async fn replaced_primary_commits_nothing_and_stops() {
    let mut group = Group::launch(3).await;
    let copy = copy_running_member(&mut group, 0).await;
    while let [primary @ (1..), _, _] = group.order_members().await {
        let _ = group.get_replica(primary).transfer_leadership(Some(&group.options[0].address)).await;
        group.wait_for_agreement().await;
    }
    group.block_links(|_, destination| destination == 0);
    group.start(copy).await;
    group.wait_until("the copy takes part", |group| group.get_status(copy).role != ReplicaRole::Restarting).await;
    assert!(group.get_replica(0).propose((0, Vec::new())).await.is_err());
    let failure = group.get_replica(0).wait_for_failure().await.to_string();
    assert!(failure.contains(&format!("{} has replaced it", group.options[copy].address)), "{failure}");
    group.commit(3).await;
    group.wait_until("the copy is ready", |group| group.get_status(copy).is_ready()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_copy_at_a_new_address_and_lagging_member_do_not_form_a_quorum() {
    let mut group = Group::launch(3).await;
    let copy = copy_running_member(&mut group, 0).await;
    group.isolate(&[1, copy]);
    group.commit(3).await;
    group.stop(0).await;
    group.stop(2).await;
    group.wait_until("there is no primary", |group| group.find_primary().is_none()).await;
    group.start(copy).await;
    let is_copy_known =
        |group: &Group| group.get_status(1).members.iter().any(|member| member.address == group.options[copy].address);
    group.wait_until("the lagging member knows the copy", is_copy_known).await;
    group.assert_invariant("no primary", |group| group.find_primary().is_none()).await;
    group.heal();
    group.start(2).await;
    group.wait_for_agreement().await;
}

/// Gives the members at `moved_indices` new addresses, and restarts each member with the new list once the last is ready.
pub async fn change_addresses(group: &mut Group, moved_indices: &[usize], has_empty_disk: bool) {
    let mut successors: Vec<_> = (0..group.options.len()).collect();
    for &index in moved_indices {
        successors[index] = copy_running_member(group, index).await;
        if has_empty_disk {
            std::fs::remove_dir_all(&group.options[successors[index]].directory).unwrap();
        }
    }
    let addresses: Vec<_> = successors.iter().map(|index| group.options[*index].address.clone()).collect();
    for (index, successor) in successors.into_iter().enumerate() {
        group.stop(index).await;
        group.options[successor].addresses.clone_from(&addresses);
        group.start(successor).await;
        group.wait_until("the restarted member is ready", |group| group.get_status(successor).is_ready()).await;
        group.commit(3).await;
    }
    group.wait_for_agreement().await;
}

async fn copy_running_member(group: &mut Group, index: usize) -> usize {
    group.stop(index).await;
    let copy = group.copy_to_new_address(index).await;
    group.start(index).await;
    group.wait_for_agreement().await;
    copy
}

/// Returns stopped copies of the 3 running members, whose lists hold only the copies' addresses.
async fn copy_all_members(group: &mut Group) -> [usize; 3] {
    let mut copies = [0; 3];
    for (index, copy) in copies.iter_mut().enumerate() {
        *copy = copy_running_member(group, index).await;
    }
    let addresses = copies.map(|copy| group.options[copy].address.clone());
    for copy in copies {
        group.options[copy].addresses = addresses.to_vec();
    }
    copies
}

async fn wait_until_ready(group: &Group, indices: &[usize]) {
    let are_ready = |group: &Group| indices.iter().all(|index| group.get_status(*index).is_ready());
    group.wait_until("the members are ready", are_ready).await;
}

async fn assert_groups_are_separate(group: &Group, first: [usize; 3], second: [usize; 3]) {
    let uses_own_list = |index: usize| {
        group.get_status(index).members.iter().all(|member| group.options[index].addresses.contains(&member.address))
    };
    let are_separate = |_: &Group| first.into_iter().chain(second).all(uses_own_list);
    group.assert_invariant("no member at an address of the other group", are_separate).await;
}
