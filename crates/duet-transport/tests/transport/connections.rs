//! Connection reuse, and recovery from peers that are silent.

use std::{io::ErrorKind, net::SocketAddr, time::Duration};

use duet_transport::{Client, MAX_HANDSHAKES, Role, RpcError, Side};
use tokio::{
    io::{AsyncReadExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::oneshot,
    task::JoinHandle,
};

use crate::fixture::{BulkEcho, Echo, Operators, TIMEOUT, bind_loopback, build_echo_router};

/// Stands between a client and an echo server. The test decides what happens to each connection.
struct Proxy {
    client: Client,
    listener: TcpListener,
    address: String,
    server_address: String,
}

/// A forwarded connection.
struct Link {
    stop: oneshot::Sender<()>,
    /// Ends when the connection closes or `stop` is dropped, and returns the sockets.
    task: JoinHandle<[TcpStream; 2]>,
    source_address: SocketAddr,
}

impl Proxy {
    fn start(source_address: Option<&str>) -> Self {
        let operators = Operators::generate();
        let (server_address, _) = operators.start_server(build_echo_router());
        let (listener, address) = bind_loopback();
        let source_address = source_address.map(|address| address.parse().unwrap());
        let client = Client::new(operators.load_tls(Side::Own, Role::Worker), source_address);
        Self { client, listener, address, server_address }
    }

    async fn call(&self) -> Result<Vec<u8>, RpcError> {
        self.client.call(Side::Own, &self.address, Echo(vec![1]), TIMEOUT).await
    }

    async fn forward_next(&self) -> Link {
        let (mut client, source_address) = self.listener.accept().await.unwrap();
        let mut server = TcpStream::connect(&self.server_address).await.unwrap();
        let (stop, stopped) = oneshot::channel();
        let task = tokio::spawn(async move {
            tokio::select! {
                _ = copy_bidirectional(&mut client, &mut server) => {}
                _ = stopped => {}
            }
            [client, server]
        });
        Link { stop, task, source_address }
    }

    /// Makes a call that opens a new connection.
    async fn connect(&self) -> Link {
        let (result, link) = tokio::join!(self.call(), self.forward_next());
        assert_eq!(result, Ok(vec![1]));
        link
    }
}

impl Link {
    /// Stops forwarding. The connection stays open as long as the result is kept.
    async fn stall(self) -> [TcpStream; 2] {
        drop(self.stop);
        self.task.await.unwrap()
    }
}

/// Other systems have only one loopback address.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn connection_comes_from_the_source_address() {
    let link = Proxy::start(Some("127.0.0.2")).connect().await;
    assert_eq!(link.source_address.ip().to_string(), "127.0.0.2");
}

#[tokio::test]
async fn control_calls_share_a_connection_that_bulk_calls_do_not_block() {
    let proxy = Proxy::start(None);
    let _control_link = proxy.connect().await;
    let call_bulk = |size_bytes| proxy.client.call(Side::Own, &proxy.address, BulkEcho(vec![0; size_bytes]), TIMEOUT);
    let (result, bulk_link) = tokio::join!(call_bulk(0), proxy.forward_next());
    assert_eq!(result, Ok(Vec::new()));
    let _sockets = bulk_link.stall().await;
    tokio::select! {
        biased;
        result = call_bulk(20_000_000) => panic!("unexpected {:?}", result.err()),
        result = proxy.call() => assert_eq!(result, Ok(vec![1])),
    }
}

#[tokio::test]
async fn unanswered_handshake_does_not_block_the_address() {
    let proxy = Proxy::start(None);
    let forward_second = async { (proxy.listener.accept().await.unwrap(), proxy.forward_next().await) };
    let (result, _connections) = tokio::join!(proxy.call(), forward_second);
    assert_eq!(result, Ok(vec![1]));
}

#[tokio::test(start_paused = true)]
async fn server_that_never_answers_a_handshake_receives_nothing() {
    let result = Proxy::start(None).call().await;
    assert!(matches!(&result, Err(RpcError::NotSent(cause)) if cause.contains("while connecting")), "{result:?}");
}

#[tokio::test]
async fn silent_connection_fails_its_calls_and_is_replaced() {
    let proxy = Proxy::start(None);
    let _sockets = proxy.connect().await.stall().await;
    tokio::time::pause();
    let started_at = tokio::time::Instant::now();
    let result = proxy.call().await;
    assert!(matches!(result, Err(RpcError::NoAnswer(_))), "{result:?}");
    assert!(started_at.elapsed() < Duration::from_secs(10), "{:?} of virtual time", started_at.elapsed());
    tokio::time::resume();
    proxy.connect().await;
}

#[tokio::test]
async fn dropped_client_closes_its_connections() {
    let proxy = Proxy::start(None);
    let link = proxy.connect().await;
    drop(proxy);
    tokio::time::timeout(TIMEOUT, link.task).await.unwrap().unwrap();
}

#[tokio::test]
async fn stalled_handshakes_give_way_to_a_node_and_established_connections_do_not() {
    let operators = Operators::generate();
    let (address, _server) = operators.start_server(build_echo_router());
    let [earlier, later] = [(); 2].map(|()| operators.create_client(Side::Own, Role::Worker));
    earlier.call(Side::Own, &address, Echo(vec![]), TIMEOUT).await.unwrap();
    let mut sockets = Vec::new();
    for _ in 0..MAX_HANDSHAKES {
        sockets.push(TcpStream::connect(&address).await.unwrap());
    }
    later.call(Side::Own, &address, Echo(vec![]), TIMEOUT).await.unwrap();
    assert_eq!(sockets[0].read(&mut [0]).await.unwrap(), 0);
    assert_eq!(sockets.last().unwrap().try_read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_eq!(earlier.count_connections(), 1);
}

/// Both connections lose all packets from the same moment, as after a firewall's restart. New ones work.
#[tokio::test]
async fn connections_that_are_lost_together_are_replaced_together() {
    let proxy = Proxy::start(None);
    let connect_bulk = async || {
        let call = proxy.client.call(Side::Own, &proxy.address, BulkEcho(vec![1]), TIMEOUT);
        let (result, link) = tokio::join!(call, proxy.forward_next());
        assert_eq!(result, Ok(vec![1]));
        link
    };
    let _sockets = [proxy.connect().await.stall().await, connect_bulk().await.stall().await];
    assert!(matches!(proxy.call().await, Err(RpcError::NoAnswer(_))));
    let _control_link = proxy.connect().await;
    // The control connection has taken 7 s of the 10 s in which a round must be published.
    let result = tokio::time::timeout(Duration::from_secs(3), connect_bulk()).await;
    assert!(result.is_ok(), "the bulk call waits on its lost connection");
}

#[tokio::test]
async fn congested_connection_keeps_its_calls_when_it_is_replaced() {
    let proxy = Proxy::start(None);
    let call_bulk = || proxy.client.call(Side::Own, &proxy.address, BulkEcho(vec![1]), TIMEOUT);
    let [mut client, mut server] = tokio::join!(call_bulk(), proxy.forward_next()).1.stall().await;
    let resume_after_replacement = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(tokio::join!(call_bulk(), proxy.forward_next()).0, Ok(vec![1]));
        // The replaced connection closes after its last call.
        let _ = tokio::time::timeout(TIMEOUT, copy_bidirectional(&mut client, &mut server)).await.unwrap();
    };
    tokio::join!(async { assert_eq!(call_bulk().await, Ok(vec![1])) }, resume_after_replacement);
}

#[tokio::test]
async fn congested_connection_takes_new_calls_if_its_replacement_is_refused() {
    let proxy = Proxy::start(None);
    let call_bulk = || proxy.client.call(Side::Own, &proxy.address, BulkEcho(vec![1]), TIMEOUT);
    let [mut client, mut server] = tokio::join!(call_bulk(), proxy.forward_next()).1.stall().await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    let resume_after_refusal = async {
        drop(tokio::time::timeout(TIMEOUT, proxy.listener.accept()).await.unwrap());
        tokio::time::sleep(Duration::from_millis(300)).await;
        tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await });
    };
    assert_eq!(tokio::join!(call_bulk(), resume_after_refusal).0, Ok(vec![1]));
}

/// A round that needs this call must repeat it and be published within 10 s.
#[tokio::test]
async fn a_call_in_progress_on_a_lost_bulk_connection_ends_in_time_for_its_round() {
    let proxy = Proxy::start(None);
    let call_bulk = || proxy.client.call(Side::Own, &proxy.address, BulkEcho(vec![1]), TIMEOUT);
    let _sockets = tokio::join!(call_bulk(), proxy.forward_next()).1.stall().await;
    let forward_replacement = async { (proxy.forward_next().await, std::future::pending::<()>().await) };
    tokio::select! {
        result = tokio::time::timeout(Duration::from_secs(8), call_bulk()) => {
            assert!(result.is_ok(), "the call waits for the ping timeout");
        }
        _ = forward_replacement => unreachable!(),
    }
}
