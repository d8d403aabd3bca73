//! The phone's side of the code: it solves for the free words of a list, and unfolds an answer.

use std::sync::LazyLock;

use super::{MATRIX, PARITY_COUNT, WordList, Words, add_word, compute_syndromes};
use crate::kernels::Coefficients;
use crate::slots::SLOT_COUNT;

/// The inverse of the code's equations in [`PARITY_COUNT`] of the free directions of one list.
#[derive(Clone)]
pub(crate) struct Solver {
    /// Each group has the words to which one unknown is added.
    groups: Vec<Vec<usize>>,
    /// For each equation, the coefficient of its syndrome in each unknown.
    inverse: Vec<[u8; PARITY_COUNT]>,
}

/// The coefficients of a combination of unknowns in the equations, followed by that combination.
type Row = [u8; 2 * PARITY_COUNT];

/// For each element of GF(256) but zero, its inverse.
static INVERSES: LazyLock<[u8; 256]> = LazyLock::new(|| {
    // The powers of X + 1 are all such elements.
    let powers = Vec::from_iter(std::iter::successors(Some(1), |&power| Some(power ^ double(power))).take(256));
    let mut inverses = [0; 256];
    powers.iter().zip(powers.iter().rev()).for_each(|(&power, &inverse)| inverses[usize::from(power)] = inverse);
    inverses
});

impl Solver {
    /// Returns the solver of a list of [`SLOT_COUNT`] words, of which those in `used_slots` must not change.
    pub(crate) fn from_used_slots(used_slots: impl Iterator<Item = usize>) -> Option<Self> {
        let mut is_used = [false; SLOT_COUNT];
        used_slots.for_each(|slot| is_used[slot] = true);
        Self::new(SLOT_COUNT, (0..SLOT_COUNT).filter(|&slot| !is_used[slot]).map(|slot| vec![slot]))
    }

    /// Returns the solver of a list in which any value may be added to all words of one of `free_groups`, or `None` if
    /// those directions do not span the equations. This is Gauss-Jordan elimination, one column at a time.
    pub(crate) fn new(word_count: usize, free_groups: impl Iterator<Item = Vec<usize>>) -> Option<Self> {
        let sent_count = word_count - PARITY_COUNT;
        let create_row = |group: &Vec<usize>| {
            let mut row: Row = [0; _];
            for &index in group {
                match index.checked_sub(sent_count) {
                    None => crate::add_answer(&mut row, &MATRIX.0[index]),
                    Some(equation) => row[equation] ^= 1,
                }
            }
            row
        };
        // More directions would lower a negligible probability of failure, and cost time.
        let mut groups = Vec::from_iter(free_groups.take(SLOT_COUNT - crate::MAX_ROWS + 1));
        let mut rows = Vec::from_iter(groups.iter().map(create_row));
        for equation in 0..PARITY_COUNT {
            let pivot = (equation..rows.len()).find(|&index| rows[index][equation] != 0)?;
            rows.swap(equation, pivot);
            groups.swap(equation, pivot);
            rows[equation][PARITY_COUNT + equation] = 1;
            let scale = INVERSES[usize::from(rows[equation][equation])];
            let pivot_row = Multiples::new(rows[equation]).add_product([0; _], scale);
            let multiples = Multiples::new(pivot_row);
            rows.iter_mut().for_each(|row| *row = multiples.add_product(*row, row[equation]));
            rows[equation] = pivot_row;
        }
        groups.truncate(PARITY_COUNT);
        let inverse = rows[..PARITY_COUNT].iter().map(|row| *row.last_chunk().expect("a row has two halves")).collect();
        Some(Self { groups, inverse })
    }

    /// Changes the free words of `list` such that its parity words follow from its sent words.
    pub(crate) fn solve_list(&self, buffer: &mut [u8], list: WordList) {
        let elements = self.inverse.as_flattened();
        let coefficients = Coefficients { elements, input_stride: PARITY_COUNT, output_stride: 1 };
        let unknowns = compute_syndromes(buffer, &[list]).multiply(coefficients, PARITY_COUNT);
        for (group, unknown) in self.groups.iter().zip(unknowns.list_words()) {
            group.iter().for_each(|&index| add_word(buffer, &[list], index, unknown));
        }
    }

    /// Reverses [`fold_parity_words`](super::fold_parity_words) for a list that was zero outside the slots of
    /// [`Self::from_used_slots`]. Its parity words are zero in `buffer`. The map is linear and injective.
    pub(crate) fn unfold_list(&self, buffer: &mut [u8], list: WordList) {
        let elements = self.inverse.as_flattened();
        let coefficients = Coefficients { elements, input_stride: 1, output_stride: PARITY_COUNT };
        let free_words = Words::read_lists(buffer, &[list], self.groups.iter().map(|group| group[0]));
        let parity_words = free_words.multiply(coefficients, PARITY_COUNT);
        parity_words.spread_parity(list.count_sent_words()).add_to_lists(buffer, &[list], 0);
        parity_words.add_to_lists(buffer, &[list], list.count_sent_words());
    }
}

/// The products of a row with each low half of a byte, and with each high half.
struct Multiples([[Row; 16]; 2]);

impl Multiples {
    fn new(mut row: Row) -> Self {
        let mut tables = [[[0; _]; 16]; 2];
        for table in &mut tables {
            for bit in 0..4 {
                (0..1 << bit).for_each(|index| table[1 << bit | index] = add_rows(row, &table[index]));
                row.iter_mut().for_each(|element| *element = double(*element));
            }
        }
        Self(tables)
    }

    fn add_product(&self, sum: Row, factor: u8) -> Row {
        add_rows(add_rows(sum, &self.0[0][usize::from(factor % 16)]), &self.0[1][usize::from(factor / 16)])
    }
}

fn add_rows(mut sum: Row, term: &Row) -> Row {
    sum.iter_mut().zip(term).for_each(|(sum, term)| *sum ^= term);
    sum
}

/// Multiplies by X, modulo X^8 + X^4 + X^3 + X + 1.
fn double(element: u8) -> u8 {
    element << 1 ^ ((element as i8 >> 7) as u8 & 0x1b)
}
