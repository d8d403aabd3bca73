//! Goodput and repeated work under overload, which virtual time makes independent of the machine.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use duet_control::aggregation::PassKind;
use duet_protocol::http::{ErrorCode, FETCH_PATH, Problem, SERVICE_PATH, ServiceInfo, UPLOAD_PATH};
use duet_protocol::token::issue_token;
use duet_protocol::{Party, Request, Secret, SigningKey, Version, hash_bytes, join_tokens};
use duet_server::api::{GetTotal, RelaySegment};
use duet_transport::{Method, Role, RpcError, Side};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::scenario::{CappedLink, Options, Scenario, assert_within_limit};
use crate::system::{START_UNIX_SECONDS, get_time};
use crate::topology::NodeId;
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

/// Relays hang twice. The second time, uploads fill two windows of another worker, so the backlog is the duration of the hang. A fetch
/// that is admitted fails for its empty body.
#[test]
fn a_refused_device_has_priority_at_every_worker() {
    assert_within_limit("refusals after a wait of 40 s", 0, |directory, has_trigger| {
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
        let (id, topology) = (NodeId::new(Party::Leader, Role::Admin, 0), scenario.world.topology.clone());
        let endpoint = scenario.world.network.create_endpoint(id);
        let workers = scenario.list_workers(Party::Leader);
        let task = scenario.world.nodes[&id].process.as_ref().unwrap().runtime.spawn(async move {
            let key = SigningKey::from_seed(&Secret([1; 32]));
            let send_request = |worker: NodeId, device_index: usize, path: &str, body, refusal_ticket| {
                let (subject, expiry) = (device_index.to_string(), START_UNIX_SECONDS + 86_400);
                let issue = |issuer| issue_token(issuer, &subject, &key.get_public_key(), expiry);
                let [leader_token, helper_token] = topology.token_issuers.each_ref().map(issue);
                let token = join_tokens(&leader_token, &helper_token);
                endpoint.send(Message::Http {
                    address: worker.get_address(),
                    path: path.to_owned(),
                    token,
                    refusal_ticket,
                    body,
                })
            };
            let service = send_request(workers[0], 0, SERVICE_PATH, None, None).await.unwrap();
            let keys = serde_json::from_slice::<ServiceInfo>(&service).unwrap().sealing_keys;
            let deployment = &topology.deployment;
            let (shares, _) = duet_dpf::generate_update(deployment.get_catalog(), &[], &mut rand::rng()).unwrap();
            let upload = Request::seal_upload(deployment, &keys, &key, Version(0), &shares, &mut rand::rng()).unwrap();
            let start_uploads = |worker, upload_count| {
                for device_index in (2..).take(if has_trigger { upload_count } else { 1 }) {
                    tokio::spawn(send_request(
                        worker,
                        device_index,
                        UPLOAD_PATH,
                        Some(upload.as_bytes().clone()),
                        None,
                    ));
                }
            };
            // Returns the ticket of a refusal.
            let send_fetch = async |worker, device_index, ticket| {
                let response = send_request(worker, device_index, FETCH_PATH, Some(Default::default()), ticket).await;
                let Err(RpcError::Failed(problem)) = response else { panic!("an empty fetch got {response:?}") };
                let Problem { code, refusal_ticket, .. } = serde_json::from_str(&problem).unwrap();
                assert_eq!(code == ErrorCode::Overloaded, refusal_ticket.is_some(), "{problem}");
                refusal_ticket
            };
            start_uploads(workers[0], 200);
            sleep(Duration::from_secs(1)).await;
            let ticket = send_fetch(workers[0], 0, None).await;
            assert_eq!(ticket.is_some(), has_trigger);
            sleep(Duration::from_millis(36_400)).await;
            start_uploads(workers[1], 8);
            sleep(Duration::from_millis(3600)).await;
            assert_eq!(send_fetch(workers[1], 1, ticket.clone()).await.is_some(), has_trigger);
            u64::from(send_fetch(workers[1], 0, ticket).await.is_some())
        });
        scenario.run_for(45);
        task.now_or_never().expect("the fetches are answered").unwrap()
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
