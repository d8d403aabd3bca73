//! A key that has changed in memory is detected before any result of it leaves its machine.

use duet_dpf::{
    CheckState, CheckedRows, Error, KeyShares, LANE_COUNT, RangeChallenge, Row, RowTotal, Sign, Verdict,
    generate_session, generate_update, verify_update,
};
use rand::RngExt;

use crate::range::{LIMITS, decide_verdict, start_checks};
use crate::reference::SENT_PAYLOAD_BYTES;
use crate::support::{Fixture, PARTIES, create_accumulator};

#[test]
fn the_phone_accepts_its_own_keys_and_no_other_rows() {
    for row_count in [1, 2, 33, 299, 301, 22_529, 70_001, 2_000_000] {
        let mut fixture = Fixture::new(row_count);
        for indices in fixture.list_row_sets() {
            let mut rows: Vec<(u32, Row)> = indices.iter().map(|&row| (row, fixture.rng.random())).collect();
            let tree = generate_session(&fixture.catalog, &indices, &mut fixture.rng).unwrap().2;
            let shares = tree.generate_update(&rows, &mut fixture.rng).unwrap().0;
            assert_eq!(verify_update(&fixture.catalog, &shares, &rows), Ok(()), "row_count={row_count}");
            if rows.pop().is_none() {
                rows.push((0, [1; LANE_COUNT]));
            }
            assert_eq!(
                verify_update(&fixture.catalog, &shares, &rows),
                Err(Error::DamagedKey),
                "row_count={row_count}"
            );
        }
    }
}

/// The phone flips a bit of each payload after it has computed the checksums. The operators would see the checksums
/// of its rows fail.
#[test]
fn a_memory_error_on_the_phone_does_not_show_its_rows() {
    let mut fixture = Fixture::new(5000);
    let (mut shares, rows) = generate_honest_update(&mut fixture);
    list_sent_payloads(&mut shares).for_each(|payload| payload[0] ^= 4);
    assert_eq!(verify_update(&fixture.catalog, &shares, &rows), Err(Error::DamagedKey));
}

#[test]
fn the_phone_detects_exactly_the_bit_flips_that_the_operators_would_see() {
    let mut fixture = Fixture::new(3001);
    let (evaluator, (valid_shares, rows)) = (fixture.build_fastest_evaluator(), generate_honest_update(&mut fixture));
    let challenge = RangeChallenge::new(&fixture.catalog, &[1; 32], Some(LIMITS), &CheckedRows::All);
    let expected_table: Vec<RowTotal> = fixture.reconstruct_update(&evaluator, &valid_shares);
    // The roots, the nonce, the triple and the sibling products are too short for random offsets.
    let fixed_offsets = [(0, 1), (1, 0), (2, 15), (1, 7312), (1, 7320), (1, 7335), (1, 7336), (1, 7351)];
    let mut harmless_count = 0;
    for case in 0..600 {
        let mut shares = valid_shares.clone();
        let parts = [&mut shares.public_share, &mut shares.leader_share, &mut shares.helper_share];
        let part = [0, 0, 0, 0, 1, 1][case % 6];
        let random_offset = (part, fixture.rng.random_range(1..parts[part].len()));
        let (part, offset) = fixed_offsets.get(case).copied().unwrap_or(random_offset);
        parts[part][offset] ^= 1 << fixture.rng.random_range(0..8);
        let is_harmless = decide_verdict(&mut fixture, &evaluator, &challenge, &shares) == Verdict::Valid
            && fixture.reconstruct_update(&evaluator, &shares) == expected_table;
        assert_eq!(verify_update(&fixture.catalog, &shares, &rows).is_ok(), is_harmless, "part={part} offset={offset}");
        harmless_count += usize::from(is_harmless);
    }
    assert!((1..300).contains(&harmless_count), "harmless_count={harmless_count}");
}

/// One bit flips in an operator's copy of a key. The other operator could make the same flip in its own copy, which would
/// cancel the error in every row except one that the upload changes.
#[test]
fn a_memory_error_at_an_operator_does_not_show_a_row_to_the_other() {
    let mut fixture = Fixture::new(5000);
    let (evaluator, (shares, _)) = (fixture.build_fastest_evaluator(), generate_honest_update(&mut fixture));
    let range_challenge = RangeChallenge::new(&fixture.catalog, &[1; 32], Some(LIMITS), &CheckedRows::All);
    let (challenge, widths) = (evaluator.prepare_challenge(&[2; 32]), fixture.sample_widths(1.0));
    for party in PARTIES {
        let (intact_key, mut key) = (fixture.decode_update(party, &shares), fixture.decode_update(party, &shares));
        let byte_count = key.as_bytes_mut().len();
        let offsets = (0..10).map(|slot| 32 + 280 * slot).chain((0..byte_count).step_by(9973)).chain([byte_count - 1]);
        for offset in offsets {
            key.as_bytes_mut()[offset] ^= 4;
            let (mut accumulator, keys) = (create_accumulator(&evaluator, &widths), [&intact_key, &key]);
            let checked_keys = keys.map(|key| (key, &range_challenge));
            let errors = [
                evaluator.accumulate(&keys, Sign::Plus, &mut accumulator).err(),
                evaluator.check_keys(&challenge, &checked_keys, Some(&mut accumulator)).err(),
                evaluator.check_keys(&challenge, &checked_keys, None).err(),
            ];
            assert_eq!(errors, [const { Some(Error::DamagedKey) }; 3], "offset={offset}");
            key.as_bytes_mut()[offset] ^= 4;
        }
    }
}

#[test]
fn a_flipped_bit_in_the_state_of_a_check_fails_its_checksum() {
    let mut fixture = Fixture::new(500);
    let (evaluator, (shares, _)) = (fixture.build_fastest_evaluator(), generate_honest_update(&mut fixture));
    let challenge = RangeChallenge::new(&fixture.catalog, &[1; 32], Some(LIMITS), &CheckedRows::All);
    for state in start_checks(&mut fixture, &evaluator, &challenge, &shares) {
        assert_eq!(state.verify_checksum(), Ok(()));
        let mut bytes = borsh::to_vec(&state).unwrap();
        for offset in (0..200).chain((200..bytes.len()).step_by(97)).chain([bytes.len() - 1]) {
            bytes[offset] ^= 1;
            let is_detected =
                borsh::from_slice(&bytes).map_or(true, |state: CheckState| state.verify_checksum().is_err());
            assert!(is_detected, "offset={offset}");
            bytes[offset] ^= 1;
        }
    }
}

/// No checksum detects this error. Under the same pads, the two answers would show the leader's quotients to a search.
#[test]
fn the_answers_before_and_after_an_error_in_the_leaders_arithmetic_share_no_pad() {
    let mut fixture = Fixture::new(500);
    let (evaluator, (mut shares, _)) = (fixture.build_fastest_evaluator(), generate_honest_update(&mut fixture));
    let challenge = RangeChallenge::new(&fixture.catalog, &[1; 32], Some(LIMITS), &CheckedRows::All);
    let [leader, helper] = start_checks(&mut fixture, &evaluator, &challenge, &shares);
    list_sent_payloads(&mut shares).take(20).for_each(|payload| payload[271] ^= 4);
    let [faulty_leader, _] = start_checks(&mut fixture, &evaluator, &challenge, &shares);
    let [first, second] = [leader, faulty_leader]
        .map(|state| borsh::to_vec(&state.answer_choices(&helper.create_choices()).unwrap()).unwrap());
    let equal_word_count = first.chunks(4).zip(second.chunks(4)).filter(|(first, second)| first == second).count();
    assert_eq!(equal_word_count, 1, "only the length may be equal");
}

fn list_sent_payloads(shares: &mut KeyShares) -> impl Iterator<Item = &mut [u8]> {
    shares.public_share.last_chunk_mut::<SENT_PAYLOAD_BYTES>().unwrap().chunks_mut(280).take(305)
}

fn generate_honest_update(fixture: &mut Fixture) -> (KeyShares, Vec<(u32, Row)>) {
    let lanes = std::array::from_fn(|lane| i32::from(lane + 1 < LANE_COUNT));
    let rows = Vec::from_iter(fixture.sample_rows().into_iter().take(200).map(|row| (row, lanes)));
    (generate_update(&fixture.catalog, &rows, &mut fixture.rng).unwrap().0, rows)
}
