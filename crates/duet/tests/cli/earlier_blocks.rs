//! The leader's ledger of 0.3.0 has a pending block with a submission, which that release may have acked.
#![cfg(target_os = "linux")]

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;

use duet_config::PARTIES;
use duet_consensus::{Options, Replica, StateMachine};
use duet_ledger::{
    Agreement, Approval, BlockBody, CheckedUpload, Command, CosignedChange, Endorsement, Ledger, LedgerError,
    LedgerSnapshot, LogEntry, Policy, Receipt, Rules, SegmentId, Submission,
};
use duet_local::{LocalCluster, NodeId, NodeRole};
use duet_protocol::{DeviceId, Digest, MutableParameters, Party, Signed, UploadId};
use duet_server::api::LedgerStatus;
use duet_transport::Role;
use tempfile::TempDir;

use crate::compatibility::{OPEN_ROUND, PUBLISHED_UPLOAD_COUNT, ROUND_SIZE, open_archive};
use crate::support::phones::Phones;
use crate::support::{assert_failure, run_duet, wait_until};

#[tokio::test]
async fn a_block_of_0_3_0_without_its_segment_is_voided_only_by_an_administrator() {
    let upgrade = Upgrade::start(Fault::MissingSegment).await;
    let command = upgrade.wait_for_resolve_command(Party::Helper).await;
    assert_failure(upgrade.directory.path(), &format!("{command} --approve"), "lacks files").await;
    run_duet(upgrade.directory.path(), &format!("{command} --void")).await;
    upgrade.complete_round(0).await;
}

/// No approval outlasts the upgrade. The leader decides first, and then the helper.
#[tokio::test]
async fn a_block_of_0_3_0_with_a_change_waits_for_each_operators_decision() {
    for (options, expected_change_count) in
        [(&["--approve", "--approve"][..], 1), (&["--approve", "--void"], 0), (&["--void"], 0)]
    {
        let upgrade = Upgrade::start(Fault::MissingApprovals).await;
        for (option, (party, other_party)) in
            options.iter().zip(PARTIES.into_iter().zip([Party::Helper, Party::Leader]))
        {
            let (directory, command) = (upgrade.directory.path(), upgrade.wait_for_resolve_command(party).await);
            // The leader may repeat its own approval.
            if (party, *option) != (Party::Helper, "--approve") {
                let other_command = command.replace(&upgrade.get_config(party), &upgrade.get_config(other_party));
                assert_failure(directory, &format!("{other_command} {option}"), "no unresolved block").await;
            }
            let other_id = format!("resolve {} {option} {}", Digest::default(), upgrade.get_config(party));
            assert_failure(directory, &other_id, "no unresolved block").await;
            run_duet(directory, &format!("{command} {option}")).await;
        }
        upgrade.complete_round(expected_change_count).await;
    }
}

#[tokio::test]
async fn a_block_of_0_3_0_needs_no_decision_if_it_has_no_change_or_the_helper_has_signed_it() {
    for (fault, expected_change_count) in [(Fault::None, 0), (Fault::MissingApprovalsAfterSignature, 1)] {
        Upgrade::start(fault).await.complete_round(expected_change_count).await;
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fault {
    None,
    MissingSegment,
    /// The block has a change.
    MissingApprovals,
    /// The block has a change, and the helper's ledger has the block.
    MissingApprovalsAfterSignature,
}

struct Upgrade {
    cluster: LocalCluster,
    directory: TempDir,
    pending_height: u64,
    _address_lock: TcpListener,
}

impl Upgrade {
    /// Adds a block with a submission to the files of 0.3.0, and starts this version on them.
    async fn start(fault: Fault) -> Self {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.3.0.tar.gz");
        let (directory, cluster, _address_lock) = open_archive(&path).await;
        let (leader, helper) =
            (start_replica(&cluster, Party::Leader).await, start_replica(&cluster, Party::Helper).await);
        let deployment = cluster.get_deployment();
        let secret = cluster.get_operator(Party::Helper).load_secret(deployment).unwrap();
        let epoch = leader.read(|ledger| ledger.0.get_chain().get_epoch());

        let parameters = MutableParameters { max_round_size: 9, ..deployment.get_parameters().into() };
        let approval = Arc::new(Approval { sequence_number: 0, change: CosignedChange::SetParameters(parameters) });
        let endorsement = Endorsement { approval_hash: approval.compute_hash(), epoch };
        let endorsement = Signed::new(&secret.derive_identity_key(), deployment.get_id(), endorsement);
        let has_change = matches!(fault, Fault::MissingApprovals | Fault::MissingApprovalsAfterSignature);

        // A segment without a valid upload is not needed.
        let upload = (fault == Fault::MissingSegment).then(|| CheckedUpload {
            class: duet_model::UploadClass::Undeclared,
            id: UploadId([7; _]),
            device: DeviceId([7; _]),
            base_version: OPEN_ROUND.get_input_version(),
            helper_share: [0; _],
        });
        let receipt = Receipt { segment: SegmentId { epoch, hash: Digest([7; _]) }, uploads: vec![upload] };
        let receipt_key = secret.derive_worker_secrets(deployment, Party::Helper).derive_receipt_key();
        let receipt = Signed::new(&receipt_key, deployment.get_id(), receipt);
        let body = BlockBody {
            rules: Rules::V2,
            agreement: has_change.then(|| Box::new(Agreement { approval, endorsement })),
            round_size: ROUND_SIZE,
            submissions: vec![Submission { receipt, leader_shares: vec![[0; _]] }],
            ..BlockBody::default()
        };
        // The archive's leader may have stopped before its last commit.
        let checkpoint = helper.read(|ledger| ledger.0.get_chain().export_checkpoint());
        _ = leader.propose(Command::Adopt(Box::new(checkpoint)).into()).await.unwrap();
        commit_command(&leader, Command::Propose(body)).await;
        let proposal = leader.read(|ledger| ledger.0.get_pending().unwrap().0.clone());
        let pending_height = proposal.header.value.height;
        if fault == Fault::MissingApprovalsAfterSignature {
            commit_command(&helper, Command::Append(Box::new(proposal))).await;
        }
        for replica in [leader, helper] {
            replica.shutdown().await;
        }
        cluster.start_all().unwrap();
        Self { cluster, directory, pending_height, _address_lock }
    }

    fn get_config(&self, party: Party) -> String {
        format!("--config {}", self.cluster.get_config_path(party).display())
    }

    /// Waits until both operators report that `party` must resolve the block, and returns the command without its option.
    async fn wait_for_resolve_command(&self, party: Party) -> String {
        let mut id = None;
        for reporter in PARTIES {
            let admin = self.cluster.get_admin(reporter).unwrap();
            wait_until("the status shows the unresolved block", async || {
                let Ok(LedgerStatus { height, refusal, changes, .. }) = admin.get_ledger_status().await else {
                    return false;
                };
                assert!(height < self.pending_height, "a block that may be acked is voided or signed");
                id = id.or(changes.unresolved_block.map(|block| block.id));
                let expected = if reporter == party { "duet resolve" } else { "the other operator must resolve" };
                refusal.is_some_and(|refusal| refusal.contains(expected))
            })
            .await;
        }
        format!("resolve {} {}", id.unwrap(), self.get_config(party))
    }

    async fn complete_round(self, expected_change_count: u64) {
        self.cluster.wait_until_ready().await.unwrap();
        let phones = Phones::open(self.directory.path());
        assert_eq!(phones.upload().await.unwrap().get_round(), OPEN_ROUND);
        let update_count = phones.count_updates(OPEN_ROUND.get_output_version()).await;
        assert_eq!(update_count, PUBLISHED_UPLOAD_COUNT + ROUND_SIZE as usize);
        for party in PARTIES {
            let status = self.cluster.get_admin(party).unwrap().get_ledger_status().await.unwrap();
            assert_eq!(status.changes.agreed_count, expected_change_count);
            assert!(status.changes.unresolved_block.is_none());
        }
        assert!(run_duet(self.directory.path(), "audit deployment.json").await.contains("no violation"));
        self.cluster.stop_all().unwrap();
    }
}

/// Opens the Raft log of the only coordinator of `party` in this process.
async fn start_replica(cluster: &LocalCluster, party: Party) -> Replica<StoredLedger> {
    let (deployment, id) = (cluster.get_deployment(), NodeId { party, role: NodeRole::Coordinator, index: 0 });
    let identity_key = cluster.get_operator(party).load_secret(deployment).unwrap().derive_identity_key();
    let ledger = Ledger::new(Arc::new(deployment.clone()), party, identity_key, &Policy::new(ROUND_SIZE));
    let addresses = deployment.get_profile(party).coordinators.clone();
    let directory = cluster.get_node(id).unwrap().data_directory.clone();
    let options = Options { directory, address: addresses[0].clone(), addresses };
    let client = cluster.get_rpc_client(party, Role::Coordinator).unwrap();
    let (replica, _) = Replica::start(options, client, StoredLedger(ledger)).await.unwrap();
    replica.watch_primary_term().wait_for(Option::is_some).await.unwrap();
    replica
}

async fn commit_command(replica: &Replica<StoredLedger>, command: Command) {
    replica.propose(command.into()).await.unwrap().unwrap();
}

struct StoredLedger(Ledger);

impl StateMachine for StoredLedger {
    type Command = LogEntry;
    type Output = Result<(), LedgerError>;
    type Snapshot = LedgerSnapshot;

    fn apply(&mut self, entry: LogEntry) -> anyhow::Result<Self::Output> {
        Ok(self.0.apply(entry))
    }

    fn take_snapshot(&self) -> LedgerSnapshot {
        self.0.take_snapshot()
    }

    fn restore_snapshot(&mut self, snapshot: LedgerSnapshot) -> anyhow::Result<()> {
        Ok(self.0.restore_snapshot(snapshot)?)
    }
}
