//! Known-answer vectors in `tests/vectors/`, which `docs/reference/keys.md` describes.
//!
//! After a deliberate format change, rewrite them with `cargo test -p duet-dpf -- --ignored write_vectors`.

use std::fs;
use std::path::PathBuf;

use duet_dpf::{
    Backend, Catalog, CheckedRows, Evaluator, FetchEvaluator, FetchKey, KeyShares, LANE_COUNT, RangeChallenge,
    RangeLimits, Row, RowTotal, ServingRow, ServingTable, Sign, UpdateKey, Width, combine_totals, generate_session,
};
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use serde_json::{Value, json};

use crate::reference::{Reference, xor_bytes};
use crate::support::{PARTIES, create_accumulator, decode_full_totals, read_all_totals};

/// The fetch tree has two binary levels, the update tree has three, and neither is full.
pub const ROW_COUNT: u32 = 90_111;
pub const SLOT_SEED: [u8; 32] = [0x11; 32];
const VERIFY_KEY: [u8; 32] = [0x22; 32];
const RECORD_HASH: [u8; 32] = [0x33; 32];
const RANGE_SECRET: [u8; 32] = [0x44; 32];
/// The update exceeds them.
const RANGE_LIMITS: RangeLimits = RangeLimits { embedding_norm: 25_000, bias: 3100, count: 3100, activity: 3100 };
const PUBLIC_ROWS: [u32; 2] = [31, 5000];
pub const ROWS: [u32; 5] = [0, 1, 31, 4242, ROW_COUNT - 1];
const KEY_NAMES: [&str; 2] = ["update", "fetch"];

#[test]
fn committed_keys_give_the_committed_results() {
    let expected: Value = serde_json::from_slice(&fs::read(get_path("expected.json")).unwrap()).unwrap();
    let [update, fetch] = KEY_NAMES.map(|name| {
        let [public_share, leader_share, helper_share] = list_share_paths(name).map(|path| fs::read(path).unwrap());
        KeyShares { public_share, leader_share, helper_share }
    });
    assert_eq!(compute_results(&update, &fetch), expected);
}

#[test]
#[ignore = "overwrites the committed vectors"]
fn write_vectors() {
    let (catalog, rng) = (Catalog::new(ROW_COUNT, SLOT_SEED).unwrap(), &mut ChaCha8Rng::seed_from_u64(1));
    let (fetch, _, tree) = generate_session(&catalog, &ROWS, rng).unwrap();
    let update = tree.generate_update(&ROWS.map(|row| (row, get_value(row))), rng).unwrap().0;
    fs::write(get_path("expected.json"), format!("{:#}\n", compute_results(&update, &fetch))).unwrap();
    for (name, shares) in KEY_NAMES.into_iter().zip([update, fetch]) {
        for (path, bytes) in
            list_share_paths(name).iter().zip([shares.public_share, shares.leader_share, shares.helper_share])
        {
            fs::write(path, bytes).unwrap();
        }
    }
}

pub fn get_path(file_name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests", "vectors", file_name].iter().collect()
}

fn list_share_paths(key_name: &str) -> [PathBuf; 3] {
    ["public", "leader", "helper"].map(|share| get_path(&format!("{key_name}-{share}.bin")))
}

/// The model's row, and the update's value for it.
pub fn get_value(row: u32) -> Row {
    std::array::from_fn(|lane| 100 * row as i32 - lane as i32)
}

/// Asserts that the keys reconstruct [`ROWS`], and returns each party's outputs.
fn compute_results(update: &KeyShares, fetch: &KeyShares) -> Value {
    let catalog = Catalog::new(ROW_COUNT, SLOT_SEED).unwrap();
    let evaluator = Evaluator::new(catalog.clone(), Backend::detect());
    let model: Vec<_> = (0..ROW_COUNT).map(|row| ServingRow::new(&get_value(row), [0; 3])).collect();
    let serving_table = ServingTable::from_rows(&catalog, &RECORD_HASH, &model).unwrap();
    let fetch_evaluator = FetchEvaluator::new(catalog.clone(), Backend::detect());
    let (widths, challenge) = (vec![Some(Width::Bits32); model.len()], evaluator.prepare_challenge(&VERIFY_KEY));
    let checked_rows = CheckedRows::Sampled { public_rows: PUBLIC_ROWS.to_vec() };
    let range_challenge = RangeChallenge::new(&catalog, &RANGE_SECRET, Some(RANGE_LIMITS), &checked_rows);
    let [(leader_table, leader_answer, leader_check), (helper_table, helper_answer, helper_check)] =
        PARTIES.map(|party| {
            let update_key =
                UpdateKey::decode(&catalog, party, &update.public_share, update.secret_share(party)).unwrap();
            let fetch_keys =
                [FetchKey::decode(&catalog, party, &fetch.public_share, fetch.secret_share(party)).unwrap()];
            let mut accumulator = create_accumulator(&evaluator, &widths);
            let check = evaluator
                .check_keys(&challenge, &[(&update_key, &range_challenge)], Some(&mut accumulator))
                .unwrap()
                .remove(0);
            let answer = fetch_evaluator.answer_fetches(&fetch_keys, &serving_table).unwrap().remove(0);
            (read_all_totals(&accumulator), answer, check)
        });

    let mut opened = leader_table.clone();
    combine_totals(&widths, &mut opened, Sign::Minus, &helper_table).unwrap();
    for (row, total) in (0..).zip(decode_full_totals(&opened)) {
        assert!(
            total == RowTotal::new(if ROWS.contains(&row) { get_value(row) } else { [0; LANE_COUNT] }),
            "row={row}"
        );
    }
    let mut answer = leader_answer.clone();
    xor_bytes(&mut answer, &helper_answer);
    let rows = ROWS.map(|row| {
        let reference = Reference::new(ROW_COUNT, &SLOT_SEED);
        let position = reference.get_position(row as usize);
        json!({
            "row": row,
            "position": position,
            "payload_slots": reference.list_payload_slots(position),
            "candidate_slots": reference.list_update_slots(1, position),
        })
    });
    let check_output = leader_check.finish(&helper_check.opening());
    assert_eq!(helper_check.finish(&leader_check.opening()), check_output);
    let choices = helper_check.create_choices();
    let range_answer = leader_check.answer_choices(&choices).unwrap();
    let describe_party = |table: &[u8], answer: &[u8], opening: [u8; 16]| {
        json!({
            "update_first_row": hex::encode(&table[..Width::Bits32.get_total_bytes()]),
            "update_blake3": blake3::hash(table).to_string(),
            "answer_blake3": blake3::hash(answer).to_string(),
            "check_opening": hex::encode(opening),
        })
    };
    json!({
        "row_count": ROW_COUNT,
        "slot_seed": hex::encode(SLOT_SEED),
        "verify_key": hex::encode(VERIFY_KEY),
        "record_hash": hex::encode(RECORD_HASH),
        "rows": rows,
        "leader": describe_party(&leader_table, &leader_answer, leader_check.opening()),
        "helper": describe_party(&helper_table, &helper_answer, helper_check.opening()),
        "check_output": hex::encode(check_output),
        "range_check": {
            "secret": hex::encode(RANGE_SECRET),
            "limits": [RANGE_LIMITS.embedding_norm, RANGE_LIMITS.bias, RANGE_LIMITS.count, RANGE_LIMITS.activity],
            "public_rows": PUBLIC_ROWS,
            "choices": hex::encode(borsh::to_vec(&choices).unwrap()),
            "answer_blake3": blake3::hash(&borsh::to_vec(&range_answer).unwrap()).to_string(),
            "is_in_range": helper_check.verify_answer(&range_answer),
        },
    })
}
