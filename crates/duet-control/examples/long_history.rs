//! Measures the ledger and the scheduler on 30 days of 6 s rounds at 2,000,000 rows, with the default retention.
//!
//! `cargo run --release -p duet-control --example long_history -- FILE` executes the rounds, which takes minutes, and
//! saves the leader's snapshot in `FILE`. A later run starts from that file. Each round has one upload.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../duet-ledger/tests/ledger/fixture.rs"]
mod fixture;

use std::time::{Duration, Instant};

use duet_control::{Conditions, Registration, Scheduler, Session, WorkerInfo, WorkerLoad};
use duet_ledger::{BlockBody, Chain, Command, Manifest, Policy};
use duet_protocol::{Parameters, Party, Version};
use fixture::{Keys, LedgerPair, PARTIES, create_digest, create_upload};

const ROUND_COUNT: u64 = 440_000;
const WORKER_COUNT: usize = 8;
const SCAN_COUNT: u32 = 200;

fn main() -> std::io::Result<()> {
    let path = std::env::args().nth(1).expect("the argument is the snapshot's file");
    let mut pair = LedgerPair::new(Keys::with_parameters(Parameters::new(2_000_000, 1, 1)), Policy::new(1));
    if !std::fs::exists(&path)? {
        measure("all rounds, on both ledgers", || (0..ROUND_COUNT).for_each(|_| complete_round(&mut pair)));
        std::fs::write(&path, borsh::to_vec(&pair.leader.take_snapshot())?)?;
    }
    let bytes = std::fs::read(&path)?;
    for (party, ledger) in PARTIES.into_iter().zip([&mut pair.leader, &mut pair.helper]) {
        let restore = || ledger.restore_snapshot(borsh::from_slice(&bytes).unwrap()).unwrap();
        measure(&format!("decode, verify and restore the {party:?}'s snapshot"), restore);
    }
    pair.advance_epoch();
    measure("1,000 more rounds, on both ledgers", || (0..1000).for_each(|_| complete_round(&mut pair)));
    let snapshot = measure("capture a snapshot", || pair.leader.take_snapshot());
    println!("snapshot: {} bytes", measure("serialize it", || borsh::to_vec(&snapshot))?.len());

    let chain = pair.get_chain();
    println!("{:?} listed, {} models", chain.get_listed_versions(), chain.list_retained_models().count());
    println!("{} required blobs", measure("list the required blobs", || chain.list_required_blobs().count()));
    measure("search for missing records", || chain.find_missing_records(Version(u64::MAX)));
    let checkpoint = measure("export a checkpoint", || chain.export_checkpoint());
    println!("checkpoint: {} bytes", borsh::object_length(&checkpoint)?);
    let mut emptied = pair.keys.create_ledger(Party::Helper, &pair.policy);
    measure("adopt it", || emptied.apply(Command::Adopt(Box::new(checkpoint))).unwrap());
    measure("backfill all records", || {
        let mut end = chain.get_next_version();
        while let Some(versions) = emptied.get_chain().find_missing_records(end) {
            let records = chain.list_records(versions);
            end = records.last().unwrap().record.version;
            emptied.apply(Command::Backfill(records)).unwrap();
        }
    });
    measure_scans(chain, &pair.policy);
    Ok(())
}

/// Publishes a version and seals the next round in one block. Three rounds in five also end an epoch.
fn complete_round(pair: &mut LedgerPair) {
    let version = pair.get_chain().get_next_version().0;
    let shard_count = pair.keys.deployment.get_parameters().get_shard_count();
    let manifest = Manifest::from_shards(vec![create_digest(version); shard_count as usize]);
    let publication = pair.keys.sign_publication(pair.get_chain(), manifest);
    let submissions = vec![pair.create_submission(&[create_upload(version, version)])];
    pair.commit_block(BlockBody { publication, submissions, advances_epoch: version % 5 < 3, ..pair.create_body() });
    assert_eq!(pair.get_chain().get_open_round().0, version + 1);
}

fn measure_scans(chain: &Chain, policy: &Policy) {
    let mut scheduler =
        Scheduler::new(duet_protocol::Party::Leader, policy.clone(), duet_protocol::Secret([0; 32]), Duration::ZERO);
    let load = WorkerLoad { has_space: true, ..WorkerLoad::default() };
    let register = |number: usize| {
        let info = WorkerInfo { address: format!("worker-{number}"), ..WorkerInfo::default() };
        let blobs = chain.list_required_blobs().skip(number / 2).step_by(WORKER_COUNT / 2).collect();
        let session = Session { worker: info.get_id(), nonce: 0 };
        let registration = Registration {
            session,
            info,
            incarnation: 0,
            cordon: None,
            cordon_period: None,
            role: Default::default(),
            range: Default::default(),
            load,
            blobs,
            accumulators: Vec::new(),
        };
        scheduler.handle_registration(Duration::ZERO, chain, registration).expect("each address is new");
        session
    };
    let sessions: Vec<Session> = measure("register all workers", || (0..WORKER_COUNT).map(register).collect());
    let run_scan = |index: u32| {
        let now = Duration::from_secs(2) + index * Duration::from_millis(250);
        sessions.iter().for_each(|session| scheduler.handle_report(now, *session, load, Vec::new()).unwrap());
        let start_time = Instant::now();
        scheduler.step(now, chain, &Conditions { is_synchronized: true, ..Conditions::default() });
        start_time.elapsed()
    };
    let mut durations: Vec<Duration> = (0..SCAN_COUNT).map(run_scan).collect();
    durations.sort();
    assert_eq!(scheduler.get_progress(chain).underreplicated_blob_count, 0);
    println!(
        "a step with a scan: median {:.1?}, longest {:.1?}",
        durations[durations.len() / 2],
        durations.last().unwrap()
    );
}

fn measure<T>(name: &str, run: impl FnOnce() -> T) -> T {
    let start_time = Instant::now();
    let result = run();
    println!("{name}: {:.1?}", start_time.elapsed());
    result
}
