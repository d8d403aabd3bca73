//! Two operators, and the methods that the tests call.

use std::{fs, path::PathBuf, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use duet_transport::{
    Affiliation, Authority, Client, Method, Role, Router, Side, Tls, bind_listener, generate_authority,
    issue_credential, serve_rpc,
};
use tempfile::TempDir;
use tokio::{net::TcpListener, task::JoinHandle};

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const VALIDITY: Duration = Duration::from_hours(1);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Echo(pub Vec<u8>);

impl Method for Echo {
    const NAME: &'static str = "Echo";
    const SERVER: Role = Role::Worker;
    const CALLERS: &'static [(Side, Role)] = &[(Side::Own, Role::Worker), (Side::Peer, Role::Coordinator)];
    type Response = Vec<u8>;
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct BulkEcho(pub Vec<u8>);

impl Method for BulkEcho {
    const NAME: &'static str = "BulkEcho";
    const SERVER: Role = Role::Worker;
    const CALLERS: &'static [(Side, Role)] = Echo::CALLERS;
    const IS_BULK: bool = true;
    type Response = Vec<u8>;
}

pub fn build_echo_router() -> Router {
    let bulk_router = Router::new().route(|BulkEcho(bytes)| async { Ok(bytes) });
    Router::new().route(|Echo(bytes)| async { Ok(bytes) }).merge(bulk_router)
}

/// The authorities of both operators. `Side::Own` is the side of the server under test.
pub struct Operators {
    pub own: Authority,
    pub peer: Authority,
    directory: TempDir,
}

impl Operators {
    /// Both authorities have the same name, so that only their keys tell them apart.
    pub fn generate() -> Self {
        let generate = || generate_authority("operator").unwrap();
        Self { own: generate(), peer: generate(), directory: tempfile::tempdir().unwrap() }
    }

    pub fn get_credential_path(&self, side: Side, role: Role) -> PathBuf {
        self.directory.path().join(format!("{side:?}-{role:?}.pem"))
    }

    pub fn load_tls(&self, side: Side, role: Role) -> Tls {
        self.load_tls_as(side, role, create_affiliation(side))
    }

    pub fn load_tls_as(&self, side: Side, role: Role, affiliation: Affiliation) -> Tls {
        let (own, peer) = if side == Side::Own { (&self.own, &self.peer) } else { (&self.peer, &self.own) };
        let path = self.get_credential_path(side, role);
        fs::write(&path, issue_credential(own, role, &["127.0.0.1".to_owned()], VALIDITY).unwrap()).unwrap();
        Tls::load(&path, &own.certificate_pem, &peer.certificate_pem, affiliation).unwrap()
    }

    pub fn create_client(&self, side: Side, role: Role) -> Client {
        Client::new(self.load_tls(side, role), None)
    }

    /// Starts a worker of the own operator and returns its address.
    pub fn start_server(&self, router: Router) -> (String, JoinHandle<anyhow::Result<()>>) {
        let (listener, address) = bind_loopback();
        (address, tokio::spawn(serve_rpc(listener, self.load_tls(Side::Own, Role::Worker), router)))
    }
}

pub fn create_affiliation(side: Side) -> Affiliation {
    Affiliation::new("first", if side == Side::Own { "leader" } else { "helper" })
}

pub fn bind_loopback() -> (TcpListener, String) {
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}
