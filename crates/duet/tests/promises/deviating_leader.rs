//! The test stops the leader's nodes and takes their role, with all of the leader's keys, against the real helper.

use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use duet_control::aggregation::{PassKind, RowWidths, Source, TotalQuery};
use duet_control::{Cosigner, PeerStatus, Scheduler, WorkerInfo};
use duet_dpf::{RowTotal, Width};
use duet_ledger::{BlockBody, Command, CosignReply, EPOCH_DURATION, Ledger, Policy, Proposal, Submission, Verdict};
use duet_local::NodeRole;
use duet_protocol::{Party, Request, Round, Secret, Signed};
use duet_server::api::{
    ComputeTotal, Cosign, ExchangeStatus, FinishRelay, GetCheckpoint, GetOpeningSeed, GetTotal, PrimaryMethod,
    PutCheckpoint, ReadAccumulators, RelaySegment, SumAccumulators, SumError, Total,
};
use duet_server::{MemoryFault, MemoryRegion, PrimaryClient, Segment};
use duet_transport::{Client, Role, RpcError, Side};
use futures::future::join_all;

use crate::support::{TIMEOUT, TestCluster, wait_until_ok};

const MIN_ROUND_SIZE: usize = 3;
/// The leader chooses the width of a widened pass, so these cover every kind and every width.
const PASSES: [(PassKind, Width); 3] =
    [(PassKind::Predicted, Width::Bits16), (PassKind::Widened, Width::Bits8), (PassKind::Replicated, Width::Bits32)];

pub struct DeviatingLeader {
    pub cluster: TestCluster,
    pub ledger: Ledger,
    worker_client: Client,
    helper_primary: PrimaryClient,
    helper_workers: Vec<String>,
}

/// An upload that the helper has checked and stored.
pub struct StoredUpload {
    request: Request,
    token: String,
    submission: Submission,
}

impl DeviatingLeader {
    /// Returns the leader, and one more upload than a round needs. The helper has stored them, and no block holds them.
    pub async fn start() -> (Self, Vec<StoredUpload>) {
        let cluster = TestCluster::start_with_memory_faults(MIN_ROUND_SIZE as u32, 2).await;
        let uploads =
            join_all((0..=MIN_ROUND_SIZE).map(async |_| cluster.create_upload(&cluster.create_device(), 0).await))
                .await;
        let (nodes, deployment) = (&cluster.nodes, cluster.nodes.get_deployment());
        nodes
            .list_nodes()
            .iter()
            .filter(|node| node.id.party == Party::Leader)
            .for_each(|node| nodes.kill(node.id).unwrap());
        let helper_workers =
            nodes.list_nodes().iter().filter(|node| (node.id.party, node.id.role) == (Party::Helper, NodeRole::Worker));
        let coordinator_client = nodes.get_rpc_client(Party::Leader, Role::Coordinator).unwrap();
        let helper_coordinators = deployment.get_profile(Party::Helper).coordinators.clone();
        let mut leader = Self {
            ledger: create_ledger(&cluster, Party::Leader),
            worker_client: nodes.get_rpc_client(Party::Leader, Role::Worker).unwrap(),
            helper_primary: PrimaryClient::new(coordinator_client, Side::Peer, helper_coordinators),
            helper_workers: helper_workers.map(|node| node.rpc.advertised.to_string()).collect(),
            cluster,
        };
        // A block that the real leader sent before it was killed may still be committed, so repeat until one is ours.
        wait_until_ok(async || {
            let checkpoint = leader.helper_primary.call(GetCheckpoint {}, TIMEOUT).await?;
            _ = leader.ledger.apply(Command::Adopt(Box::new(checkpoint)));
            leader.commit_block(Vec::new()).await
        })
        .await;
        let stored =
            join_all(uploads.into_iter().map(|upload| leader.relay_upload(upload.request, upload.token))).await;
        (leader, stored)
    }

    /// Skips the leader's half of the checks, and copies the helper's output instead.
    async fn relay_upload(&self, request: Request, token: String) -> StoredUpload {
        let call_helper = async || {
            let Segment { id, bytes } = Segment::new(self.ledger.get_chain().get_epoch(), [&request]);
            let (address, round) = (&self.helper_workers[0], Some(self.ledger.get_chain().get_open_round()));
            let relay = RelaySegment {
                segment: bytes,
                continuations: Vec::new(),
                tokens: vec![token.clone()],
                fingerprints: [].into(),
                round,
            };
            self.worker_client.call(Side::Peer, address, relay, TIMEOUT).await??[0].clone()?;
            let zero_message = BorshDeserialize::deserialize_reader(&mut std::io::repeat(0))?;
            let finish = FinishRelay { segment: id, leader_messages: vec![Some(zero_message)] };
            anyhow::Ok(self.worker_client.call(Side::Peer, address, finish, TIMEOUT).await??.receipt)
        };
        let receipt = wait_until_ok(call_helper).await;
        let leader_shares = vec![receipt.value.uploads[0].as_ref().unwrap().helper_share];
        StoredUpload { request, token, submission: Submission { receipt, leader_shares } }
    }

    /// Makes the helper check and store `upload` once more.
    pub async fn relay_again(&self, upload: &StoredUpload) -> StoredUpload {
        self.relay_upload(upload.request.clone(), upload.token.clone()).await
    }

    /// Returns a copy of the ledger with a pending block, which tries to seal the open round whatever its size.
    pub fn propose_block(&self, submissions: Vec<Submission>) -> (Ledger, Proposal) {
        let mut ledger = self.ledger.clone();
        let seal = Some(ledger.get_chain().get_open_round());
        ledger.apply(Command::Propose(BlockBody { submissions, seal, round_size: 0, ..BlockBody::default() })).unwrap();
        let proposal = ledger.get_pending().unwrap().0.clone();
        (ledger, proposal)
    }

    pub async fn commit_block(&mut self, submissions: Vec<Submission>) -> anyhow::Result<Vec<Verdict>> {
        let (mut ledger, proposal) = self.propose_block(submissions);
        let reply = self.call_primary(Cosign { proposal: proposal.clone() }).await?;
        let Ok(CosignReply::Signed(signature)) = reply else { anyhow::bail!("the helper answered {reply:?}") };
        let verdicts = ledger.get_pending().unwrap().1.verdicts.concat();
        ledger.apply(Command::Commit(Box::new(proposal.attach_signature(signature))))?;
        self.ledger = ledger;
        Ok(verdicts)
    }

    /// Returns a chain that continues with `proposal`, on which the leader has put its own signature for the helper's.
    fn forge_chain(&self, proposal: Proposal) -> Ledger {
        let mut ledger = create_ledger(&self.cluster, Party::Helper);
        ledger.apply(Command::Adopt(Box::new(self.ledger.get_chain().get_checkpoint().clone()))).unwrap();
        ledger.apply(Command::Append(Box::new(proposal))).unwrap();
        ledger
    }

    pub async fn call_primary<M: PrimaryMethod>(&self, request: M) -> Result<M::Output, RpcError> {
        self.helper_primary.call_with_retry(request, TIMEOUT).await
    }

    /// Returns a query for the whole first shard of `round`.
    fn create_query(&self, round: u64, (kind, width): (PassKind, Width)) -> TotalQuery {
        let row_count = self.cluster.nodes.get_deployment().get_parameters().get_shard_rows(0).len();
        TotalQuery { round: Round(round), shard_index: 0, kind, widths: RowWidths::new(&vec![Some(width); row_count]) }
    }

    /// Tells the helper that this leader has committed the seal of every round, signed or not.
    async fn report_all_seals(&self) -> Result<PeerStatus, RpcError> {
        let (deployment, policy) = (self.cluster.nodes.get_deployment(), Policy::new(0));
        let key = self.cluster.load_secret(Party::Leader).sign_sealing_key(deployment, Default::default()).unwrap();
        let scheduler = Scheduler::new(Party::Leader, policy.clone(), Secret([0; 32]), Duration::ZERO);
        let status = Cosigner::new(Party::Leader, &policy).create_status(Duration::ZERO, &scheduler, &self.ledger, key);
        self.call_primary(ExchangeStatus { status: PeerStatus { open_round: Round(u64::MAX), ..status } }).await
    }

    /// Asks each of the helper's workers for the first shard of the total of `round` in `pass`.
    async fn request_totals(
        &self,
        round: u64,
        pass: (PassKind, Width),
    ) -> Result<Vec<Result<Total, SumError>>, RpcError> {
        self.report_all_seals().await?;
        let query = self.create_query(round, pass);
        let request_total =
            |address| self.worker_client.call(Side::Peer, address, GetTotal { query: query.clone() }, TIMEOUT);
        join_all(self.helper_workers.iter().map(String::as_str).map(request_total)).await.into_iter().collect()
    }

    async fn assert_no_total(&self, round: u64) {
        for totals in join_all(PASSES.map(|pass| self.request_totals(round, pass))).await {
            assert!(totals.unwrap().iter().all(Result::is_err), "round {round} was released");
        }
    }

    /// Waits until the helper releases the total of round 0 in each kind of pass. It must be that of exactly `uploads`, with
    /// no bit above its width and no trace of a partial sum.
    pub async fn assert_total(&self, uploads: &[StoredUpload]) {
        let requests: Vec<_> = uploads.iter().map(|upload| upload.request.clone()).collect();
        let row_count = self.cluster.nodes.get_deployment().get_parameters().get_shard_rows(0).end;
        let expected = self.cluster.evaluate_uploads(Party::Helper, &requests, row_count);
        let check_pass = async |(kind, width): (PassKind, Width)| {
            let request_totals = async || {
                anyhow::Ok(self.request_totals(0, (kind, width)).await?.into_iter().collect::<Result<Vec<_>, _>>()?)
            };
            for total in wait_until_ok(request_totals).await {
                assert_eq!(
                    (total.totals.len(), total.input_hashes.len()),
                    (expected.len() * width.get_total_bytes(), 0)
                );
                for (bytes, lanes) in total.totals.chunks(width.get_total_bytes()).zip(&expected) {
                    let row = RowTotal::decode(width, bytes);
                    assert!(row.is_congruent(&RowTotal::new(*lanes), width));
                    assert_eq!(row.checksum == 0, kind == PassKind::Replicated);
                }
            }
        };
        join_all(PASSES.map(check_pass)).await;
        let totals = self.request_totals(0, (PassKind::Predicted, Width::Bits8)).await.unwrap();
        assert!(totals.iter().all(|total| matches!(total, Err(SumError::OtherWidths))));
    }
}

/// Returns an empty ledger that signs with the leader's key.
fn create_ledger(cluster: &TestCluster, party: Party) -> Ledger {
    let identity_key = cluster.load_secret(Party::Leader).derive_identity_key();
    Ledger::new(Arc::new(cluster.nodes.get_deployment().clone()), party, identity_key, &Policy::new(0))
}

pub fn list_submissions(uploads: &[StoredUpload]) -> Vec<Submission> {
    uploads.iter().map(|upload| upload.submission.clone()).collect()
}

#[track_caller]
pub fn assert_failure<T>(result: Result<T, RpcError>, expected_text: &str) {
    let error = result.err().expect("the helper refuses the call").to_string();
    assert!(error.contains(expected_text), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_helper_releases_no_total_of_a_small_or_unsigned_list() {
    let (mut leader, uploads) = DeviatingLeader::start().await;
    let deployment = leader.cluster.nodes.get_deployment().clone();
    let secret = leader.cluster.load_secret(Party::Leader);

    // The round stays below its minimum: a repeated upload and a receipt that the leader signed do not count.
    let repeated = leader.relay_again(&uploads[0]).await.submission;
    let mut forged = uploads[2].submission.clone();
    let receipt_key = secret.derive_worker_secrets(&deployment, Party::Leader).derive_receipt_key();
    forged.receipt = Signed::new(&receipt_key, deployment.get_id(), forged.receipt.value);
    leader.commit_block([list_submissions(&uploads[..2]), vec![repeated, forged]].concat()).await.unwrap();
    assert_eq!(leader.ledger.get_chain().get_open_upload_count(), 2);

    // The block that would complete the list is never co-signed.
    let (_, sealing) = leader.propose_block(list_submissions(&uploads[2..3]));
    let unsigned =
        Proposal { header: Signed { signature: Default::default(), ..sealing.header.clone() }, ..sealing.clone() };
    assert_failure(leader.call_primary(Cosign { proposal: unsigned }).await, "signature");
    let without_upload = Proposal { body: leader.propose_block(Vec::new()).1.body, ..sealing.clone() };
    assert_failure(leader.call_primary(Cosign { proposal: without_upload }).await, "differs");
    let checkpoint = leader.forge_chain(sealing).get_chain().get_checkpoint().clone();
    assert_failure(leader.call_primary(PutCheckpoint { checkpoint, pending: None }).await, "signature");
    leader.assert_no_total(0).await;

    leader.commit_block(list_submissions(&uploads[2..3])).await.unwrap();
    leader.assert_total(&uploads[..3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_helper_releases_no_second_total_and_no_partial_sum() {
    let (mut leader, uploads) = DeviatingLeader::start().await;
    leader.commit_block(list_submissions(&uploads[..2])).await.unwrap();
    // The difference between the totals of these two lists would expose two phones.
    let (_, rival) = leader.propose_block(list_submissions(&uploads[3..]));
    let mut rival_chain = leader.forge_chain(rival.clone());
    leader.commit_block(list_submissions(&uploads[2..3])).await.unwrap();
    leader.assert_total(&uploads[..3]).await;

    assert_eq!(leader.call_primary(Cosign { proposal: rival }).await, Ok(Ok(CosignReply::LeaderIsBehind)));
    let (identity_key, deployment_id) = (
        leader.cluster.load_secret(Party::Leader).derive_identity_key(),
        leader.cluster.nodes.get_deployment().get_id(),
    );
    let header =
        Signed::new(&identity_key, deployment_id, rival_chain.get_chain().execute(&BlockBody::default()).header);
    let proposal = Proposal { body: BlockBody::default(), header };
    assert_eq!(leader.call_primary(Cosign { proposal: proposal.clone() }).await, Ok(Ok(CosignReply::HelperIsBehind)));
    let checkpoint = rival_chain.get_chain().get_checkpoint().clone();
    assert_failure(leader.call_primary(PutCheckpoint { checkpoint, pending: None }).await, "signature");
    rival_chain.apply(Command::Append(Box::new(proposal))).unwrap();
    let checkpoint = rival_chain.get_chain().get_checkpoint().clone();
    assert_failure(leader.call_primary(PutCheckpoint { checkpoint, pending: None }).await, "signature");

    // Nor can the second list become the next round.
    let relay_again = async |index: usize| leader.relay_again(&uploads[index]).await;
    let submissions = list_submissions(&join_all([0, 1, 3].map(relay_again)).await);
    assert_eq!(leader.commit_block(submissions).await.unwrap(), [0, 0, 1].map(|round| Verdict::Included(Round(round))));
    leader.assert_no_total(1).await;

    for role in [Role::Worker, Role::Coordinator, Role::Admin] {
        let client = leader.cluster.nodes.get_rpc_client(Party::Leader, role).unwrap();
        for address in &leader.helper_workers {
            let member = WorkerInfo { address: address.clone(), ..WorkerInfo::default() }.get_id();
            let query = leader.create_query(0, PASSES[0]);
            let request = ComputeTotal { query: query.clone(), inputs: Vec::new() };
            assert_failure(client.call(Side::Peer, address, request, TIMEOUT).await, "permission denied");
            let request = ReadAccumulators { reads: vec![(query.clone(), None)] };
            assert_failure(client.call(Side::Peer, address, request, TIMEOUT).await, "permission denied");
            let request = SumAccumulators { query, sources: vec![Source { worker: member, digest: None }] };
            assert_failure(client.call(Side::Peer, address, request, TIMEOUT).await, "permission denied");
        }
        let coordinator = &leader.cluster.nodes.get_deployment().get_profile(Party::Helper).coordinators[0];
        let request = GetOpeningSeed { id: uploads[0].request.get_key_id(Party::Helper) };
        assert_failure(client.call(Side::Peer, coordinator, request, TIMEOUT).await, "permission denied");
    }
    leader.assert_total(&uploads[..3]).await;
}

/// The rival block has both signatures, as it could after a restore of the helper.
#[tokio::test(flavor = "multi_thread")]
async fn the_helper_does_not_replace_a_last_block_whose_list_it_has_released() {
    let (mut leader, uploads) = DeviatingLeader::start().await;
    leader.commit_block(list_submissions(&uploads[..2])).await.unwrap();
    let identity_key = leader.cluster.load_secret(Party::Helper).derive_identity_key();
    let chain = leader.ledger.get_chain();
    let mut rival = Ledger::new(chain.get_deployment().clone(), Party::Helper, identity_key, &Policy::new(0));
    rival.apply(Command::Adopt(Box::new(chain.get_checkpoint().clone()))).unwrap();
    rival.apply(Command::Append(Box::new(leader.propose_block(list_submissions(&uploads[3..])).1))).unwrap();
    leader.commit_block(list_submissions(&uploads[2..3])).await.unwrap();
    leader.assert_total(&uploads[..3]).await;

    let checkpoint = rival.get_chain().get_checkpoint().clone();
    assert_failure(leader.call_primary(PutCheckpoint { checkpoint, pending: None }).await, "totals were released");
    leader.assert_total(&uploads[..3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_helper_refuses_a_segment_with_more_continuations_than_tokens() {
    let (leader, uploads) = DeviatingLeader::start().await;
    let location = BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    let relay = RelaySegment {
        segment: Segment::new(0, [&uploads[0].request]).bytes,
        continuations: vec![(location, Vec::new().into()); 2],
        tokens: vec![uploads[0].token.clone()],
        fingerprints: [].into(),
        round: None,
    };
    let result = leader.worker_client.call(Side::Peer, &leader.helper_workers[0], relay, TIMEOUT).await;
    assert_failure(result, "has 2 continuations");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_helper_keeps_the_cause_of_a_failed_sum_in_its_own_log() {
    let (mut leader, uploads) = DeviatingLeader::start().await;
    leader.commit_block(list_submissions(&uploads[..3])).await.unwrap();
    let mut nodes = leader.cluster.nodes.list_nodes().iter();
    let worker = nodes.find(|node| (node.id.party, node.id.role) == (Party::Helper, NodeRole::Worker)).unwrap();
    // The helper's two workers now never agree on a replicated total.
    let fault = MemoryFault { region: MemoryRegion::PartialSum, bit_index: 1000, is_persistent: true };
    leader.cluster.set_memory_fault(worker, Some(fault)).await;
    let request_total = async || {
        let total = leader.request_totals(0, PASSES[2]).await?.swap_remove(0);
        anyhow::ensure!(
            std::fs::read_to_string(&worker.log_file)?.contains("no two of 2 workers"),
            "no sum has failed"
        );
        let Err(SumError::Failed(text)) = total else { anyhow::bail!("the answer is {total:?}") };
        Ok(text)
    };
    let expected = "the sum has failed; the cause is in the log of the operator that computes it";
    assert_eq!(wait_until_ok(request_total).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_helper_signs_no_epochs_faster_than_its_own_clock() {
    let (mut leader, _) = DeviatingLeader::start().await;
    // A primary refuses every advance during the first `EPOCH_DURATION` of its term.
    tokio::time::sleep(EPOCH_DURATION).await;
    let (start_time, first_epoch) = (std::time::Instant::now(), leader.ledger.get_chain().get_epoch());
    for _ in 0..10 {
        // A refused block stays pending, and is proposed again.
        _ = leader.ledger.apply(Command::Propose(BlockBody { advances_epoch: true, ..BlockBody::default() }));
        let proposal = leader.ledger.get_pending().unwrap().0.clone();
        match leader.call_primary(Cosign { proposal: proposal.clone() }).await {
            Ok(Ok(CosignReply::Signed(signature))) => {
                leader.ledger.apply(Command::Commit(Box::new(proposal.attach_signature(signature)))).unwrap();
            }
            result => assert_failure(result, "ends an epoch after"),
        }
    }
    let epoch_count = leader.ledger.get_chain().get_epoch() - first_epoch;
    assert!(epoch_count >= 1, "no epoch was signed");
    assert!(epoch_count <= 1 + start_time.elapsed().as_secs() / 9, "{epoch_count} epochs were signed");
}
