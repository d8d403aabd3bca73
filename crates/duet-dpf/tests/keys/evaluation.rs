//! Keys reconstruct what was asked for, and every back end computes exactly what the reference does.

use duet_dpf::{
    Backend, Evaluator, LANE_COUNT, MAX_ROWS, Party, Row, TILE_ROWS, UPDATE_BATCH_SIZE, bench, generate_update,
};
use rand::RngExt;

use crate::reference::{add_row, finish_check};
use crate::support::{Fixture, PARTIES};

/// Around each boundary: a vector, a fetch leaf, the padding, a tile, the first binary level of an update key and
/// the second of a fetch key, and the kernels' chunks.
const ROW_COUNTS: [u32; 28] = [
    1, 2, 3, 4, 5, 31, 32, 33, 299, 300, 301, 305, 1023, 1024, 1025, 2816, 2817, 4095, 4096, 4097, 8191, 8193, 16_383,
    16_384, 16_385, 32_768, 32_769, 45_057,
];

#[test]
fn keys_reconstruct_the_requested_rows() {
    for row_count in ROW_COUNTS {
        let mut fixture = Fixture::new(row_count);
        let evaluator = fixture.build_fastest_evaluator();
        for rows in fixture.list_row_sets() {
            let (shares, expected) = fixture.generate_update(&rows);
            assert!(fixture.reconstruct_update(&evaluator, &shares) == expected, "row_count={row_count}");
            assert!(fixture.run_check(&evaluator, &shares), "row_count={row_count}");
        }
    }
}

#[test]
fn backends_match_the_reference_for_each_catalog_size() {
    for (case, row_count) in ROW_COUNTS.into_iter().enumerate() {
        let mut fixture = Fixture::new(row_count);
        compare_updates(&mut fixture, PARTIES[case % 2], &[1]);
        compare_checks(&mut fixture, PARTIES[case % 2]);
    }
}

#[test]
fn backends_match_the_reference_for_each_batch_size() {
    let mut fixture = Fixture::new(1030);
    let updates = UPDATE_BATCH_SIZE;
    compare_updates(&mut fixture, Party::Leader, &[0, 2, 3, 4, 5, 16, 17, 32, 33, updates - 1, updates, updates + 1]);
}

#[test]
fn batches_span_several_chunks_and_levels() {
    let mut fixture = Fixture::new(100_003);
    compare_updates(&mut fixture, Party::Leader, &[1]);
    compare_updates(&mut Fixture::new(36_867), Party::Helper, &[10]);
}

#[test]
fn pooled_buffers_carry_nothing_into_a_later_call() {
    let mut fixture = Fixture::new(3001);
    let mut update_keys = Vec::new();
    for _ in 0..34 {
        let update_shares = fixture.generate_random_update();
        update_keys.push(fixture.decode_update(Party::Leader, &update_shares));
    }
    // The first call is the largest, so no later one gets new buffers.
    let calls = [(0..34, 0..3001), (5..6, 1024..1061), (7..10, 0..1500), (1..3, 2048..3001), (9..18, 1024..1025)];
    for reused_evaluator in fixture.list_evaluators() {
        for (keys, rows) in calls.clone() {
            let new_evaluator = Evaluator::new(fixture.catalog.clone(), reused_evaluator.backend());
            let [actual, expected] = [&reused_evaluator, &new_evaluator].map(|evaluator| {
                let mut accumulator = vec![[0; LANE_COUNT]; rows.len()];
                evaluator.accumulate_updates(&update_keys[keys.clone()], rows.start as u32, &mut accumulator);
                accumulator
            });
            assert!(actual == expected, "{reused_evaluator:?} keys={keys:?} rows={rows:?}");
        }
    }
}

#[test]
fn rows_without_an_assignment_are_dropped_and_reported() {
    // 300 rows whose slots all lie in the lower half of each table cannot all be assigned.
    let mut fixture = Fixture::new(20_000);
    let is_crowded = |&row: &u32| fixture.reference.list_slots(row as usize).iter().all(|slot| slot % 88 < 44);
    let rows: Vec<u32> = (0..20_000).filter(is_crowded).take(MAX_ROWS).collect();
    let values: Vec<(u32, Row)> = rows.iter().map(|&row| (row, [7; LANE_COUNT])).collect();
    let (shares, dropped_rows) = generate_update(&fixture.catalog, &values, &mut fixture.rng).unwrap();
    assert_eq!(dropped_rows.len(), MAX_ROWS - 4 * 44);

    let evaluator = fixture.build_fastest_evaluator();
    assert!(fixture.run_check(&evaluator, &shares));
    for (row, value) in (0..).zip(fixture.reconstruct_update(&evaluator, &shares)) {
        let is_included = rows.contains(&row) && !dropped_rows.contains(&row);
        assert_eq!(value, [if is_included { 7 } else { 0 }; LANE_COUNT]);
    }
}

#[test]
#[should_panic(expected = "exceed row_count=1001")]
fn rows_beyond_the_catalog_are_never_evaluated() {
    Fixture::new(1001).build_fastest_evaluator().accumulate_updates(&[], 0, &mut vec![[0; LANE_COUNT]; 1002]);
}

#[test]
fn the_benchmark_verifies_its_results() {
    let report = bench::run_benchmark(777, Backend::detect(), 2.try_into().unwrap()).unwrap();
    assert_eq!((report.row_count, report.thread_count, report.backend.parse()), (777, 2, Ok(Backend::detect())));
}

/// Returns a random tile boundary at which to split the catalog into two ranges, either of which may be empty.
fn choose_split(fixture: &mut Fixture) -> usize {
    fixture.rng.random_range(0..=fixture.row_count / TILE_ROWS) * TILE_ROWS
}

/// `batch_sizes` is ascending.
fn compare_updates(fixture: &mut Fixture, party: Party, batch_sizes: &[usize]) {
    let initial: Vec<Row> = bytemuck::pod_collect_to_vec(&fixture.generate_model());
    let (mut keys, mut expected) = (Vec::new(), initial.clone());
    for &batch_size in batch_sizes {
        while keys.len() < batch_size {
            let shares = fixture.generate_random_update();
            let table = fixture.reference.evaluate_update(party, &shares.public_share, shares.secret_share(party));
            expected.iter_mut().zip(&table).for_each(|(sum, row)| add_row(sum, row));
            keys.push(fixture.decode_update(party, &shares));
        }
        for evaluator in fixture.list_evaluators() {
            let (mut actual, split) = (initial.clone(), choose_split(fixture));
            evaluator.accumulate_updates(&keys, 0, &mut actual[..split]);
            evaluator.accumulate_updates(&keys, split as u32, &mut actual[split..]);
            assert!(actual == expected, "{evaluator:?} batch_size={batch_size} split={split}");
        }
    }
}

fn compare_checks(fixture: &mut Fixture, party: Party) {
    let (shares, verify_key, peer_opening): (_, [u8; 32], [u64; 2]) =
        (fixture.generate_random_update(), fixture.rng.random(), fixture.rng.random());
    let expected = fixture.reference.start_check(party, &shares.public_share, shares.secret_share(party), &verify_key);
    let keys = [fixture.generate_random_update(), shares].map(|shares| fixture.decode_update(party, &shares));
    for evaluator in fixture.list_evaluators() {
        let state = &evaluator.start_checks(&evaluator.prepare_challenge(&verify_key), &keys)[1];
        assert_eq!(state.opening(), bytemuck::bytes_of(&expected.0), "{evaluator:?}");
        let output = finish_check(party, expected, peer_opening);
        assert_eq!(state.finish(&bytemuck::cast(peer_opening)), output.to_le_bytes(), "{evaluator:?}");
    }
}
