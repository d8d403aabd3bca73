//! A TCP relay between a phone and one worker. It can be slow, drop connections silently, and act as an HTTP proxy.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

#[derive(Clone, Copy, Default)]
pub struct LinkOptions {
    /// The time that each 4 KiB takes on the uplink, which all connections share. The queue before it has no limit.
    pub chunk_time: Duration,
    /// Whether each connection starts with a CONNECT request.
    pub is_proxy: bool,
}

pub struct Link {
    pub url: String,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    options: LinkOptions,
    connection_count: AtomicUsize,
    /// The connections with a lower index pass nothing more to the worker.
    dropped_count: AtomicUsize,
    uplink: tokio::sync::Mutex<()>,
    sent_bytes: Mutex<Vec<u8>>,
}

impl Link {
    pub async fn start(worker_url: &str, options: LinkOptions) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("https://localhost:{}", listener.local_addr().unwrap().port());
        let (state, address) = (Arc::new(State { options, ..State::default() }), worker_url.replace("https://", ""));
        let link = Self { url, state: state.clone() };
        tokio::spawn(async move {
            while let Ok((phone, _)) = listener.accept().await {
                let index = state.connection_count.fetch_add(1, Ordering::SeqCst);
                tokio::spawn(relay_connection(state.clone(), index, phone, address.clone()));
            }
        });
        link
    }

    pub fn get_connection_count(&self) -> usize {
        self.state.connection_count.load(Ordering::SeqCst)
    }

    /// Returns all that phones have sent.
    pub fn get_sent_bytes(&self) -> Vec<u8> {
        self.state.sent_bytes.lock().clone()
    }

    /// Holds back the bytes of phones until the result is dropped.
    pub async fn block_uplink(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.state.uplink.lock().await
    }

    pub fn drop_connections(&self) {
        self.state.dropped_count.store(self.get_connection_count(), Ordering::SeqCst);
    }
}

async fn relay_connection(state: Arc<State>, index: usize, phone: TcpStream, address: String) -> io::Result<()> {
    let (phone_reader, mut phone_writer) = phone.into_split();
    let mut phone_reader = BufReader::new(phone_reader);
    if state.options.is_proxy {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") && phone_reader.read_line(&mut head).await? > 0 {}
        state.sent_bytes.lock().extend(head.bytes());
        phone_writer.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    }
    let (mut worker_reader, mut worker_writer) = TcpStream::connect(address).await?.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut worker_reader, &mut phone_writer).await });
    let (queue, mut chunks) = mpsc::unbounded_channel();
    let sent_state = state.clone();
    tokio::spawn(async move {
        let mut buffer = [0; 4 << 10];
        while let Ok(length @ 1..) = phone_reader.read(&mut buffer).await {
            sent_state.sent_bytes.lock().extend(&buffer[..length]);
            let _ = queue.send(buffer[..length].to_vec());
        }
    });
    while let Some(chunk) = chunks.recv().await {
        if index >= state.dropped_count.load(Ordering::SeqCst) {
            let _uplink = state.uplink.lock().await;
            tokio::time::sleep(state.options.chunk_time * chunk.len() as u32 / (4 << 10)).await;
            worker_writer.write_all(&chunk).await?;
        }
    }
    Ok(())
}
