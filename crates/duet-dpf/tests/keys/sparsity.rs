//! The sparsity check accepts up to 304 changed rows with a matching proof, and nothing else.

use duet_dpf::{KeyShares, LANE_COUNT, Party, RowTotal, corrupt_update};
use rand::RngExt;

use crate::reference::SENT_PAYLOAD_BYTES;
use crate::reference::{derive_proof_share, multiply, xor_bytes};
use crate::support::{Fixture, PARTIES};

const DEGREE: usize = 304;

#[test]
fn keys_that_do_not_cancel_fail_at_each_level() {
    for (row_count, level_count) in [(305, 4), (2817, 4), (23_000, 5), (65_537, 6)] {
        let mut fixture = Fixture::new(row_count);
        let valid_shares = fixture.generate_random_update();
        for evaluator in fixture.list_evaluators() {
            assert!(fixture.run_check(&evaluator, &valid_shares), "{evaluator:?}");
            for level in 0..=level_count {
                let mut shares = valid_shares.clone();
                corrupt_update(&fixture.catalog, &mut shares, level, &mut fixture.rng);
                assert!(!fixture.run_check(&evaluator, &shares), "{evaluator:?} level={level}");
            }
        }
    }
}

#[test]
fn a_bit_flip_in_the_tree_fails_exactly_if_it_changes_a_difference_or_a_sibling_product() {
    let mut fixture = Fixture::new(3001);
    let (evaluator, valid_shares) = (fixture.build_fastest_evaluator(), fixture.generate_random_update());
    let valid_terms = (list_differences(&fixture, &valid_shares), sum_sibling_products(&fixture, &valid_shares));
    let mut rejected_count = 0;
    for _ in 0..100 {
        let mut shares = valid_shares.clone();
        let offset = fixture.rng.random_range(1..shares.public_share.len() - SENT_PAYLOAD_BYTES - 16);
        shares.public_share[offset] ^= 1 << fixture.rng.random_range(0..8);
        let is_unchanged =
            (list_differences(&fixture, &shares), sum_sibling_products(&fixture, &shares)) == valid_terms;
        assert_eq!(fixture.run_check(&evaluator, &shares), is_unchanged, "offset={offset}");
        rejected_count += usize::from(!is_unchanged);
    }
    assert!(rejected_count > 50);
}

#[test]
fn a_bit_flip_in_any_part_of_a_secret_share_fails() {
    let mut fixture = Fixture::new(1000);
    let (evaluator, valid_shares) = (fixture.build_fastest_evaluator(), fixture.generate_random_update());
    // The root seed, both ends of each polynomial, each element of the triple, and both sibling products.
    for offset in [0, 16, 2447, 2448, 4879, 4880, 7311, 7312, 7320, 7335, 7336, 7351] {
        let mut shares = valid_shares.clone();
        shares.leader_share[offset] ^= 1;
        assert!(!fixture.run_check(&evaluator, &shares), "offset={offset}");
    }
    let mut shares = valid_shares;
    shares.helper_share[15] ^= 0x80;
    assert!(!fixture.run_check(&evaluator, &shares));
}

#[test]
fn the_limit_is_304_rows() {
    // A corrupt top level makes every row differ, and the proof is rebuilt for as many rows as it can hold.
    for (row_count, is_valid) in [(303, true), (304, true), (305, false), (306, false), (1000, false)] {
        let mut fixture = Fixture::new(row_count);
        let mut shares = fixture.generate_random_update();
        corrupt_update(&fixture.catalog, &mut shares, 0, &mut fixture.rng);
        let differences = list_differences(&fixture, &shares);
        assert_eq!(differences.len(), row_count as usize);
        replace_proof(&fixture, &mut shares, &differences[..differences.len().min(DEGREE)]);
        for evaluator in fixture.list_evaluators() {
            assert_eq!(fixture.run_check(&evaluator, &shares), is_valid, "{evaluator:?}");
        }
    }
}

#[test]
fn arbitrary_payloads_change_only_the_proven_rows() {
    let mut fixture = Fixture::new(5000);
    let (evaluator, (mut shares, _)) = (fixture.build_fastest_evaluator(), fixture.generate_update(&[]));
    let payload_offset = shares.public_share.len() - SENT_PAYLOAD_BYTES;
    fixture.rng.fill(&mut shares.public_share[payload_offset..]);
    assert!(fixture.run_check(&evaluator, &shares));
    let table = fixture.reconstruct_update(&evaluator, &shares);
    let changed_rows = (0..table.len()).filter(|&row| table[row] != RowTotal::new([0; LANE_COUNT]));
    assert!(changed_rows.eq(list_differences(&fixture, &shares).into_iter().map(|(row, _)| row)));
}

/// Returns each position whose leaf states differ, with their XOR.
fn list_differences(fixture: &Fixture, shares: &KeyShares) -> Vec<(usize, u128)> {
    let [leader, helper] = PARTIES
        .map(|party| fixture.reference.list_leaf_states(party, &shares.public_share, shares.secret_share(party)));
    leader.iter().zip(helper).map(|(a, b)| a ^ b).enumerate().filter(|&(_, difference)| difference != 0).collect()
}

fn sum_sibling_products(fixture: &Fixture, shares: &KeyShares) -> [u64; 2] {
    let pairs =
        PARTIES.map(|party| fixture.reference.list_leaf_pairs(party, &shares.public_share, shares.secret_share(party)));
    [0, 64].map(|shift| {
        pairs.iter().flatten().fold(0, |sum, [a, b]| sum ^ multiply((a >> shift) as u64, (b >> shift) as u64))
    })
}

/// Builds the proof for `differences` with an all-zero triple.
fn replace_proof(fixture: &Fixture, shares: &mut KeyShares, differences: &[(usize, u128)]) {
    let mut polynomials = [vec![0], vec![0], vec![1]];
    for &(row, difference) in differences.iter().chain(std::iter::repeat(&(0, 0))).take(DEGREE) {
        let denominator = polynomials[2].clone();
        for (polynomial, residue) in polynomials.iter_mut().zip([difference as u64, (difference >> 64) as u64, 0]) {
            polynomial.insert(0, 0);
            for (power, &coefficient) in denominator.iter().enumerate() {
                polynomial[power] ^= multiply(polynomial[power + 1], row as u64) ^ multiply(coefficient, residue);
            }
        }
    }
    let constants = [&[0; 3][..], &sum_sibling_products(fixture, shares)].concat();
    let elements: Vec<u64> =
        polynomials.iter().flat_map(|polynomial| &polynomial[..DEGREE]).chain(&constants).copied().collect();
    let mut proof_share = derive_proof_share(&shares.public_share, shares.secret_share(Party::Helper));
    xor_bytes(&mut proof_share, bytemuck::cast_slice(&elements));
    shares.leader_share[16..7352].copy_from_slice(&proof_share);
}
