//! Seeded fuzzing. No input makes a decoder panic, and each accepted input is the only encoding of its value.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::http::{Endpoint, ErrorCode, Problem, ServiceInfo};
use duet_protocol::*;
use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::fixture::*;

const CASE_COUNT: u64 = 3000;

/// Calls `check` with mutations of `valid`. It returns whether the decoder accepted the input.
pub fn fuzz_decoder(valid: &[u8], case_count: u64, check: impl Fn(&[u8], u64) -> bool) {
    assert!(check(valid, u64::MAX), "the valid input was refused");
    let refused_count = (0..case_count).filter(|&seed| !check(&mutate_bytes(valid, seed), seed)).count();
    assert!(refused_count > 0, "no mutation was refused");
}

fn mutate_bytes(valid: &[u8], seed: u64) -> Vec<u8> {
    let (mut bytes, mut rng) = (valid.to_vec(), ChaCha12Rng::seed_from_u64(seed));
    for _ in 0..rng.random_range(1..=3) {
        // Tags and lengths are near the start, so half of the mutations go there.
        let limit = if rng.random() { bytes.len() } else { bytes.len().min(800) };
        let start = rng.random_range(0..=limit);
        let end = bytes.len().min(start + rng.random_range(1..=4));
        match rng.random_range(0..8) {
            0 => bytes.truncate(start),
            1 => bytes.insert(start, rng.random()),
            2 => drop(bytes.drain(start..end)),
            3 => bytes[start..end].fill(0xff),
            4 => bytes[start..end].fill(0),
            5 => bytes[start..end].iter_mut().for_each(|byte| *byte ^= 1),
            _ => rng.fill(&mut bytes[start..end]),
        }
    }
    bytes
}

fn fuzz_binary<T: BorshSerialize + BorshDeserialize>(value: &T) {
    fuzz_decoder(&encode(value), CASE_COUNT, |bytes, seed| {
        decode::<T>(bytes).inspect(|value| assert!(encode(value) == bytes, "seed {seed}")).is_ok()
    });
}

fn fuzz_json<T: Serialize + DeserializeOwned>(value: &T) {
    fuzz_decoder(&serde_json::to_vec(value).unwrap(), CASE_COUNT, |bytes, seed| {
        let Ok(value) = serde_json::from_slice::<T>(bytes) else { return false };
        let text = serde_json::to_string(&value).unwrap();
        assert_eq!(serde_json::to_string(&serde_json::from_str::<T>(&text).unwrap()).unwrap(), text, "seed {seed}");
        true
    });
}

#[test]
fn binary_messages_are_canonical() {
    let fixture = Fixture::new();
    let (request, version) = (fixture.seal_fetch(1).0, fixture.sign_version(Round(0), &create_list(3)));
    fuzz_binary(request.get_header());
    fuzz_binary(&version);
    fuzz_binary(&fixture.sealing_keys);
    fuzz_binary(&fixture.answer_fetch(&request, version));
    fuzz_binary(&get_secret(Party::Leader).derive_worker_secrets(&fixture.deployment, Party::Leader));
    fuzz_binary(fixture.deployment.get_parameters());
}

#[test]
fn acks_and_lists_are_canonical() {
    let list = create_list(70);
    for ack in Fixture::new().create_acks(Round(0), &list, list[0]) {
        fuzz_decoder(&ack.encode(), CASE_COUNT, |bytes, seed| {
            Ack::decode(bytes)
                .inspect(|ack| {
                    assert!(ack.encode()[1..] == bytes[1..] && matches!(bytes[0], 1..=WIRE_VERSION), "seed {seed}")
                })
                .is_ok()
        });
    }
    fuzz_decoder(&encode_list(&list), CASE_COUNT, |bytes, seed| {
        decode_list(bytes).inspect(|list| assert!(encode_list(list) == bytes, "seed {seed}")).is_ok()
    });
}

#[test]
fn no_mutated_request_is_authentic() {
    let fixture = Fixture::new();
    for valid in [fixture.seal_upload(1), fixture.seal_fetch(1).0] {
        fuzz_decoder(valid.as_bytes(), CASE_COUNT, |bytes, seed| {
            let request = Request::decode(&fixture.deployment, valid.get_header().kind, bytes.to_vec().into());
            let is_authentic = request.and_then(|request| request.verify_signature()).is_ok();
            assert_eq!(is_authentic, bytes == valid.as_bytes(), "seed {seed}");
            is_authentic
        });
    }
}

#[test]
fn json_documents_survive_a_round_trip_or_are_refused() {
    let (fixture, list, code) = (Fixture::new(), create_list(20), ErrorCode::Overloaded);
    fuzz_json(&fixture.deployment);
    fuzz_json(&fixture.sign_version(Round(0), &list));
    fuzz_json(&fixture.create_acks(Round(0), &list, list[0]));
    let [type_uri, title, detail] = ["type", "title", "detail"].map(String::from);
    fuzz_json(&Problem {
        has_upload: true,
        refusal_ticket: Some("1-2".into()),
        type_uri,
        status: code.get_status(),
        title,
        detail,
        code,
        outcome: code.get_outcome(),
        retry_window: Some(Default::default()),
        open_round: Some(Round(3)),
    });
    fuzz_json(&ServiceInfo {
        library_phase: Some(duet_model::LibraryPhase::Open),
        pacing: Default::default(),
        deployment_id: fixture.deployment.get_id(),
        sealing_keys: fixture.sealing_keys,
        endpoints: vec![Endpoint { url: "https://worker.example".into(), weight: 1 }],
        out_of_service_urls: vec!["https://cordoned.example".into()],
        grown_version: None,
        awaits_app_rule: false,
        max_age_seconds: 1,
    });
}
