//! Names whose addresses change, and IPv6.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use duet_transport::{Client, Role, Router, RpcError, Side, bind_listener, choose_listen_address, serve_rpc};
use futures::FutureExt;
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::watch,
    time::{sleep, timeout},
};

use crate::fixture::{Echo, Operators, TIMEOUT, build_echo_router};

const NAME: &str = "worker-0.example:7400";

/// Returns a client for which every name resolves to the value of the returned channel.
fn create_client(operators: &Operators, targets: Vec<SocketAddr>) -> (Client, watch::Sender<Vec<SocketAddr>>) {
    let (sender, record) = watch::channel(targets);
    let resolver = Arc::new(move |_| std::future::ready(Ok(record.borrow().clone())).boxed());
    (Client::with_resolver(operators.load_tls(Side::Own, Role::Worker), None, resolver), sender)
}

fn start_named_server(operators: &Operators, name: &str) -> SocketAddr {
    let router = Router::new().route(|Echo(bytes)| async { Ok(bytes) }).require_address(name);
    operators.start_server(router).0.parse().unwrap()
}

#[tokio::test]
async fn node_that_inherited_the_address_refuses_calls_until_the_record_is_updated() {
    assert_reconnection(0).await;
}

#[tokio::test]
async fn record_that_is_stale_for_minutes_is_still_followed() {
    assert_reconnection(200).await;
}

async fn assert_reconnection(stale_seconds: u64) {
    let operators = Operators::generate();
    let (client, record) = create_client(&operators, vec![start_named_server(&operators, "worker-1.example:7400")]);
    let call = || client.call(Side::Own, NAME, Echo(vec![1]), TIMEOUT);
    let result = call().await;
    assert!(matches!(&result, Err(RpcError::NotSent(cause)) if cause.contains("worker-1.example")), "{result:?}");
    for _ in 0..stale_seconds {
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(1)).await;
        tokio::time::resume();
        call().await.unwrap_err();
    }

    record.send_replace(vec![start_named_server(&operators, NAME)]);
    let reconnect = async {
        while call().await != Ok(vec![1]) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, reconnect).await.unwrap();
}

/// Linux drops the packets of a new connection while the listener's queue is full.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn stale_address_that_drops_packets_does_not_hide_the_new_one() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listener = socket.listen(0).unwrap();
    let stale = listener.local_addr().unwrap();
    let _queued = TcpStream::connect(stale).await.unwrap();

    let operators = Operators::generate();
    let (client, record) = create_client(&operators, vec![stale]);
    let call = |timeout| client.call(Side::Own, NAME, Echo(vec![1]), timeout);
    assert!(matches!(call(Duration::from_millis(100)).await, Err(RpcError::NotSent(_))));
    record.send_replace(vec![stale, start_named_server(&operators, NAME)]);
    assert_eq!(call(TIMEOUT).await, Ok(vec![1]));
}

#[test]
fn default_listen_address_has_the_family_of_the_advertised_one() {
    assert_eq!(choose_listen_address("[2001:db8::1]:7400", 7443).to_string(), "[::]:7443");
    assert_eq!(choose_listen_address("192.0.2.1:7400", 7400).to_string(), "0.0.0.0:7400");
}

#[tokio::test]
async fn node_whose_name_does_not_resolve_listens_on_every_ip_version() {
    // Without a port, the lookup fails before it reaches a name server.
    let listener = bind_listener(choose_listen_address("worker-0.example", 0)).unwrap();
    let port = listener.local_addr().unwrap().port();
    for host in ["127.0.0.1", "::1"].into_iter().filter(|host| std::net::TcpListener::bind((*host, 0)).is_ok()) {
        TcpStream::connect((host, port)).await.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs an IPv6 loopback address"]
async fn node_is_reachable_at_an_ipv6_address() {
    let operators = Operators::generate();
    let listener = bind_listener(choose_listen_address("[::1]:0", 0)).unwrap();
    let address = format!("[::1]:{}", listener.local_addr().unwrap().port());
    tokio::spawn(serve_rpc(listener, operators.load_tls(Side::Own, Role::Worker), build_echo_router()));
    let client = operators.create_client(Side::Own, Role::Worker);
    assert_eq!(client.call(Side::Own, &address, Echo(vec![1]), TIMEOUT).await, Ok(vec![1]));
}
