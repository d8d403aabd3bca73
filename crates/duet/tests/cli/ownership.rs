//! A node works only for its own deployment and party.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use duet_local::{LocalCluster, NodeId, NodeRole};
use duet_protocol::{Digest, Party, hash_bytes};
use tempfile::TempDir;

use crate::support::{assert_failure, build_command, collect_output, start_cluster_with, wait_until};

async fn start_small_cluster() -> (TempDir, LocalCluster) {
    start_cluster_with(|options| (options.coordinators_per_operator, options.workers_per_operator) = (1, 1)).await
}

/// Returns the arguments that run a node of `party` on `directory`.
fn format_arguments(cluster: &LocalCluster, party: Party, role: NodeRole, directory: &Path) -> String {
    let node = cluster.get_node(NodeId { party, role, index: 0 }).unwrap();
    let (config, address) = (cluster.get_config_path(party), node.rpc.advertised);
    let sockets = node.https.map_or(String::new(), |https| format!("--https-listen {}", https.listen));
    format!(
        "{role} --config {} --data-dir {} --address {address} --listen {address} --monitor-listen {} {sockets}",
        config.display(),
        directory.display(),
        node.monitor
    )
}

fn get_directory(cluster: &LocalCluster, party: Party, role: NodeRole) -> PathBuf {
    cluster.get_node(NodeId { party, role, index: 0 }).unwrap().data_directory.clone()
}

/// Returns the hash of each file below `directory`.
fn hash_files(directory: &Path) -> BTreeMap<PathBuf, Digest> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let hash_path = |path: PathBuf| match path.is_dir() {
        true => hash_files(&path),
        false => [(path.clone(), hash_bytes(&fs::read(path).unwrap()))].into(),
    };
    paths.flat_map(hash_path).collect()
}

/// Leaves the directory of every node as version 0.2.2 wrote it.
fn remove_markers(cluster: &LocalCluster) {
    let paths = cluster.list_nodes().iter().flat_map(|node| hash_files(&node.data_directory).into_keys());
    let markers: Vec<_> =
        paths.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("owner-")).collect();
    assert_eq!(markers.len(), cluster.list_nodes().len());
    markers.into_iter().try_for_each(fs::remove_file).unwrap();
}

/// Checks that a node of `party` refuses `directory` with `cause`, names its own deployment, and changes no file.
async fn assert_refusal(cluster: &LocalCluster, party: Party, role: NodeRole, directory: &Path, cause: &str) {
    let (expected_files, id) = (hash_files(directory), cluster.get_deployment().get_id());
    let expected = format!("{role} of deployment {id} cannot use the directory {}: {cause}", directory.display());
    let arguments = format_arguments(cluster, party, role, directory);
    assert_failure(directory, &arguments, &expected).await;
    if role == NodeRole::Coordinator {
        assert_failure(directory, &format!("{arguments} --initialize"), &expected).await;
    }
    assert_eq!(hash_files(directory), expected_files);
}

#[tokio::test]
async fn a_node_refuses_a_foreign_directory_and_changes_nothing() {
    use NodeRole::{Coordinator, Worker};
    use Party::{Helper, Leader};

    let ((_own_root, own), (_other_root, other)) = tokio::join!(start_small_cluster(), start_small_cluster());
    // Killed nodes leave databases that opening would repair.
    for cluster in [&own, &other] {
        cluster.list_nodes().iter().try_for_each(|node| cluster.kill(node.id)).unwrap();
    }
    let (own_id, other_id) = (own.get_deployment().get_id(), other.get_deployment().get_id());
    for (role, other_role) in [(Coordinator, Worker), (Worker, Coordinator)] {
        for (directory, cause) in [
            (get_directory(&other, Leader, role), format!("it belongs to a leader {role} of deployment {other_id}")),
            (get_directory(&own, Helper, role), format!("it belongs to a helper {role} of deployment {own_id}")),
            (get_directory(&own, Leader, other_role), format!("it belongs to a leader {other_role}")),
        ] {
            assert_refusal(&own, Leader, role, &directory, &cause).await;
        }
    }

    remove_markers(&own);
    remove_markers(&other);
    let (foreign_ledger, foreign_blobs) =
        ("its ledger was signed for another", format!("it belongs to a worker of deployment {other_id}"));
    for (party, role, directory, cause) in [
        (Leader, Coordinator, get_directory(&other, Leader, Coordinator), foreign_ledger),
        (Helper, Coordinator, get_directory(&other, Helper, Coordinator), foreign_ledger),
        (Leader, Coordinator, get_directory(&own, Helper, Coordinator), "it holds the ledger of a helper"),
        (Helper, Coordinator, get_directory(&own, Leader, Coordinator), "it holds the ledger of a leader"),
        (Leader, Coordinator, get_directory(&other, Leader, Worker), &foreign_blobs),
        (Leader, Coordinator, get_directory(&own, Leader, Worker), "it belongs to a worker"),
        (Leader, Worker, get_directory(&other, Leader, Worker), &foreign_blobs),
        (Leader, Worker, get_directory(&other, Leader, Coordinator), "it holds a coordinator's ledger"),
    ] {
        assert_refusal(&own, party, role, &directory, cause).await;
    }

    own.start_all().unwrap();
    own.wait_until_ready().await.unwrap();
}

#[tokio::test]
async fn a_worker_with_the_right_keys_and_other_parameters_cannot_join() {
    let (root, cluster) = start_small_cluster().await;
    let root = root.path();
    cluster.kill(NodeId { party: Party::Leader, role: NodeRole::Worker, index: 0 }).unwrap();
    let admin = cluster.get_admin(Party::Leader).unwrap();
    let has_no_workers = async || admin.get_ledger_status().await.is_ok_and(|status| status.workers.is_empty());
    wait_until("the primary has dropped the worker", has_no_workers).await;

    for path in ["leader/duet.toml", "leader/deployment.json", "deployment.json"].map(|name| root.join(name)) {
        let Ok(text) = fs::read_to_string(&path) else { continue };
        fs::write(path, text.replace("rows = 2000", "rows = 2001").replace("rows\": 2000", "rows\": 2001")).unwrap();
    }
    let (log_path, directory) = (root.join("other.log"), root.join("other"));
    let mut command = build_command(root, &format_arguments(&cluster, Party::Leader, NodeRole::Worker, &directory));
    let _worker = command.stderr(fs::File::create(&log_path).unwrap()).spawn().unwrap();
    let id = cluster.get_deployment().get_id().to_string();
    wait_until("the worker logs the mismatch", async || {
        fs::read_to_string(&log_path)
            .unwrap()
            .lines()
            .any(|line| line.contains("wrong deployment") && line.contains(&id))
    })
    .await;
    assert!(has_no_workers().await);
    let status = collect_output(root, "status --config leader/duet.toml").await;
    assert!(String::from_utf8_lossy(&status.stdout).contains("wrong deployment"), "{status:?}");
}
