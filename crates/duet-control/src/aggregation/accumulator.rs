//! Tracks which uploads one accumulator holds, and which it still has to add or subtract.
//!
//! Most uploads are added when they arrive, before the ledger has listed them. The scheduler then assigns the listed
//! ones to this accumulator, and the rest is subtracted. No promise depends on this state, because a total is used only
//! if the hash of what was really evaluated matches the list.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use duet_dpf::{Sign, UPDATE_BATCH_SIZE};
use duet_ledger::SegmentId;

use super::UploadSet;

/// A pass of this many keys is nearly as efficient as a full one, and leaves less work for the seal.
const MIN_PASS_KEYS: usize = 16;

/// Uploads to add to an accumulator or to subtract from it. `K` holds the keys of a segment.
pub struct Change<K> {
    /// Whether the uploads are added.
    pub sign: Sign,
    /// The uploads.
    pub uploads: UploadSet,
    /// Their keys.
    pub keys: K,
    /// The index in the round of the batch that is added.
    pub batch_index: Option<u32>,
}

/// The bookkeeping of one round's accumulator on one worker.
pub struct AccumulatorState<K> {
    /// The uploads that were added on arrival and are not assigned, each with the time at which that is given up.
    unconfirmed: BTreeMap<SegmentId, (Duration, Change<K>)>,
    changes: Vec<Change<K>>,
    evaluated: BTreeSet<u32>,
    /// The assigned batches that are being loaded, are in `changes`, or are being added.
    pending: BTreeSet<u32>,
}

impl<K> Default for AccumulatorState<K> {
    fn default() -> Self {
        Self { unconfirmed: BTreeMap::new(), changes: Vec::new(), evaluated: BTreeSet::new(), pending: BTreeSet::new() }
    }
}

impl<K> AccumulatorState<K> {
    /// Records that `uploads` were added on arrival. They are subtracted unless they are assigned by `deadline`.
    pub fn handle_arrival(&mut self, deadline: Duration, uploads: UploadSet, keys: K) {
        let subtraction = Change { sign: Sign::Minus, uploads, keys, batch_index: None };
        self.changes.extend(self.unconfirmed.insert(uploads.segment, (deadline, subtraction)).map(|(_, twin)| twin));
    }

    /// Records that the batch `index` belongs in this accumulator. Returns whether the caller must load its keys, and
    /// pass the result to [`Self::handle_load`].
    pub fn handle_assignment(&mut self, index: u32, uploads: UploadSet) -> bool {
        if self.evaluated.contains(&index) || self.pending.contains(&index) {
            return false;
        }
        let holds_batch = |_: &_, (_, added): &mut (_, Change<K>)| uploads.mask & !added.uploads.mask == 0;
        let segment = uploads.segment;
        let Some((_, (_, mut unlisted))) = self.unconfirmed.extract_if(segment..=segment, holds_batch).next() else {
            return self.pending.insert(index);
        };
        unlisted.uploads.mask &= !uploads.mask;
        self.changes.extend((unlisted.uploads.mask != 0).then_some(unlisted));
        self.evaluated.insert(index);
        false
    }

    /// Records the keys of the batch `index`, or drops its assignment if they could not be loaded.
    pub fn handle_load(&mut self, index: u32, uploads: UploadSet, keys: Option<K>) {
        match keys {
            Some(keys) => self.changes.push(Change { sign: Sign::Plus, uploads, keys, batch_index: Some(index) }),
            None => _ = self.pending.remove(&index),
        }
    }

    /// Returns the changes of the next pass, which all have one sign, and which the caller then passes to
    /// [`Self::handle_completion`]. A round is closed once it is sealed and all its batches are assigned.
    ///
    /// A pass reads and writes the whole accumulator, so it waits until it has enough keys or the round is sealed. The
    /// additions of a sealed round also wait for the batches whose keys are loading, which would need another pass.
    pub fn poll_pass(&mut self, now: Duration, is_sealed: bool, is_closed: bool) -> Vec<Change<K>> {
        let overdue = self.unconfirmed.extract_if(.., |_, (deadline, _)| is_closed || now >= *deadline);
        self.changes.extend(overdue.map(|(_, (_, subtraction))| subtraction));
        let is_loading = self.changes.iter().filter(|change| change.batch_index.is_some()).count() < self.pending.len();
        let is_due = |sign: &Sign| {
            let key_count = self.count_queued_keys(*sign);
            key_count >= MIN_PASS_KEYS || is_sealed && key_count > 0 && !(is_loading && *sign == Sign::Plus)
        };
        let Some(sign) = [Sign::Plus, Sign::Minus].into_iter().find(is_due) else { return Vec::new() };
        let mut key_count = 0;
        let takes_change = |change: &mut Change<K>| {
            // One key more than the kernel's batch would cost a second pass over the accumulator.
            let fits = change.sign == sign && key_count + change.uploads.count_uploads() <= UPDATE_BATCH_SIZE;
            key_count += if fits { change.uploads.count_uploads() } else { 0 };
            fits
        };
        self.changes.extract_if(.., takes_change).collect()
    }

    /// Records that the batch `index` has been added.
    pub fn handle_completion(&mut self, index: u32) {
        self.pending.remove(&index);
        self.evaluated.insert(index);
    }

    /// Returns the assigned batches that have been added.
    pub fn get_evaluated(&self) -> &BTreeSet<u32> {
        &self.evaluated
    }

    /// Returns the assigned batches that have not been added yet.
    pub fn get_pending(&self) -> &BTreeSet<u32> {
        &self.pending
    }

    /// Returns whether no further pass is outstanding.
    pub fn is_complete(&self) -> bool {
        self.unconfirmed.is_empty() && self.changes.is_empty() && self.pending.is_empty()
    }

    /// Returns the number of keys that await a pass of `sign`.
    pub fn count_queued_keys(&self, sign: Sign) -> usize {
        self.changes.iter().filter(|change| change.sign == sign).map(|change| change.uploads.count_uploads()).sum()
    }
}

#[cfg(test)]
mod tests {
    use duet_protocol::{Digest, Secret};
    use proptest::prelude::*;

    use super::*;
    use crate::aggregation::MultisetHash;

    const KEY: Secret = Secret([1; 32]);
    const DEADLINE: Duration = Duration::from_secs(10);

    fn create_uploads(segment_index: u8, mask: u64) -> UploadSet {
        UploadSet { segment: SegmentId { epoch: 0, hash: Digest([segment_index; 32]) }, mask }
    }

    fn list_masks(pass: Vec<Change<()>>) -> Vec<(Sign, u64)> {
        pass.iter().map(|change| (change.sign, change.uploads.mask)).collect()
    }

    #[test]
    fn an_arrival_that_is_listed_costs_only_the_subtraction_of_its_unlisted_uploads() {
        let mut state = AccumulatorState::default();
        state.handle_arrival(DEADLINE, create_uploads(1, 0b111), ());
        state.handle_arrival(DEADLINE, create_uploads(2, 0b1), ());
        assert!(!state.handle_assignment(0, create_uploads(1, 0b101)));
        assert!(state.get_evaluated().contains(&0));
        assert_eq!(list_masks(state.poll_pass(Duration::ZERO, false, false)), []);
        assert_eq!(list_masks(state.poll_pass(Duration::ZERO, true, false)), [(Sign::Minus, 0b10)]);
        assert!(!state.is_complete());
        assert_eq!(list_masks(state.poll_pass(Duration::ZERO, true, true)), [(Sign::Minus, 0b1)]);
        assert!(state.is_complete());
    }

    #[test]
    fn an_open_round_waits_for_a_full_pass_of_overdue_arrivals() {
        let mut state = AccumulatorState::default();
        for (segment_index, mask) in [(1, u64::MAX >> 1), (2, 0b11), (3, 0b1)] {
            state.handle_arrival(DEADLINE, create_uploads(segment_index, mask), ());
        }
        assert_eq!(list_masks(state.poll_pass(DEADLINE / 2, false, false)), []);
        assert_eq!(
            list_masks(state.poll_pass(DEADLINE, false, false)),
            [(Sign::Minus, u64::MAX >> 1), (Sign::Minus, 1)]
        );
        assert_eq!(list_masks(state.poll_pass(DEADLINE, false, false)), []);
    }

    #[test]
    fn the_small_batches_of_a_sealed_round_share_one_pass_although_they_load_at_different_times() {
        let mut state = AccumulatorState::default();
        let batches = [0, 1, 2].map(|index| create_uploads(index, 1 << index));
        (0..3).for_each(|index| assert!(state.handle_assignment(index, batches[index as usize])));
        for (index, keys) in [(0, Some(())), (1, Some(())), (2, None)] {
            assert_eq!(list_masks(state.poll_pass(Duration::ZERO, true, true)), []);
            state.handle_load(index, batches[index as usize], keys);
        }
        assert_eq!(list_masks(state.poll_pass(Duration::ZERO, true, true)), [(Sign::Plus, 0b1), (Sign::Plus, 0b10)]);
    }

    proptest! {
        #[test]
        fn any_order_of_arrivals_and_repeated_assignments_ends_with_the_assigned_uploads(
            listed_masks in prop::array::uniform8(1..=u64::MAX),
            steps in prop::collection::vec((0..3_u8, 0..8_u8, any::<u64>()), 0..60),
        ) {
            let (mut state, mut contents) = (AccumulatorState::default(), MultisetHash::default());
            let get_batch = |index: u32| create_uploads(index as u8, listed_masks[index as usize]);
            let run_pass = |state: &mut AccumulatorState<()>, contents: &mut MultisetHash, now, is_closed| {
                for change in state.poll_pass(now, is_closed, is_closed) {
                    contents.update(&KEY, change.sign, change.uploads);
                    change.batch_index.into_iter().for_each(|index| state.handle_completion(index));
                }
            };
            let mut assigned = BTreeSet::new();
            for (seconds, (action, index, extra_mask)) in (0..).zip(steps) {
                let (now, batch) = (Duration::from_secs(seconds), get_batch(index.into()));
                match action {
                    0 => {
                        let mask = if extra_mask % 4 == 0 { extra_mask | 1 } else { batch.mask | extra_mask };
                        contents.update(&KEY, Sign::Plus, create_uploads(index, mask));
                        state.handle_arrival(now + DEADLINE, create_uploads(index, mask), ());
                    }
                    1 => {
                        assigned.insert(u32::from(index));
                        if state.handle_assignment(index.into(), batch) {
                            state.handle_load(index.into(), batch, Some(()));
                        }
                    }
                    _ => run_pass(&mut state, &mut contents, now, false),
                }
            }
            (0..200).for_each(|_| run_pass(&mut state, &mut contents, Duration::ZERO, true));
            prop_assert!(state.is_complete());
            prop_assert_eq!(state.get_evaluated(), &assigned);
            prop_assert_eq!(contents, MultisetHash::from_uploads(&KEY, assigned.into_iter().map(get_batch)));
        }
    }
}
