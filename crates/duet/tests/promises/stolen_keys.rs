//! What one operator can do with keys or credentials that it has stolen from the other.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use duet_client::{Connection, ErrorCode};
use duet_config::{DEFAULT_CREDENTIAL_DAYS, Operator, PARTIES};
use duet_local::NodeRole;
use duet_protocol::{Party, Round};
use duet_server::api::WaitForPrimacy;
use duet_transport::{Client, Role, Side};
use tempfile::TempDir;

use crate::support::{TIMEOUT, TestCluster, wait_until_ok};

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_key_opens_no_recorded_upload_and_loses_no_ack() {
    futures::future::join_all(PARTIES.map(check_deletion)).await;
}

async fn check_deletion(party: Party) {
    let mut cluster = TestCluster::start(2, |options| options.parameters.max_staleness = 2).await;
    let create_upload = async || cluster.create_upload(&cluster.create_device(), 0).await;
    let (applied, unsent) = (create_upload().await, create_upload().await);
    cluster.send_upload(&applied).await;
    cluster.complete_round(0, &[&applied]).await;

    // The other operator has stored the whole upload, so with root.key it would have both shares.
    let (catalog, id) = (cluster.nodes.get_deployment().get_catalog(), applied.request.get_key_id(party));
    applied.request.open_update(catalog, party, &cluster.derive_opening_key(party, &applied.request)).unwrap();
    cluster.nodes.get_operator(party).delete_sealing_keys(id.get_expiry().unwrap().add_days(1)).unwrap();
    assert!(cluster.load_secret(party).derive_opening_seed(id).is_none());
    cluster.nodes.stop_all().unwrap();
    cluster.start_nodes().await;
    cluster.connection = Connection::new(cluster.nodes.get_deployment().clone(), Default::default()).unwrap();

    // The next key survives the loss of every disk of its operator.
    let pending = cluster.create_upload(&cluster.create_device(), 1).await;
    assert_eq!(cluster.send_upload(&pending).await, Round(1));
    cluster.lose_disks(party, &[NodeRole::Coordinator, NodeRole::Worker]);

    // From round 3 on, round 0 is only in the published lists.
    for (round, expected_code) in [(1, ErrorCode::KeyExpired), (2, ErrorCode::Expired), (3, ErrorCode::Expired)] {
        assert_eq!(cluster.send_upload(&applied).await, Round(0));
        let error = cluster.send_request(&unsent.token, &unsent.request).await.unwrap_err();
        assert_eq!((error.get_code(), error.ends_upload()), (Some(expected_code), true));
        cluster.complete_round(round, (round == 1).then_some(&pending).as_slice()).await;
    }
}

/// Returns a client with a copy of the helper's credential of `role`.
fn steal_credential(cluster: &TestCluster, directory: &Path, role: Role) -> Client {
    fs::create_dir_all(directory.join("keys")).unwrap();
    fs::copy(cluster.nodes.get_config_path(Party::Helper), directory.join("duet.toml")).unwrap();
    let thief = Operator::open(&directory.join("duet.toml")).unwrap();
    fs::copy(cluster.nodes.get_operator(Party::Helper).get_credential_path(role), thief.get_credential_path(role))
        .unwrap();
    Client::new(thief.load_tls(cluster.nodes.get_deployment(), role).unwrap(), None)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_credential_loses_its_access_and_its_open_connections() {
    let (cluster, directory) = (TestCluster::start(2, |_| {}).await, TempDir::new().unwrap());
    let [admin, worker] = [Role::Admin, Role::Worker].map(|role| steal_credential(&cluster, directory.path(), role));
    let address = &cluster.nodes.get_deployment().get_profile(Party::Helper).coordinators[0];
    let wait_for_access = async |client: &Client, expected: bool| {
        wait_until_ok(async || -> Result<()> {
            let result = client.call(Side::Own, address, WaitForPrimacy {}, TIMEOUT).await;
            let is_revoked = result.as_ref().is_err_and(|error| error.to_string().contains("Revoked"));
            ensure!(if expected { result.is_ok() } else { is_revoked }, "{result:?}");
            Ok(())
        })
        .await
    };
    wait_for_access(&admin, true).await;

    let operator = cluster.nodes.get_operator(Party::Helper);
    operator.renew_credentials(DEFAULT_CREDENTIAL_DAYS).unwrap();
    wait_for_access(&admin, false).await;
    // Other nodes may not have their new files yet.
    wait_for_access(&worker, true).await;
    assert_eq!(operator.revoke_credentials(&[]).unwrap(), 3);
    wait_for_access(&worker, false).await;
    cluster.complete_round(0, &[]).await;
}

mod known_issues {
    use std::time::{Duration, SystemTime};

    use duet_local::NodeId;
    use duet_server::api::CheckIn;

    use super::*;

    /// It takes the five epochs after which a primary knows that no round needs the expired keys.
    #[tokio::test(flavor = "multi_thread")]
    #[ignore = "known issue"]
    #[should_panic(expected = "an upload was acked under a deleted key")]
    async fn a_key_that_was_deleted_under_fast_clocks_is_refused() {
        let cluster = TestCluster::start(2, |_| {}).await;
        let outbox = cluster.create_upload(&cluster.create_device(), 0).await;
        let first_expiry = outbox.request.get_key_id(Party::Helper).get_expiry().unwrap().add_days(1);
        let address = &cluster.nodes.get_deployment().get_profile(Party::Helper).coordinators[0];
        let worker = cluster.nodes.get_rpc_client(Party::Helper, Role::Worker).unwrap();
        // These readings are the majority of the helper's clocks.
        let set_clocks = async |offset: Duration| -> Result<()> {
            for index in 0..8 {
                let unix_time_ms = (SystemTime::UNIX_EPOCH.elapsed()? + offset).as_millis() as u64;
                let request = CheckIn { address: format!("clock-{index}"), unix_time_ms, was_answered: false };
                worker.call(Side::Own, address, request, TIMEOUT).await?;
            }
            Ok(())
        };
        let (admin, offset) = (cluster.nodes.get_admin(Party::Helper).unwrap(), Duration::from_hours(4 * 24));
        cluster.nodes.stop_all().unwrap();
        let primary = NodeId { party: Party::Helper, role: NodeRole::Coordinator, index: 0 };
        cluster.nodes.start(primary).unwrap();
        wait_until_ok(async || set_clocks(offset).await).await;
        for node in cluster.nodes.list_nodes().iter().filter(|node| node.id != primary) {
            cluster.nodes.start(node.id).unwrap();
        }
        wait_until_ok(async || {
            set_clocks(offset).await?;
            ensure!(
                admin.get_ledger_status().await?.first_needed_key_expiry >= Some(first_expiry),
                "the key is needed"
            );
            Ok(())
        })
        .await;

        // The command rewrites the administrator's root.key, and the coordinator restarts with the old one.
        let root_key_path = cluster.nodes.get_config_path(Party::Helper).with_file_name("keys/root.key");
        let old_root_key = fs::read(&root_key_path).unwrap();
        cluster.nodes.get_operator(Party::Helper).delete_sealing_keys(first_expiry).unwrap();
        fs::write(root_key_path, old_root_key).unwrap();
        cluster.nodes.stop_all().unwrap();
        cluster.start_nodes().await;
        let result = cluster.send_request(&outbox.token, &outbox.request).await;
        assert!(result.is_err(), "an upload was acked under a deleted key");
    }
}
