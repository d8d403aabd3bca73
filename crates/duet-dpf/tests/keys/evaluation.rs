//! Update keys reconstruct what was asked for, and every back end computes exactly what the reference does.

use duet_dpf::{
    Backend, LANE_COUNT, MAX_ROWS, Party, Row, RowTotal, Sign, UPDATE_BATCH_SIZE, Width, bench, combine_totals,
    generate_update, generate_update_from_totals,
};
use rand::RngExt;

use crate::reference::finish_check;
use crate::support::{
    Fixture, PARTIES, check_sparsity, create_accumulator, decode_full_totals, encode_totals, open_totals,
    read_all_totals,
};

/// Around each boundary: a node, a tile, the padding, both sizes of a chunk, the second level of arity 4, the first
/// binary level, and the permutation.
const ROW_COUNTS: [u32; 25] = [
    1, 2, 3, 4, 5, 7, 8, 9, 299, 300, 301, 1023, 1024, 1025, 2047, 2048, 2049, 2816, 2817, 4099, 11_264, 11_265,
    65_535, 65_536, 65_537,
];

#[test]
fn keys_reconstruct_the_requested_rows_at_each_width() {
    for row_count in ROW_COUNTS {
        let mut fixture = Fixture::new(row_count);
        let evaluator = fixture.build_fastest_evaluator();
        for (case, rows) in fixture.list_row_sets().into_iter().enumerate() {
            let (shares, expected) = fixture.generate_update(&rows);
            let keys = PARTIES.map(|party| fixture.decode_update(party, &shares));
            let widths = if case < Width::ALL.len() {
                vec![Some(Width::ALL[case]); fixture.row_count]
            } else {
                fixture.sample_widths(1.0)
            };
            assert!(
                open_totals(&evaluator, &widths, &keys) == encode_totals(&widths, &expected),
                "row_count={row_count}"
            );
            assert!(fixture.run_check(&evaluator, &shares), "row_count={row_count}");
        }
    }
}

#[test]
fn keys_reconstruct_values_whose_carries_cross_every_bit() {
    let mut fixture = Fixture::new(400);
    let evaluator = fixture.build_fastest_evaluator();
    for (lane, checksum) in [(1, 1), (-1, u64::MAX), (i32::MIN, 1 << 63), (i32::MAX, u64::MAX >> 1)] {
        let total = RowTotal { lanes: [lane; LANE_COUNT], checksum };
        let rows: Vec<_> = (0..MAX_ROWS as u32).map(|row| (row, total)).collect();
        let shares = generate_update_from_totals(&fixture.catalog, &rows, &mut fixture.rng).unwrap().0;
        let table = fixture.reconstruct_update(&evaluator, &shares);
        assert!(table[..MAX_ROWS] == [total; MAX_ROWS], "lane={lane}");
        assert!(table[MAX_ROWS..] == [RowTotal::new([0; LANE_COUNT]); 100], "lane={lane}");
        assert!(fixture.run_check(&evaluator, &shares), "a false checksum is not a reason to reject a key");
    }
}

#[test]
fn backends_match_the_reference_for_each_catalog_size() {
    for (case, row_count) in ROW_COUNTS.into_iter().enumerate() {
        let mut fixture = Fixture::new(row_count);
        let layouts = [1.0, 0.1].map(|probability| fixture.sample_widths(probability));
        compare_passes(&mut fixture, PARTIES[case % 2], &layouts, &[1]);
    }
}

#[test]
fn backends_match_the_reference_for_each_batch_size() {
    let mut fixture = Fixture::new(310);
    let layouts = [1.0, 0.1].map(|probability| fixture.sample_widths(probability));
    let full = UPDATE_BATCH_SIZE;
    compare_passes(&mut fixture, Party::Leader, &layouts, &[0, 2, 3, 4, 5, 8, 9, full - 1, full, full + 1]);
}

#[test]
fn backends_match_the_reference_for_each_selection() {
    let mut fixture = Fixture::new(70_001);
    let select_rows =
        |is_selected: fn(usize) -> bool, width| (0..70_001).map(move |row| is_selected(row).then_some(width));
    let layouts = [
        vec![None; 70_001],
        select_rows(|row| row == 0, Width::Bits8).collect(),
        select_rows(|row| row == 70_000, Width::Bits32).collect(),
        select_rows(|row| row < 1025, Width::Bits32).collect(),
        select_rows(|row| row % 3 == 0, Width::Bits4).collect(),
        select_rows(|row| row != 5, Width::Bits8).collect(),
        select_rows(|row| row < 2049, Width::Bits16).collect(),
        fixture.sample_widths(0.001),
    ];
    compare_passes(&mut fixture, Party::Helper, &layouts, &[2]);
}

#[test]
fn results_do_not_depend_on_the_threads_or_on_earlier_calls() {
    // The totals fill a huge page, so each accumulator after the first reuses the memory of the one before.
    let mut fixture = Fixture::new(20_001);
    let (evaluator, widths) = (fixture.build_fastest_evaluator(), fixture.sample_widths(1.0));
    let challenge = evaluator.prepare_challenge(&[5; 32]);
    let shares: Vec<_> = (0..9).map(|_| fixture.generate_random_update()).collect();
    let keys: Vec<_> = shares.iter().map(|shares| fixture.decode_update(Party::Leader, shares)).collect();
    let keys = Vec::from_iter(&keys);
    for (thread_count, keys) in [(1, &keys[..]), (7, &keys[..]), (2, &keys[8..]), (3, &keys[2..8])] {
        let [actual, expected] =
            [(&evaluator, thread_count), (&fixture.build_fastest_evaluator(), 1)].map(|(evaluator, thread_count)| {
                let mut accumulator = create_accumulator(evaluator, &widths);
                let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
                let checks = pool.install(|| check_sparsity(evaluator, &challenge, keys, Some(&mut accumulator)));
                (read_all_totals(&accumulator), checks.iter().map(|check| check.opening()).collect::<Vec<_>>())
            });
        assert!(actual == expected, "thread_count={thread_count}");
    }
}

#[test]
fn a_flipped_payload_bit_fails_the_checksum_of_each_row_that_it_changes() {
    let mut fixture = Fixture::new(5000);
    let (evaluator, widths) = (fixture.build_fastest_evaluator(), vec![Some(Width::Bits32); 5000]);
    let shares = generate_update(&fixture.catalog, &[], &mut fixture.rng).unwrap().0;
    for offset in [0, 100, 255, 256, 263, 264, 279] {
        let mut keys = PARTIES.map(|party| fixture.decode_update(party, &shares));
        keys[1].as_bytes_mut()[32 + 280 * 17 + offset] ^= 4;
        keys[1].recompute_checksum();
        let mut totals = decode_full_totals(&open_totals(&evaluator, &widths, &keys));
        totals.retain(|total| *total != RowTotal::new([0; LANE_COUNT]));
        assert!(!totals.is_empty() && totals.iter().all(|total| total.compute_residual() != 0), "offset={offset}");
    }
}

#[test]
fn rows_without_an_assignment_are_dropped_and_reported() {
    for row_count in [20_000, 70_000] {
        // 300 rows whose slots all lie in the lower half of each table cannot all be assigned.
        let mut fixture = Fixture::new(row_count);
        let list_slots =
            |row: u32| fixture.reference.list_update_slots(1, fixture.reference.get_position(row as usize));
        let is_crowded = |&row: &u32| list_slots(row).iter().all(|slot| slot % 88 < 44);
        let rows: Vec<u32> = (0..row_count).filter(is_crowded).take(MAX_ROWS).collect();
        let values: Vec<(u32, Row)> = rows.iter().map(|&row| (row, [7; LANE_COUNT])).collect();
        let (shares, dropped_rows) = generate_update(&fixture.catalog, &values, &mut fixture.rng).unwrap();
        assert!((MAX_ROWS - 4 * 44..MAX_ROWS / 2).contains(&dropped_rows.len()), "{} rows", dropped_rows.len());

        let evaluator = fixture.build_fastest_evaluator();
        assert!(fixture.run_check(&evaluator, &shares));
        for (row, total) in (0..).zip(fixture.reconstruct_update(&evaluator, &shares)) {
            let is_included = rows.contains(&row) && !dropped_rows.contains(&row);
            assert_eq!(total.lanes, [if is_included { 7 } else { 0 }; LANE_COUNT]);
        }
    }
}

#[test]
#[should_panic(expected = "widths has 1002 rows, but the range has row_count=1001")]
fn rows_beyond_the_catalog_are_never_evaluated() {
    Fixture::new(1001).build_fastest_evaluator().create_layout(vec![Some(Width::Bits8); 1002]);
}

#[test]
#[should_panic(expected = "the sparsity check needs a layout with every row")]
fn a_check_never_skips_a_row() {
    let evaluator = Fixture::new(2).build_fastest_evaluator();
    let mut accumulator = create_accumulator(&evaluator, &[Some(Width::Bits8), None]);
    check_sparsity(&evaluator, &evaluator.prepare_challenge(&[0; 32]), &[], Some(&mut accumulator));
}

#[test]
fn the_benchmark_verifies_its_results() {
    let report = bench::run_benchmark(777, Backend::detect(), 2.try_into().unwrap()).unwrap();
    assert_eq!((report.row_count, report.thread_count, report.backend.parse()), (777, 2, Ok(Backend::detect())));
}

/// Compares the checks of each batch, and its totals under each of `layouts`. `batch_sizes` is ascending.
///
/// A layout with every row is added with the checks, and any other is subtracted.
fn compare_passes(fixture: &mut Fixture, party: Party, layouts: &[Vec<Option<Width>>], batch_sizes: &[usize]) {
    let (verify_key, peer_opening): ([u8; 32], [u64; 2]) = fixture.rng.random();
    let get_sign = |widths: &[Option<Width>]| if widths.contains(&None) { Sign::Minus } else { Sign::Plus };
    let mut expected_totals: Vec<_> =
        layouts.iter().map(|widths| vec![0; duet_dpf::count_total_bytes(widths)]).collect();
    let (mut keys, mut expected_checks) = (Vec::new(), Vec::new());
    for &batch_size in batch_sizes {
        while keys.len() < batch_size {
            let shares = fixture.generate_random_update();
            let (public_share, secret_share) = (&shares.public_share, shares.secret_share(party));
            let table = fixture.reference.evaluate_update(party, public_share, secret_share);
            for (widths, totals) in layouts.iter().zip(&mut expected_totals) {
                combine_totals(widths, totals, get_sign(widths), &encode_totals(widths, &table)).unwrap();
            }
            let check = fixture.reference.start_check(party, public_share, secret_share, &verify_key);
            expected_checks.push((bytemuck::cast(check.0), finish_check(party, check, peer_opening).to_le_bytes()));
            keys.push(fixture.decode_update(party, &shares));
        }
        let keys = Vec::from_iter(&keys);
        for evaluator in fixture.list_evaluators() {
            let challenge = evaluator.prepare_challenge(&verify_key);
            let mut check_lists = vec![check_sparsity(&evaluator, &challenge, &keys, None)];
            for (index, (widths, expected)) in layouts.iter().zip(&expected_totals).enumerate() {
                let mut accumulator = create_accumulator(&evaluator, widths);
                match get_sign(widths) {
                    Sign::Plus => {
                        check_lists.push(check_sparsity(&evaluator, &challenge, &keys, Some(&mut accumulator)))
                    }
                    Sign::Minus => evaluator.accumulate(&keys, Sign::Minus, &mut accumulator).unwrap(),
                }
                let (end, split) = (widths.len() as u32, fixture.rng.random_range(0..=widths.len() as u32));
                let actual = [accumulator.read_totals(0..split), accumulator.read_totals(split..end)].concat();
                assert!(actual == *expected, "{evaluator:?} batch_size={batch_size} layout={index}");
            }
            for checks in check_lists {
                let actual = checks.iter().map(|check| (check.opening(), check.finish(&bytemuck::cast(peer_opening))));
                assert!(actual.eq(expected_checks.iter().copied()), "{evaluator:?} batch_size={batch_size}");
            }
        }
    }
}
