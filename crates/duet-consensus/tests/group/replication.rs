//! Commands, failover and compaction on intact disks.

use std::fs;

use duet_consensus::{Error, MAX_COMMAND_BYTES, initialize_group, recreate_group};

use crate::fixture::Group;

#[tokio::test]
async fn single_member_restarts_from_its_snapshot_and_log() {
    let mut group = Group::launch(1).await;
    group.commit(50).await;
    group.restart(0).await;
    group.wait_for_agreement().await;
    assert_eq!(group.get_replica(0).confirm_primary().await, Ok(()));
    let result = group.get_replica(0).propose((0, vec![0; MAX_COMMAND_BYTES])).await;
    assert!(matches!(result, Err(Error::InvalidCommand(_))), "{result:?}");
}

#[tokio::test]
async fn isolated_primary_is_replaced_and_confirms_nothing() {
    let mut group = Group::launch(3).await;
    let [primary, follower, _] = group.order_members().await;
    let result = group.get_replica(follower).propose((0, Vec::new())).await;
    assert!(matches!(result, Err(Error::NotPrimary { .. })), "{result:?}");

    group.isolate(&[primary]);
    let replica = group.get_replica(primary).clone();
    let (proposal, barrier) = tokio::join!(replica.propose((0, Vec::new())), replica.confirm_primary());
    assert!(proposal.is_err() && barrier.is_err(), "{proposal:?}, {barrier:?}");
    assert_eq!(*replica.watch_primary_term().borrow(), None);
    group.commit(3).await;
    group.heal();
    group.wait_for_agreement().await;
    assert!(!replica.read(|history| history.values.contains(&0)));
}

#[tokio::test]
async fn isolated_follower_does_not_raise_its_term() {
    let mut group = Group::launch(3).await;
    let [_, follower, _] = group.order_members().await;
    group.isolate(&[follower]);
    let term = group.get_status(follower).term;
    group.assert_invariant("an unchanged term", |group| group.get_status(follower).term == term).await;
    group.heal();
    group.wait_for_agreement().await;
}

/// The only quorum needs the vote of a member that still hears the old primary.
#[tokio::test]
async fn primary_without_a_quorum_releases_its_last_follower() {
    let mut group = Group::launch(5).await;
    let [primary, follower, stopped, ..] = group.order_members::<5>().await;
    group.stop(stopped).await;
    group.block_links(|source, destination| {
        [source, destination].contains(&primary) && ![source, destination].contains(&follower)
    });
    group.commit(3).await;
    group.heal();
    group.wait_for_agreement().await;
}

#[tokio::test]
async fn disk_use_stays_bounded() {
    const COMMAND_BYTES: usize = 100_000;
    const COMMAND_COUNT: usize = 400;
    let mut group = Group::launch(1).await;
    for _ in 0..COMMAND_COUNT {
        group.commit_with_padding(vec![1; COMMAND_BYTES]).await;
        // Compaction is asynchronous, so the test lets it keep up.
        let snapshot_path = group.options[0].directory.join("store/snapshot.tmp");
        group.wait_until("the snapshot", |_| !snapshot_path.exists()).await;
    }
    let log_bytes = fs::metadata(group.options[0].directory.join("store/log.redb")).unwrap().len() as usize;
    assert!(log_bytes < COMMAND_COUNT * COMMAND_BYTES / 2, "the log has {log_bytes} bytes");
}

#[tokio::test]
async fn misconfiguration_is_an_error_that_names_the_cause() {
    let mut group = Group::create(3).await;
    let assert_error = |result: anyhow::Result<()>, expected: &str| {
        let message = format!("{:#}", result.unwrap_err());
        assert!(message.contains(expected), "{message}");
    };
    initialize_group(&group.options[0]).unwrap();
    assert_error(initialize_group(&group.options[0]), "already initialized");
    group.start(0).await;
    assert_error(recreate_group(&group.options[0]), "a running coordinator is using it");
    group.stop(0).await;

    group.options[0].addresses.reverse();
    assert_error(group.try_start(0).await, "index 0 of 3, but the configuration says index 2 of 3");
    group.options[0].address = "127.0.0.1:1".to_owned();
    assert_error(group.try_start(0).await, "is not one of");
}

#[tokio::test(flavor = "multi_thread")]
async fn primary_transfers_its_leadership_and_loses_no_command() {
    let mut group = Group::launch(3).await;
    for is_named in [true, false, true] {
        let [primary, successor, _] = group.order_members().await;
        let (replica, term) = (group.get_replica(primary), group.get_status(primary).term);
        assert!(replica.transfer_leadership(Some("unknown:1")).await.is_err());
        let address = is_named.then(|| group.options[primary].addresses[successor].as_str());
        replica.transfer_leadership(address).await.unwrap();
        assert_ne!(*replica.watch_primary_term().borrow(), Some(term));
        let [actual, ..] = group.order_members::<3>().await;
        assert!(actual != primary && (actual == successor || !is_named), "{primary} was succeeded by {actual}");
        group.wait_for_agreement().await;
    }
}
