//! `round_deadline_ms` across changes of the leader's primary.

use std::time::Duration;

use duet_local::{NodeId, NodeRole};
use duet_protocol::{Party, Round};

use crate::support::{TestCluster, wait_until_ok};

const ROUND_DEADLINE: Duration = Duration::from_secs(40);
/// Together the terms outlast the deadline, also if each loses a second of it.
const TERM_DURATION: Duration = Duration::from_secs(6);
const TERM_COUNT: u32 = 9;

#[tokio::test(flavor = "multi_thread")]
async fn a_round_is_sealed_although_no_primary_lasts_until_its_deadline() {
    let cluster = TestCluster::start(2, |options| {
        (options.parameters.min_round_size, options.round_deadline) = (1, ROUND_DEADLINE);
    })
    .await;
    let coordinator = NodeId { party: Party::Leader, role: NodeRole::Coordinator, index: 0 };
    let admin = cluster.nodes.get_admin(Party::Leader).unwrap();
    let restart_primary = async || {
        cluster.nodes.kill(coordinator).unwrap();
        cluster.nodes.start(coordinator).unwrap();
        wait_until_ok(async || admin.get_head().await).await;
    };
    let upload = cluster.create_upload(&cluster.create_device(), 0).await;
    restart_primary().await;
    assert_eq!(cluster.send_upload(&upload).await, Round(0));
    for _ in 0..TERM_COUNT {
        restart_primary().await;
        tokio::time::sleep(TERM_DURATION).await;
    }
    let status = wait_until_ok(async || admin.get_ledger_status().await).await;
    assert!(status.open_round > Round(0), "round 0 is open after its deadline");
}
