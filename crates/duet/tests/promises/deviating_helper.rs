//! The test alters the answers of the helper's worker, with all of the helper's keys, against the real leader.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use anyhow::Result;
use borsh::BorshDeserialize;
use duet_client::{Error, ErrorCode};
use duet_ledger::{CheckedUpload, Receipt};
use duet_local::{Node, NodeId, NodeRole};
use duet_protocol::{DeviceId, Digest, Expiry, OutcomeQuery, Party, Signed, SigningKey};
use duet_server::Failure;
use duet_server::api::{
    BulkPing, FinishRelay, GetBacklog, GetTotal, LeaderMessage, Ping, ReadBlob, RelayResult, RelaySegment, SignExpiry,
    SignQueryReceipt,
};
use duet_transport::{Client, Method, Role, Router, Side, bind_listener, serve_rpc};
use parking_lot::Mutex;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

use crate::support::{TIMEOUT, TestCluster, wait_until_ok};

type ReceiptResult = Result<Signed<Receipt>, Failure>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Deviation {
    /// The receipt of an upload names a new device.
    OtherDevice,
    /// The helper reports an expired key, and answers the outcome query that follows with a receipt that lists a new device.
    ListingQueryReceipt,
    /// The helper rejects an upload, and its receipt lists it.
    FalseRejection,
    /// The leader's answer is damaged in the memory of the helper's worker, so that two of its workers fail the range check.
    DamagedAnswer,
}

/// Passes the calls of the leader's worker to the helper's worker.
struct DeviatingHelper {
    client: Client,
    address: String,
    deployment_id: Digest,
    receipt_key: SigningKey,
    deviation: Mutex<Option<Deviation>>,
    /// The epoch of the last relayed segment.
    epoch: Mutex<u64>,
}

impl DeviatingHelper {
    async fn start() -> (TestCluster, Arc<Self>) {
        let cluster = TestCluster::create(2, |options| (options.workers_per_operator, options.is_proxied) = (1, true));
        let (nodes, deployment) = (&cluster.nodes, cluster.nodes.get_deployment());
        let get_worker = |party| nodes.get_node(NodeId { party, role: NodeRole::Worker, index: 0 }).unwrap();
        let secrets = cluster.load_secret(Party::Helper).derive_worker_secrets(deployment, Party::Helper);
        let helper_address = get_worker(Party::Helper).rpc.advertised;
        let helper = Arc::new(Self {
            client: nodes.get_rpc_client(Party::Leader, Role::Worker).unwrap(),
            address: helper_address.to_string(),
            deployment_id: deployment.get_id(),
            receipt_key: secrets.derive_receipt_key(),
            deviation: Mutex::default(),
            epoch: Mutex::default(),
        });
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let redirection = (get_worker(Party::Leader).source_address.unwrap(), listener.local_addr().unwrap());
        let tls = nodes.get_operator(Party::Helper).load_tls(deployment, Role::Worker).unwrap();
        tokio::spawn(serve_rpc(listener, tls, helper.create_router()));
        for endpoint in nodes.list_nodes().iter().flat_map(|Node { rpc, https, .. }| https.iter().chain([rpc])) {
            let redirection = (endpoint.advertised == helper_address).then_some(redirection);
            tokio::spawn(run_tcp_proxy(bind_listener(endpoint.advertised).unwrap(), endpoint.listen, redirection));
        }
        cluster.start_nodes().await;
        (cluster, helper)
    }

    fn create_router(self: &Arc<Self>) -> Router {
        let routes = [
            self.create_route(Self::forward_call::<Ping>),
            self.create_route(Self::forward_call::<BulkPing>),
            self.create_route(Self::forward_call::<GetBacklog>),
            self.create_route(Self::forward_call::<GetTotal>),
            self.create_route(Self::forward_call::<ReadBlob>),
            self.create_route(Self::handle_relay_segment),
            self.create_route(Self::handle_finish_relay),
            self.create_route(Self::handle_sign_query_receipt),
            self.create_route(Self::sign_any_expiry),
        ];
        routes.into_iter().fold(Router::new(), Router::merge)
    }

    fn create_route<M: Method, R>(self: &Arc<Self>, handler: fn(Arc<Self>, M) -> R) -> Router
    where
        R: Future<Output = Result<M::Response>> + Send + 'static,
    {
        let helper = self.clone();
        Router::new().route(move |request| handler(helper.clone(), request))
    }

    async fn forward_call<M: Method>(self: Arc<Self>, request: M) -> Result<M::Response> {
        Ok(self.client.call(Side::Peer, &self.address, request, TIMEOUT).await?)
    }

    async fn sign_any_expiry(self: Arc<Self>, request: SignExpiry) -> Result<<SignExpiry as Method>::Response> {
        Ok(Ok(Ok(self.receipt_key.sign(self.deployment_id, &Expiry(request.query)))))
    }

    async fn handle_relay_segment(
        self: Arc<Self>,
        request: RelaySegment,
    ) -> Result<<RelaySegment as Method>::Response> {
        let response = self.clone().forward_call(request).await?;
        let code = match *self.deviation.lock() {
            Some(Deviation::ListingQueryReceipt) => ErrorCode::KeyExpired,
            Some(Deviation::FalseRejection) => ErrorCode::Malformed,
            _ => return Ok(response),
        };
        Ok(response.map(|_| vec![Err(Failure::new(code, "a false failure"))]))
    }

    async fn handle_finish_relay(self: Arc<Self>, mut request: FinishRelay) -> Result<Result<RelayResult, Failure>> {
        *self.epoch.lock() = request.segment.epoch;
        // The leader has no message for an upload that it believes to be rejected.
        let zero_message: LeaderMessage = BorshDeserialize::deserialize_reader(&mut std::io::repeat(0))?;
        let message = request.leader_messages[0].get_or_insert(zero_message);
        if *self.deviation.lock() == Some(Deviation::DamagedAnswer) {
            let mut bytes = borsh::to_vec(&message.answer)?;
            *bytes.last_mut().unwrap() ^= 1;
            message.answer = borsh::from_slice(&bytes)?;
        }
        let leader_share = message.share;
        let response = self.clone().forward_call(request).await?;
        Ok(response.and_then(|RelayResult { receipt, rejections }| {
            let receipt = self.alter_receipt(Ok(receipt), |_, upload| match *self.deviation.lock() {
                Some(Deviation::OtherDevice) => Some(CheckedUpload { device: DeviceId(rand::random()), ..upload }),
                Some(Deviation::ListingQueryReceipt) => None,
                Some(Deviation::FalseRejection) => Some(CheckedUpload { helper_share: leader_share, ..upload }),
                Some(Deviation::DamagedAnswer) | None => Some(upload),
            })?;
            Ok(RelayResult { receipt, rejections })
        }))
    }

    async fn handle_sign_query_receipt(self: Arc<Self>, request: SignQueryReceipt) -> Result<ReceiptResult> {
        let response = self.clone().forward_call(request).await?;
        Ok(self.alter_receipt(response, |epoch, upload| {
            *epoch = *self.epoch.lock();
            // The leader submits a query with the share zero.
            Some(CheckedUpload { device: DeviceId(rand::random()), helper_share: [0; 8], ..upload })
        }))
    }

    /// Applies `alter` to the epoch and the only upload of the receipt in `response`, and signs the result.
    fn alter_receipt(
        &self,
        response: ReceiptResult,
        alter: impl FnOnce(&mut u64, CheckedUpload) -> Option<CheckedUpload>,
    ) -> ReceiptResult {
        let Receipt { mut segment, mut uploads } = response?.value;
        uploads[0] = uploads[0].take().and_then(|upload| alter(&mut segment.epoch, upload));
        Ok(Signed::new(&self.receipt_key, self.deployment_id, Receipt { segment, uploads }))
    }
}

/// Connects each caller to `upstream`. `redirection` is a source address with its own upstream.
async fn run_tcp_proxy(listener: TcpListener, upstream: SocketAddr, redirection: Option<(IpAddr, SocketAddr)>) {
    loop {
        let (mut caller, source) = listener.accept().await.unwrap();
        let upstream = redirection.filter(|(ip, _)| *ip == source.ip()).map_or(upstream, |(_, address)| address);
        tokio::spawn(async move { copy_bidirectional(&mut caller, &mut TcpStream::connect(upstream).await?).await });
    }
}

async fn assert_receipt_is_refused(deviation: Deviation) {
    let (cluster, helper) = DeviatingHelper::start().await;
    let upload = cluster.create_upload(&cluster.create_device(), 0).await;
    *helper.deviation.lock() = Some(deviation);
    let expected =
        if deviation == Deviation::DamagedAnswer { "the operators disagree" } else { "the helper's receipt" };
    let is_expected = |error: &Error| error.to_string().contains(expected);
    let result = wait_until_ok(async || {
        let worker = cluster.connection.choose_worker(None).await?;
        match cluster.connection.send_upload(&worker, &upload.token, &upload.request).await {
            Err(error) if error.is_transient() && !is_expected(&error) => Err(error),
            result => Ok(result.map(|ack| ack.get_round())),
        }
    });
    let result = result.await;
    let status = cluster.nodes.get_admin(Party::Leader).unwrap().get_ledger_status().await.unwrap();
    assert_eq!(status.open_upload_count, 0, "the phone's result is {result:?}");
    assert!(result.as_ref().is_err_and(is_expected), "{result:?}");

    *helper.deviation.lock() = None;
    cluster.complete_round(0, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_submits_no_receipt_that_names_another_device() {
    assert_receipt_is_refused(Deviation::OtherDevice).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_receipt_of_an_outcome_query_lists_no_upload() {
    assert_receipt_is_refused(Deviation::ListingQueryReceipt).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_submits_no_receipt_for_an_upload_that_the_helper_has_rejected() {
    assert_receipt_is_refused(Deviation::FalseRejection).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_that_is_damaged_after_its_transfer_rejects_nobody() {
    assert_receipt_is_refused(Deviation::DamagedAnswer).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_relays_no_false_expiry() {
    let (cluster, _helper) = DeviatingHelper::start().await;
    let create_upload = async || cluster.create_upload(&cluster.create_device(), 0).await;
    let (listed, unsent) = (create_upload().await, create_upload().await);
    cluster.send_upload(&listed).await;
    let worker = cluster.connection.choose_worker(None).await.unwrap();
    for (upload, expected) in [(listed, ErrorCode::NotFound), (unsent, ErrorCode::UnknownVersion)] {
        let query = OutcomeQuery::from_request(upload.request.get_upload_id(), upload.request.as_bytes()).unwrap();
        let error = cluster.connection.query_expiry(&worker, &upload.token, &query).await.unwrap_err();
        assert_eq!(error.get_code(), Some(expected), "{error}");
    }
}
