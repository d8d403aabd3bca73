//! The test asks the real helper to endorse catalog updates that the leader's own primary would refuse.

use duet_control::CatalogObstacle;
use duet_ledger::CatalogUpdate;
use duet_local::NodeRole;
use duet_model::{ACTIVITY_LANE, COUNT_LANE, LANE_COUNT};
use duet_protocol::{CatalogChange, Digest, Party, UpdatePart, hash_bytes};
use duet_server::PrimaryClient;
use duet_server::api::{EndorseCatalogUpdate, StoreBlob};
use duet_transport::{Role, Side};

use crate::support::{TIMEOUT, TestCluster, wait_until_ok};

const ASSIGNED_ROW_COUNT: u32 = 100;

fn encode_seed(row_index: u32, lane: usize, value: i32) -> Vec<u8> {
    let mut row = [0; LANE_COUNT];
    row[lane] = value;
    UpdatePart { rows: vec![(row_index, row)], ..UpdatePart::default() }.encode()
}

fn encode_removal(rows: std::ops::Range<u32>) -> Vec<u8> {
    UpdatePart { removed_rows: rows.collect(), ..UpdatePart::default() }.encode()
}

/// Stores `part` at the leader, and returns why the helper refuses `change` with it, if it does.
async fn request_endorsement(cluster: &TestCluster, change: CatalogChange, part: Vec<u8>) -> Option<String> {
    let (nodes, parts) = (&cluster.nodes, [(0, hash_bytes(&part))].into());
    let update = CatalogUpdate { sequence_number: 0, change_count: 0, input_hash: Digest::default(), change, parts };
    let worker =
        nodes.list_nodes().iter().find(|node| (node.id.party, node.id.role) == (Party::Leader, NodeRole::Worker));
    let (address, admin) =
        (worker.unwrap().rpc.advertised.to_string(), nodes.get_rpc_client(Party::Leader, Role::Admin));
    let request = StoreBlob { id: update.list_blobs()[0], bytes: part.into() };
    admin.unwrap().call(Side::Own, &address, request, TIMEOUT).await.unwrap().unwrap();
    let coordinators = nodes.get_deployment().get_profile(Party::Helper).coordinators.clone();
    let helper =
        PrimaryClient::new(nodes.get_rpc_client(Party::Leader, Role::Coordinator).unwrap(), Side::Peer, coordinators);
    let request = EndorseCatalogUpdate { update: update.into() };
    let decide = async || match helper.call(request.clone(), TIMEOUT).await? {
        Ok(_) => Ok(None),
        Err(CatalogObstacle::Refused(cause)) => Ok(Some(cause)),
        Err(obstacle) => Err(anyhow::Error::from(obstacle)),
    };
    wait_until_ok(decide).await
}

#[tokio::test]
async fn the_helper_reads_each_part_and_endorses_only_what_its_policy_allows() {
    let cluster =
        TestCluster::start(1, |options| options.parameters.options.assigned_rows = Some(ASSIGNED_ROW_COUNT)).await;
    let addition = CatalogChange::Add { first_row: ASSIGNED_ROW_COUNT, row_count: 2 };
    let removal = CatalogChange::Remove { row_count: 2 };
    for (change, part, expected) in [
        (addition, encode_seed(99, 0, 1), "it changes row 99, which it does not assign"),
        (addition, encode_seed(102, 0, 1), "it changes row 102"),
        (addition, encode_seed(100, 0, 1 << 20), "has the norm"),
        (addition, encode_seed(100, COUNT_LANE, 1), "expected no counts"),
        (addition, encode_seed(100, ACTIVITY_LANE, 1), "expected no counts"),
        (addition, encode_removal(0..1), "its files remove 1 rows, expected 0"),
        (addition, vec![9], "format version"),
        (CatalogChange::Add { first_row: 7, row_count: 1 }, encode_seed(7, 0, 1), "expected the first unassigned row"),
        (removal, encode_seed(7, 0, 1), "it changes row 7"),
        (removal, encode_removal(0..90), "its files remove 90 rows, expected 2"),
        (removal, encode_removal(99..101), "row 100 has no track"),
        (CatalogChange::Remove { row_count: 90 }, encode_removal(0..90), "a day allows 25"),
    ] {
        let cause = request_endorsement(&cluster, change, part).await.unwrap_or_default();
        assert!(cause.contains(expected), "expected {expected:?} in {cause:?}");
    }
    assert_eq!(request_endorsement(&cluster, addition, encode_seed(101, 0, 5)).await, None);
    assert_eq!(request_endorsement(&cluster, removal, encode_removal(3..5)).await, None);
}
