//! The administrative commands, on a cluster that phones are using.

use std::cell::{Cell, RefCell};
use std::fs;
use std::path::Path;

use duet_client::{ErrorCode, Outcome, VerifiedAck};
use duet_config::{PARTIES, get_party_name};
use duet_local::{LocalCluster, Node, NodeId, NodeRole};
use duet_protocol::{Party, Version};
use duet_server::Change;
use duet_server::api::Configure;
use duet_transport::{Role, RpcError, Side};
use futures::future::join_all;
use serde_json::Value;
use tempfile::TempDir;

use crate::old_ledgers::confirm_ledgers;
use crate::old_ledgers::{RECORD_DELAY, read_record};
use crate::support::phones::Phones;
use crate::support::{
    TEST_TIMEOUT, assert_failure, collect_output, run_duet, start_cluster, start_cluster_with, wait_until,
};

const CONCURRENT_PHONES: usize = 3;

async fn get_status(directory: &Path, party: Party) -> Value {
    let arguments = format!("status --json --config {}/duet.toml", get_party_name(party));
    serde_json::from_str(&run_duet(directory, &arguments).await).unwrap()
}

/// Runs `maintenance` while phones upload, and returns their acks.
async fn run_under_load(phones: &Phones, maintenance: impl Future<Output = ()>) -> Vec<VerifiedAck> {
    let (acks, is_done) = (RefCell::new(Vec::new()), Cell::new(false));
    let upload_repeatedly = async || {
        while !is_done.get() {
            match phones.upload().await {
                Ok(ack) => acks.borrow_mut().push(ack),
                // These rounds are so short that a delayed upload can outlast `max_staleness`. It is then in no list.
                Err(error) => assert_eq!(error.get_code(), Some(ErrorCode::Expired), "{error}"),
            }
        }
    };
    tokio::join!(join_all((0..CONCURRENT_PHONES).map(|_| upload_repeatedly())), async {
        wait_until("the load has started", async || !acks.borrow().is_empty()).await;
        maintenance.await;
        is_done.set(true);
    });
    acks.into_inner()
}

/// Checks that the model and both operators' lists hold exactly the uploads of `acks`.
pub async fn assert_applied_once(directory: &Path, phones: &Phones, acks: &[VerifiedAck]) {
    let last = acks.iter().max_by_key(|ack| ack.get_round()).unwrap();
    assert_eq!(phones.count_updates(last.get_round().get_output_version()).await, acks.len());
    fs::write(directory.join("ack.bin"), last.get_ack().encode()).unwrap();
    let report = run_duet(directory, "audit deployment.json --ack ack.bin --checkpoint audit.json --json").await;
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!((&report["upload_count"], &report["ack_round"]), (&acks.len().into(), &last.get_round().0.into()));
    run_duet(directory, "audit deployment.json --checkpoint audit.json").await;
}

#[tokio::test]
async fn rotation_and_a_rolling_restart_lose_no_upload() {
    let (directory, cluster) = start_cluster().await;
    // Each restart can fail an upload that was sent whole, and one call must outlast them all.
    let (directory, phones) = (directory.path(), Phones::open(directory.path()).remove_send_limit());
    let acks = run_under_load(&phones, async {
        for party in PARTIES {
            let credential_path = cluster.get_operator(party).get_credential_path(Role::Worker);
            let old_credential = fs::read(&credential_path).unwrap();
            run_duet(directory, &format!("rotate credentials --config {}/duet.toml", get_party_name(party))).await;
            assert!(fs::read(&credential_path).unwrap() != old_credential);
        }
        for node in cluster.list_nodes() {
            cluster.terminate(node.id).unwrap();
            assert!(fs::read_to_string(&node.log_file).unwrap().contains(r#""message":"stopped""#));
            cluster.start(node.id).unwrap();
            cluster.wait_until_ready().await.unwrap();
        }
    })
    .await;
    assert_applied_once(directory, &phones, &acks).await;
}

#[tokio::test]
async fn uploads_that_are_sealed_to_old_and_new_keys_are_applied() {
    let (directory, _cluster) = start_cluster().await;
    let (directory, phones) = (directory.path(), Phones::open(directory.path()));
    let mut old_phone = phones.prepare_upload().await;
    let old = old_phone.get_outbox().await.unwrap().unwrap().get_header().clone();
    run_duet(directory, "rotate sealing-key --config leader/duet.toml").await;
    run_duet(directory, "rotate sealing-key --config helper/duet.toml").await;
    let mut acks = Vec::new();
    wait_until("phones seal to both new keys", async || {
        let mut phone = Phones::open(directory).prepare_upload().await;
        let new = phone.get_outbox().await.unwrap().unwrap().get_header().clone();
        let is_rotated = new.leader_key_id != old.leader_key_id && new.helper_key_id != old.helper_key_id;
        if is_rotated {
            acks.extend(phone.flush_outbox().await.unwrap());
        }
        is_rotated
    })
    .await;
    acks.extend(old_phone.flush_outbox().await.unwrap());
    assert_applied_once(directory, &phones, &acks).await;
}

#[tokio::test]
async fn a_drained_worker_is_removed_with_no_lost_upload() {
    let (directory, cluster) = start_cluster().await;
    let (directory, phones) = (directory.path(), Phones::open(directory.path()));
    assert_failure(directory, "drain --config leader/duet.toml typo:7400", "no worker has the address typo:7400").await;
    let acks = run_under_load(&phones, async {
        for party in PARTIES {
            let [first, second] =
                [0, 1].map(|index| cluster.get_node(NodeId { party, role: NodeRole::Worker, index }).unwrap());
            let config = format!("--config {}/duet.toml", get_party_name(party));
            let address = first.rpc.advertised;
            run_duet(directory, &format!("drain {config} {address}")).await;
            assert_failure(directory, &format!("drain {config} {}", second.rpc.advertised), "copy_count=2").await;
            cluster.kill(first.id).unwrap();
            fs::remove_dir_all(&first.data_directory).unwrap();
            run_duet(directory, &format!("remove {config} {address}")).await;
            assert_eq!(get_status(directory, party).await["ledger"]["workers"].as_array().unwrap().len(), 2);
        }
    })
    .await;
    assert_applied_once(directory, &phones, &acks).await;
}

#[tokio::test]
async fn only_the_own_administrator_can_change_a_setting() {
    let (directory, cluster) = start_cluster().await;
    let credentials = [(Party::Leader, Role::Worker), (Party::Leader, Role::Coordinator), (Party::Helper, Role::Admin)];
    join_all(credentials.map(async |(party, role)| {
        let client = cluster.get_rpc_client(party, role).unwrap();
        let side = if party == Party::Leader { Side::Own } else { Side::Peer };
        for address in &cluster.get_deployment().get_profile(Party::Leader).coordinators {
            let result = client.call(side, address, Configure { change: Change::SetPaused(true) }, TEST_TIMEOUT).await;
            assert!(matches!(result, Err(RpcError::NotSent(_))), "{party:?} {role:?}: {result:?}");
        }
    }))
    .await;
    assert_eq!(get_status(directory.path(), Party::Leader).await["ledger"]["is_paused"], false);
}

#[tokio::test]
async fn retention_deletes_old_rounds_and_the_audit_covers_the_rest() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.parameters.max_staleness, options.round_size) = (3, 1);
        let retention = &mut options.parameters.options;
        (retention.retained_lists, retention.retained_list_days) = (Some(4), Some(0));
    })
    .await;
    let phones = Phones::open(directory.path());
    for version in (1..=7).map(Version) {
        phones.upload().await.unwrap();
        assert_eq!(phones.count_updates(version).await, version.0 as usize);
    }
    let audit = async || run_duet(directory.path(), "audit deployment.json").await;
    wait_until("only 4 rounds are left", async || audit().await.contains("versions: 4 to 7")).await;
    let admin = cluster.get_admin(Party::Helper).unwrap();
    admin.download_model(Version(6)).await.unwrap();
    // The first version of the current hour outlives its record's retention.
    let models = run_duet(directory.path(), "model --config helper/duet.toml list").await;
    assert_eq!(models, [0, 6, 7].map(|version| format!("version {version}, age about 0 h\n")).concat());
    run_duet(directory.path(), "model --config helper/duet.toml export old.npy --model-version 0").await;
    assert!(admin.download_model(Version(5)).await.unwrap_err().to_string().contains("retained_models"));
}

#[tokio::test]
async fn either_operator_can_pause_the_rounds() {
    let (directory, _cluster) = start_cluster().await;
    let (directory, phones) = (directory.path(), Phones::open(directory.path()));
    let mut acks = Vec::new();
    for party in PARTIES {
        let mut phone = phones.prepare_upload().await;
        let config = format!("--config {}/duet.toml", get_party_name(party));
        run_duet(directory, &format!("pause {config}")).await;
        let expected = format!("rounds are paused by the {}", get_party_name(party));
        let is_paused = async |party| get_status(directory, party).await["ledger"]["refusal"] == expected;
        wait_until("both operators know of the pause", async || {
            is_paused(Party::Leader).await && is_paused(Party::Helper).await
        })
        .await;
        let (request, worker) =
            (phone.get_outbox().await.unwrap().unwrap(), phones.connection.choose_worker(None).await);
        let error =
            phones.connection.send_upload(&worker.unwrap(), phone.get_token().unwrap(), &request).await.unwrap_err();
        assert_eq!((error.get_outcome(), error.get_code()), (Outcome::Refused, Some(ErrorCode::Unavailable)));
        run_duet(directory, &format!("resume {config}")).await;
        acks.extend(phone.flush_outbox().await.unwrap());
    }
    assert_applied_once(directory, &phones, &acks).await;
}

#[tokio::test]
async fn each_operator_recovers_its_ledger_from_the_other() {
    let (directory, cluster) = start_cluster().await;
    // One call must outlast a recovery, during which an upload can fail after it was sent whole.
    let (directory, phones) = (directory.path(), Phones::open(directory.path()).remove_send_limit());
    let mut acks = Vec::new();
    for party in PARTIES {
        acks.push(phones.upload().await.unwrap());
        let [first, second] =
            [0, 1].map(|index| cluster.get_node(NodeId { party, role: NodeRole::Coordinator, index }).unwrap());
        for node in [first, second] {
            cluster.kill(node.id).unwrap();
            fs::remove_dir_all(&node.data_directory).unwrap();
        }
        cluster.start_all().unwrap();
        let config = format!("--config {}/duet.toml", get_party_name(party));
        wait_until("the status names the remedy", async || {
            let output = collect_output(directory, &format!("status {config}")).await;
            String::from_utf8_lossy(&output.stderr).contains("duet recover")
        })
        .await;
        cluster.kill(first.id).unwrap();
        run_duet(
            directory,
            &format!("recover --trust-peer {config} --address {} --data-dir data/{}", first.rpc.advertised, first.id),
        )
        .await;
        cluster.start(first.id).unwrap();
        acks.push(phones.upload().await.unwrap());
    }
    assert_applied_once(directory, &phones, &acks).await;
}

#[tokio::test]
async fn recovery_is_refused_unless_the_other_operator_has_the_ledger() {
    let (directory, cluster) = start_cluster_with(|options| options.coordinators_per_operator = 1).await;
    let (directory, phones) = (directory.path(), Phones::open(directory.path()));
    let acks = [phones.upload().await.unwrap()];
    let [leader, helper] =
        PARTIES.map(|party| cluster.get_node(NodeId { party, role: NodeRole::Coordinator, index: 0 }).unwrap());
    let build_arguments = |node: &Node| {
        let config = format!("--config {}/duet.toml", get_party_name(node.id.party));
        format!("recover --trust-peer {config} --address {} --data-dir data/{}", node.rpc.advertised, node.id)
    };
    cluster.kill(helper.id).unwrap();
    fs::remove_dir_all(&helper.data_directory).unwrap();
    run_duet(directory, &build_arguments(helper)).await;
    cluster.kill(leader.id).unwrap();
    let intact_directory = leader.data_directory.with_file_name("intact");
    fs::rename(&leader.data_directory, &intact_directory).unwrap();
    assert_failure(directory, &format!("{} --timeout-seconds 1", build_arguments(leader)), "no primary").await;
    cluster.start(helper.id).unwrap();
    assert_failure(directory, &build_arguments(leader), "that ledger is empty").await;
    fs::rename(intact_directory, &leader.data_directory).unwrap();
    // A recovery at the only intact ledger is accepted, and must keep that ledger.
    run_duet(directory, &build_arguments(leader)).await;
    cluster.start(leader.id).unwrap();
    confirm_ledgers(&cluster).await;
    assert_applied_once(directory, &phones, &acks).await;
}

#[tokio::test]
async fn a_restore_is_refused_while_only_the_reserve_is_free() {
    let (directory, _cluster) = start_cluster_with(|options| options.max_disk_bytes = Some(1)).await;
    assert_failure(
        directory.path(),
        "model restore --model-version 0 --config leader/duet.toml",
        "short of disk space",
    )
    .await;
}

#[tokio::test]
async fn a_pause_during_an_outage_holds_back_the_seal_in_the_pending_block() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.coordinators_per_operator, options.round_size) = (1, 2);
        options.round_deadline = std::time::Duration::from_hours(1);
    })
    .await;
    let admin = cluster.get_admin(Party::Leader).unwrap();
    let round = Phones::open(directory.path()).upload().await.unwrap().get_round();
    let helper = NodeId { party: Party::Helper, role: NodeRole::Coordinator, index: 0 };
    cluster.kill(helper).unwrap();
    admin.seal_round(round).await.unwrap();
    let is_outage_known = async || admin.get_ledger_status().await.unwrap().peer.is_none();
    wait_until("the leader has noticed the outage", is_outage_known).await;
    run_duet(directory.path(), "pause --config leader/duet.toml").await;
    let height = admin.get_ledger_status().await.unwrap().height;
    cluster.start(helper).unwrap();
    wait_until("a block is co-signed", async || admin.get_ledger_status().await.unwrap().height > height).await;
    assert_eq!(admin.get_ledger_status().await.unwrap().open_round, round);
}

/// Drains the leader's worker 0, and requires a cancellation after `inject_fault`. No drain ends while the other operator is
/// down after an election, so the fault starts while the command waits.
async fn assert_drain_is_cancelled(inject_fault: impl AsyncFnOnce(&LocalCluster)) -> (TempDir, LocalCluster) {
    let (directory, cluster) = start_cluster_with(|options| options.coordinators_per_operator = 1).await;
    let admin = cluster.get_admin(Party::Leader).unwrap();
    let [leader, helper] = PARTIES.map(|party| NodeId { party, role: NodeRole::Coordinator, index: 0 });
    let drained = NodeId { party: Party::Leader, role: NodeRole::Worker, index: 0 };
    cluster.kill(helper).unwrap();
    cluster.kill(leader).unwrap();
    cluster.start(leader).unwrap();
    let has_workers = async || admin.get_ledger_status().await.is_ok_and(|status| status.workers.len() == 3);
    wait_until("the workers have registered", has_workers).await;
    let arguments = format!("drain --config leader/duet.toml {}", cluster.get_node(drained).unwrap().rpc.advertised);
    tokio::join!(assert_failure(directory.path(), &arguments, "is cancelled, because"), async {
        let workers = [1, 2].map(|index| cluster.get_node(NodeId { index, ..drained }).unwrap());
        let has_drain = |worker: &&Node| !read_record(worker).settings.draining_addresses.is_empty();
        wait_until("the other workers have the drain", async || workers.iter().all(has_drain)).await;
        // A record is visible before its directory is synced, and the command fails if a worker never confirms it.
        tokio::time::sleep(RECORD_DELAY).await;
        inject_fault(&cluster).await;
        wait_until("the fault is reported", async || {
            let workers = admin.get_ledger_status().await.unwrap().workers;
            // The drained worker can register again before the primary notices that the others have restarted.
            let mut other_workers = workers.iter().filter(|worker| !worker.is_draining);
            other_workers.any(|worker| !worker.load.has_space || worker.deferred_fault.is_some())
        })
        .await;
        cluster.start(helper).unwrap();
    });
    (directory, cluster)
}

fn fill_disk(cluster: &LocalCluster, index: usize) {
    let worker = NodeId { party: Party::Leader, role: NodeRole::Worker, index };
    cluster.kill(worker).unwrap();
    cluster.extend_environment(worker, [("DUET_MAX_DISK_BYTES", "1".into())]);
    cluster.start(worker).unwrap();
}

#[tokio::test]
async fn a_drain_is_cancelled_if_a_remaining_worker_fills_while_it_waits() {
    let (directory, _cluster) = assert_drain_is_cancelled(async |cluster| fill_disk(cluster, 1)).await;
    Phones::open(directory.path()).upload().await.unwrap();
}

#[tokio::test]
async fn a_drain_is_cancelled_if_all_remaining_workers_fill() {
    // From index 0, the drained worker is full too.
    let drains = [0, 1].map(|start| {
        assert_drain_is_cancelled(async move |cluster| (start..3).for_each(|index| fill_disk(cluster, index)))
    });
    join_all(drains).await;
}

#[tokio::test]
async fn a_drain_is_cancelled_if_the_disk_of_a_remaining_worker_fails() {
    assert_drain_is_cancelled(async |cluster| {
        let worker = cluster.get_node(NodeId { party: Party::Leader, role: NodeRole::Worker, index: 1 }).unwrap();
        fs::rename(&worker.data_directory, worker.data_directory.with_file_name("detached")).unwrap();
    })
    .await;
}

/// On a slow machine the primary notices the fault first, and refuses the drain.
#[tokio::test]
async fn a_drain_that_fails_beside_an_unnoticed_fault_leaves_no_mark() {
    let (directory, cluster) = start_cluster_with(|options| options.coordinators_per_operator = 1).await;
    let [drained, paused] = [0, 1].map(|index| NodeId { party: Party::Leader, role: NodeRole::Worker, index });
    // This command outlasts the primary's wait for registrations.
    run_duet(directory.path(), "resume --config leader/duet.toml").await;
    cluster.pause(paused).unwrap();
    let arguments = format!("drain --config leader/duet.toml {}", cluster.get_node(drained).unwrap().rpc.advertised);
    assert_failure(directory.path(), &arguments, "workers").await;
    let status = cluster.get_admin(Party::Leader).unwrap().get_ledger_status().await.unwrap();
    assert!(status.draining_addresses.is_empty(), "{:?}", status.draining_addresses);
    Phones::open(directory.path()).upload().await.unwrap();
}

#[tokio::test]
async fn a_drain_uses_the_copy_count_of_the_primary() {
    let (directory, cluster) = start_cluster_with(|options| options.coordinators_per_operator = 1).await;
    let path = cluster.get_config_path(Party::Leader);
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains("copy_count = 2"));
    fs::write(&path, text.replace("copy_count = 2", "copy_count = 3")).unwrap();
    let worker = cluster.get_node(NodeId { party: Party::Leader, role: NodeRole::Worker, index: 0 }).unwrap();
    run_duet(directory.path(), &format!("drain --config leader/duet.toml {}", worker.rpc.advertised)).await;
}

#[tokio::test]
async fn an_audit_outlasts_a_restart_of_the_coordinators() {
    let (directory, cluster) = start_cluster_with(|options| options.coordinators_per_operator = 1).await;
    let helper = NodeId { party: Party::Helper, role: NodeRole::Coordinator, index: 0 };
    let connection = duet_client::Connection::new(cluster.get_deployment().clone(), Default::default()).unwrap();
    cluster.kill(helper).unwrap();
    wait_until("the helper answers 503", async || connection.get_version(Party::Helper, None).await.is_err()).await;
    tokio::join!(run_duet(directory.path(), "audit deployment.json"), async {
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        cluster.start(helper).unwrap();
    });
}
