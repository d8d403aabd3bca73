//! A compact update key decodes to an ordinary one.

use duet_dpf::{
    COMPACT_FORMAT_VERSION, Catalog, CheckedRows, Error, LANE_COUNT, MAX_COMPACT_ROWS, Party, RangeChallenge,
    RangeLimits, Row, RowTotal, UpdateKey, Verdict, generate_compact_update, verify_update,
};
use rand::RngExt;

use crate::range::decide_verdict;
use crate::support::{Fixture, PARTIES};

#[test]
fn a_compact_key_adds_its_rows_and_passes_the_sparsity_check() {
    for (row_count, section_rows) in [(1, 1024), (3, 1024), (33, 1024), (22_529, 4096), (140_001, 65_536)] {
        let mut fixture = Fixture::with_sections(row_count, section_rows);
        let evaluator = fixture.build_fastest_evaluator();
        for (case, mut rows) in fixture.list_row_sets().into_iter().enumerate() {
            rows.truncate(MAX_COMPACT_ROWS);
            let values: Vec<(u32, Row)> = rows.into_iter().map(|row| (row, fixture.rng.random())).collect();
            let (shares, dropped_rows) = generate_compact_update(&fixture.catalog, &values, &mut fixture.rng).unwrap();
            assert_eq!(
                (shares.public_share.len(), dropped_rows),
                (fixture.catalog.count_compact_public_bytes(), vec![])
            );
            let mut expected = vec![RowTotal::new([0; LANE_COUNT]); fixture.row_count];
            values.into_iter().for_each(|(row, value)| expected[row as usize] = RowTotal::new(value));
            assert!(fixture.reconstruct_update(&evaluator, &shares) == expected, "row_count={row_count} case={case}");
            assert!(fixture.run_check(&evaluator, &shares), "row_count={row_count} case={case}");
        }
    }
}

#[test]
fn random_compact_keys_pass_the_phones_verification() {
    for row_count in [4, 5, 100, 70_000, 2_000_000, 1 << 26] {
        let Fixture { catalog, mut rng, .. } = Fixture::new(row_count);
        for case in 0..200 {
            let rows = rand::seq::index::sample(&mut rng, row_count as usize, case % (MAX_COMPACT_ROWS + 1));
            let values: Vec<(u32, Row)> = rows.iter().map(|row| (row as u32, rng.random())).collect();
            let (shares, _) = generate_compact_update(&catalog, &values, &mut rng).unwrap();
            assert_eq!(verify_update(&catalog, &shares, &values), Ok(()), "row_count={row_count} case={case}");
        }
    }
}

#[test]
fn the_reference_evaluates_a_compact_key() {
    let mut fixture = Fixture::new(23_000);
    let value: Row = fixture.rng.random();
    let (shares, _) = generate_compact_update(&fixture.catalog, &[(77, value)], &mut fixture.rng).unwrap();
    let [leader, helper] =
        PARTIES.map(|party| fixture.reference.evaluate_update(party, &shares.public_share, shares.secret_share(party)));
    for (row, (leader, helper)) in leader.iter().zip(helper).enumerate() {
        let lanes: Row = std::array::from_fn(|lane| leader.lanes[lane].wrapping_sub(helper.lanes[lane]));
        assert_eq!(lanes, if row == 77 { value } else { [0; LANE_COUNT] }, "row={row}");
    }
}

#[test]
fn the_range_check_tests_the_values_of_a_compact_key() {
    let mut fixture = Fixture::new(1500);
    let evaluator = fixture.build_fastest_evaluator();
    let limits = RangeLimits { embedding_norm: 8, bias: 8, count: 1, activity: 1 };
    let challenge = RangeChallenge::new(&fixture.catalog, &[1; 32], Some(limits), &CheckedRows::All);
    for (value, expected) in [(1, Verdict::Valid), (1 << 20, Verdict::OutOfRange)] {
        let lanes = std::array::from_fn(|lane| if lane < 67 { value } else { 0 });
        let (shares, _) = generate_compact_update(&fixture.catalog, &[(9, lanes)], &mut fixture.rng).unwrap();
        assert_eq!(decide_verdict(&mut fixture, &evaluator, &challenge, &shares), expected);
    }
}

#[test]
fn every_bit_of_a_compact_share_is_balanced_whatever_the_rows() {
    // Among 128 fair bits, a count outside 24..=104 has probability 2^-41, and there are 2^19 counts.
    let Fixture { catalog, mut rng, .. } = Fixture::new(3000);
    for values in [vec![], Vec::from_iter((0..4).map(|row| (row, [0; LANE_COUNT])))] {
        let generate_bytes = |_| {
            let (shares, _) = generate_compact_update(&catalog, &values, &mut rng).unwrap();
            [&shares.public_share[1..], &shares.leader_share, &shares.helper_share].concat()
        };
        let messages: Vec<Vec<u8>> = (0..128).map(generate_bytes).collect();
        for bit in 0..8 * messages[0].len() {
            let one_count = messages.iter().filter(|message| message[bit / 8] >> (bit % 8) & 1 == 1).count();
            assert!((24..=104).contains(&one_count), "bit={bit} one_count={one_count}");
        }
    }
}

#[test]
fn a_fifth_row_or_the_version_byte_of_the_other_size_is_an_error() {
    assert_eq!(Catalog::new(2_000_000, [0; 32]).unwrap().count_compact_public_bytes(), 21_093);
    let mut fixture = Fixture::new(1000);
    let values = Vec::from_iter((0..5).map(|row| (row, [1; LANE_COUNT])));
    let result = generate_compact_update(&fixture.catalog, &values, &mut fixture.rng);
    assert_eq!(result.err(), Some(Error::TooManyCompactRows(5)));
    let compact_shares = generate_compact_update(&fixture.catalog, &[], &mut fixture.rng).unwrap().0;
    assert_eq!(compact_shares.public_share[0], COMPACT_FORMAT_VERSION);
    for mut shares in [compact_shares, fixture.generate_random_update()] {
        shares.public_share[0] ^= 128;
        assert!(UpdateKey::check_public_share(&fixture.catalog, &shares.public_share).is_err());
        assert!(
            UpdateKey::decode(&fixture.catalog, Party::Helper, &shares.public_share, &shares.helper_share).is_err()
        );
    }
}
