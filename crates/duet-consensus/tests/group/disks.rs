//! Restarts on intact, old, empty and corrupt disks.

use std::{fs, time::UNIX_EPOCH};

use duet_consensus::{Problem, ReplicaRole, initialize_group};

use crate::fixture::Group;

#[tokio::test]
async fn a_group_restarts_with_one_broken_link() {
    let mut group = Group::launch(3).await;
    group.commit(3).await;
    for index in 0..3 {
        group.stop(index).await;
    }
    group.block_links(|source, destination| ![source, destination].contains(&1));
    for index in 0..3 {
        group.start(index).await;
    }
    group.commit(3).await;
    group.heal();
    group.wait_for_agreement().await;
}

#[tokio::test]
async fn member_that_was_not_initialized_joins() {
    let mut group = Group::create(3).await;
    for index in 0..3 {
        if index < 2 {
            initialize_group(&group.options[index]).unwrap();
        }
        group.start(index).await;
    }
    group.wait_for_agreement().await;
}

#[tokio::test]
async fn wiped_member_gets_a_new_id_and_an_old_copy_can_replace_it_again() {
    let mut group = Group::launch(3).await;
    let [_, follower, _] = group.order_members().await;
    let old_id = group.get_status(follower).node_id;
    group.stop(follower).await;
    let backup = group.back_up(follower);
    group.start(follower).await;
    // The log is compacted, and the snapshot has several chunks.
    group.commit_with_padding((0..9_000_000).map(|index| (index % 251) as u8).collect()).await;
    for _ in 0..4 {
        group.commit_with_padding(vec![7; 9_100_000]).await;
    }

    group.wipe(follower).await;
    group.start(follower).await;
    group.wait_for_agreement().await;
    assert_ne!(group.get_status(follower).node_id, old_id);

    group.stop(follower).await;
    group.restore(follower, &backup);
    group.start(follower).await;
    group.wait_for_agreement().await;
    assert_eq!(group.get_status(follower).node_id, old_id);
}

/// Commands are on the primary and one follower only. That follower forgets them, and the primary stops.
#[tokio::test]
async fn restored_member_and_lagging_member_do_not_form_a_quorum() {
    let mut group = Group::launch(3).await;
    let [primary, restored, lagging] = group.order_members().await;
    group.stop(restored).await;
    let backup = group.back_up(restored);
    group.start(restored).await;
    group.wait_for_agreement().await;
    group.isolate(&[lagging]);
    group.commit(3).await;
    group.stop(primary).await;
    group.stop(restored).await;
    group.restore(restored, &backup);
    group.heal();
    group.start(restored).await;
    group.assert_invariant("no primary", |group| group.find_primary().is_none()).await;
    assert_eq!(group.get_status(restored).role, ReplicaRole::Restarting);
    let primary_address = group.options[restored].addresses[primary].clone();
    let expected = Some(Problem::Unreachable(vec![primary_address]));
    group.wait_until("the problem", |group| group.get_status(restored).problem == expected).await;

    // The restored member hears of the newer log, whose holder stops before it can be elected.
    group.start(primary).await;
    group.wait_until("the restart rule", |group| group.get_status(restored).role != ReplicaRole::Restarting).await;
    group.stop(primary).await;
    let (index, value) = *group.committed.last().unwrap();
    let has_commands = |group: &Group, member| group.get_replica(member).read(|h| h.values.get(index) == Some(&value));
    let is_safe = |group: &Group| group.find_primary().is_none_or(|member| has_commands(group, member));
    group.assert_invariant("no primary without the commands", is_safe).await;
    group.start(primary).await;
    group.wait_for_agreement().await;
}

#[tokio::test]
async fn whole_group_restarts_with_one_disk_wiped() {
    let mut group = Group::launch(3).await;
    let [primary, first, second] = group.order_members().await;
    group.stop(first).await;
    group.commit(3).await;
    group.wipe(primary).await;
    group.start(primary).await;
    group.stop(second).await;
    group.start(first).await;
    group.start(second).await;
    group.wait_for_agreement().await;
}

#[tokio::test]
async fn later_copy_of_a_restored_group_is_set_aside() {
    let mut group = Group::launch(3).await;
    let mut backups = Vec::new();
    for index in 0..3 {
        group.stop(index).await;
        backups.push(group.back_up(index));
    }
    let committed_count = group.committed.len();
    for index in 0..3 {
        group.start(index).await;
    }
    group.commit(5).await;
    group.wait_for_agreement().await;
    let later_term = group.get_status(0).term;
    for index in 0..3 {
        group.stop(index).await;
    }
    let later_backup = group.back_up(0);

    group.wait_until("a later time", |_| UNIX_EPOCH.elapsed().unwrap().as_secs() > later_term).await;
    group.committed.truncate(committed_count);
    for (index, backup) in backups.iter().enumerate() {
        group.restore(index, backup);
        group.start(index).await;
    }
    group.wait_for_agreement().await;
    group.stop(0).await;
    group.restore(0, &later_backup);
    group.start(0).await;
    group.wait_for_agreement().await;
    assert_eq!(group.count_stores_set_aside(0, "superseded"), 1);
}

#[tokio::test]
async fn four_of_five_restart_without_the_former_primary() {
    let mut group = Group::launch(5).await;
    let members: [usize; 5] = group.order_members().await;
    for index in members {
        group.stop(index).await;
    }
    for &index in &members[1..] {
        group.start(index).await;
    }
    group.wait_for_agreement().await;
}

#[tokio::test]
async fn corrupt_store_is_set_aside() {
    let mut group = Group::launch(3).await;
    let [_, follower, _] = group.order_members().await;
    let store = group.options[follower].directory.join("store");
    for (round, file_name) in ["log.redb", "snapshot"].into_iter().enumerate() {
        group.commit(40).await;
        group.wait_until("a snapshot", |_| store.join("snapshot").exists()).await;
        group.stop(follower).await;
        let mut bytes = fs::read(store.join(file_name)).unwrap();
        bytes.iter_mut().step_by(50).for_each(|byte| *byte ^= 1);
        fs::write(store.join(file_name), bytes).unwrap();
        group.start(follower).await;
        assert_eq!(group.count_stores_set_aside(follower, "corrupt"), round + 1);
        group.wait_for_agreement().await;
    }
}

#[tokio::test]
async fn snapshot_damaged_at_run_time_is_rebuilt_for_a_new_member() {
    let mut group = Group::launch(3).await;
    let [primary, follower, _] = group.order_members().await;
    let path = group.options[primary].directory.join("store/snapshot");
    // The log is purged up to the previous snapshot, so a new member needs a snapshot once there have been several.
    for _ in 0..3 {
        let _ = fs::remove_file(&path);
        while !path.exists() {
            group.commit(1).await;
        }
    }
    fs::write(&path, "damaged").unwrap();
    group.wipe(follower).await;
    group.start(follower).await;
    group.wait_for_agreement().await;
    assert_ne!(fs::read(&path).unwrap(), b"damaged");
}

#[tokio::test]
async fn failed_write_stops_the_replica_and_loses_nothing() {
    let mut group = Group::launch(1).await;
    let obstacle = group.options[0].directory.join("store/snapshot.tmp");
    fs::create_dir(&obstacle).unwrap();
    let replica = group.get_replica(0).clone();
    while let Ok(index) = replica.propose((0, Vec::new())).await {
        group.committed.push((index, 0));
    }
    let failure = replica.wait_for_failure().await.to_string();
    assert!(failure.contains("Is a directory"), "{failure}");
    assert_eq!(replica.get_status().role, ReplicaRole::Stopped);

    fs::remove_dir(&obstacle).unwrap();
    group.start(0).await;
    group.wait_for_agreement().await;
}
