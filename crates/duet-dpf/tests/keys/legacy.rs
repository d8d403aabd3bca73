//! Update keys of format versions 1 and 2 still give the shares that earlier releases computed.

use std::fs;

use duet_dpf::{
    Backend, Catalog, Error, Evaluator, LANE_COUNT, LegacyUpdateKey, Party, Row, Sign, UpdateKey, Width,
    combine_totals, count_total_bytes,
};
use rand::Rng;
use serde_json::Value;

use crate::support::{Fixture, PARTIES, create_accumulator, decode_full_totals, encode_totals, read_all_totals};
use crate::vectors::{ROW_COUNT, ROWS, SLOT_SEED, get_path, get_value};

#[test]
fn the_version_1_vectors_give_their_committed_results() {
    let read_file = |name: &str| fs::read(get_path(&format!("version-1/{name}"))).unwrap();
    let expected: Value = serde_json::from_slice(&read_file("expected.json")).unwrap();
    let (catalog, public_share) = (Catalog::new(ROW_COUNT, SLOT_SEED).unwrap(), read_file("update-public.bin"));
    let evaluator = Evaluator::new(catalog.clone(), Backend::detect());
    let [leader_rows, helper_rows] = [(Party::Leader, "leader"), (Party::Helper, "helper")].map(|(party, name)| {
        let secret_share = read_file(&format!("update-{name}.bin"));
        let error = UpdateKey::decode(&catalog, party, &public_share, &secret_share).err();
        assert_eq!(error, Some(Error::UnsupportedVersion { expected: 3, actual: 1 }));
        let key = LegacyUpdateKey::decode(&catalog, party, &public_share, &secret_share).unwrap();
        let rows = evaluate_key(&evaluator, &key, &vec![Some(Width::Bits32); ROW_COUNT as usize]);
        assert_eq!(blake3::hash(bytemuck::cast_slice(&rows)).to_string(), expected[name]["update_blake3"]);
        rows
    });
    for (row, (leader_row, helper_row)) in (0..).zip(leader_rows.iter().zip(&helper_rows)) {
        let difference: Row = std::array::from_fn(|lane| leader_row[lane].wrapping_sub(helper_row[lane]));
        assert_eq!(difference, if ROWS.contains(&row) { get_value(row) } else { [0; LANE_COUNT] });
    }
}

#[test]
fn version_1_keys_match_the_reference_on_the_selected_rows() {
    for (case, row_count) in [1, 5, 1000, 2816, 2817, 5633, 12_001].into_iter().enumerate() {
        let (mut fixture, party) = (Fixture::new(row_count), PARTIES[case % 2]);
        let mut public_share = vec![0; LegacyUpdateKey::count_public_bytes(&fixture.catalog)];
        fixture.rng.fill_bytes(&mut public_share);
        // Without the high half of any byte, no spare bit is set.
        public_share.iter_mut().for_each(|byte| *byte &= 0x0f);
        public_share[0] = 1;
        let secret_share = vec![7; LegacyUpdateKey::count_secret_bytes(party)];
        let key = LegacyUpdateKey::decode(&fixture.catalog, party, &public_share, &secret_share).unwrap();
        let widths: Vec<_> = fixture.sample_widths(0.9).iter().map(|width| width.and(Some(Width::Bits32))).collect();
        let rows = fixture.reference.evaluate_legacy_update(party, &public_share, &secret_share);
        let expected: Vec<Row> =
            rows.into_iter().zip(&widths).filter_map(|(row, width)| width.and(Some(row))).collect();
        assert!(evaluate_key(&fixture.build_fastest_evaluator(), &key, &widths) == expected, "row_count={row_count}");
    }
}

#[test]
fn a_spare_bit_in_a_version_1_key_is_rejected() {
    // 4 rows give one top word, and one level of words of 49 bytes.
    let catalog = Catalog::new(4, SLOT_SEED).unwrap();
    let mut public_share = vec![1; LegacyUpdateKey::count_public_bytes(&catalog)];
    public_share[17 + 16 + 48] = 0x10;
    let error = LegacyUpdateKey::decode(&catalog, Party::Helper, &public_share, &[0; 16]).err();
    assert_eq!(error, Some(Error::NonzeroSpareBits { level: 1 }));
}

#[test]
fn the_version_2_vectors_give_their_committed_results() {
    let read_file = |name: &str| fs::read(get_path(&format!("version-2/{name}"))).unwrap();
    let expected: Value = serde_json::from_slice(&read_file("expected.json")).unwrap();
    let (catalog, public_share) = (Catalog::new(ROW_COUNT, SLOT_SEED).unwrap(), read_file("update-public.bin"));
    let evaluator = Evaluator::new(catalog.clone(), Backend::detect());
    for (party, name) in [(Party::Leader, "leader"), (Party::Helper, "helper")] {
        let secret_share = read_file(&format!("update-{name}.bin"));
        let error = UpdateKey::decode(&catalog, party, &public_share, &secret_share).err();
        assert_eq!(error, Some(Error::UnsupportedVersion { expected: 3, actual: 2 }));
        let key = UpdateKey::decode_stored(&catalog, party, &public_share, &secret_share).unwrap();
        let mut accumulator = create_accumulator(&evaluator, &vec![Some(Width::Bits32); ROW_COUNT as usize]);
        evaluator.accumulate(&[&key], Sign::Plus, &mut accumulator).unwrap();
        assert_eq!(blake3::hash(&read_all_totals(&accumulator)).to_string(), expected[name]["update_blake3"]);
    }
}

#[test]
fn keys_of_versions_2_and_3_share_a_pass_on_every_backend() {
    let mut fixture = Fixture::new(2100);
    // Only the ranking rule has 4 bits, and no round under it holds a key of version 2.
    let widths =
        Vec::from_iter(fixture.sample_widths(0.9).iter().map(|width| width.map(|width| width.max(Width::Bits8))));
    let (mut keys, mut expected) = (Vec::new(), vec![0; count_total_bytes(&widths)]);
    for (version, party) in [2, 3, 3, 2, 3, 2, 2].into_iter().zip(PARTIES.repeat(4)) {
        let mut shares = fixture.generate_random_update();
        if version == 2 {
            shares.public_share.resize(UpdateKey::count_version_2_public_bytes(&fixture.catalog), 0);
            fixture.rng.fill_bytes(&mut shares.public_share);
            shares.public_share[0] = version;
        }
        shares.leader_share.truncate(if version == 2 {
            UpdateKey::count_version_2_secret_bytes(Party::Leader)
        } else {
            16
        });
        let (public_share, secret_share) = (&shares.public_share, shares.secret_share(party));
        let table = fixture.reference.evaluate_update(party, public_share, secret_share);
        combine_totals(&widths, &mut expected, Sign::Plus, &encode_totals(&widths, &table)).unwrap();
        keys.push(UpdateKey::decode_stored(&fixture.catalog, party, public_share, secret_share).unwrap());
    }
    for evaluator in fixture.list_evaluators() {
        let mut accumulator = create_accumulator(&evaluator, &widths);
        evaluator.accumulate(&Vec::from_iter(&keys), Sign::Plus, &mut accumulator).unwrap();
        assert!(read_all_totals(&accumulator) == expected, "{evaluator:?}");
    }
}

fn evaluate_key(evaluator: &Evaluator, key: &LegacyUpdateKey, widths: &[Option<Width>]) -> Vec<Row> {
    let mut accumulator = create_accumulator(evaluator, widths);
    evaluator.accumulate_legacy(key, &mut accumulator);
    decode_full_totals(&read_all_totals(&accumulator)).iter().map(|total| total.lanes).collect()
}
