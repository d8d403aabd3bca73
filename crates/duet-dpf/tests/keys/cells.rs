//! The check of every row of a large catalog, which sums cells.

use std::sync::Arc;

use duet_dpf::{
    Accumulator, Backend, CheckedRows, Evaluator, MAX_ROWS, Party, RangeChallenge, RowTotal, Verdict, Width,
    generate_update, generate_update_from_totals,
};
use rand::RngExt;

use crate::range::{LIMITS, compare_messages, create_challenge, create_row, decide_verdict};
use crate::support::Fixture;

const CELLS: CheckedRows = CheckedRows::AllInCells;

/// The vectors of cells have keys of two challenges, and the last run has one row.
#[test]
fn backends_match_the_reference_beside_other_challenges() {
    let sample = CheckedRows::Sampled { public_rows: vec![7] };
    compare_messages(&mut Fixture::new(65_537), &[CELLS, sample, CELLS], 3);
}

#[test]
fn backends_match_the_reference_with_the_longest_runs() {
    compare_messages(&mut Fixture::new((1 << 18) + 9), &[CELLS], 1);
}

/// Rows of 32 bits halve the chunks, so that a run spans two of them.
#[test]
fn the_messages_depend_neither_on_the_widths_nor_on_the_other_keys() {
    let mut fixture = Fixture::new((1 << 18) + 1500);
    let (evaluator, challenge) = (fixture.build_fastest_evaluator(), create_challenge(&mut fixture, &CELLS));
    let uploads = [(); 5].map(|()| fixture.generate_random_update());
    let keys = uploads.each_ref().map(|shares| fixture.decode_update(Party::Helper, shares));
    let (keys, sparsity) = (keys.each_ref().map(|key| (key, &challenge)), evaluator.prepare_challenge(&[0; 32]));
    let check_batches = |width: Width, batch_size: usize| {
        let layout = evaluator.create_layout(vec![Some(width); fixture.row_count]);
        let mut accumulator = Accumulator::new(Arc::new(layout)).unwrap();
        let check_batch = |keys| evaluator.check_keys(&sparsity, keys, Some(&mut accumulator)).unwrap();
        borsh::to_vec(&Vec::from_iter(keys.chunks(batch_size).flat_map(check_batch))).unwrap()
    };
    assert!(check_batches(Width::Bits32, 5) == check_batches(Width::Bits4, 2));
}

#[test]
fn parallel_rows_at_the_limits_are_valid() {
    let mut fixture = Fixture::with_sections(140_000, 1 << 16);
    let evaluator = Evaluator::new(fixture.catalog.clone(), Backend::detect());
    for case in 0..16 {
        let lane_root = 1 << (case % 4);
        let (first_row, value) = (fixture.rng.random_range(0..139_000), 56 / lane_root as i32);
        let rows = (first_row..).take(MAX_ROWS).map(|row| create_row(row, 0..lane_root * lane_root, value));
        let shares = generate_update(&fixture.catalog, &Vec::from_iter(rows), &mut fixture.rng).unwrap().0;
        let challenge = create_challenge(&mut fixture, &CELLS);
        assert_eq!(decide_verdict(&mut fixture, &evaluator, &challenge, &shares), Verdict::Valid, "case={case}");
    }
}

#[test]
fn forged_rows_are_out_of_range_in_private_and_in_plaintext() {
    let mut fixture = Fixture::new(70_001);
    let evaluator = fixture.build_fastest_evaluator();
    let forgeries = [(0..1, 7000), (0..64, 900), (40..41, 1 << 16), (5..6, 1 << 24), (0..64, i32::MIN), (67..68, 1)];
    for (lanes, value) in forgeries {
        let rows = [create_row(fixture.rng.random_range(0..70_001), lanes, value)];
        let shares = generate_update(&fixture.catalog, &rows, &mut fixture.rng).unwrap().0;
        let challenge = create_challenge(&mut fixture, &CELLS);
        assert_eq!(decide_verdict(&mut fixture, &evaluator, &challenge, &shares), Verdict::OutOfRange, "{rows:?}");
        assert_eq!(challenge.check_rows(&rows, &mut fixture.rng), Verdict::OutOfRange, "{rows:?}");
    }
    let mut total = RowTotal::new(create_row(5, 0..67, 1).1);
    total.checksum ^= 1 << 31;
    let shares = generate_update_from_totals(&fixture.catalog, &[(5, total)], &mut fixture.rng).unwrap().0;
    let challenge = create_challenge(&mut fixture, &CELLS);
    assert_eq!(decide_verdict(&mut fixture, &evaluator, &challenge, &shares), Verdict::OutOfRange);
}

#[test]
fn forged_embeddings_pass_at_the_documented_rates() {
    let cases = [
        (1 << 20, [(30, 890..=970), (50, 310..=410), (100, 0..=4)]),
        (1 << 16, [(30, 940..=995), (50, 480..=600), (100, 0..=10)]),
    ];
    for (row_count, expected_counts) in cases {
        let mut fixture = Fixture::new(row_count);
        for (multiple, expected) in expected_counts {
            let rows = [create_row(17, 0..64, 7 * multiple)];
            let is_valid =
                |_: &u32| create_challenge(&mut fixture, &CELLS).check_rows(&rows, &mut fixture.rng) == Verdict::Valid;
            let pass_count = (0..1000).filter(is_valid).count();
            assert!(
                expected.contains(&pass_count),
                "row_count={row_count} multiple={multiple} pass_count={pass_count}"
            );
        }
    }
}

/// An upload of a base version before the upgrade can have met the challenge without cells.
#[test]
fn only_a_large_catalog_with_limits_has_another_challenge_for_cells() {
    for (row_count, limits, expected) in
        [(65_535, Some(LIMITS), true), (65_536, None, true), (65_536, Some(LIMITS), false)]
    {
        let catalog = Fixture::new(row_count).catalog;
        let [first, second] = [CheckedRows::All, CELLS]
            .map(|rows| RangeChallenge::new(&catalog, &[1; 32], limits, &rows).get_fingerprint());
        assert_eq!(first == second, expected, "row_count={row_count}");
    }
}
