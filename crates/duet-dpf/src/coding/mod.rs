//! A linear code over GF(256) that shortens each list of words by [`PARITY_COUNT`] words. `docs/reference/keys.md` specifies it.
//!
//! A list has at least 352 words, of which the phone prescribes at most 300. It chooses the others such that the last
//! [`PARITY_COUNT`] words are a public linear function of the rest, and omits those. The transposed map folds an answer.

mod solver;

use std::sync::LazyLock;

use bytemuck::Zeroable;

pub(crate) use self::solver::Solver;
use crate::kernels::{AddProducts, Coefficients, Tile};
use crate::memory_checksum::sum_words;
use crate::prg::{BLOCK_BYTES, context, derive_bytes};
use crate::slots::SLOT_COUNT;
use crate::{Backend, Error, MAX_ROWS};

/// With 4 more free words than this, a list has no solution with probability 2^-40.
pub(crate) const PARITY_COUNT: usize = SLOT_COUNT - MAX_ROWS - 4;
const _: () = assert!(PARITY_COUNT.is_multiple_of(8) && SLOT_COUNT.is_multiple_of(8));
/// The largest catalog has 388 payloads.
const MAX_SENT_COUNT: usize = 388 - PARITY_COUNT;

/// For each sent word, its coefficient in each parity word; and a checksum of them.
static MATRIX: LazyLock<(Vec<[u8; PARITY_COUNT]>, u64)> = LazyLock::new(|| {
    let mut columns = vec![[0; PARITY_COUNT]; MAX_SENT_COUNT];
    derive_bytes(context::PARITY_MATRIX, &[], columns.as_flattened_mut());
    let checksum = sum_words(columns.as_flattened());
    (columns, checksum)
});

/// The location of a list of words in a buffer.
#[derive(Clone, Copy)]
pub(crate) struct WordList {
    pub(crate) offset: usize,
    pub(crate) word_count: usize,
    pub(crate) word_bytes: usize,
    /// The code covers this many bytes at the start of each word, which is a multiple of 8.
    pub(crate) coded_bytes: usize,
}

impl WordList {
    pub(crate) const fn count_bytes(&self) -> usize {
        self.word_count * self.word_bytes
    }

    pub(crate) const fn count_packed_bytes(&self) -> usize {
        self.count_bytes() - PARITY_COUNT * self.coded_bytes
    }

    /// Appends the list in `buffer` to `output`, without the coded bytes of its parity words.
    pub(crate) fn pack_words(&self, buffer: &[u8], output: &mut Vec<u8>) {
        let (sent, parity) = buffer[self.offset..].split_at(self.count_sent_words() * self.word_bytes);
        output.extend_from_slice(sent);
        parity.chunks(self.word_bytes).take(PARITY_COUNT).for_each(|word| output.extend(&word[self.coded_bytes..]));
    }

    /// Reverses [`Self::pack_words`], with zeros for the omitted bytes.
    pub(crate) fn unpack_words(&self, packed: &[u8], output: &mut Vec<u8>) {
        let (sent, rests) = packed.split_at(self.count_sent_words() * self.word_bytes);
        let rest_bytes = self.word_bytes - self.coded_bytes;
        output.extend_from_slice(sent);
        for index in 0..PARITY_COUNT {
            output.resize(output.len() + self.coded_bytes, 0);
            output.extend_from_slice(&rests[index * rest_bytes..][..rest_bytes]);
        }
    }

    fn count_sent_words(&self) -> usize {
        self.word_count - PARITY_COUNT
    }
}

/// Computes the parity words of `lists`, which are zero in `buffer`. The lists have one length.
pub(crate) fn fill_parity_words(buffer: &mut [u8], lists: &[WordList]) -> Result<(), Error> {
    compute_syndromes(buffer, lists).add_to_lists(buffer, lists, lists[0].count_sent_words());
    let is_intact = sum_words(MATRIX.0.as_flattened()) == MATRIX.1;
    is_intact.then_some(()).ok_or(Error::DamagedMemory("the code's matrix"))
}

/// Adds each parity word of `lists`, times its coefficients, to the sent words. The lists have one length.
pub(crate) fn fold_parity_words(buffer: &mut [u8], lists: &[WordList]) {
    let sent_count = lists[0].count_sent_words();
    let parity_words = Words::read_lists(buffer, lists, sent_count..lists[0].word_count);
    parity_words.spread_parity(sent_count).add_to_lists(buffer, lists, 0);
}

/// Returns each parity word of `lists` plus the value that the sent words imply for it.
fn compute_syndromes(buffer: &[u8], lists: &[WordList]) -> Words {
    let sent_count = lists[0].count_sent_words();
    let mut syndromes = Words::read_lists(buffer, lists, sent_count..lists[0].word_count);
    let coefficients = Coefficients { elements: MATRIX.0.as_flattened(), input_stride: PARITY_COUNT, output_stride: 1 };
    syndromes.add_products(coefficients, &Words::read_lists(buffer, lists, 0..sent_count));
    syndromes
}

/// Consecutive words, each of which joins the coded bytes of several lists.
struct Words {
    word_tiles: usize,
    tiles: Vec<Tile>,
}

impl Words {
    fn new_zeroed(word_count: usize, word_tiles: usize) -> Self {
        Self { word_tiles, tiles: vec![Tile::zeroed(); word_count * word_tiles] }
    }

    fn read_lists(buffer: &[u8], lists: &[WordList], indices: impl ExactSizeIterator<Item = usize>) -> Self {
        let word_bytes: usize = lists.iter().map(|list| list.coded_bytes).sum();
        let mut words = Self::new_zeroed(indices.len(), word_bytes.div_ceil(size_of::<Tile>()));
        for (word, index) in words.tiles.chunks_mut(words.word_tiles).zip(indices) {
            let (word, mut offset) = (bytemuck::cast_slice_mut::<_, u8>(word), 0);
            for list in lists {
                let bytes = &buffer[list.offset + index * list.word_bytes..][..list.coded_bytes];
                match bytes.as_array::<BLOCK_BYTES>() {
                    // Most words are one block, which is copied without a call.
                    Some(block) => word[offset..][..BLOCK_BYTES].copy_from_slice(block),
                    None => word[offset..][..bytes.len()].copy_from_slice(bytes),
                }
                offset += bytes.len();
            }
        }
        words
    }

    /// Adds the words to those of `lists` from `first_index` on.
    fn add_to_lists(&self, buffer: &mut [u8], lists: &[WordList], first_index: usize) {
        (first_index..).zip(self.list_words()).for_each(|(index, word)| add_word(buffer, lists, index, word));
    }

    fn list_words(&self) -> impl Iterator<Item = &[u8]> {
        self.tiles.chunks(self.word_tiles).map(bytemuck::cast_slice)
    }

    fn add_products(&mut self, coefficients: Coefficients, inputs: &Self) {
        let (word_tiles, inputs, outputs) = (self.word_tiles, &inputs.tiles, &mut self.tiles);
        Backend::detect().run_kernel(AddProducts { coefficients, word_tiles, inputs, outputs });
    }

    fn multiply(&self, coefficients: Coefficients, output_count: usize) -> Self {
        let mut products = Self::new_zeroed(output_count, self.word_tiles);
        products.add_products(coefficients, self);
        products
    }

    /// Multiplies [`PARITY_COUNT`] words with the transposed matrix.
    fn spread_parity(&self, sent_count: usize) -> Self {
        let elements = MATRIX.0.as_flattened();
        self.multiply(Coefficients { elements, input_stride: 1, output_stride: PARITY_COUNT }, sent_count)
    }
}

fn add_word(buffer: &mut [u8], lists: &[WordList], index: usize, mut word: &[u8]) {
    for list in lists {
        crate::add_answer(&mut buffer[list.offset + index * list.word_bytes..][..list.coded_bytes], word);
        word = &word[list.coded_bytes..];
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha8Rng;
    use rand::{Rng, RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_backend_computes_the_same_products() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for (input_count, word_tiles) in (1..=9).flat_map(|count| (1..=5).map(move |tiles| (count, tiles))) {
            let mut inputs = Words::new_zeroed(input_count, word_tiles).tiles;
            rng.fill_bytes(bytemuck::cast_slice_mut(&mut inputs));
            let elements = &Vec::from_iter((0..16 * input_count).map(|_| rng.random::<u8>()));
            let coefficients = Coefficients { elements, input_stride: 16, output_stride: 1 };
            let compute_products = |backend: Backend| {
                let outputs = &mut Words::new_zeroed(16, word_tiles).tiles;
                backend.run_kernel(AddProducts { coefficients, word_tiles, inputs: &inputs, outputs });
                bytemuck::pod_collect_to_vec::<_, u8>(outputs)
            };
            let expected = compute_products(Backend::Portable);
            assert!(expected.iter().any(|&byte| byte != 0));
            for backend in Backend::list_supported() {
                assert!(compute_products(backend) == expected, "{backend} input_count={input_count}");
            }
        }
    }

    #[test]
    fn a_solved_list_keeps_its_prescribed_words_and_survives_packing() {
        let rng = &mut ChaCha8Rng::seed_from_u64(2);
        for case in 0..200 {
            let list = WordList { offset: 0, word_count: SLOT_COUNT, word_bytes: 20, coded_bytes: 16 };
            let used_count = if case % 2 == 0 { MAX_ROWS } else { rng.random_range(0..MAX_ROWS) };
            let used_slots = rand::seq::index::sample(rng, SLOT_COUNT, used_count).into_vec();
            let solver = Solver::from_used_slots(used_slots.iter().copied()).unwrap();
            let mut random_words = vec![0; SLOT_COUNT * 20];
            rng.fill_bytes(&mut random_words);

            let (mut words, mut packed, mut unpacked) = (random_words.clone(), Vec::new(), Vec::new());
            solver.solve_list(&mut words, list);
            assert!(used_slots.iter().all(|slot| words[20 * slot..][..20] == random_words[20 * slot..][..20]));
            list.pack_words(&words, &mut packed);
            assert_eq!(packed.len(), list.count_packed_bytes());
            list.unpack_words(&packed, &mut unpacked);
            fill_parity_words(&mut unpacked, &[list]).unwrap();
            assert!(unpacked == words, "case={case}");

            let mut answer = vec![0; SLOT_COUNT * 20];
            used_slots.iter().for_each(|slot| answer[20 * slot..][..20].copy_from_slice(&words[20 * slot..][..20]));
            let (mut folded, mut packed, mut unpacked) = (answer.clone(), Vec::new(), Vec::new());
            fold_parity_words(&mut folded, &[list]);
            list.pack_words(&folded, &mut packed);
            list.unpack_words(&packed, &mut unpacked);
            solver.unfold_list(&mut unpacked, list);
            assert!(unpacked == answer, "case={case}");
        }
    }

    #[test]
    fn too_few_free_words_have_no_solver() {
        assert!(Solver::from_used_slots(0..SLOT_COUNT - PARITY_COUNT).is_some());
        assert!(Solver::from_used_slots(0..SLOT_COUNT - PARITY_COUNT + 1).is_none());
        // Two equal columns add only one to the rank.
        let groups = (0..PARITY_COUNT).map(|slot| vec![slot.max(1)]);
        assert!(Solver::new(SLOT_COUNT, groups).is_none());
    }
}
