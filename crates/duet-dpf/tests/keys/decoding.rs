//! Sizes, invalid requests, non-canonical bytes, and what a share shows of its rows.

use duet_dpf::{
    Backend, Catalog, CheckedRows, Error, FetchKey, LANE_COUNT, MAX_CATALOG_ROWS, Party, RangeChallenge, UpdateKey,
    generate_fetch, generate_session, generate_update,
};
use rand::RngExt;

use crate::fetch::Operators;
use crate::range::LIMITS;
use crate::support::{Fixture, PARTIES, create_accumulator};

#[test]
fn sizes_at_two_million_rows() {
    let catalog = Catalog::new(2_000_000, [0; 32]).unwrap();
    assert_eq!((catalog.update_public_bytes(), catalog.fetch_public_bytes()), (164_265, 49_393));
    assert_eq!(catalog.locate_shared_levels(), 17..43_121);
    assert_eq!(PARTIES.map(|party| catalog.update_secret_bytes(party)), [16_952, 16]);
    assert_eq!((catalog.fetch_secret_bytes(), catalog.fetch_answer_bytes()), (16, 48_648));
}

#[test]
fn keys_for_the_largest_catalog_decode() {
    let mut fixture = Fixture::new(MAX_CATALOG_ROWS);
    let rows = [(MAX_CATALOG_ROWS - 1, [5; LANE_COUNT])];
    let (shares, dropped_rows) = generate_update(&fixture.catalog, &rows, &mut fixture.rng).unwrap();
    assert_eq!((shares.public_share.len(), dropped_rows), (fixture.catalog.update_public_bytes(), vec![]));
    fixture.decode_update(Party::Leader, &shares);
}

#[test]
fn invalid_requests_are_errors() {
    for row_count in [0, MAX_CATALOG_ROWS + 1] {
        assert_eq!(Catalog::new(row_count, [0; 32]).err(), Some(Error::InvalidRowCount(row_count)));
    }
    let Fixture { catalog, mut rng, .. } = Fixture::new(1000);
    for (rows, error) in
        [((0..301).collect(), Error::TooManyRows(301)), (vec![1000], Error::RowOutOfRange { row_count: 1000 })]
    {
        let values: Vec<_> = rows.iter().map(|&row| (row, [0; LANE_COUNT])).collect();
        assert_eq!(generate_update(&catalog, &values, &mut rng).err().as_ref(), Some(&error));
        assert_eq!(generate_fetch(&catalog, &rows, &mut rng).err(), Some(error));
    }
    assert_eq!(generate_update(&catalog, &[(4, [0; LANE_COUNT]); 2], &mut rng).err(), Some(Error::DuplicateRow));
    let decoder = generate_fetch(&catalog, &[1], &mut rng).unwrap().1;
    assert_eq!(
        decoder.decode(&[0; 32], &[0; 3]).unwrap_err().to_string(),
        "the fetch answer has 3 bytes, expected 48648"
    );
}

#[test]
fn backend_names_round_trip() {
    for backend in Backend::list_supported() {
        assert_eq!(backend.to_string().parse(), Ok(backend));
    }
    assert!("gpu".parse::<Backend>().unwrap_err().to_string().ends_with("portable"));
}

#[test]
fn another_format_version_is_rejected() {
    let mut fixture = Fixture::new(12_000);
    let mut shares = fixture.generate_random_update();
    shares.public_share[0] = 1;
    let result = UpdateKey::decode(&fixture.catalog, Party::Helper, &shares.public_share, &shares.helper_share);
    assert_eq!(result.err(), Some(Error::UnsupportedVersion { expected: 3, actual: 1 }));
}

#[test]
fn fuzzed_shares_are_rejected_or_evaluate() {
    let mut fixture = Fixture::new(100);
    let (evaluator, operators) = (fixture.build_fastest_evaluator(), Operators::new(&mut fixture));
    let challenge = evaluator.prepare_challenge(&[0; 32]);
    let range_challenge = RangeChallenge::new(&fixture.catalog, &[0; 32], Some(LIMITS), &CheckedRows::All);
    let mut accumulator = create_accumulator(&evaluator, &fixture.sample_widths(1.0));
    let valid_shares =
        [fixture.generate_random_update(), generate_fetch(&fixture.catalog, &[], &mut fixture.rng).unwrap().0];
    let Fixture { catalog, mut rng, .. } = fixture;
    let mut accepted_count = 0;
    for case in 0..2000 {
        let (shares, party) = (&valid_shares[case % 2], PARTIES[case / 2 % 2]);
        let mut parts = [shares.public_share.clone(), shares.secret_share(party).to_vec()];
        let part = &mut parts[rng.random_range(0..2)];
        let (length, start) = (part.len(), rng.random_range(0..part.len()));
        match rng.random_range(0..4) {
            0 => part.truncate(start >> rng.random_range(0..16)),
            1 => part.resize(length + 1 + start % 40, 0),
            _ => rng.fill(&mut part[start..length.min(start + (1 << (case % 11)))]),
        }
        let is_resized = part.len() != length;
        let result = if case % 2 == 0 {
            UpdateKey::decode(&catalog, party, &parts[0], &parts[1]).map(|key| {
                evaluator.check_keys(&challenge, &[(&key, &range_challenge)], Some(&mut accumulator)).unwrap().len()
            })
        } else {
            FetchKey::decode(&catalog, party, &parts[0], &parts[1]).map(|key| operators.answer_fetches(&[key]).len())
        };
        assert_eq!(matches!(result, Err(Error::InvalidLength { .. })), is_resized, "case={case}");
        accepted_count += result.unwrap_or(0);
    }
    assert!((900..1100).contains(&accepted_count), "accepted_count={accepted_count}");
}

#[test]
fn every_bit_of_a_share_is_balanced_whatever_the_rows() {
    // Among 128 fair bits, a count outside 24..=104 has probability 2^-41, and there are 2^21 counts.
    const KEY_COUNT: usize = 128;
    let mut fixture = Fixture::new(3000);
    for rows in [vec![], (0..300).collect::<Vec<u32>>()] {
        let values: Vec<_> = rows.iter().map(|&row| (row, [0; LANE_COUNT])).collect();
        let generate_bytes = |_| {
            let (fetch, _, tree) = generate_session(&fixture.catalog, &rows, &mut fixture.rng).unwrap();
            let update = tree.generate_update(&values, &mut fixture.rng).unwrap().0;
            [&update.public_share[1..], &update.leader_share, &update.helper_share, &fetch.public_share[1..]].concat()
        };
        let messages: Vec<Vec<u8>> = (0..KEY_COUNT).map(generate_bytes).collect();
        for bit in 0..8 * messages[0].len() {
            let one_count = messages.iter().filter(|message| message[bit / 8] >> (bit % 8) & 1 == 1).count();
            assert!((24..=104).contains(&one_count), "bit={bit} one_count={one_count}");
        }
    }
}

#[test]
fn debug_output_holds_no_secret() {
    let mut fixture = Fixture::new(10);
    let (shares, decoder, tree) = generate_session(&fixture.catalog, &[1], &mut fixture.rng).unwrap();
    let key = fixture.decode_fetch(Party::Leader, &shares);
    let update_shares = fixture.generate_random_update();
    let update_key = fixture.decode_update(Party::Leader, &update_shares);
    let accumulator = create_accumulator(&fixture.build_fastest_evaluator(), &[None; 10]);
    assert_eq!(
        format!("{update_key:?} {accumulator:?}"),
        "UpdateKey { party: Leader, .. } Accumulator { layout: Layout { row_count: 10, .. }, .. }"
    );
    assert_eq!(
        format!("{shares:?} {decoder:?} {key:?} {tree:?}"),
        "KeyShares { public_bytes: 6305, .. } FetchDecoder { .. } FetchKey { .. } SessionTree { .. }"
    );
}
