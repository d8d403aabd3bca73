//! A retry that arrives after `max_staleness` rounds still learns the truth about its upload.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use duet_client::{ErrorCode, Outcome};
use duet_local::{Node, NodeRole};
use duet_protocol::Round;

use crate::support::{TestCluster, Upload};

#[tokio::test(flavor = "multi_thread")]
async fn a_late_retry_gets_its_original_round_or_is_rejected() {
    let cluster = TestCluster::start(2, |options| {
        options.parameters.max_staleness = 2;
        options.parameters.options = duet_ledger::RetentionPolicy::from_counts(2, 6).into();
    })
    .await;
    let create_upload = async || cluster.create_upload(&cluster.create_device(), 0).await;
    let (in_round_0, in_round_1, unsent) = (create_upload().await, create_upload().await, create_upload().await);
    let get_failure = async |upload: &Upload| {
        let error = cluster.send_request(&upload.token, &upload.request).await.unwrap_err();
        (error.get_code().unwrap(), error.get_outcome())
    };
    for (round, upload) in [(0, &in_round_0), (1, &in_round_1)] {
        assert_eq!(cluster.send_upload(upload).await, Round(round));
        cluster.complete_round(round, &[upload]).await;
    }

    // The ledger remembers the lists of the last 2 rounds. Earlier ones are only on the workers' disks.
    for open_round in 2..=6 {
        if open_round == 5 {
            cluster.nodes.stop_all().unwrap();
            cluster.nodes.start_all().unwrap();
            cluster.nodes.wait_until_ready().await.unwrap();
        }
        for (round, upload) in [(0, &in_round_0), (1, &in_round_1)] {
            let ack = cluster.send_request(&upload.token, &upload.request).await.unwrap();
            assert_eq!((ack.get_round(), ack.get_ack().record.is_some()), (Round(round), round + 2 < open_round));
        }
        assert_eq!(get_failure(&unsent).await, (ErrorCode::Expired, Outcome::Rejected));
        cluster.complete_round(open_round, &[]).await;
    }

    // Once a list is past its retention, nobody can tell, and the answer must not claim to.
    cluster.complete_round(7, &[]).await;
    for upload in [&in_round_0, &unsent] {
        assert_eq!(get_failure(upload).await, (ErrorCode::ListsDeleted, Outcome::Unknown));
    }
}

/// Returns a stopped cluster that has the list of round 0 only on its workers, with the uploads of rounds 0 and 1.
async fn archive_first_list(worker_count: usize) -> (TestCluster, [Upload; 2]) {
    let cluster = TestCluster::start(2, |options| {
        (options.parameters.max_staleness, options.workers_per_operator) = (2, worker_count)
    })
    .await;
    let create_upload = async || cluster.create_upload(&cluster.create_device(), 0).await;
    let (in_round_0, in_round_1) = (create_upload().await, create_upload().await);
    for (round, upload) in [(0, &in_round_0), (1, &in_round_1)] {
        assert_eq!(cluster.send_upload(upload).await, Round(round));
        cluster.complete_round(round, &[upload]).await;
    }
    for round in 2..=4 {
        cluster.complete_round(round, &[]).await;
    }
    cluster.nodes.stop_all().unwrap();
    (cluster, [in_round_0, in_round_1])
}

fn list_workers(cluster: &TestCluster) -> impl Iterator<Item = &Node> {
    cluster.nodes.list_nodes().iter().filter(|node| node.id.role == NodeRole::Worker)
}

/// Returns the path of the list of round 0 on `worker`.
fn find_first_list(worker: &Node) -> Option<PathBuf> {
    let list_entries = |path| fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut paths = list_entries(worker.data_directory.clone()).flat_map(list_entries);
    paths.find(|path| path.file_name().unwrap().to_string_lossy().starts_with("list-0-"))
}

/// Returns a cluster that has lost every copy of the list of round 0, with the uploads of rounds 0 and 1.
async fn start_cluster_without_first_list() -> (TestCluster, [Upload; 2]) {
    let (cluster, uploads) = archive_first_list(2).await;
    list_workers(&cluster).filter_map(find_first_list).for_each(|path| fs::remove_file(path).unwrap());
    cluster.start_nodes().await;
    (cluster, uploads)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_no_final_answer_while_the_last_holder_of_its_list_is_down() {
    let (cluster, [upload, _]) = archive_first_list(3).await;
    let holder = list_workers(&cluster).find(|worker| find_first_list(worker).is_some()).unwrap().id;
    let other_workers = list_workers(&cluster).filter(|worker| worker.id != holder);
    other_workers.filter_map(find_first_list).for_each(|path| fs::remove_file(path).unwrap());
    let other_nodes = cluster.nodes.list_nodes().iter().filter(|node| node.id != holder);
    other_nodes.for_each(|node| cluster.nodes.start(node.id).unwrap());
    cluster.nodes.wait_until_ready().await.unwrap();
    // The operators compare their files every 5 s.
    tokio::time::sleep(Duration::from_secs(20)).await;
    let worker = cluster.connection.choose_worker(None).await.unwrap();
    let error = cluster.connection.send_upload(&worker, &upload.token, &upload.request).await.unwrap_err();
    assert_ne!(error.get_code(), Some(ErrorCode::ListsDeleted), "a list that is only unreachable counts as deleted");
    cluster.nodes.start(holder).unwrap();
    assert_eq!(cluster.send_upload(&upload).await, Round(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_list_withholds_no_ack_of_a_later_list_and_causes_no_rejection() {
    let (cluster, [in_round_0, in_round_1]) = start_cluster_without_first_list().await;
    let ack = cluster.send_request(&in_round_1.token, &in_round_1.request).await.unwrap();
    assert_eq!(ack.get_round(), Round(1));
    let worker = cluster.connection.choose_worker(None).await.unwrap();
    let error = cluster.connection.send_upload(&worker, &in_round_0.token, &in_round_0.request).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Unavailable));
}
