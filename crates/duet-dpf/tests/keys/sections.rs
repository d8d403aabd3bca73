//! A catalog with several sections has the documented keys, and any division into ranges computes what the whole does.

use duet_dpf::{
    Backend, Catalog, CatalogRange, CheckState, CheckedRows, Error, Evaluator, FetchEvaluator, KeyTerms,
    MAX_CATALOG_ROWS, PartialCheck, Party, RangeChallenge, ServingRow, ServingTable, Sign, UpdateKey, Width,
    add_answer, generate_fetch, get_default_section_rows,
};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};

use crate::range::LIMITS;
use crate::reference::MerkleTable;
use crate::support::{Fixture, PARTIES, create_accumulator, decode_full_totals, read_all_totals};

/// Row counts and section sizes: without a permutation, with top nodes of half a section, and with a permutation.
const GEOMETRIES: [(u32, u32); 6] =
    [(2048, 1024), (5001, 1024), (20_000, 4096), (65_535, 1024), (131_072, 65_536), (262_143, 65_536)];

/// Divides the catalog at each boundary of a section with `probability`.
fn sample_ranges(fixture: &mut Fixture, probability: f64) -> Vec<CatalogRange> {
    let sections = fixture.catalog.split_rows(u32::MAX);
    let runs = sections.chunk_by(|_, _| !fixture.rng.random_bool(probability));
    runs.map(|run| fixture.catalog.select_range(run[0].start..run[run.len() - 1].end).unwrap()).collect()
}

fn sample_backend(fixture: &mut Fixture) -> Backend {
    *Backend::list_supported().choose(&mut fixture.rng).unwrap()
}

#[test]
fn keys_of_several_sections_match_the_reference() {
    let mut fixture = Fixture::with_sections(200_003, 65_536);
    let evaluator = fixture.build_fastest_evaluator();
    for rows in fixture.list_row_sets() {
        let (shares, expected) = fixture.generate_update(&rows);
        assert!(fixture.reconstruct_update(&evaluator, &shares) == expected);
        assert!(fixture.run_check(&evaluator, &shares));
    }
    let (shares, mut accumulator) =
        (fixture.generate_random_update(), create_accumulator(&evaluator, &vec![Some(Width::Bits32); 200_003]));
    evaluator.accumulate(&[&fixture.decode_update(Party::Helper, &shares)], Sign::Plus, &mut accumulator).unwrap();
    let expected = fixture.reference.evaluate_update(Party::Helper, &shares.public_share, &shares.helper_share);
    assert!(decode_full_totals(&read_all_totals(&accumulator)) == expected);
}

#[test]
fn the_totals_and_checks_of_any_ranges_equal_those_of_the_catalog() {
    for (row_count, section_rows) in GEOMETRIES {
        let mut fixture = Fixture::with_sections(row_count, section_rows);
        let (whole, shares) = (fixture.build_fastest_evaluator(), fixture.generate_random_update());
        let sample = CheckedRows::Sampled { public_rows: fixture.sample_rows() };
        let challenges = [
            (Some(LIMITS), &sample),
            (Some(LIMITS), &CheckedRows::All),
            (Some(LIMITS), &CheckedRows::AllInCells),
            (None, &sample),
        ]
        .map(|(limits, rows)| RangeChallenge::new(&fixture.catalog, &fixture.rng.random(), limits, rows));
        for (party, probability) in PARTIES.into_iter().zip([1.0, 0.5]) {
            let (key, verify_key) = (fixture.decode_update(party, &shares), fixture.rng.random());
            let root = &shares.secret_share(party)[..16];
            let stored_key = UpdateKey::decode_stored(&fixture.catalog, party, &shares.public_share, root).unwrap();
            let widths = [fixture.sample_widths(1.0), fixture.sample_widths(0.1)];
            let evaluate_range = |evaluator: &Evaluator| {
                let rows = evaluator.get_range().rows();
                let [mut dense, mut sparse] = (widths.each_ref())
                    .map(|widths| create_accumulator(evaluator, &widths[rows.start as usize..rows.end as usize]));
                let key = &stored_key;
                let (keys, challenge) =
                    (challenges.each_ref().map(|range| (key, range)), evaluator.prepare_challenge(&verify_key));
                let parts = evaluator.check_range(&challenge, &keys, Some(&mut dense)).unwrap();
                evaluator.accumulate(&[key], Sign::Minus, &mut sparse).unwrap();
                (parts, [dense, sparse].map(|accumulator| accumulator.read_totals(rows.clone())))
            };
            let (_, expected_totals) = evaluate_range(&whole);
            let (mut parts, mut totals) = (Vec::new(), [Vec::new(), Vec::new()]);
            for range in sample_ranges(&mut fixture, probability) {
                let (range_parts, range_totals) = evaluate_range(&Evaluator::new(range, sample_backend(&mut fixture)));
                parts.push(borsh::from_slice::<Vec<PartialCheck>>(&borsh::to_vec(&range_parts).unwrap()).unwrap());
                totals.iter_mut().zip(range_totals).for_each(|(totals, range_totals)| totals.extend(range_totals));
            }
            assert!(totals == expected_totals, "row_count={row_count}");
            parts.shuffle(&mut fixture.rng);
            let keys = challenges.each_ref().map(|range| (&key, range));
            let expected_states = whole.check_keys(&whole.prepare_challenge(&verify_key), &keys, None).unwrap();
            for (index, expected) in expected_states.iter().enumerate() {
                let shares = (&shares.public_share[..], shares.secret_share(party));
                let terms = KeyTerms::new(&fixture.catalog, party, shares, &verify_key, &challenges[index]).unwrap();
                let parts = Vec::from_iter(parts.iter().map(|parts| parts[index].clone()));
                let state = CheckState::combine(&terms, &parts).unwrap();
                assert!(
                    borsh::to_vec(&state).unwrap() == borsh::to_vec(expected).unwrap(),
                    "row_count={row_count} challenge={index}"
                );
            }
        }
    }
}

#[test]
fn incomplete_foreign_or_damaged_parts_do_not_combine() {
    let mut fixture = Fixture::with_sections(3072, 1024);
    let ranges = sample_ranges(&mut fixture, 1.0);
    let shares = [fixture.generate_random_update(), fixture.generate_random_update()];
    let check_ranges = |upload: usize, party: Party, verify_key: u8, secret: u8| {
        let key = fixture.decode_update(party, &shares[upload]);
        let challenge = RangeChallenge::new(&fixture.catalog, &[secret; 32], Some(LIMITS), &CheckedRows::All);
        let evaluators = ranges.iter().map(|range| Evaluator::new(range, Backend::detect()));
        Vec::from_iter(evaluators.flat_map(|evaluator| {
            evaluator.check_range(&evaluator.prepare_challenge(&[verify_key; 32]), &[(&key, &challenge)], None).unwrap()
        }))
    };
    let parts = check_ranges(0, Party::Leader, 0, 0);
    let [terms, other_terms @ ..] = [(0, 0), (1, 0), (0, 1)].map(|(verify_key, secret)| {
        let challenge = RangeChallenge::new(&fixture.catalog, &[secret; 32], Some(LIMITS), &CheckedRows::All);
        let shares = (&shares[0].public_share[..], &shares[0].leader_share[..]);
        KeyTerms::new(&fixture.catalog, Party::Leader, shares, &[verify_key; 32], &challenge).unwrap()
    });
    assert!(CheckState::combine(&terms, &parts).is_ok());
    assert!(other_terms.iter().all(|terms| CheckState::combine(terms, &parts).err() == Some(Error::MismatchedParts)));
    for indices in [&[][..], &[0], &[0, 1], &[0, 2], &[1, 2], &[0, 0, 1, 2], &[0, 1, 1, 2]] {
        let parts = Vec::from_iter(indices.iter().map(|&index| parts[index].clone()));
        assert_eq!(CheckState::combine(&terms, &parts).err(), Some(Error::MismatchedParts), "indices={indices:?}");
    }
    let cases =
        [(1, Party::Leader, 0, 0), (0, Party::Helper, 0, 0), (0, Party::Leader, 1, 0), (0, Party::Leader, 0, 1)];
    for (upload, party, verify_key, secret) in cases {
        let foreign_parts = check_ranges(upload, party, verify_key, secret);
        for parts in [[&parts[..2], &foreign_parts[2..]].concat(), foreign_parts] {
            assert_eq!(CheckState::combine(&terms, &parts).err(), Some(Error::MismatchedParts));
        }
    }
    for _ in 0..500 {
        let mut bytes = borsh::to_vec(&parts).unwrap();
        let bit = fixture.rng.random_range(0..8 * bytes.len());
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Ok(parts) = borsh::from_slice::<Vec<PartialCheck>>(&bytes) {
            assert_eq!(
                CheckState::combine(&terms, &parts).err(),
                Some(Error::DamagedMemory("a partial check")),
                "bit={bit}"
            );
        }
    }
}

#[test]
fn the_answers_of_any_ranges_add_up_to_that_of_the_catalog() {
    for (row_count, section_rows) in GEOMETRIES {
        let mut fixture = Fixture::with_sections(row_count, section_rows);
        let (mut rows, record_hash) = (bytemuck::zeroed_vec::<ServingRow>(fixture.row_count), fixture.rng.random());
        fixture.rng.fill_bytes(bytemuck::cast_slice_mut(&mut rows));
        let indices = fixture.sample_rows();
        let (shares, decoder) = generate_fetch(&fixture.catalog, &indices, &mut fixture.rng).unwrap();
        let keys = PARTIES.map(|party| fixture.decode_fetch(party, &shares));
        let reference_table = MerkleTable::new(&fixture.reference, &record_hash, bytemuck::cast_slice(&rows));
        let expected = PARTIES.map(|party| {
            fixture.reference.answer_fetch(party, &shares.public_share, shares.secret_share(party), &reference_table)
        });
        for probability in [0.0, 0.5, 1.0] {
            let mut answers = [(); 2].map(|()| vec![0; fixture.catalog.fetch_answer_bytes()]);
            for range in sample_ranges(&mut fixture, probability) {
                let rows = &rows[range.rows().start as usize..range.rows().end as usize];
                let table = ServingTable::from_rows(&range, &record_hash, rows).unwrap();
                assert!(table.verify_hashes(&record_hash, range.rows()));
                assert!(table.read_rows(range.rows()).eq(rows.iter().copied()));
                let terms = FetchEvaluator::new(range, sample_backend(&mut fixture)).answer_fetches(&keys, &table);
                answers.iter_mut().zip(terms.unwrap()).for_each(|(answer, term)| add_answer(answer, &term));
            }
            assert!(answers == expected, "row_count={row_count}");
        }
        let [mut answer, helper_answer] = expected;
        add_answer(&mut answer, &helper_answer);
        let fetched_rows = decoder.decode(&record_hash, &answer).unwrap();
        assert!(fetched_rows.into_iter().eq(indices.iter().map(|&index| Some(rows[index as usize]))));
    }
}

#[test]
fn only_valid_sections_and_ranges_are_accepted() {
    let create_catalog = |row_count, section_rows| Catalog::with_sections(row_count, section_rows, [0; 32]);
    for (row_count, min_rows) in [(1, 1024), (65_535, 1024), (65_536, 65_536), (704 << 16, 65_536), (1 << 26, 131_072)]
    {
        assert!(
            [min_rows, get_default_section_rows(row_count)].iter().all(|&rows| create_catalog(row_count, rows).is_ok())
        );
        for section_rows in [0, min_rows / 2, 3 * min_rows, 2 * MAX_CATALOG_ROWS] {
            let expected = Error::InvalidSectionRows { section_rows, row_count, min_rows };
            assert_eq!(create_catalog(row_count, section_rows).err(), Some(expected));
        }
    }
    let catalog = create_catalog(5500, 1024).unwrap();
    assert_eq!(catalog.split_rows(2), [0..3072, 3072..5500]);
    assert_eq!([0, 1, 5, 6].map(|range_count| catalog.split_rows(range_count).len()), [1, 1, 5, 5]);
    for rows in [0..0, 1..1024, 0..1025, 0..5120, 5120..5500, 4096..6144, 5500..5500, 6144..7168] {
        assert!(matches!(catalog.select_range(rows), Err(Error::InvalidRange { .. })));
    }
}
