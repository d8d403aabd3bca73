//! Results, limits and cancellation of calls.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_io::Payload;
use duet_transport::{
    Client, MAX_CONTROL_MESSAGE_BYTES, MemoryBudget, Method, Role, Router, RpcError, Side, serve_rpc,
};
use tokio::sync::{mpsc, oneshot};

use crate::fixture::{BulkEcho, Echo, Operators, TIMEOUT, bind_loopback, build_echo_router};

#[tokio::test]
async fn messages_of_all_sizes_round_trip() {
    let operators = Operators::generate();
    let (address, _server) = operators.start_server(build_echo_router());
    let client = operators.create_client(Side::Own, Role::Worker);
    for size_bytes in [0, 1, 16_383, 262_144, 1_048_577, MAX_CONTROL_MESSAGE_BYTES + 1] {
        let bytes: Vec<u8> = (0..size_bytes).map(|index| (index % 251) as u8).collect();
        assert!(client.call(Side::Own, &address, BulkEcho(bytes.clone()), TIMEOUT).await.unwrap() == bytes);
    }
}

#[tokio::test]
async fn both_ends_count_the_bytes_of_a_call() {
    let operators = Operators::generate();
    let (server, caller) =
        (operators.load_tls(Side::Own, Role::Worker), operators.load_tls(Side::Peer, Role::Coordinator));
    let (listener, address) = bind_loopback();
    tokio::spawn(serve_rpc(listener, server.clone(), Router::new().route(|Echo(_)| async { Ok(vec![0; 6]) })));
    Client::new(caller.clone(), None).call(Side::Peer, &address, Echo(vec![0; 996]), TIMEOUT).await.unwrap();
    let counts = [caller, server].map(|tls| {
        ["sent", "received"].map(|direction| {
            tls.get_traffic().get_or_create(&[("link", "peer"), ("method", "Echo"), ("direction", direction)]).get()
        })
    });
    assert_eq!(counts, [[1000, 10], [10, 1000]]);
}

#[tokio::test]
async fn oversized_undecodable_and_unknown_requests_are_not_sent() {
    #[derive(BorshSerialize, BorshDeserialize)]
    struct TruncatedEcho(u8);
    impl Method for TruncatedEcho {
        const NAME: &'static str = Echo::NAME;
        const SERVER: Role = Echo::SERVER;
        const CALLERS: &'static [(Side, Role)] = Echo::CALLERS;
        type Response = ();
    }

    let operators = Operators::generate();
    let (address, _server) = operators.start_server(Router::new().route(|Echo(bytes)| async { Ok(bytes) }));
    let client = operators.create_client(Side::Own, Role::Worker);
    let oversized = Echo(vec![0; MAX_CONTROL_MESSAGE_BYTES]);
    for (error, expected) in [
        (client.call(Side::Own, &address, oversized, TIMEOUT).await.err(), "the limit is"),
        (client.call(Side::Own, &address, TruncatedEcho(1), TIMEOUT).await.err(), "cannot decode"),
        (client.call(Side::Own, &address, BulkEcho(vec![0; 10_000_000]), TIMEOUT).await.err(), "unknown method"),
    ] {
        assert!(matches!(&error, Some(RpcError::NotSent(cause)) if cause.contains(expected)), "{error:?}");
    }
}

#[tokio::test]
async fn handler_error_reaches_the_caller() {
    let operators = Operators::generate();
    let router = Router::new().route(|Echo(bytes)| async { anyhow::bail!(String::from_utf8(bytes)?) });
    let (address, _server) = operators.start_server(router);
    let client = operators.create_client(Side::Own, Role::Worker);
    let call = |message: String| client.call(Side::Own, &address, Echo(message.into_bytes()), TIMEOUT);
    assert_eq!(call("100% full\n".to_owned()).await, Err(RpcError::Failed("100% full\n".to_owned())));
    assert_eq!(call("é".repeat(50_000)).await, Err(RpcError::Failed("é".repeat(2048))));
}

/// Returns a router whose handler never returns, and for each call a receiver that closes when its handler is dropped.
fn build_pending_router() -> (Router, mpsc::UnboundedReceiver<oneshot::Receiver<()>>) {
    let (started_sender, started) = mpsc::unbounded_channel();
    let router = Router::new().route(move |_: Echo| {
        let (guard, dropped) = oneshot::channel();
        started_sender.send(dropped).unwrap();
        async move {
            let _guard = guard;
            std::future::pending().await
        }
    });
    (router, started)
}

#[tokio::test]
async fn handler_is_dropped_when_the_caller_gives_up() {
    let operators = Operators::generate();
    let (router, mut started) = build_pending_router();
    let (address, _server) = operators.start_server(router);
    let client = operators.create_client(Side::Own, Role::Worker);
    let dropped = tokio::select! {
        result = client.call(Side::Own, &address, Echo(vec![]), TIMEOUT) => panic!("unexpected {result:?}"),
        dropped = started.recv() => dropped.unwrap(),
    };
    assert!(dropped.await.is_err());
}

#[tokio::test]
async fn server_exit_gives_no_answer_and_then_not_sent() {
    let operators = Operators::generate();
    let (router, mut started) = build_pending_router();
    let (address, server) = operators.start_server(router);
    let client = operators.create_client(Side::Own, Role::Worker);
    let call = || client.call(Side::Own, &address, Echo(vec![]), TIMEOUT);
    let (result, ()) = tokio::join!(call(), async {
        started.recv().await.unwrap();
        server.abort();
    });
    assert!(matches!(result, Err(RpcError::NoAnswer(_))), "{result:?}");
    let result = call().await;
    assert!(matches!(result, Err(RpcError::NotSent(_))), "{result:?}");
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PayloadEcho(Payload);

impl Method for PayloadEcho {
    const NAME: &'static str = BulkEcho::NAME;
    const SERVER: Role = Role::Worker;
    const CALLERS: &'static [(Side, Role)] = Echo::CALLERS;
    type Response = Payload;
}

#[tokio::test]
async fn requests_count_against_a_memory_budget_until_they_are_dropped() {
    let (operators, (sender, mut requests)) = (Operators::generate(), mpsc::unbounded_channel());
    let router = Router::new().route(move |PayloadEcho(payload)| {
        sender.send(payload).unwrap();
        async { Ok(Payload::default()) }
    });
    let (address, _server) = operators.start_server(router.limit_request_memory(&MemoryBudget::new(1_000_000)));
    let client = operators.create_client(Side::Own, Role::Worker);
    let send_call = || client.call(Side::Own, &address, PayloadEcho(vec![0; 600_000].into()), TIMEOUT);
    send_call().await.unwrap();
    assert!(matches!(send_call().await, Err(RpcError::NotSent(cause)) if cause.contains("memory budget")));
    drop(requests.recv().await);
    send_call().await.unwrap();
}

#[tokio::test]
async fn responses_count_against_a_memory_budget_until_they_are_dropped() {
    let operators = Operators::generate();
    let (address, _server) = operators.start_server(build_echo_router());
    let client = operators.create_client(Side::Own, Role::Worker);
    let limited_client = client.clone().limit_response_memory(&MemoryBudget::new(1_000_000));
    let send_call =
        async |client: &Client| client.call(Side::Own, &address, PayloadEcho(vec![0; 600_000].into()), TIMEOUT).await;
    let response = send_call(&limited_client).await.unwrap();
    assert!(
        matches!(send_call(&limited_client).await, Err(RpcError::NoAnswer(cause)) if cause.contains("memory budget"))
    );
    send_call(&client).await.unwrap();
    drop(response);
    send_call(&limited_client).await.unwrap();
}
