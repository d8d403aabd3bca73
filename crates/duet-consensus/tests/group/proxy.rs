//! A TCP proxy to one member, which can hold back all traffic from a source as a partition does.

use std::{
    io,
    net::{IpAddr, SocketAddr},
};

use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
    task::{JoinHandle, JoinSet},
};

pub struct Proxy {
    pub address: String,
    pub blocked_sources: watch::Sender<Vec<IpAddr>>,
    task: JoinHandle<()>,
}

impl Proxy {
    /// Forwards to `target`, and closes new connections while it is `None`.
    pub async fn start(target: watch::Receiver<Option<SocketAddr>>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (blocked_sources, receiver) = watch::channel(Vec::new());
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let (stream, _) = listener.accept().await.unwrap();
                if let Some(target) = *target.borrow() {
                    connections.spawn(forward(stream, target, receiver.clone()));
                }
            }
        });
        Self { address, blocked_sources, task }
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn forward(
    mut client: TcpStream,
    target: SocketAddr,
    mut blocked_sources: watch::Receiver<Vec<IpAddr>>,
) -> io::Result<()> {
    let source = client.peer_addr()?.ip();
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let mut copy = std::pin::pin!(copy_bidirectional(&mut client, &mut server));
    loop {
        let is_forwarding = !blocked_sources.borrow_and_update().contains(&source);
        tokio::select! {
            biased;
            changed = blocked_sources.changed() => changed.map_err(io::Error::other)?,
            result = &mut copy, if is_forwarding => return result.map(drop),
        }
    }
}
