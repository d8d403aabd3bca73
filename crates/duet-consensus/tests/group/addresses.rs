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

/// No peer is at an address in the list of the first member to move, and no peer knows that member's new address.
#[tokio::test(flavor = "multi_thread")]
async fn all_addresses_change_in_one_rolling_restart() {
    let mut group = Group::launch(3).await;
    let result = tokio::time::timeout(Duration::from_secs(45), change_addresses(&mut group, &[0, 1, 2], false)).await;
    assert!(result.is_ok(), "the first moved member has no primary");
}

/// The copies list only each other, so without the stored addresses they would elect a second primary.
#[tokio::test(flavor = "multi_thread")]
async fn copies_of_all_running_members_wait_until_those_stop() {
    let mut group = Group::launch(3).await;
    let mut copies = Vec::new();
    for index in 0..3 {
        copies.push(copy_running_member(&mut group, index).await);
    }
    let addresses: Vec<_> = copies.iter().map(|copy| group.options[*copy].address.clone()).collect();
    for &copy in &copies {
        group.options[copy].addresses.clone_from(&addresses);
        group.start(copy).await;
    }
    let is_waiting = |group: &Group, copy: usize| matches!(group.get_status(copy).problem, Some(Problem::Duplicate(_)));
    group.wait_until("the copies wait", |group| copies.iter().all(|copy| is_waiting(group, *copy))).await;
    for (index, copy) in copies.into_iter().enumerate() {
        group.commit(3).await;
        group.stop(index).await;
        group.wait_until("the copy is ready", |group| group.get_status(copy).is_ready()).await;
    }
    group.wait_for_agreement().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_file_of_addresses_is_written_again() {
    let mut group = Group::launch(3).await;
    let path = group.options[0].directory.join("addresses");
    group.stop(0).await;
    let expected = std::fs::read(&path).unwrap();
    std::fs::write(&path, "damaged").unwrap();
    group.start(0).await;
    group.wait_for_agreement().await;
    assert_eq!(std::fs::read(&path).unwrap(), expected);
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
