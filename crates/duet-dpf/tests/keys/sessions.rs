//! An update key that extends the tree of a fetch key.

use duet_dpf::{Error, LANE_COUNT, Row, RowTotal, generate_session};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::reference::SENT_PAYLOAD_BYTES;
use crate::reference::derive_proof_share;
use crate::support::Fixture;

#[test]
fn an_update_of_any_part_of_the_fetched_rows_starts_with_their_tree() {
    for row_count in [1, 33, 301, 22_528, 22_529, 70_001] {
        let mut fixture = Fixture::new(row_count);
        let evaluator = fixture.build_fastest_evaluator();
        for (case, rows) in fixture.list_row_sets().into_iter().enumerate() {
            let (fetch, _, tree) = generate_session(&fixture.catalog, &rows, &mut fixture.rng).unwrap();
            let values: Vec<(u32, Row)> =
                rows.into_iter().step_by(1 + case % 3).map(|row| (row, fixture.rng.random())).collect();
            let (update, dropped_rows) = tree.generate_update(&values, &mut fixture.rng).unwrap();
            let shared_end = fixture.catalog.locate_shared_levels().end;
            assert!(update.public_share[..shared_end] == fetch.public_share[..shared_end]);
            assert_eq!((update.public_share.len(), dropped_rows), (fixture.catalog.update_public_bytes(), vec![]));

            let mut expected = vec![RowTotal::new([0; LANE_COUNT]); fixture.row_count];
            values.into_iter().for_each(|(row, value)| expected[row as usize] = RowTotal::new(value));
            assert!(fixture.reconstruct_update(&evaluator, &update) == expected, "row_count={row_count} case={case}");
            assert!(fixture.run_check(&evaluator, &update), "row_count={row_count} case={case}");
        }
    }
}

#[test]
fn a_row_that_was_not_fetched_is_an_error_even_if_the_padding_holds_it() {
    let Fixture { catalog, mut rng, .. } = Fixture::new(10);
    let tree = generate_session(&catalog, &[1, 2], &mut rng).unwrap().2;
    assert_eq!(tree.generate_update(&[(3, [1; LANE_COUNT])], &mut rng).err(), Some(Error::RowNotFetched));
}

/// Two sets of lower levels, or two proofs under one mask, would reveal the rows.
#[test]
fn copies_of_a_tree_get_the_same_lower_levels_and_other_masks() {
    let Fixture { catalog, mut rng, .. } = Fixture::new(1000);
    let [first, second] = [(); 2].map(|()| {
        let tree = generate_session(&catalog, &[1], &mut ChaCha8Rng::seed_from_u64(1)).unwrap().2;
        tree.generate_update(&[], &mut rng).unwrap().0
    });
    let tree_end = catalog.update_public_bytes() - SENT_PAYLOAD_BYTES - 16;
    assert!(first.public_share[..tree_end] == second.public_share[..tree_end]);
    let [first_mask, second_mask] =
        [first, second].map(|shares| derive_proof_share(&shares.public_share, &shares.helper_share));
    assert!(first_mask != second_mask);
}
