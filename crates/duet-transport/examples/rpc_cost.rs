//! Measures the cost of a call over loopback. Both ends share one thread that is never idle, so the elapsed time is
//! the CPU time of sending and receiving together.
//!
//! `cargo run --release -p duet-transport --example rpc_cost`

use std::{
    fs,
    time::{Duration, Instant},
};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use duet_io::Payload;
use duet_transport::{
    Affiliation, Client, Method, Role, Router, Side, Tls, bind_listener, generate_authority, issue_credential,
    serve_rpc,
};

/// glibc's allocator returns each freed message buffer to the kernel, and the page faults double the cost.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEASUREMENT_TIME: Duration = Duration::from_secs(2);

#[derive(BorshSerialize, BorshDeserialize)]
struct Discard(Payload);

impl Method for Discard {
    const NAME: &'static str = "Discard";
    const SERVER: Role = Role::Worker;
    const CALLERS: &'static [(Side, Role)] = &[(Side::Own, Role::Worker)];
    const IS_BULK: bool = true;
    type Response = ();
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (authority, credential) = (generate_authority("example")?, tempfile::NamedTempFile::new()?);
    fs::write(&credential, issue_credential(&authority, Role::Worker, &[], Duration::from_hours(1))?)?;
    let tls = Tls::load(
        credential.path(),
        &authority.certificate_pem,
        &generate_authority("peer")?.certificate_pem,
        Affiliation::new("example", "own"),
    )?;
    let listener = bind_listener("127.0.0.1:0".parse()?)?;
    let address = listener.local_addr()?.to_string();
    tokio::spawn(serve_rpc(listener, tls.clone(), Router::new().route(|_: Discard| async { Ok(()) })));
    let client = Client::new(tls, None);

    for size_bytes in [100, 200_000, 2_000_000, 12_000_000] {
        let payload = Payload::from(vec![1; size_bytes]);
        let (started_at, mut call_count) = (Instant::now(), 0);
        while started_at.elapsed() < MEASUREMENT_TIME {
            client.call(Side::Own, &address, Discard(payload.clone()), Duration::from_secs(10)).await?;
            call_count += 1;
        }
        let call_time = started_at.elapsed() / call_count;
        let megabyte_time = call_time.mul_f64(1e6 / size_bytes as f64);
        println!("{size_bytes} bytes: {call_time:.1?} a call, {megabyte_time:.2?} a MB");
    }
    Ok(())
}
