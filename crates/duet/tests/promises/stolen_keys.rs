//! What one operator can do with keys or credentials that it has stolen from the other.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use duet_client::{Connection, ErrorCode};
use duet_config::{DEFAULT_CREDENTIAL_DAYS, Operator, PARTIES};
use duet_local::{NodeId, NodeRole};
use duet_protocol::{Day, Party, Round};
use duet_server::Change;
use duet_server::api::{CheckIn, Configure, WaitForPrimacy};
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

/// It takes the five epochs after which a primary knows that no round needs the expired keys.
#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_was_deleted_under_fast_clocks_is_refused_with_the_old_root_key() {
    let mut cluster = TestCluster::start(2, |_| {}).await;
    let outbox = cluster.create_upload(&cluster.create_device(), 0).await;
    let first_expiry = outbox.request.get_key_id(Party::Helper).get_expiry().unwrap().add_days(1);
    let fast_time = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_hours(4 * 24);
    assert!(Day::from_unix_time(fast_time) >= first_expiry);

    let deployment = cluster.nodes.get_deployment();
    let get_address = |party| &deployment.get_profile(party).coordinators[0];
    let admin = cluster.nodes.get_rpc_client(Party::Helper, Role::Admin).unwrap();
    let workers = PARTIES.map(|party| (party, cluster.nodes.get_rpc_client(party, Role::Worker).unwrap()));
    let delete_keys = async |first_expiry| {
        let request = Configure { change: Change::DeleteSealingKeys(first_expiry) };
        let reply = admin.call(Side::Own, get_address(Party::Helper), request, TIMEOUT);
        anyhow::Context::context(reply.await?, "there is no primary")
    };
    assert!(delete_keys(first_expiry).await.is_err(), "the current key was deleted");
    // These readings are the majority of an operator's clocks.
    let advance_clocks = async |parties: &[Party]| -> Result<()> {
        for (party, worker) in workers.iter().filter(|(party, _)| parties.contains(party)) {
            for index in 0..8 {
                let (name, unix_time_ms) = (format!("fast-{index}"), fast_time.as_millis() as u64);
                let request = CheckIn {
                    address: name,
                    unix_time_ms,
                    was_answered: false,
                    condition: Default::default(),
                    padding: Default::default(),
                };
                worker.call(Side::Own, get_address(*party), request, TIMEOUT).await?;
            }
        }
        Ok(())
    };
    // A primary that began with the true date would first take five epochs for that date's expired keys.
    cluster.nodes.stop_all().unwrap();
    let primary = NodeId { party: Party::Helper, role: NodeRole::Coordinator, index: 0 };
    cluster.nodes.start(primary).unwrap();
    wait_until_ok(async || advance_clocks(&[Party::Helper]).await).await;
    for node in cluster.nodes.list_nodes().iter().filter(|node| node.id != primary) {
        cluster.nodes.start(node.id).unwrap();
    }

    // While the leader's clocks are correct, only the keys that have really expired can be deleted.
    let first_needed = wait_until_ok(async || {
        advance_clocks(&[Party::Helper]).await?;
        let status = cluster.nodes.get_admin(Party::Helper)?.get_ledger_status().await?;
        anyhow::Context::context(status.first_needed_key_expiry, "a round may need any key")
    })
    .await;
    assert!(delete_keys(first_expiry).await.is_err(), "one operator's clocks deleted the current key");
    assert!(first_needed <= Day::from_unix_time(SystemTime::UNIX_EPOCH.elapsed().unwrap()).add_days(1));
    wait_until_ok(async || advance_clocks(&[Party::Helper]).await.and(delete_keys(first_needed).await)).await;
    wait_until_ok(async || advance_clocks(&PARTIES).await.and(delete_keys(first_expiry).await)).await;

    cluster.nodes.stop_all().unwrap();
    cluster.start_nodes().await;
    cluster.connection = Connection::new(cluster.nodes.get_deployment().clone(), Default::default()).unwrap();
    for round in 0..2 {
        let error = cluster.send_request(&outbox.token, &outbox.request).await.expect_err("the key is deleted");
        assert_eq!(error.get_code(), Some(ErrorCode::KeyExpired));
        cluster.complete_round(round, &[]).await;
        if round == 0 {
            // The workers' copy of the settings brings the deletion back.
            cluster.lose_disks(Party::Helper, &[NodeRole::Coordinator]);
            let admin = cluster.nodes.get_admin(Party::Helper).unwrap();
            wait_until_ok(async || admin.get_head().await).await;
        }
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
