//! Flips bits in a worker's memory on request, to test that no such error reaches a version or a phone.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_dpf::UpdateKey;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The data in which a bit is flipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemoryRegion {
    /// A decoded update key.
    Key,
    /// An accumulator of any pass.
    Accumulator,
    /// A sum of accumulators.
    PartialSum,
    /// The operator's noise in the differential-privacy mode.
    Noise,
    /// A shard that has been built and not yet hashed.
    Shard,
    /// A loaded serving table.
    ServingTable,
    /// A decoded update key before its checksum is computed. Only its results show the error, as with faulty arithmetic.
    KeyBeforeChecksum,
}

/// A simulated memory error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemoryFault {
    /// The data that it hits.
    pub region: MemoryRegion,
    /// The flipped bit, modulo the number of bits in the data.
    pub bit_index: u64,
    /// Whether it hits every time that the worker produces such data, or only the next time.
    pub is_persistent: bool,
}

/// The simulated memory error of one worker, which has none unless a test sets one.
#[derive(Default)]
pub struct MemoryFaults(Mutex<(Option<MemoryFault>, u64)>);

impl MemoryFaults {
    /// Replaces the fault, and returns the number of bits that have been flipped so far.
    pub fn set_fault(&self, fault: Option<MemoryFault>) -> u64 {
        let (current, flip_count) = &mut *self.0.lock();
        *current = fault;
        *flip_count
    }

    /// Returns the number of bits that have been flipped so far.
    pub fn count_flips(&self) -> u64 {
        self.0.lock().1
    }

    /// Flips a bit of `bytes` if the fault is in `region`.
    pub(crate) fn corrupt_bytes(&self, region: MemoryRegion, bytes: &mut [u8]) {
        if !bytes.is_empty()
            && let Some(bit_index) = self.draw_bit_index(region)
        {
            let (byte, bit) = (&mut bytes[(bit_index / 8) as usize % bytes.len()], 1 << (bit_index % 8));
            // A second flip of the same data would undo the first, so a fault that is still set adds the bit.
            *byte = if self.0.lock().0.is_some() { byte.wrapping_add(bit) } else { *byte ^ bit };
        }
    }

    /// Flips a bit of `key` if the fault is in one of the two regions of keys.
    pub(crate) fn corrupt_key(&self, key: &mut UpdateKey) {
        if self.0.lock().0.is_some_and(|fault| fault.region == MemoryRegion::KeyBeforeChecksum) {
            self.corrupt_bytes(MemoryRegion::KeyBeforeChecksum, key.as_bytes_mut());
            key.recompute_checksum();
        }
        self.corrupt_bytes(MemoryRegion::Key, key.as_bytes_mut());
    }

    /// Returns the bit that the caller must flip in its data of `region`, if any.
    pub(crate) fn draw_bit_index(&self, region: MemoryRegion) -> Option<u64> {
        let (current, flip_count) = &mut *self.0.lock();
        let fault = current.filter(|fault| fault.region == region)?;
        *flip_count += 1;
        current.take_if(|fault| !fault.is_persistent);
        Some(fault.bit_index)
    }
}
