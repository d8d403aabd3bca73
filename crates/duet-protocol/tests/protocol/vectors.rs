//! The committed test vectors in `vectors/`, which `docs/reference/protocol.md` describes.
//!
//! A failure here means that the wire format changed. After a deliberate change, run
//! `cargo test -p duet-protocol -- --ignored write_vectors`.

use std::path::PathBuf;

use duet_protocol::*;
use serde::Serialize;
use serde_json::{Value, json};

use crate::fixture::*;

const SEED: u64 = 1;

fn get_path(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "vectors", name].iter().collect()
}

fn read_vector(name: &str) -> Vec<u8> {
    std::fs::read(get_path(name)).unwrap()
}

fn encode_json(value: &impl Serialize) -> Vec<u8> {
    (serde_json::to_string_pretty(value).unwrap() + "\n").into_bytes()
}

/// Returns every vector that follows deterministically from the two requests.
fn derive_vectors(fixture: &Fixture, fetch: &Request, upload: &Request) -> Vec<(&'static str, Vec<u8>)> {
    let mut list = create_list(69);
    list.insert(40, upload.get_upload_id());
    let version = fixture.sign_version(Round(0), &list);
    let [block_ack, list_ack] = fixture.create_acks(Round(0), &list, upload.get_upload_id());
    let opening_seeds = PARTIES.map(|party| get_secret(party).derive_opening_seed(upload.get_key_id(party)).unwrap());
    let rows_to_json = |rows: &[(u32, duet_dpf::Row)]| -> Vec<Value> {
        rows.iter().map(|(index, lanes)| json!({"index": index, "lanes": lanes.as_slice()})).collect()
    };
    let values = json!({
        "deployment_id": fixture.deployment.get_id(),
        "device_seed": DEVICE_SEED,
        "fetched_rows": rows_to_json(&FETCHED_ROWS.map(|index| (index, create_serving_row(index).decode()))),
        "helper_opening_seed": opening_seeds[1],
        "leader_opening_seed": opening_seeds[0],
        "record_hash": version.record.compute_hash(),
        "slot_seed": hash_value(Domain::SlotSeed, &fixture.deployment.get_parameters().seed),
        "updated_rows": rows_to_json(&UPDATED_ROWS),
        "upload_id": upload.get_upload_id(),
    });
    vec![
        ("values.json", encode_json(&values)),
        ("deployment.json", encode_json(&fixture.deployment)),
        ("sealing-keys.json", encode_json(&fixture.sealing_keys)),
        ("version.json", encode_json(&version)),
        ("list.bin", encode_list(&list)),
        ("block-ack.bin", block_ack.encode()),
        ("list-ack.bin", list_ack.encode()),
        ("fetch-response.bin", encode(&fixture.answer_fetch(fetch, version))),
    ]
}

#[test]
fn committed_vectors_match() {
    let fixture = Fixture::new();
    let deployment: Deployment = serde_json::from_slice(&read_vector("deployment.json")).unwrap();
    let [fetch, upload] = [(RequestKind::Fetch, "fetch-request.bin"), (RequestKind::Upload, "upload-request.bin")]
        .map(|(kind, name)| Request::decode(&deployment, kind, read_vector(name).into()).unwrap());
    fetch.verify_signature().unwrap();
    upload.verify_signature().unwrap();
    assert_eq!(fixture.evaluate_upload(&upload), UPDATED_ROWS);
    for (name, expected) in derive_vectors(&fixture, &fetch, &upload) {
        let is_equal = match serde_json::from_slice::<Value>(&expected) {
            Ok(value) => serde_json::from_slice::<Value>(&read_vector(name)).unwrap() == value,
            Err(_) => read_vector(name) == expected,
        };
        assert!(is_equal, "{name} differs");
    }
    for name in ["block-ack.bin", "list-ack.bin"] {
        let ack = Ack::decode(&read_vector(name)).unwrap();
        assert_eq!(ack.verify(&deployment, upload.get_upload_id()).unwrap(), Round(0));
    }

    let opening_key = derive_opening_key(&fetch, Party::Helper);
    let secret = fetch.open_fetch(deployment.get_catalog(), Party::Helper, &opening_key).unwrap().1.unwrap();
    let response: FetchResponse = decode(&read_vector("fetch-response.bin")).unwrap();
    // The slots are those of the key that the seed generates.
    let rows = response.open(&deployment, &secret, &fixture.seal_fetch(SEED).2, Version(0)).unwrap();
    assert_eq!(rows, FETCHED_ROWS.map(|index| Some(create_serving_row(index))));
}

#[test]
#[ignore = "rewrites the committed vectors"]
fn write_vectors() -> std::io::Result<()> {
    let fixture = Fixture::new();
    let (fetch, upload) = (fixture.seal_fetch(SEED).0, fixture.seal_upload(SEED + 1));
    let requests =
        [("fetch-request.bin", fetch.as_bytes().to_vec()), ("upload-request.bin", upload.as_bytes().to_vec())];
    let mut vectors = derive_vectors(&fixture, &fetch, &upload).into_iter().chain(requests);
    vectors.try_for_each(|(name, bytes)| std::fs::write(get_path(name), bytes))
}
