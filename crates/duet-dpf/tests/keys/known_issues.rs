//! Expected failures. `KNOWN_ISSUES.md` or `docs/design/threat-model.md` names each one.

use duet_dpf::{CheckedRows, LANE_COUNT, MAX_ROWS, Party, RangeChallenge, generate_update};
use rand::RngExt;

use crate::range::LIMITS;
use crate::support::Fixture;

const ACTIVITY_LANE: usize = 66;
const ACTIVITY_PROJECTION_COUNT: usize = 512;

/// The helper selects, in one run, the quotients that the leader accepts if no activity bucket has a carry. It can then
/// report that the upload is in range, so the leader sees an ordinary check.
#[test]
#[ignore = "known issue"]
#[should_panic(expected = "the helper has told an empty upload from a full one")]
fn a_helper_that_changes_its_choices_cannot_tell_an_empty_upload_from_a_full_one() {
    let mut fixture = Fixture::new(1000);
    let [is_empty_match, is_full_match] = [0, MAX_ROWS as u32].map(|row_count| guess_no_carry(&mut fixture, row_count));
    assert!(!is_empty_match || is_full_match, "the helper has told an empty upload from a full one");
}

/// Returns whether the leader's answer confirms the guess, for an honest upload of `row_count` rows.
fn guess_no_carry(fixture: &mut Fixture, row_count: u32) -> bool {
    let mut lanes = [0; LANE_COUNT];
    lanes[ACTIVITY_LANE] = 1;
    let rows = Vec::from_iter((0..row_count).map(|row| (row, lanes)));
    let shares = generate_update(&fixture.catalog, &rows, &mut fixture.rng).unwrap().0;
    let (secret, evaluator) = (fixture.rng.random(), fixture.build_fastest_evaluator());
    let challenge = RangeChallenge::new(&fixture.catalog, &secret, Some(LIMITS), &CheckedRows::All);
    let key = fixture.decode_update(Party::Leader, &shares);
    let leader = evaluator.check_keys(&evaluator.prepare_challenge(&[1; 32]), &[(&key, &challenge)], None).unwrap();
    let helper_shares = [&shares.public_share[..], &shares.helper_share];
    let helper =
        fixture.reference.start_range_check(Party::Helper, helper_shares, (&secret, LIMITS, &CheckedRows::All));
    let deviations = Vec::from_iter((0..ACTIVITY_PROJECTION_COUNT).map(|index| (index, -1)));
    let choices = helper.create_choices(&deviations);
    let answer = leader[0].answer_choices(&borsh::from_slice(&choices).unwrap()).unwrap();
    helper.compare_tags(&choices, &borsh::to_vec(&answer).unwrap(), &deviations) == 0
}
