//! What `duet status` says about uploads while the nodes start.

use duet_local::{LocalCluster, LocalOptions, NodeId, NodeRole};
use duet_protocol::{Parameters, Party};
use tempfile::TempDir;

use crate::support::{PROGRAM, collect_output, wait_until};

/// Polls the leader until its state is `expected`. No earlier state may be "Accepting uploads".
async fn wait_for_leader_state(directory: &TempDir, expected: &str) {
    wait_until(&format!("the leader's state is {expected:?}"), async || {
        let output = collect_output(directory.path(), "status --config leader/duet.toml").await;
        let text = String::from_utf8(output.stdout).unwrap();
        let state = text.lines().nth(1).expect("the second line is the state");
        assert!(state == expected || state.starts_with("Refusing uploads: "), "expected {expected:?} in {text}");
        state == expected
    })
    .await;
}

#[tokio::test]
async fn uploads_are_reported_as_refused_until_both_operators_have_workers() {
    let directory = TempDir::new().unwrap();
    let mut options = LocalOptions::new(PROGRAM, directory.path(), Parameters::new(2000, 1, 16));
    (options.coordinators_per_operator, options.workers_per_operator, options.worker_thread_count) = (1, 1, 1);
    let cluster = LocalCluster::create(options).unwrap();
    for (party, role, expected) in [
        (Party::Leader, NodeRole::Coordinator, "Refusing uploads: the other operator is unreachable"),
        (Party::Helper, NodeRole::Coordinator, "Refusing uploads: the other operator has no workers"),
        (Party::Helper, NodeRole::Worker, "Refusing uploads: this operator has no workers"),
        (Party::Leader, NodeRole::Worker, "Accepting uploads"),
    ] {
        cluster.start(NodeId { party, role, index: 0 }).unwrap();
        wait_for_leader_state(&directory, expected).await;
    }
}
