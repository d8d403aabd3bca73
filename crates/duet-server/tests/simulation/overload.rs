//! Goodput and repeated work under overload, which virtual time makes independent of the machine.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use duet_control::aggregation::PassKind;
use duet_protocol::http::{ErrorCode, FETCH_PATH, Problem, SERVICE_PATH, ServiceInfo, UPLOAD_PATH};
use duet_protocol::token::issue_token;
use duet_protocol::{
    Ack, DeviceId, Domain, Party, Request, Secret, SigningKey, Version, hash_bytes, hash_value, join_tokens,
};
use duet_server::api::{GetTotal, RelaySegment};
use duet_transport::{Method, Role, RpcError, Side};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::checkers::{Answer, SharedCheckers, Upload};
use crate::disk::DiskMode;
use crate::endpoint::{Endpoint, Message, Response};
use crate::scenario::{CappedLink, Options, Scenario, assert_within_limit};
use crate::system::{START_UNIX_SECONDS, get_time};
use crate::topology::{NodeId, Topology};
use crate::updates::UpdateKind;

/// Slow passes limit the rate of rounds. The control's phones already exceed it, and the trigger has five times as many.
/// Both take about 43 s, so the limit requires about 70% of that rate.
#[test]
fn goodput_holds_with_five_times_as_many_phones() {
    assert_within_limit("seconds for 100 uploads", 60, |directory, has_trigger| {
        let phone_count = if has_trigger { 150 } else { 30 };
        let options =
            Options { phone_count, round_size: 5, pass_duration: Duration::from_secs(3), ..Options::default() };
        let mut scenario = Scenario::start(directory, options);
        scenario.run_for(20);
        let end_count = scenario.count_uploads() + 100;
        let is_incomplete = |_: &u64| {
            scenario.run_for(1);
            scenario.count_uploads() < end_count
        };
        (0..200).take_while(is_incomplete).count() as u64
    });
}

/// A widened pass evaluates every upload of the round again, after the seal. The control counts the next two rounds.
#[test]
fn the_first_two_rounds_need_no_widened_pass() {
    assert_within_limit("rounds with a widened pass", 0, |directory, has_trigger| {
        let widened_rounds = Arc::<Mutex<BTreeSet<u64>>>::default();
        let observed_rounds = widened_rounds.clone();
        let options = Options { phone_count: 20, update_kind: UpdateKind::PopularRow, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            if call.method_name == GetTotal::NAME {
                let GetTotal { query } = borsh::from_slice(&call.request).unwrap();
                observed_rounds.lock().extend((query.kind == PassKind::Widened).then_some(query.round.0));
            }
            endpoint.send(Message::Rpc(call)).boxed()
        });
        scenario.run_for(30);
        assert!(scenario.world.checkers.lock().models.get_next_version().0 > 4, "fewer than 4 rounds are published");
        widened_rounds.lock().range(if has_trigger { 0..2 } else { 2..4 }).count() as u64
    });
}

/// All of the helper's disks are equally slow, so each repeated relay only adds to their queues.
#[test]
fn hedged_calls_do_not_multiply_the_writes_of_saturated_disks() {
    assert_within_limit("relays for each 100 segments", 150, |directory, has_trigger| {
        let relay_hashes = Arc::<Mutex<Vec<_>>>::default();
        let observed_hashes = relay_hashes.clone();
        let options = Options { phone_count: 20, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            if call.method_name == RelaySegment::NAME && get_time().as_secs() >= 10 {
                observed_hashes.lock().push(hash_bytes(&call.request));
            }
            endpoint.send(Message::Rpc(call)).boxed()
        });
        scenario.run_for(10);
        if has_trigger {
            scenario
                .set_disk_mode(&scenario.list_workers(Party::Helper), DiskMode::FixedLatency(Duration::from_secs(5)));
        }
        scenario.run_for(60);
        let relay_hashes = relay_hashes.lock();
        (100 * relay_hashes.len() / BTreeSet::from_iter(&*relay_hashes).len()) as u64
    });
}

/// Sends the requests of any device, without the SDK's retries.
struct DeviceClient {
    endpoint: Endpoint,
    topology: Arc<Topology>,
    checkers: SharedCheckers,
    key: SigningKey,
    workers: Vec<NodeId>,
}

impl DeviceClient {
    /// Runs `script` on a node of `scenario`, and returns its result after `duration_seconds`.
    fn run_script<F>(scenario: &mut Scenario, duration_seconds: u64, script: impl FnOnce(Self) -> F) -> u64
    where
        F: Future<Output = u64> + Send + 'static,
    {
        let id = NodeId::new(Party::Leader, Role::Admin, 0);
        let client = Self {
            endpoint: scenario.world.network.create_endpoint(id),
            topology: scenario.world.topology.clone(),
            checkers: scenario.world.checkers.clone(),
            key: SigningKey::from_seed(&Secret([1; 32])),
            workers: scenario.list_workers(Party::Leader),
        };
        let task = scenario.world.nodes[&id].process.as_ref().unwrap().runtime.spawn(script(client));
        scenario.run_for(duration_seconds);
        task.now_or_never().expect("the fetches are answered").unwrap()
    }

    fn send_request(
        &self,
        worker_index: usize,
        device_index: usize,
        path: &str,
        body: Option<Bytes>,
        refusal_ticket: Option<String>,
    ) -> impl Future<Output = Response> + use<> {
        let (subject, expiry) = (device_index.to_string(), START_UNIX_SECONDS + 86_400);
        let issue = |issuer| issue_token(issuer, &subject, &self.key.get_public_key(), expiry);
        let [leader_token, helper_token] = self.topology.token_issuers.each_ref().map(issue);
        let (address, token) = (self.workers[worker_index].get_address(), join_tokens(&leader_token, &helper_token));
        self.endpoint.send(Message::Http { address, path: path.to_owned(), token, refusal_ticket, body })
    }

    async fn seal_upload(&self) -> Bytes {
        let service = self.send_request(0, 0, SERVICE_PATH, None, None).await.unwrap();
        let keys = serde_json::from_slice::<ServiceInfo>(&service).unwrap().sealing_keys;
        let deployment = &self.topology.deployment;
        let (shares, _) = duet_dpf::generate_update(deployment.get_catalog(), &[], &mut rand::rng()).unwrap();
        let upload = Request::seal_upload(deployment, &keys, &self.key, Version(0), &shares, &mut rand::rng());
        upload.unwrap().as_bytes().clone()
    }

    /// Sends `upload` to worker 0 from each device. The checkers verify every answer, and a round that it enters.
    fn start_checked_uploads(&self, device_indexes: [usize; 4], upload: &Bytes) {
        let id = Request::decode_own_upload(&self.topology.deployment, upload.clone()).unwrap().get_upload_id();
        let device = DeviceId(hash_value(Domain::Device, &device_indexes[0].to_string()).truncate());
        let plaintext =
            Upload { device, base_version: Version(0), rows: Vec::new(), is_valid: true, is_in_range: true };
        self.checkers.lock().uploads.insert(id, plaintext);
        for device_index in device_indexes {
            let (checkers, attempt) = (self.checkers.clone(), self.checkers.lock().answers.start_attempt(id));
            let response = self.send_request(0, device_index, UPLOAD_PATH, Some(upload.clone()), None);
            tokio::spawn(async move {
                let answer = match response.await {
                    Ok(body) => Answer::Acked(Box::new(Ack::decode(&body).unwrap())),
                    Err(RpcError::Failed(problem)) => {
                        Answer::Failed(serde_json::from_str::<Problem>(&problem).unwrap().code)
                    }
                    Err(error) => panic!("the upload of device_index={device_index} got no answer: {error}"),
                };
                checkers.lock().observe_answer(attempt, &answer);
            });
        }
    }

    fn start_uploads(&self, worker_index: usize, device_indexes: impl IntoIterator<Item = usize>, upload: &Bytes) {
        for device_index in device_indexes {
            tokio::spawn(self.send_request(worker_index, device_index, UPLOAD_PATH, Some(upload.clone()), None));
        }
    }

    /// A fetch that is admitted fails for its empty body.
    async fn send_empty_fetch(&self, worker_index: usize, device_index: usize, ticket: Option<String>) -> Problem {
        let response = self.send_request(worker_index, device_index, FETCH_PATH, Some(Bytes::new()), ticket).await;
        let Err(RpcError::Failed(problem)) = response else { panic!("an empty fetch got {response:?}") };
        serde_json::from_str(&problem).unwrap()
    }

    /// Returns the ticket if the fetch is refused for overload.
    async fn send_fetch(&self, worker_index: usize, device_index: usize, ticket: Option<String>) -> Option<String> {
        let Problem { code, refusal_ticket, .. } = self.send_empty_fetch(worker_index, device_index, ticket).await;
        assert_eq!(code == ErrorCode::Overloaded, refusal_ticket.is_some(), "{code:?}, {refusal_ticket:?}");
        refusal_ticket
    }

    /// Needs [`start_with_hanging_relays`]. If `is_overloaded`, worker 0 refuses device 0, whose ticket this returns 40 s later.
    /// Uploads then fill two windows of worker 1, so its backlog is the duration of the second hang, which needs a priority.
    async fn create_two_backlogs(&self, is_overloaded: bool) -> Option<String> {
        let upload = self.seal_upload().await;
        let list_devices = |upload_count| (2..).take(if is_overloaded { upload_count } else { 1 });
        self.start_uploads(0, list_devices(200), &upload);
        sleep(Duration::from_secs(1)).await;
        let ticket = self.send_fetch(0, 0, None).await;
        assert_eq!(ticket.is_some(), is_overloaded);
        sleep(Duration::from_secs(36)).await;
        self.start_uploads(1, list_devices(8), &upload);
        sleep(Duration::from_secs(4)).await;
        ticket
    }

    /// Sends a fetch while four uploads are in progress, and counts the tickets in its response.
    async fn count_fifth_request_tickets(self, is_same_device: bool) -> u64 {
        let device_index = 1000;
        let device_indexes = if is_same_device { [device_index; 4] } else { [1001, 1002, 1003, 1004] };
        self.start_checked_uploads(device_indexes, &self.seal_upload().await);
        sleep(Duration::from_millis(500)).await;
        let problem = self.send_empty_fetch(0, device_index, None).await;
        assert_eq!(problem.detail.contains("already has 4 requests in progress"), is_same_device, "{problem:?}");
        u64::from(problem.refusal_ticket.is_some())
    }
}

/// Returns a scenario without phones at 10 s. Its relays hang until 11.5 s, and again from 40 s.
fn start_with_hanging_relays(directory: &Path) -> Scenario {
    let options = Options { phone_count: 0, ..Options::default() };
    let mut scenario = Scenario::start_with_carrier(directory, options, |endpoint, call| {
        match call.method_name == RelaySegment::NAME {
            true if get_time().as_secs() >= 40 => std::future::pending().boxed(),
            true => sleep(Duration::from_millis(11_500).saturating_sub(get_time()))
                .map(|()| Err(RpcError::Failed("injected failure".into())))
                .boxed(),
            false => endpoint.send(Message::Rpc(call)).boxed(),
        }
    });
    scenario.run_for(10);
    scenario
}

#[test]
fn a_refused_device_has_priority_at_every_worker() {
    assert_within_limit("refusals after a wait of 40 s", 0, |directory, has_trigger| {
        DeviceClient::run_script(&mut start_with_hanging_relays(directory), 45, async move |client| {
            let ticket = client.create_two_backlogs(has_trigger).await;
            assert_eq!(client.send_fetch(1, 1, ticket.clone()).await.is_some(), has_trigger);
            u64::from(client.send_fetch(1, 0, ticket).await.is_some())
        })
    });
}

/// Only a ticket gives priority. The control's uploads are those of four devices.
#[test]
fn a_device_gains_no_priority_by_exceeding_its_own_limit() {
    assert_within_limit("tickets for exceeding the device's limit", 0, |directory, has_trigger| {
        DeviceClient::run_script(&mut start_with_hanging_relays(directory), 5, |client| {
            client.count_fifth_request_tickets(has_trigger)
        })
    });
}

/// A ticket with the same time has the same priority. The backlog of worker 0 refuses a retry after 300 ms, in the next second.
#[test]
fn a_wait_continues_if_its_retry_is_refused_too() {
    assert_within_limit("retries whose wait has restarted", 0, |directory, has_trigger| {
        DeviceClient::run_script(&mut start_with_hanging_relays(directory), 5, async move |client| {
            client.start_uploads(0, (2..).take(if has_trigger { 200 } else { 1 }), &client.seal_upload().await);
            sleep(Duration::from_millis(900)).await;
            let ticket = client.send_fetch(0, 0, None).await;
            sleep(Duration::from_millis(300)).await;
            assert_eq!(client.send_fetch(0, 0, None).await != ticket, has_trigger, "only a later ticket differs");
            u64::from(client.send_fetch(0, 0, ticket.clone()).await != ticket)
        })
    });
}

/// A relay that is repeated or times out uses the link for nothing. The control has fewer phones than the link can carry.
#[test]
fn a_saturated_link_between_the_operators_carries_no_abandoned_relays() {
    assert_within_limit("relays for each 100 answers", 150, |directory, has_trigger| {
        let (link, counts) = (CappedLink::new(1_000_000), Arc::new(Mutex::new((0_u64, 0_u64))));
        let observed_counts = counts.clone();
        let options = Options { phone_count: if has_trigger { 200 } else { 2 }, ..Options::default() };
        let mut scenario = Scenario::start_with_carrier(directory, options, move |endpoint, call| {
            let side_index = (call.side == Side::Peer).then_some(endpoint.source.get_party() as usize);
            let (is_relay, counts) = (call.method_name == RelaySegment::NAME, observed_counts.clone());
            counts.lock().0 += u64::from(is_relay);
            let response = link.send_call(endpoint, call, side_index);
            response.inspect(move |response| counts.lock().1 += u64::from(is_relay && response.is_ok())).boxed()
        });
        scenario.run_for(60);
        let (relay_count, answer_count) = *counts.lock();
        100 * relay_count / answer_count.max(1)
    });
}

/// The control's second fetch has no ticket, and the backlog refuses it.
#[test]
fn a_wait_benefits_only_one_request() {
    assert_within_limit("fetches admitted with a used ticket", 0, |directory, has_trigger| {
        DeviceClient::run_script(&mut start_with_hanging_relays(directory), 45, async move |client| {
            let ticket = client.create_two_backlogs(true).await;
            assert_eq!(client.send_fetch(1, 0, ticket.clone()).await, None);
            u64::from(client.send_fetch(1, 0, ticket.filter(|_| has_trigger)).await.is_none())
        })
    });
}

/// With the trigger, phones fill the rounds behind a slow pass, and the device's uploads wait for a free round.
#[test]
fn a_device_gains_no_priority_by_exceeding_its_own_limit_while_the_rounds_are_full() {
    assert_within_limit("tickets for exceeding the device's limit", 0, |directory, has_trigger| {
        let mut scenario = if has_trigger {
            let pass_duration = Duration::from_secs(20);
            let options = Options { phone_count: 60, round_size: 5, pass_duration, ..Options::default() };
            let mut scenario = Scenario::start(directory, options);
            scenario.run_for(30);
            scenario
        } else {
            start_with_hanging_relays(directory)
        };
        DeviceClient::run_script(&mut scenario, 5, |client| client.count_fifth_request_tickets(true))
    });
}
