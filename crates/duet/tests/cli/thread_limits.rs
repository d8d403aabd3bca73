//! A worker's threads and its minimum memory follow the current rule.
#![cfg(target_os = "linux")]

use duet_control::memory::{BYTES_PER_THREAD, compute_required_bytes};
use duet_local::NodeRole;
use duet_model::Rule;
use duet_protocol::Party;

use crate::support::phones::Phones;
use crate::support::{run_duet, start_cluster_with, wait_until};
use crate::worker_faults::publish_uploads;

fn count_evaluation_threads(process_id: u32) -> usize {
    let tasks = std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
    let names = tasks.filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("comm")).ok());
    names.filter(|name| name.trim() == "evaluate").count()
}

#[tokio::test]
async fn the_threads_fit_the_memory_that_the_current_rule_leaves() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.workers_per_operator) = (1, 1);
        (options.parameters.catalog_rows, options.worker_thread_count) = (20_000, 64);
        let required_bytes = compute_required_bytes(&options.parameters, Rule::BuiltIn, 1);
        options.worker_memory_bytes = Some(required_bytes + BYTES_PER_THREAD);
    })
    .await;
    let worker = cluster.list_nodes().iter().find(|node| node.id.role == NodeRole::Worker).unwrap().id;
    let count_threads = || count_evaluation_threads(cluster.get_process_id(worker).unwrap());
    assert_eq!(count_threads(), 3);
    publish_uploads(&Phones::open(directory.path()).remove_send_limit(), 2).await;

    for party in [Party::Leader, Party::Helper] {
        let command = format!("parameters --rule ranking --config {}", cluster.get_config_path(party).display());
        run_duet(directory.path(), &command).await;
    }
    wait_until("the worker has 2 evaluation threads", async || count_threads() == 2).await;
    cluster.check_nodes().unwrap();
}
