//! A deployment with the unit 64 trains as it did in version 0.2.2.

use duet_model::{LANE_COUNT, Participation, Rating, Rule, SessionInput, Settings, generate_initial_rows, train};
use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;

/// The expected hash is from running this test on version 0.2.2. With one round an epoch a rare row has no embedding
/// step, and the large `rating_deviation` keeps the stability factor at 1, so the later changes of the rule do not apply.
#[test]
fn unit_64_gives_the_rows_of_version_0_2_2() {
    // This setting runs the rating rule without the clip to the range check's limits, which 0.2.2 lacks.
    let rule = Rule::AppSupplied;
    let settings = Settings { rule, rounds_per_epoch: 1, rating_deviation: 3.0, ..Settings::create_with_max_unit() };
    let mut rows = vec![[0; LANE_COUNT]; 60];
    generate_initial_rows(&settings, 1, 0, &mut rows);
    let mut participations = vec![Participation::default(); 20];
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    for version in 0..8 {
        let fetched_rows = rows.clone();
        for (phone, participation) in (0..).zip(&mut participations) {
            let create_rating = |row: u32| Rating { row, value: (1 + (row * row + phone) % 5) as f32 };
            let ratings = Vec::from_iter((0..3 * phone).map(create_rating));
            let input =
                SessionInput { version, ratings: &ratings, rated_rows: &fetched_rows, ..SessionInput::default() };
            let update = train(&settings, participation, input, &mut rng);
            participation.record_ack(&update.pending, version);
            for (row, lanes) in update.rows {
                rows[row as usize].iter_mut().zip(lanes).for_each(|(sum, lane)| *sum += lane);
            }
        }
    }
    let bytes: Vec<u8> = rows.as_flattened().iter().flat_map(|lane| lane.to_le_bytes()).collect();
    assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "aaa14d8e608c7f1d");
}

#[cfg(feature = "noise")]
mod known_issues {
    use duet_model::{NoiseSampler, NoiseSettings};

    /// An operator that is upgraded during a publication releases the round's total with both draws, which can be
    /// averaged. The expected hash is the known answer of version 0.2.2 for the same settings and seed.
    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the round gets a second draw of noise")]
    fn a_round_has_the_same_noise_before_and_after_the_upgrade_from_0_2_2() {
        let sampler = NoiseSampler::new(&NoiseSettings { noise_multiplier: 2.0, max_session_count: 1 }, [1; 32]);
        let bytes = Vec::from_iter((0..20).flat_map(|row| sampler.sample_row(row)).flat_map(i32::to_le_bytes));
        assert_eq!(&blake3::hash(&bytes).to_hex()[..16], "7cc91fad6873e71d", "the round gets a second draw of noise");
    }
}
