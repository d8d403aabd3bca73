//! Goodput and repeated work under overload, which virtual time makes independent of the machine.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use duet_control::aggregation::PassKind;
use duet_protocol::http::{FETCH_PATH, SERVICE_PATH, ServiceInfo, UPLOAD_PATH};
use duet_protocol::token::issue_token;
use duet_protocol::{Party, Request, Secret, SigningKey, Version, hash_bytes, join_tokens};
use duet_server::api::{GetTotal, RelaySegment};
use duet_transport::{Method, Role, RpcError};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::disk::DiskMode;
use crate::endpoint::Message;
use crate::scenario::{Options, Scenario, assert_within_limit};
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

/// Relays hang twice. The second time, uploads fill two windows, so the backlog is the duration of the hang. A fetch
/// that is admitted fails for its empty body.
#[test]
fn a_refused_fetch_is_admitted_at_a_backlog_that_refuses_later_ones() {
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
        let worker = scenario.list_workers(Party::Leader)[0];
        let task = scenario.world.nodes[&id].process.as_ref().unwrap().runtime.spawn(async move {
            let key = SigningKey::from_seed(&Secret([1; 32]));
            let send_request = |device_index: usize, path: &str, body| {
                let (subject, expiry) = (device_index.to_string(), START_UNIX_SECONDS + 86_400);
                let issue = |issuer| issue_token(issuer, &subject, &key.get_public_key(), expiry);
                let [leader_token, helper_token] = topology.token_issuers.each_ref().map(issue);
                let token = join_tokens(&leader_token, &helper_token);
                endpoint.send(Message::Http { address: worker.get_address(), path: path.to_owned(), token, body })
            };
            let service = send_request(0, SERVICE_PATH, None).await.unwrap();
            let keys = serde_json::from_slice::<ServiceInfo>(&service).unwrap().sealing_keys;
            let deployment = &topology.deployment;
            let (shares, _) = duet_dpf::generate_update(deployment.get_catalog(), &[], &mut rand::rng()).unwrap();
            let upload = Request::seal_upload(deployment, &keys, &key, Version(0), &shares, &mut rand::rng()).unwrap();
            let start_uploads = |upload_count| {
                for device_index in (2..).take(if has_trigger { upload_count } else { 1 }) {
                    tokio::spawn(send_request(device_index, UPLOAD_PATH, Some(upload.as_bytes().clone())));
                }
            };
            let is_refused = |device_index| {
                send_request(device_index, FETCH_PATH, Some(Default::default()))
                    .map(|response| response.unwrap_err().to_string().contains("overloaded"))
            };
            start_uploads(200);
            sleep(Duration::from_secs(1)).await;
            assert_eq!(is_refused(0).await, has_trigger);
            sleep(Duration::from_millis(36_400)).await;
            start_uploads(64);
            sleep(Duration::from_millis(3600)).await;
            assert_eq!(is_refused(1).await, has_trigger);
            u64::from(is_refused(0).await)
        });
        scenario.run_for(45);
        task.now_or_never().expect("the fetches are answered").unwrap()
    });
}
