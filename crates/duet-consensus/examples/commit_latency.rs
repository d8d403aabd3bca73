//! Measures commit latency and failover time of three replicas in one process, over loopback.
//!
//! `cargo run --release -p duet-consensus --example commit_latency`. The stores go into `TMPDIR`.

use std::{
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use duet_consensus::{Options, Replica, StateMachine, initialize_group};
use duet_transport::{Affiliation, Client, Role, Tls, bind_listener, generate_authority, issue_credential, serve_rpc};
use tokio::{task::JoinSet, time::sleep};

/// The size of a command, the commands a second, and the number of commands.
const WORKLOADS: [(usize, u32, u32); 5] =
    [(200, 300, 3000), (35_000, 300, 9000), (200_000, 50, 1500), (2_000_000, 10, 100), (100_000_000, 1, 1)];
const STATE_BYTES: usize = 50_000_000;

/// Ignores its commands, and has a snapshot of a fixed size.
struct Sink(Arc<Vec<u8>>);

impl StateMachine for Sink {
    type Command = Vec<u8>;
    type Output = ();
    type Snapshot = Arc<Vec<u8>>;

    fn apply(&mut self, _: Vec<u8>) -> Result<()> {
        Ok(())
    }

    fn take_snapshot(&self) -> Self::Snapshot {
        self.0.clone()
    }

    fn restore_snapshot(&mut self, snapshot: Self::Snapshot) -> Result<()> {
        self.0 = snapshot;
        Ok(())
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let root = tempfile::tempdir()?;
    let replicas = start_group(root.path()).await?;
    let primary = wait_for_primary(&replicas).await;
    for (size_bytes, rate, count) in WORKLOADS {
        let mut proposals = JoinSet::new();
        let mut ticks = tokio::time::interval(Duration::from_secs(1) / rate);
        for _ in 0..count {
            ticks.tick().await;
            let (primary, command) = (primary.clone(), vec![1; size_bytes]);
            proposals.spawn(async move {
                let started_at = Instant::now();
                primary.propose(command).await.map(|()| started_at.elapsed())
            });
        }
        print_latencies(&format!("{size_bytes} bytes, {rate}/s"), proposals.join_all().await)?;
    }

    let mut barriers = Vec::new();
    for _ in 0..1000 {
        let started_at = Instant::now();
        barriers.push(primary.confirm_primary().await.map(|()| started_at.elapsed()));
    }
    print_latencies("read barrier", barriers)?;

    let (started_at, term) = (Instant::now(), primary.get_status().term);
    primary.shutdown().await;
    let new_term = wait_for_primary(&replicas).await.get_status().term;
    println!("failover from term {term} to {new_term}: {:.2?}", started_at.elapsed());
    futures::future::join_all(replicas.iter().map(Replica::shutdown)).await;
    Ok(())
}

async fn start_group(root: &std::path::Path) -> Result<Vec<Replica<Sink>>> {
    let (authority, credential_path) = (generate_authority("example")?, root.join("credential.pem"));
    fs::write(&credential_path, issue_credential(&authority, Role::Coordinator, &[], Duration::from_hours(1))?)?;
    let tls = Tls::load(
        &credential_path,
        &authority.certificate_pem,
        &generate_authority("peer")?.certificate_pem,
        Affiliation::new("example", "own"),
    )?;
    let listeners = (0..3).map(|_| bind_listener("127.0.0.1:0".parse()?)).collect::<Result<Vec<_>>>()?;
    let addresses =
        listeners.iter().map(|listener| Ok(listener.local_addr()?.to_string())).collect::<Result<Vec<_>>>()?;
    let mut replicas = Vec::new();
    for (index, listener) in listeners.into_iter().enumerate() {
        let directory = root.join(index.to_string());
        let options = Options { directory, address: addresses[index].clone(), addresses: addresses.clone() };
        initialize_group(&options)?;
        let state = Sink(Arc::new(vec![1; STATE_BYTES]));
        let (replica, router) = Replica::start(options, Client::new(tls.clone(), None), state).await?;
        tokio::spawn(serve_rpc(listener, tls.clone(), router));
        replicas.push(replica);
    }
    Ok(replicas)
}

async fn wait_for_primary(replicas: &[Replica<Sink>]) -> &Replica<Sink> {
    loop {
        if let Some(primary) = replicas.iter().find(|replica| replica.watch_primary_term().borrow().is_some()) {
            return primary;
        }
        sleep(Duration::from_millis(1)).await;
    }
}

fn print_latencies(label: &str, results: Vec<Result<Duration, duet_consensus::Error>>) -> Result<()> {
    let mut latencies = results.into_iter().collect::<Result<Vec<_>, _>>()?;
    latencies.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("{label}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
    Ok(())
}
