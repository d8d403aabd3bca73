//! A flipped bit in the secrets that one worker gets in its first registration.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use duet_control::WorkerInfo;
use duet_ledger::{Decline, Verdict};
use duet_protocol::{Party, WorkerSecrets};
use duet_server::api::{Register, Submit};
use duet_transport::{Method, Role};

use crate::endpoint::Message;
use crate::publication::PUBLICATION_DELAY;
use crate::scenario::{Options, Scenario, assert_within_limit};
use crate::system::get_time;
use crate::topology::NodeId;

/// Byte offsets in the encoding of [`WorkerSecrets`].
const RECEIPT_SEED_OFFSET: usize = 0;
const NOISE_SEED_OFFSET: usize = 64;
/// A cordon needs two wrong results, and those for one version count once in 30 s.
const CORDON_TIMEOUT_SECONDS: u64 = 40;

/// The worker has the leader's lowest ID, so it gets each batch for which the queues are equally short.
#[test]
fn a_worker_with_a_corrupt_noise_seed_does_not_stop_publication() {
    assert_within_limit(PUBLICATION_DELAY, CORDON_TIMEOUT_SECONDS, |directory, has_trigger| {
        let get_id = |worker: &NodeId| {
            let address = worker.get_address();
            WorkerInfo { address, socket_address: None, url: String::new(), zone: String::new() }.get_id()
        };
        let workers = (0..Options::default().worker_count).map(|index| NodeId::new(Party::Leader, Role::Worker, index));
        let worker = workers.min_by_key(get_id).filter(|_| has_trigger);
        let mut scenario = start_with_corrupt_secrets(directory, worker, NOISE_SEED_OFFSET, |_, _| {});
        scenario.run_for(120);
        scenario.max_publication_delay.as_secs()
    });
}

#[test]
fn a_worker_with_a_corrupt_receipt_seed_does_not_keep_failing_uploads() {
    assert_within_limit("uploads declined as void after the cordon timeout", 0, |directory, has_trigger| {
        let decline_count = Arc::<AtomicU64>::default();
        let observed_count = decline_count.clone();
        let count_declines = move |method_name: &str, response: &[u8]| {
            if method_name == Submit::NAME
                && get_time().as_secs() >= CORDON_TIMEOUT_SECONDS
                && let Some(Ok(result)) = borsh::from_slice::<<Submit as Method>::Response>(response).unwrap()
            {
                let is_void = |verdict: &&Verdict| matches!(verdict, Verdict::Declined(Decline::VoidSegment));
                observed_count.fetch_add(result.verdicts.iter().filter(is_void).count() as u64, Ordering::Relaxed);
            }
        };
        let worker = has_trigger.then_some(NodeId::new(Party::Helper, Role::Worker, 0));
        let mut scenario = start_with_corrupt_secrets(directory, worker, RECEIPT_SEED_OFFSET, count_declines);
        scenario.run_for(CORDON_TIMEOUT_SECONDS);
        let upload_count = scenario.count_uploads();
        scenario.run_for(30);
        assert!(scenario.count_uploads() > upload_count, "no upload is listed in the last 30 s");
        decline_count.load(Ordering::Relaxed)
    });
}

/// Flips one bit at `byte_offset` of the first secrets that `worker` receives.
/// `observe_response` gets the method name and the response of every worker's calls.
fn start_with_corrupt_secrets(
    directory: &Path,
    worker: Option<NodeId>,
    byte_offset: usize,
    observe_response: impl Fn(&str, &[u8]) + Clone + Send + Sync + 'static,
) -> Scenario {
    let is_flipped = Arc::<AtomicBool>::default();
    Scenario::start_with_carrier(directory, Options { phone_count: 20, ..Options::default() }, move |endpoint, call| {
        let (is_flipped, observe_response) = (is_flipped.clone(), observe_response.clone());
        Box::pin(async move {
            let method_name = call.method_name.clone();
            let response = endpoint.send(Message::Rpc(call)).await?;
            observe_response(&method_name, &response);
            if method_name != Register::NAME || Some(endpoint.source) != worker {
                return Ok(response);
            }
            let mut result: <Register as Method>::Response = borsh::from_slice(&response).unwrap();
            if let Some(Ok((_, secrets))) = &mut result
                && !is_flipped.swap(true, Ordering::Relaxed)
            {
                let mut bytes = borsh::to_vec(secrets).unwrap();
                bytes[byte_offset] ^= 1;
                *secrets = borsh::from_slice::<WorkerSecrets>(&bytes).unwrap();
            }
            Ok(borsh::to_vec(&result).unwrap().into())
        })
    })
}
