//! The loss of a quorum, and new groups.

use duet_consensus::{Problem, recreate_group};

use crate::fixture::Group;

#[tokio::test]
async fn two_wiped_members_start_no_history_until_the_group_is_recreated() {
    let mut group = Group::launch(3).await;
    let [survivor, first, second] = group.order_members().await;
    let old_term = group.get_status(survivor).term;
    group.wipe(first).await;
    group.wipe(second).await;
    group.start(first).await;
    group.start(second).await;
    let is_quorum_lost =
        |group: &Group| (0..3).all(|index| group.get_status(index).problem == Some(Problem::QuorumLost));
    group.wait_until("the lost quorum", is_quorum_lost).await;
    group.assert_invariant("no primary", |group| group.find_primary().is_none()).await;

    group.stop(first).await;
    recreate_group(&group.options[first]).unwrap();
    let backup = group.back_up(first);
    group.start(first).await;
    group.wait_for_agreement().await;
    assert_eq!(group.count_stores_set_aside(survivor, "superseded"), 0);
    assert!(group.get_status(survivor).term > old_term);

    // An old copy with the request does not recreate the group a second time.
    group.stop(first).await;
    group.restore(first, &backup);
    group.start(first).await;
    group.wait_for_agreement().await;
}

#[tokio::test]
async fn empty_disks_wait_for_a_group_to_be_recreated() {
    let mut group = Group::create(3).await;
    for index in 0..3 {
        group.start(index).await;
    }
    let has_no_group = |group: &Group| (0..3).all(|index| group.get_status(index).problem == Some(Problem::NoGroup));
    group.wait_until("the problem", has_no_group).await;
    group.stop(2).await;
    recreate_group(&group.options[2]).unwrap();
    group.start(2).await;
    group.wait_for_agreement().await;
}

#[tokio::test]
async fn recovery_waits_for_every_address_and_continues_the_newest_log() {
    let mut group = Group::launch(5).await;
    let [newest, lagging, lost @ ..] = group.order_members::<5>().await;
    group.stop(lagging).await;
    // The log is compacted meanwhile.
    group.commit(40).await;
    group.stop(newest).await;
    for index in lost {
        group.wipe(index).await;
    }
    recreate_group(&group.options[lagging]).unwrap();
    for index in lost.into_iter().chain([lagging]) {
        group.start(index).await;
    }
    group.assert_invariant("no primary", |group| group.find_primary().is_none()).await;
    group.start(newest).await;
    group.wait_for_agreement().await;
    assert_eq!(group.count_stores_set_aside(lagging, "superseded"), 1);
}

#[tokio::test]
async fn request_is_dropped_if_the_group_has_a_quorum() {
    let mut group = Group::launch(3).await;
    let [_, follower, _] = group.order_members().await;
    group.stop(follower).await;
    recreate_group(&group.options[follower]).unwrap();
    group.start(follower).await;
    group
        .wait_until("the end of the request", |group| !group.options[follower].directory.join("recreate").exists())
        .await;
    group.wait_for_agreement().await;
    assert!((0..3).all(|index| group.count_stores_set_aside(index, "superseded") == 0));
}

/// The member with the newer group's disk lacks commits of the other two, and cannot know that.
#[tokio::test]
async fn minority_of_a_recreated_group_elects_no_primary_without_a_request() {
    let mut group = Group::launch(3).await;
    for index in 0..3 {
        group.stop(index).await;
    }
    let old_backups = [1, 2].map(|index| (index, group.back_up(index)));
    for index in [1, 2] {
        std::fs::remove_dir_all(&group.options[index].directory).unwrap();
    }
    recreate_group(&group.options[0]).unwrap();
    for index in 0..3 {
        group.start(index).await;
    }
    group.wait_for_agreement().await;
    group.wait_until("the end of the request", |group| !group.options[0].directory.join("recreate").exists()).await;
    group.stop(0).await;
    group.commit(3).await;
    for index in [1, 2] {
        group.stop(index).await;
    }
    let current_backups = [1, 2].map(|index| (index, group.back_up(index)));

    for (index, backup) in &old_backups {
        group.restore(*index, backup);
    }
    for index in 0..3 {
        group.start(index).await;
    }
    group.wait_until("the lost quorum", |group| group.get_status(0).problem == Some(Problem::QuorumLost)).await;
    group.assert_invariant("no primary", |group| group.find_primary().is_none()).await;
    for (index, backup) in &current_backups {
        group.stop(*index).await;
        group.restore(*index, backup);
        group.start(*index).await;
    }
    group.wait_for_agreement().await;
}

#[tokio::test]
async fn member_of_a_superseded_group_joins_the_new_group_when_it_returns() {
    let mut group = Group::launch(3).await;
    group.stop(0).await;
    let backup = group.back_up(0);
    group.start(0).await;
    for index in 0..3 {
        group.wipe(index).await;
    }
    recreate_group(&group.options[2]).unwrap();
    for index in 0..3 {
        group.start(index).await;
    }
    group.committed.clear();
    group.wait_for_agreement().await;
    assert_eq!(group.committed[0].0, 0, "the new group starts from the initial state");
    group.stop(0).await;
    group.restore(0, &backup);
    group.start(0).await;
    group.wait_for_agreement().await;
    assert_eq!(group.count_stores_set_aside(0, "superseded"), 1);
}
