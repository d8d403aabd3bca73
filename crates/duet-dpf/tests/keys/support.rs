//! A catalog with every back end, and operations on both parties' keys.

use std::sync::Arc;

use duet_dpf::{
    Accumulator, Backend, Catalog, Challenge, CheckState, CheckedRows, Evaluator, FetchKey, KeyShares, LANE_COUNT,
    MAX_CATALOG_ROWS, MAX_ROWS, Party, RangeChallenge, Row, RowTotal, Sign, UpdateKey, Width, generate_update,
};
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::reference::Reference;

pub const PARTIES: [Party; 2] = [Party::Leader, Party::Helper];

pub struct Fixture {
    pub catalog: Catalog,
    pub reference: Reference,
    pub rng: ChaCha8Rng,
    pub row_count: usize,
}

impl Fixture {
    /// The row count is also the seed, so an assertion that prints it identifies the case.
    pub fn new(row_count: u32) -> Self {
        Self::with_sections(row_count, MAX_CATALOG_ROWS)
    }

    pub fn with_sections(row_count: u32, section_rows: u32) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(row_count.into());
        let slot_seed = rng.random();
        let catalog = Catalog::with_sections(row_count, section_rows, slot_seed).unwrap();
        let reference = Reference::new(row_count, &slot_seed).with_sections(section_rows);
        Self { catalog, reference, rng, row_count: row_count as usize }
    }

    pub fn list_evaluators(&self) -> Vec<Evaluator> {
        Backend::list_supported().into_iter().map(|backend| Evaluator::new(self.catalog.clone(), backend)).collect()
    }

    pub fn build_fastest_evaluator(&self) -> Evaluator {
        Evaluator::new(self.catalog.clone(), Backend::detect())
    }

    /// No row, the first, the last, adjacent rows at either end, and the most random rows that fit.
    pub fn list_row_sets(&mut self) -> Vec<Vec<u32>> {
        let (end, count) = (self.row_count as u32, self.row_count.min(MAX_ROWS) as u32);
        vec![vec![], vec![0], vec![end - 1], (0..count).collect(), (end - count..end).collect(), self.sample_rows()]
    }

    pub fn sample_rows(&mut self) -> Vec<u32> {
        let sample = rand::seq::index::sample(&mut self.rng, self.row_count, self.row_count.min(MAX_ROWS));
        sample.iter().map(|row| row as u32).collect()
    }

    /// Selects each row with `probability`, at a random width.
    pub fn sample_widths(&mut self, probability: f64) -> Vec<Option<Width>> {
        let sample_width = |_| Width::ALL.choose(&mut self.rng).copied().filter(|_| self.rng.random_bool(probability));
        (0..self.row_count).map(sample_width).collect()
    }

    /// Returns a key with random values for `rows`, and the table that it adds.
    pub fn generate_update(&mut self, rows: &[u32]) -> (KeyShares, Vec<RowTotal>) {
        let values: Vec<(u32, Row)> = rows.iter().map(|&row| (row, self.rng.random())).collect();
        let (shares, dropped_rows) = generate_update(&self.catalog, &values, &mut self.rng).unwrap();
        let mut table = vec![RowTotal::new([0; LANE_COUNT]); self.row_count];
        for (row, value) in values.into_iter().filter(|(row, _)| !dropped_rows.contains(row)) {
            table[row as usize] = RowTotal::new(value);
        }
        (shares, table)
    }

    pub fn generate_random_update(&mut self) -> KeyShares {
        let rows = self.sample_rows();
        self.generate_update(&rows).0
    }

    pub fn decode_update(&self, party: Party, shares: &KeyShares) -> UpdateKey {
        UpdateKey::decode(&self.catalog, party, &shares.public_share, shares.secret_share(party)).unwrap()
    }

    pub fn decode_fetch(&self, party: Party, shares: &KeyShares) -> FetchKey {
        FetchKey::decode(&self.catalog, party, &shares.public_share, shares.secret_share(party)).unwrap()
    }

    /// Returns the leader's share minus the helper's, at full width.
    pub fn reconstruct_update(&self, evaluator: &Evaluator, shares: &KeyShares) -> Vec<RowTotal> {
        let keys = PARTIES.map(|party| self.decode_update(party, shares));
        decode_full_totals(&open_totals(evaluator, &vec![Some(Width::Bits32); self.row_count], &keys))
    }

    /// Returns whether the key passes the sparsity check under a fresh verify key.
    pub fn run_check(&mut self, evaluator: &Evaluator, shares: &KeyShares) -> bool {
        let challenge = evaluator.prepare_challenge(&self.rng.random());
        let keys = PARTIES.map(|party| self.decode_update(party, shares));
        let states = check_sparsity(evaluator, &challenge, &keys.each_ref(), None);
        states[0].finish(&states[1].opening()) == states[1].finish(&states[0].opening())
    }
}

/// Starts the checks of `keys` under a range challenge without limits.
pub fn check_sparsity(
    evaluator: &Evaluator,
    challenge: &Challenge,
    keys: &[&UpdateKey],
    accumulator: Option<&mut Accumulator>,
) -> Vec<CheckState> {
    let range_challenge = RangeChallenge::new(evaluator.catalog(), &[0; 32], None, &CheckedRows::All);
    evaluator
        .check_keys(challenge, &Vec::from_iter(keys.iter().map(|&key| (key, &range_challenge))), accumulator)
        .unwrap()
}

pub fn create_accumulator(evaluator: &Evaluator, widths: &[Option<Width>]) -> Accumulator {
    Accumulator::new(Arc::new(evaluator.create_layout(widths.to_vec()))).unwrap()
}

pub fn read_all_totals(accumulator: &Accumulator) -> Vec<u8> {
    accumulator.read_totals(0..accumulator.get_layout().get_widths().len() as u32)
}

/// Returns the encoding of the leader's share minus the helper's.
pub fn open_totals(evaluator: &Evaluator, widths: &[Option<Width>], [leader, helper]: &[UpdateKey; 2]) -> Vec<u8> {
    let mut accumulator = create_accumulator(evaluator, widths);
    evaluator.accumulate(&[leader], Sign::Plus, &mut accumulator).unwrap();
    evaluator.accumulate(&[helper], Sign::Minus, &mut accumulator).unwrap();
    read_all_totals(&accumulator)
}

pub fn encode_totals(widths: &[Option<Width>], table: &[RowTotal]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (width, total) in widths.iter().zip(table) {
        if let Some(width) = *width {
            total.encode(width, &mut bytes);
        }
    }
    bytes
}

pub fn decode_full_totals(bytes: &[u8]) -> Vec<RowTotal> {
    bytes.chunks(Width::Bits32.get_total_bytes()).map(|total| RowTotal::decode(Width::Bits32, total)).collect()
}
