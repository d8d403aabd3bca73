//! Fetches return the requested rows or nothing, and every back end computes exactly what the reference does.

use duet_dpf::{
    Backend, Error, FETCH_BATCH_SIZE, FETCH_RANGE_ROWS, FetchDecoder, FetchEvaluator, FetchKey, MAX_ROWS, Party,
    ServingRow, ServingTable, TILE_ROWS, add_answer, generate_fetch,
};
use rand::{Rng, RngExt};

use crate::reference::MerkleTable;
use crate::support::{Fixture, PARTIES};

/// Around each boundary: a pair, a quad, a leaf, the padding, a tile, a chunk, a range, and the second binary level.
const ROW_COUNTS: [u32; 21] =
    [1, 2, 3, 4, 5, 31, 32, 33, 299, 300, 301, 1023, 1024, 1025, 8191, 8192, 8193, 32_767, 32_768, 32_769, 45_057];
const RECORD_HASH: [u8; 32] = [7; 32];
const ROW_SLOTS_BYTES: usize = 304 * 96;

/// A table of random rows, from which both parties answer.
pub struct Operators {
    rows: Vec<ServingRow>,
    table: ServingTable,
    evaluator: FetchEvaluator,
}

/// Both parties' keys for some rows, and the phone's decoder.
struct Fetch {
    keys: [FetchKey; 2],
    decoder: FetchDecoder,
}

impl Operators {
    pub fn new(fixture: &mut Fixture) -> Self {
        let mut rows = bytemuck::zeroed_vec(fixture.row_count);
        fixture.rng.fill_bytes(bytemuck::cast_slice_mut(&mut rows));
        let table = ServingTable::from_rows(&fixture.catalog, &RECORD_HASH, &rows).unwrap();
        Self { rows, table, evaluator: FetchEvaluator::new(fixture.catalog.clone(), Backend::detect()) }
    }

    pub fn answer_fetches(&self, keys: &[FetchKey]) -> Vec<Vec<u8>> {
        self.evaluator.answer_fetches(keys, &self.table).unwrap()
    }

    fn combine_answers(&self, fetch: &Fetch) -> Vec<u8> {
        let [mut answer, helper_answer] = self.answer_fetches(&fetch.keys).try_into().unwrap();
        add_answer(&mut answer, &helper_answer);
        answer
    }

    fn fetch_rows(&self, fetch: &Fetch) -> Result<Vec<Option<ServingRow>>, Error> {
        fetch.decoder.decode(&RECORD_HASH, &self.combine_answers(fetch))
    }

    fn list_rows(&self, indices: &[u32]) -> Vec<Option<ServingRow>> {
        indices.iter().map(|&index| Some(self.rows[index as usize])).collect()
    }
}

impl Fetch {
    fn new(fixture: &mut Fixture, rows: &[u32]) -> Self {
        let (shares, decoder) = generate_fetch(&fixture.catalog, rows, &mut fixture.rng).unwrap();
        Self { keys: PARTIES.map(|party| fixture.decode_fetch(party, &shares)), decoder }
    }
}

#[test]
fn a_fetch_returns_the_requested_rows() {
    for row_count in ROW_COUNTS.into_iter().chain([65_536, 100_003]) {
        let mut fixture = Fixture::new(row_count);
        let operators = Operators::new(&mut fixture);
        assert!(operators.table.read_rows(0..row_count).eq(operators.rows.iter().copied()));
        assert!(operators.table.verify_hashes(&RECORD_HASH, 0..row_count));
        for rows in fixture.list_row_sets().into_iter().chain([vec![0, row_count - 1, 0]]) {
            let actual = operators.fetch_rows(&Fetch::new(&mut fixture, &rows));
            assert!(actual == Ok(operators.list_rows(&rows)), "row_count={row_count}");
        }
    }
}

#[test]
fn rows_without_an_assignment_are_dropped_and_the_others_verify() {
    // 300 indices whose slots all lie in the lower half of each table cannot all be assigned.
    for rows_per_index in [1, 4, 32] {
        let mut fixture = Fixture::new(6000 * rows_per_index);
        let (reference, node_rows) = (&fixture.reference, rows_per_index as usize);
        let is_crowded = |&row: &u32| {
            let position = reference.get_position(row as usize);
            let slots = reference.list_update_slots(node_rows, position / node_rows);
            position % node_rows == 0 && slots.iter().all(|slot| slot % 88 < 44)
        };
        let rows: Vec<u32> = (0..6000 * rows_per_index).filter(is_crowded).take(MAX_ROWS).collect();
        let operators = Operators::new(&mut fixture);
        let actual = operators.fetch_rows(&Fetch::new(&mut fixture, &rows)).unwrap();
        // In the largest catalog the other levels are crowded too, and each may drop a few more.
        let expected_counts = if rows_per_index == 32 { 168..=4 * 44 } else { 4 * 44..=4 * 44 };
        assert!(expected_counts.contains(&actual.iter().flatten().count()), "rows_per_index={rows_per_index}");
        assert!(actual.iter().zip(operators.list_rows(&rows)).all(|(row, expected)| row.is_none() || *row == expected));
    }
}

#[test]
fn backends_match_the_reference_for_each_catalog_size() {
    for (case, row_count) in ROW_COUNTS.into_iter().chain([100_003]).enumerate() {
        compare_answers(&mut Fixture::new(row_count), PARTIES[case % 2], &[2]);
    }
}

#[test]
fn backends_match_the_reference_for_each_batch_size() {
    // The largest batch comes first, so the later ones reuse its buffers.
    let batch_sizes = [FETCH_BATCH_SIZE + 1, 0, 1, 7, 8, 9, 16, 17, 41, FETCH_BATCH_SIZE - 1, FETCH_BATCH_SIZE];
    compare_answers(&mut Fixture::new(8500), Party::Helper, &batch_sizes);
}

#[test]
fn any_change_to_an_answer_is_rejected_whichever_rows_were_requested() {
    // The first catalog leaves most slots unused, and the second has many rows in each leaf.
    for (row_count, rows) in [(5, vec![3]), (700, (100..400).collect()), (20_000, vec![])] {
        let mut fixture = Fixture::new(row_count);
        let (operators, fetch) = (Operators::new(&mut fixture), Fetch::new(&mut fixture, &rows));
        let answer = operators.combine_answers(&fetch);
        assert_eq!(fetch.decoder.decode(&[8; 32], &answer), Err(Error::InvalidAnswer));
        // Each slot's row, each hash, and the tag.
        for start in (0..answer.len()).step_by(16).filter(|start| *start >= ROW_SLOTS_BYTES || start % 96 >= 64) {
            let is_row = start < ROW_SLOTS_BYTES && start % 96 == 64;
            let offsets = if is_row { start - 64..start + 16 } else { start..answer.len().min(start + 16) };
            let (mut altered, offset) = (answer.clone(), fixture.rng.random_range(offsets));
            altered[offset] ^= 1 << fixture.rng.random_range(0..8);
            assert_eq!(fetch.decoder.decode(&RECORD_HASH, &altered), Err(Error::InvalidAnswer), "offset={offset}");
        }
    }
}

#[test]
fn one_operator_cannot_serve_another_row_even_with_consistent_hashes() {
    let mut fixture = Fixture::new(20_000);
    let operators = Operators::new(&mut fixture);
    let mut marked_rows = operators.rows.clone();
    marked_rows[4242] = marked_rows[0];
    let marked_table = ServingTable::from_rows(&fixture.catalog, &RECORD_HASH, &marked_rows).unwrap();
    // The outcome is the same for phones that want the row and for those that do not.
    for rows in [[4242], [4243], [9]].into_iter().cycle().take(30) {
        let Fetch { keys: [leader_key, helper_key], decoder } = Fetch::new(&mut fixture, &rows);
        let mut answer = operators.evaluator.answer_fetches(&[leader_key], &marked_table).unwrap().remove(0);
        add_answer(&mut answer, &operators.answer_fetches(&[helper_key])[0]);
        assert_eq!(decoder.decode(&RECORD_HASH, &answer), Err(Error::InvalidAnswer));
    }
}

#[test]
fn a_flipped_bit_in_a_table_fails_the_scan_until_its_tile_is_written_again() {
    let row_count = FETCH_RANGE_ROWS + 1500;
    let mut fixture = Fixture::new(row_count);
    let (mut operators, fetch) = (Operators::new(&mut fixture), Fetch::new(&mut fixture, &[1, row_count - 1]));
    for case in 0..60 {
        let row = if case % 2 == 0 { row_count - 1 } else { fixture.rng.random_range(0..row_count) };
        let bytes = &mut operators.table.get_tile_bytes(row)[case / 2 % 5];
        bytes[fixture.rng.random_range(0..bytes.len())] ^= 1 << fixture.rng.random_range(0..8);
        assert_eq!(operators.evaluator.answer_fetches(&fetch.keys, &operators.table), Err(Error::DamagedTable));

        let first_row = row - row % TILE_ROWS as u32;
        let tile = first_row..row_count.min(first_row + TILE_ROWS as u32);
        assert!(operators.table.verify_hashes(&RECORD_HASH, 0..first_row));
        assert!(!operators.table.verify_hashes(&RECORD_HASH, tile.clone()), "case={case}");
        // The catalog is permuted, so the tile's rows are spread over it.
        operators.table.write_rows(0, &operators.rows);
        operators.table.hash_rows(&RECORD_HASH, tile);
        assert_eq!(operators.fetch_rows(&fetch), Ok(operators.list_rows(&[1, row_count - 1])), "case={case}");
    }
}

#[test]
fn a_flipped_bit_in_a_key_gives_no_wrong_row() {
    let mut fixture = Fixture::new(45_057);
    let (operators, rows) = (Operators::new(&mut fixture), fixture.sample_rows());
    let (mut fetch, mut rejected_count) = (Fetch::new(&mut fixture, &rows), 0);
    for case in 0..200 {
        let (part, position): (usize, u64) = (case / 2, fixture.rng.random());
        let flip_bit = |fetch: &mut Fetch| {
            let mut parts = fetch.keys[case % 2].get_word_bytes();
            let part_count = parts.len();
            let bytes = &mut parts[part % part_count];
            bytes[(position / 8) as usize % bytes.len()] ^= 1 << (position % 8);
        };
        flip_bit(&mut fetch);
        match operators.fetch_rows(&fetch) {
            Ok(actual) => assert!(actual == operators.list_rows(&rows), "case={case}"),
            Err(_) => rejected_count += 1,
        }
        flip_bit(&mut fetch);
    }
    assert!(rejected_count > 100, "rejected_count={rejected_count}");
}

fn compare_answers(fixture: &mut Fixture, party: Party, batch_sizes: &[usize]) {
    let Operators { rows, table, .. } = Operators::new(fixture);
    let reference_table = MerkleTable::new(&fixture.reference, &RECORD_HASH, bytemuck::cast_slice(&rows));
    let (mut keys, mut expected) = (Vec::new(), Vec::new());
    for _ in 0..batch_sizes[0] {
        let rows = fixture.sample_rows();
        let shares = generate_fetch(&fixture.catalog, &rows, &mut fixture.rng).unwrap().0;
        let (public_share, secret_share) = (&shares.public_share, shares.secret_share(party));
        expected.push(fixture.reference.answer_fetch(party, public_share, secret_share, &reference_table));
        keys.push(fixture.decode_fetch(party, &shares));
    }
    let row_count = fixture.catalog.row_count();
    for backend in Backend::list_supported() {
        let evaluator = FetchEvaluator::new(fixture.catalog.clone(), backend);
        for &batch_size in batch_sizes {
            let split = fixture.rng.random_range(0..=row_count / FETCH_RANGE_ROWS) * FETCH_RANGE_ROWS;
            let [mut actual, terms] = [0..split, split..row_count]
                .map(|rows| evaluator.answer_range(&keys[keys.len() - batch_size..], &table, rows).unwrap());
            actual.iter_mut().zip(terms).for_each(|(answer, term)| add_answer(answer, &term));
            assert!(
                actual == expected[keys.len() - batch_size..],
                "{evaluator:?} batch_size={batch_size} split={split}"
            );
        }
    }
}
