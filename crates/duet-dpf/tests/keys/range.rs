//! The range check admits every honest upload, rejects forged ones, and gives a deviating helper one bit.

use duet_dpf::{
    CheckState, CheckedRows, Error, Evaluator, KeyShares, LANE_COUNT, MAX_ROWS, Party, RangeChallenge, RangeLimits,
    Row, RowTotal, Sign, Verdict, corrupt_update, generate_update, generate_update_from_totals,
};
use rand::RngExt;

use crate::support::{Fixture, PARTIES, create_accumulator, read_all_totals};

pub const LIMITS: RangeLimits = RangeLimits { embedding_norm: 56, bias: 31, count: 1, activity: 1 };
const PUBLIC_ROW: u32 = 17;

#[test]
fn backends_match_the_reference_for_each_catalog_size() {
    for row_count in [1, 7, 9, 31, 33, 301, 2047, 2049, 4099, 65_537] {
        let mut fixture = Fixture::new(row_count);
        let checked_rows = [
            if row_count == 301 { CheckedRows::AllInCells } else { CheckedRows::All },
            CheckedRows::Sampled { public_rows: fixture.sample_rows().into_iter().step_by(3).collect() },
        ];
        compare_messages(&mut fixture, &checked_rows, 2);
    }
}

#[test]
fn backends_match_the_reference_for_mixed_challenges() {
    let mut fixture = Fixture::new(2100);
    let checked_rows = [CheckedRows::All, create_sample(), CheckedRows::Sampled { public_rows: Vec::new() }];
    compare_messages(&mut fixture, &checked_rows, 17);
    // These need more vectors than one batch has.
    compare_messages(&mut Fixture::new(40), &vec![CheckedRows::All; 33], 67);
}

#[test]
fn keys_without_limits_share_a_vector_and_keep_their_own_challenges() {
    let mut fixture = Fixture::new(300);
    let (evaluator, shares) = (fixture.build_fastest_evaluator(), fixture.generate_random_update());
    let (key, challenge) = (fixture.decode_update(Party::Helper, &shares), evaluator.prepare_challenge(&[0; 32]));
    let ranges = [None, Some(LIMITS), None, None]
        .map(|limits| RangeChallenge::new(&fixture.catalog, &fixture.rng.random(), limits, &CheckedRows::All));
    let list_choices = |keys: &[_]| {
        let states = evaluator.check_keys(&challenge, keys, None).unwrap();
        Vec::from_iter(states.iter().map(|state| borsh::to_vec(&state.create_choices()).unwrap()))
    };
    let keys = Vec::from_iter(ranges.iter().cycle().take(9).map(|range| (&key, range)));
    assert_eq!(list_choices(&keys), Vec::from_iter(keys.chunks(1).flat_map(list_choices)));
}

/// Each challenge has more checked leaves than a pass collects at once, in several chunks.
#[test]
fn keys_of_several_challenges_share_a_vector_on_any_number_of_threads() {
    let mut fixture = Fixture::new(20_001);
    let (uploads, widths) = ([(); 7].map(|()| fixture.generate_random_update()), fixture.sample_widths(1.0));
    let keys = uploads.each_ref().map(|shares| fixture.decode_update(Party::Helper, shares));
    let create_sample = |period| CheckedRows::Sampled { public_rows: (0..20_001).step_by(period).collect() };
    let ranges = [CheckedRows::All, CheckedRows::All, create_sample(3), create_sample(17)]
        .map(|rows| RangeChallenge::new(&fixture.catalog, &fixture.rng.random(), Some(LIMITS), &rows));
    let keys = Vec::from_iter(keys.iter().zip(ranges.iter().cycle()));
    for (evaluator, thread_count) in fixture.list_evaluators().into_iter().zip([1, 3].into_iter().cycle()) {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        let challenge = evaluator.prepare_challenge(&[0; 32]);
        let check_batches = |batch_size: usize| {
            let mut accumulator = create_accumulator(&evaluator, &widths);
            let check_batch =
                |keys| pool.install(|| evaluator.check_keys(&challenge, keys, Some(&mut accumulator)).unwrap());
            let states = Vec::from_iter(keys.chunks(batch_size).flat_map(check_batch));
            (borsh::to_vec(&states).unwrap(), read_all_totals(&accumulator))
        };
        assert!(check_batches(keys.len()) == check_batches(1), "backend={}", evaluator.backend());
    }
}

#[test]
fn honest_uploads_are_valid_under_any_limits() {
    let mut fixture = Fixture::new(1500);
    let evaluator = fixture.build_fastest_evaluator();
    for case in 0..300 {
        let rng = &mut fixture.rng;
        let [embedding_norm, bias, count, activity] =
            [(); 4].map(|()| rng.random_range(0..=4) << rng.random_range(0..=18));
        let limits = RangeLimits { embedding_norm, bias, count, activity };
        let (lane_root, is_parallel) = (rng.random_range(1..=8), rng.random_bool(0.5));
        let create_row = |row: u32| {
            let mut lanes = [0; LANE_COUNT];
            lanes[..lane_root * lane_root].fill(embedding_norm as i32 / lane_root as i32);
            lanes[64..67].copy_from_slice(&[bias, count, activity].map(|bound| bound as i32));
            lanes[..66].iter_mut().filter(|_| !is_parallel && rng.random()).for_each(|lane| *lane = -*lane);
            assert!(limits.contains_row(&lanes));
            (row, lanes)
        };
        let rows = Vec::from_iter((case..).take(if case % 10 == 0 { case as usize } else { MAX_ROWS }).map(create_row));
        let checked_rows = if case % 4 == 0 { create_sample() } else { CheckedRows::All };
        let challenge = RangeChallenge::new(&fixture.catalog, &fixture.rng.random(), Some(limits), &checked_rows);
        let shares = generate_update(&fixture.catalog, &rows, &mut fixture.rng).unwrap().0;
        assert_eq!(decide_verdict(&mut fixture, &evaluator, &challenge, &shares), Verdict::Valid, "case={case}");
    }
}

#[test]
fn forged_uploads_are_out_of_range_in_private_and_in_plaintext() {
    let mut fixture = Fixture::new(70_001);
    let (evaluator, unchecked_row) = (fixture.build_fastest_evaluator(), 70_000);
    let garbage = Vec::from_iter(fixture.sample_rows().into_iter().map(|row| (row, fixture.rng.random::<Row>())));
    let without_activity =
        garbage.iter().map(|&(row, lanes)| (row, std::array::from_fn(|lane| lanes[lane] * i32::from(lane != 66))));
    let mut uploads = vec![Vec::from_iter(without_activity), garbage];
    uploads[0][0].0 = PUBLIC_ROW;
    for activity in [45, 100, 65_536, 66_000, i32::MIN, -23] {
        uploads.push(vec![create_row(unchecked_row, 66..67, activity)]);
    }
    uploads.push(vec![create_row(1, 66..67, 5000), create_row(2, 66..67, -5000)]);
    let forgeries = [(0..1, 5600), (0..64, 700), (5..6, 1 << 16), (5..6, 1 << 24), (0..2, i32::MIN), (0..64, i32::MIN)];
    let scalar_forgeries =
        [(64..65, 3100), (64..65, -65_536), (65..66, 100), (65..66, 65_536), (67..68, 1), (67..68, i32::MIN)];
    for (lanes, value) in forgeries.into_iter().chain(scalar_forgeries) {
        uploads.push(vec![create_row(PUBLIC_ROW, lanes, value)]);
    }
    uploads.push(vec![create_row(PUBLIC_ROW, 0..1, i32::MIN), create_row(PUBLIC_ROW + 1, 0..1, i32::MIN)]);
    for (case, rows) in uploads.iter().enumerate() {
        let shares = generate_update(&fixture.catalog, rows, &mut fixture.rng).unwrap().0;
        for _ in 0..4 {
            let challenge = create_challenge(&mut fixture, &create_sample());
            assert_eq!(
                decide_verdict(&mut fixture, &evaluator, &challenge, &shares),
                Verdict::OutOfRange,
                "case={case}"
            );
            assert_eq!(challenge.check_rows(rows, &mut fixture.rng), Verdict::OutOfRange, "case={case}");
        }
    }
}

#[test]
fn forged_embeddings_pass_at_the_documented_rates() {
    let mut fixture = Fixture::new(1000);
    let expected_counts = [(10, 2000..=2000), (30, 1800..=1920), (50, 640..=800), (70, 60..=130), (100, 0..=6)];
    for (multiple, expected) in expected_counts {
        let rows = [create_row(PUBLIC_ROW, 0..64, 7 * multiple)];
        let is_valid = |_: &u32| {
            create_challenge(&mut fixture, &CheckedRows::All).check_rows(&rows, &mut fixture.rng) == Verdict::Valid
        };
        let pass_count = (0..2000).filter(is_valid).count();
        assert!(expected.contains(&pass_count), "multiple={multiple} pass_count={pass_count}");
    }
}

#[test]
fn the_sample_checks_one_row_in_128_and_agrees_with_plaintext() {
    let mut fixture = Fixture::new(200);
    let (evaluator, rows) = (fixture.build_fastest_evaluator(), [create_row(199, 67..68, 1)]);
    let shares = generate_update(&fixture.catalog, &rows, &mut fixture.rng).unwrap().0;
    let mut rejection_count = 0;
    for _ in 0..6400 {
        let challenge = create_challenge(&mut fixture, &create_sample());
        let verdict = decide_verdict(&mut fixture, &evaluator, &challenge, &shares);
        assert_eq!(verdict, challenge.check_rows(&rows, &mut fixture.rng));
        rejection_count += usize::from(verdict == Verdict::OutOfRange);
    }
    assert!((30..70).contains(&rejection_count), "rejection_count={rejection_count}");
}

#[test]
fn a_false_low_half_of_a_checksum_is_out_of_range() {
    let mut fixture = Fixture::new(1000);
    let evaluator = fixture.build_fastest_evaluator();
    for (error, expected) in [(1, Verdict::OutOfRange), (1 << 31, Verdict::OutOfRange), (1 << 32, Verdict::Valid)] {
        let mut total = RowTotal::new(create_row(PUBLIC_ROW, 0..67, 1).1);
        total.checksum ^= error;
        let shares = generate_update_from_totals(&fixture.catalog, &[(PUBLIC_ROW, total)], &mut fixture.rng).unwrap().0;
        let challenge = create_challenge(&mut fixture, &create_sample());
        assert_eq!(decide_verdict(&mut fixture, &evaluator, &challenge, &shares), expected, "error={error}");
    }
}

#[test]
fn a_key_that_does_not_cancel_is_malformed_and_any_values_pass_without_limits() {
    let mut fixture = Fixture::new(1000);
    let (evaluator, mut shares) = (fixture.build_fastest_evaluator(), fixture.generate_random_update());
    let unlimited = RangeChallenge::new(&fixture.catalog, &[1; 32], None, &CheckedRows::All);
    assert_eq!(decide_verdict(&mut fixture, &evaluator, &unlimited, &shares), Verdict::Valid);
    assert_eq!(unlimited.check_rows(&[create_row(0, 0..68, i32::MAX)], &mut fixture.rng), Verdict::Valid);
    corrupt_update(&fixture.catalog, &mut shares, 1, &mut fixture.rng);
    let row = create_row(0, 0..1, 1).1;
    for challenge in [create_challenge(&mut fixture, &CheckedRows::All), unlimited] {
        assert_eq!(decide_verdict(&mut fixture, &evaluator, &challenge, &shares), Verdict::Malformed);
        for rows in [vec![(1000, row)], vec![(3, row); 2], (0..305).map(|index| (index, row)).collect()] {
            assert_eq!(challenge.check_rows(&rows, &mut fixture.rng), Verdict::Malformed);
        }
    }
}

#[test]
fn wrong_transfers_fail_an_honest_upload_and_never_pass_a_forged_one() {
    let mut fixture = Fixture::new(100);
    let evaluator = fixture.build_fastest_evaluator();
    for (case, activity) in [1, 100].repeat(100).into_iter().enumerate() {
        let mut shares =
            generate_update(&fixture.catalog, &[create_row(5, 66..67, activity)], &mut fixture.rng).unwrap().0;
        let keys = &mut shares.leader_share[7352..];
        match case / 2 {
            0 => keys.fill(0),
            1 => keys.rotate_left(8),
            _ => keys[fixture.rng.random_range(0..9600)] ^= 1 << (case / 2 % 8),
        }
        let challenge = create_challenge(&mut fixture, &CheckedRows::All);
        assert_eq!(decide_verdict(&mut fixture, &evaluator, &challenge, &shares), Verdict::OutOfRange, "case={case}");
    }
}

#[test]
fn different_challenges_and_truncated_messages_give_no_pass() {
    let mut fixture = Fixture::new(100);
    let (evaluator, shares) = (fixture.build_fastest_evaluator(), fixture.generate_update(&[]).0);
    let mut start = |secret: u8, limits, checked_rows: CheckedRows| {
        let challenge = RangeChallenge::new(&fixture.catalog, &[secret; 32], limits, &checked_rows);
        start_checks(&mut fixture, &evaluator, &challenge, &shares)
    };
    let [leader, helper] = start(1, Some(LIMITS), create_sample());
    let others = [
        start(2, Some(LIMITS), create_sample()),
        start(1, None, create_sample()),
        start(1, Some(RangeLimits { bias: 30, ..LIMITS }), create_sample()),
        start(1, Some(LIMITS), CheckedRows::All),
        start(1, Some(LIMITS), CheckedRows::Sampled { public_rows: vec![PUBLIC_ROW] }),
    ];
    for [_, other_helper] in others {
        assert_eq!(leader.answer_choices(&other_helper.create_choices()), Err(Error::ChallengeMismatch));
    }
    let choices = borsh::to_vec(&helper.create_choices()).unwrap();
    let empty_choices = borsh::from_slice(&[&choices[..16], &[0; 4]].concat()).unwrap();
    assert_eq!(
        leader.answer_choices(&empty_choices).unwrap_err().to_string(),
        "the choice list has 0 bytes, expected 300"
    );
    assert!(!helper.verify_answer(&borsh::from_slice(&[0; 24]).unwrap()));
    let [leader, helper]: [CheckState; 2] = borsh::from_slice(&borsh::to_vec(&[leader, helper]).unwrap()).unwrap();
    let answer = leader.answer_choices(&helper.create_choices()).unwrap();
    assert!(helper.verify_answer(&answer));
    assert_eq!(
        format!("{helper:?} {:?} {answer:?}", helper.create_choices()),
        "CheckState { .. } RangeChoices { .. } RangeAnswer { .. }"
    );
}

#[test]
fn a_helper_that_changes_its_choices_tests_one_guess_and_gets_unrelated_answers() {
    let mut fixture = Fixture::new(100);
    let (evaluator, shares) = (fixture.build_fastest_evaluator(), fixture.generate_update(&[]).0);
    let challenge = RangeChallenge::new(&fixture.catalog, &[1; 32], Some(LIMITS), &CheckedRows::All);
    let [leader, _] = start_checks(&mut fixture, &evaluator, &challenge, &shares);
    let helper_shares = [&shares.public_share[..], &shares.helper_share];
    let helper =
        fixture.reference.start_range_check(Party::Helper, helper_shares, (&[1; 32], LIMITS, &CheckedRows::All));
    let answer_choices =
        |choices: &[u8]| borsh::to_vec(&leader.answer_choices(&borsh::from_slice(choices).unwrap()).unwrap()).unwrap();
    let honest_answer = answer_choices(&helper.create_choices(&[]));
    let mut pass_count = 0;
    for deviations in [[1, 1], [1, -1], [-1, 1], [-1, -1]] {
        let choices = helper.create_choices(&[(600, deviations[0]), (900, deviations[1])]);
        let answer = answer_choices(&choices);
        assert!(answer.chunks(4).zip(honest_answer.chunks(4)).skip(5).all(|(word, honest_word)| word != honest_word));
        for guesses in (-4..=4).flat_map(|first| (-4..=4).map(move |second| [first, second])) {
            let is_match = helper.compare_tags(&choices, &answer, &[(600, guesses[0]), (900, guesses[1])]) == 0;
            assert!(!is_match || guesses == deviations, "deviations={deviations:?} guesses={guesses:?}");
            pass_count += usize::from(is_match);
        }
    }
    assert_eq!(pass_count, 1);
}

fn create_sample() -> CheckedRows {
    CheckedRows::Sampled { public_rows: vec![PUBLIC_ROW + 1, PUBLIC_ROW, PUBLIC_ROW] }
}

pub fn create_challenge(fixture: &mut Fixture, checked_rows: &CheckedRows) -> RangeChallenge {
    RangeChallenge::new(&fixture.catalog, &fixture.rng.random(), Some(LIMITS), checked_rows)
}

pub fn create_row(row: u32, lanes: std::ops::Range<usize>, value: i32) -> (u32, Row) {
    (row, std::array::from_fn(|lane| if lanes.contains(&lane) { value } else { 0 }))
}

pub fn start_checks(
    fixture: &mut Fixture,
    evaluator: &Evaluator,
    challenge: &RangeChallenge,
    shares: &KeyShares,
) -> [CheckState; 2] {
    let keys = PARTIES.map(|party| fixture.decode_update(party, shares));
    let sparsity_challenge = evaluator.prepare_challenge(&fixture.rng.random());
    evaluator
        .check_keys(&sparsity_challenge, &keys.each_ref().map(|key| (key, challenge)), None)
        .unwrap()
        .try_into()
        .unwrap()
}

pub fn decide_verdict(
    fixture: &mut Fixture,
    evaluator: &Evaluator,
    challenge: &RangeChallenge,
    shares: &KeyShares,
) -> Verdict {
    let [leader, helper] = start_checks(fixture, evaluator, challenge, shares);
    let answer = leader.answer_choices(&helper.create_choices()).unwrap();
    Verdict::new(leader.finish(&helper.opening()) == helper.finish(&leader.opening()), helper.verify_answer(&answer))
}

/// Compares both messages for `upload_count` uploads, which take turns among one challenge for each of `checked_rows`.
/// Each back end runs with an accumulator of mixed widths on 3 threads, and without one.
pub fn compare_messages(fixture: &mut Fixture, checked_rows: &[CheckedRows], upload_count: usize) {
    let secrets: Vec<[u8; 32]> = checked_rows.iter().map(|_| fixture.rng.random()).collect();
    let create_challenge = |(secret, rows)| RangeChallenge::new(&fixture.catalog, secret, Some(LIMITS), rows);
    let challenges = Vec::from_iter(secrets.iter().zip(checked_rows).map(create_challenge));
    let (mut keys, mut expected) = (Vec::new(), Vec::new());
    for index in (0..checked_rows.len()).cycle().take(upload_count) {
        let shares = fixture.generate_random_update();
        let [leader, helper] = PARTIES.map(|party| {
            keys.push((fixture.decode_update(party, &shares), &challenges[index]));
            let own_shares = [&shares.public_share, shares.secret_share(party)];
            fixture.reference.start_range_check(party, own_shares, (&secrets[index], LIMITS, &checked_rows[index]))
        });
        let choices = helper.create_choices(&[]);
        expected.push([leader.answer_choices(&choices), choices]);
    }
    let keys = Vec::from_iter(keys.iter().map(|(key, challenge)| (key, *challenge)));
    let (widths, pool) = (fixture.sample_widths(1.0), rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap());
    for evaluator in fixture.list_evaluators() {
        let challenge = evaluator.prepare_challenge(&[0; 32]);
        let mut expected_totals = create_accumulator(&evaluator, &widths);
        evaluator
            .accumulate(&Vec::from_iter(keys.iter().map(|(key, _)| *key)), Sign::Plus, &mut expected_totals)
            .unwrap();
        for mut accumulator in [Some(create_accumulator(&evaluator, &widths)), None] {
            let states = pool.install(|| evaluator.check_keys(&challenge, &keys, accumulator.as_mut()).unwrap());
            let actual = states.as_chunks().0.iter().map(|[leader, helper]| {
                let choices = helper.create_choices();
                [borsh::to_vec(&leader.answer_choices(&choices).unwrap()).unwrap(), borsh::to_vec(&choices).unwrap()]
            });
            assert!(actual.eq(expected.iter().cloned()), "{evaluator:?} {accumulator:?}");
            assert!(accumulator.is_none_or(|totals| read_all_totals(&totals) == read_all_totals(&expected_totals)));
        }
    }
}
