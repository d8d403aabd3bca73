//! The idle connections to one operator's workers.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::socket::Socket;

/// Half of the workers' idle timeout, so that a request does not race with the worker's close.
const MAX_IDLE_TIME: Duration = Duration::from_secs(30);

pub(super) struct SocketPool {
    max_socket_count: usize,
    /// In the order of their release.
    sockets: Mutex<VecDeque<IdleSocket>>,
}

struct IdleSocket {
    url: String,
    socket: Socket,
    released_at: Instant,
}

impl SocketPool {
    pub(super) fn new(max_socket_count: usize) -> Self {
        Self { max_socket_count, sockets: Mutex::default() }
    }

    /// Removes and returns the most recently used socket to the worker at `url`.
    pub(super) fn take_socket(&self, url: &str) -> Option<Socket> {
        let mut sockets = self.sockets.lock();
        while sockets.pop_front_if(|idle| idle.released_at.elapsed() >= MAX_IDLE_TIME).is_some() {}
        let mut matches = std::iter::from_fn(|| {
            let index = sockets.iter().rposition(|idle| idle.url == url)?;
            sockets.remove(index).map(|idle| idle.socket)
        });
        matches.find(Socket::is_open)
    }

    /// Keeps `socket` for the next request to `url`. A full pool closes its oldest socket.
    pub(super) fn release_socket(&self, url: &str, socket: Socket) {
        let mut sockets = self.sockets.lock();
        sockets.push_back(IdleSocket { url: url.into(), socket, released_at: Instant::now() });
        if sockets.len() > self.max_socket_count {
            sockets.pop_front();
        }
    }

    /// Returns the worker of the most recently used socket.
    pub(super) fn get_last_url(&self) -> Option<String> {
        self.sockets.lock().back().map(|idle| idle.url.clone())
    }
}
