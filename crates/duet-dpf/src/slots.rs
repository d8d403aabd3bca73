//! Cuckoo tables: the public hash from an index to its candidate slots, and the phone's choice among them.

use crate::prg::{Block, Cipher, context};

/// Cuckoo tables, and so control bits in a node state. `journal/key-construction.md` compares 3 with 4.
pub(crate) const TABLE_COUNT: usize = 4;
/// Slots in a table. With 300 indices an assignment fails with probability below 2^-42.
pub(crate) const TABLE_SIZE: usize = 88;
pub(crate) const SLOT_COUNT: usize = TABLE_COUNT * TABLE_SIZE;

/// The position of an index in each table. Only the last table of the payloads is larger than [`TABLE_SIZE`].
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub(crate) struct Candidates([u8; TABLE_COUNT]);

impl Candidates {
    #[inline]
    pub(crate) fn from_positions(positions: [usize; TABLE_COUNT]) -> Self {
        Self(positions.map(|position| position as u8))
    }

    /// Returns the candidate slot in `table`.
    #[inline(always)]
    pub(crate) fn get_slot(&self, table: usize) -> usize {
        table * TABLE_SIZE + self.get_position(table)
    }

    #[inline(always)]
    pub(crate) fn get_position(&self, table: usize) -> usize {
        self.0[table].into()
    }
}

/// The [`Candidates`] of consecutive nodes of one level.
pub(crate) struct LevelCandidates {
    pub(crate) first_node: usize,
    pub(crate) candidates: Vec<Candidates>,
}

impl LevelCandidates {
    #[inline]
    pub(crate) fn get_node(&self, node: usize) -> Candidates {
        self.candidates[node - self.first_node]
    }
}

/// Maps the index of a row or of a node to its [`Candidates`].
pub(crate) struct SlotHash(Cipher);

impl SlotHash {
    pub(crate) fn new(slot_seed: &[u8; 32]) -> Self {
        Self(Cipher::derive(context::SLOT_KEY, slot_seed))
    }

    pub(crate) fn encrypt_indices(&self, indices: impl IntoIterator<Item = u32>) -> Vec<Block> {
        let mut blocks: Vec<Block> = indices.into_iter().map(Block::from).collect();
        self.0.encrypt(&mut blocks);
        blocks
    }

    pub(crate) fn hash_indices(&self, indices: impl IntoIterator<Item = u32>) -> Vec<Candidates> {
        let scale_word = |word: u32| ((u64::from(word) * TABLE_SIZE as u64) >> 32) as u8;
        self.encrypt_indices(indices)
            .iter()
            .map(|block| Candidates(std::array::from_fn(|table| scale_word((block >> (32 * table)) as u32))))
            .collect()
    }
}

/// An index and the slot that it occupies.
#[derive(Clone, Copy)]
pub(crate) struct Placement {
    pub(crate) index: u32,
    pub(crate) table: usize,
    pub(crate) candidates: Candidates,
}

impl Placement {
    pub(crate) fn slot(&self) -> usize {
        self.candidates.get_slot(self.table)
    }
}

/// Gives each of the distinct `indices` one of its `candidates`, and returns the placements sorted by index.
///
/// The matching is complete: it fails only if no assignment exists, and then returns the first index that
/// does not fit together with those before it.
pub(crate) fn assign_slots(indices: &[u32], candidates: &[Candidates]) -> Result<Vec<Placement>, u32> {
    let mut owners = [None; SLOT_COUNT];
    for (item, &index) in indices.iter().enumerate() {
        if !insert_item(item, candidates, &mut owners, &mut [false; SLOT_COUNT]) {
            return Err(index);
        }
    }
    let mut placements: Vec<_> = (0..SLOT_COUNT)
        .filter_map(|slot| {
            let item = owners[slot]?;
            Some(Placement { index: indices[item], table: slot / TABLE_SIZE, candidates: candidates[item] })
        })
        .collect();
    placements.sort_unstable_by_key(|placement| placement.index);
    Ok(placements)
}

/// Searches depth first for an augmenting path from `item`, and applies it.
fn insert_item(
    item: usize,
    candidates: &[Candidates],
    owners: &mut [Option<usize>; SLOT_COUNT],
    visited: &mut [bool; SLOT_COUNT],
) -> bool {
    let slots: [usize; TABLE_COUNT] = std::array::from_fn(|table| candidates[item].get_slot(table));
    let free_slot = slots.into_iter().find(|&slot| owners[slot].is_none());
    let slot = free_slot.or_else(|| {
        slots.into_iter().find(|&slot| {
            !std::mem::replace(&mut visited[slot], true)
                && owners[slot].is_some_and(|owner| insert_item(owner, candidates, owners, visited))
        })
    });
    slot.inspect(|&slot| owners[slot] = Some(item)).is_some()
}
