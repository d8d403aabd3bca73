//! The 40 bytes that an index holds for one track.

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};

use super::shape::PAGE_ENTRY_COUNT;
use crate::linear::{Vector, normalize};
use crate::ranking::record::Record;
use crate::row::DIMENSION;

/// The bits of the `f32` that the length level 0 stands for, which is 2^-8.
const MIN_LENGTH_BITS: u32 = (127 - 8) << 23;
/// A level keeps 4 bits of the fraction, so 256 levels span 16 octaves.
const LENGTH_SHIFT: u32 = 23 - 4;
/// The value of a bias of one standard deviation. The largest bias is twice that.
const BIAS_UNIT: f32 = 63.0;

/// Entries of one cluster. Unused ones are zero.
pub type Page = [Entry; PAGE_ENTRY_COUNT];

/// One track of an index. Every bit pattern is valid. It has no `Debug` output, because it can name a rated row.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable, BorshSerialize, BorshDeserialize)]
#[repr(C)]
pub struct Entry {
    pub(super) row: u32,
    /// The rater count plus 1, or 0 in an unused entry.
    popularity: ShortFloat,
    pub(super) length_level: u8,
    bias: i8,
    pub(super) direction: Direction,
}

/// A unit vector with 4 bits for each component. Byte `k` holds the components `k` and `k + 32`.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable, BorshSerialize, BorshDeserialize)]
#[repr(transparent)]
pub(super) struct Direction([u8; DIMENSION / 2]);

/// The upper 16 bits of an `f32`.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable, BorshSerialize, BorshDeserialize)]
#[repr(transparent)]
pub(super) struct ShortFloat(u16);

impl Entry {
    pub(super) fn new(row: u32, record: &Record) -> Self {
        let level =
            (record.length.to_bits().saturating_sub(MIN_LENGTH_BITS) + (1 << LENGTH_SHIFT >> 1)) >> LENGTH_SHIFT;
        Self {
            row,
            popularity: ShortFloat::new(record.popularity),
            length_level: level.min(u8::MAX.into()) as u8,
            bias: (BIAS_UNIT * record.bias).round() as i8,
            direction: Direction::new(&record.direction),
        }
    }

    /// Returns the entry of a row without an available track, which counts as unused.
    pub(super) fn create_unused(row: u32) -> Self {
        Self { row, ..Self::zeroed() }
    }

    /// Returns the track's row index, or `None` if the entry is unused.
    pub fn get_row(&self) -> Option<u32> {
        (self.popularity.0 != 0).then_some(self.row)
    }

    pub(super) fn get_popularity(&self) -> f32 {
        self.popularity.decode()
    }

    pub(super) fn decode(&self) -> Record {
        Record {
            direction: self.direction.decode(),
            length: decode_length(self.length_level),
            bias: f32::from(self.bias) / BIAS_UNIT,
            popularity: self.get_popularity(),
        }
    }
}

impl Direction {
    /// Rounds `vector`, which may have any norm, to 16 evenly spaced levels that span its largest component.
    pub fn new(vector: &Vector) -> Self {
        let factor = 8.0 / vector.iter().fold(1e-20, |largest: f32, value| largest.max(value.abs()));
        let round = |index: usize| ((factor * vector[index] + 8.0) as u8).min(15);
        Self(std::array::from_fn(|index| round(index) | round(index + DIMENSION / 2) << 4))
    }

    /// Returns the components as odd integers from -15 to 15.
    pub fn expand(&self) -> [i16; DIMENSION] {
        let mut components = [0; DIMENSION];
        for (index, byte) in self.0.into_iter().enumerate() {
            components[index] = 2 * i16::from(byte & 15) - 15;
            components[index + DIMENSION / 2] = 2 * i16::from(byte >> 4) - 15;
        }
        components
    }

    pub fn decode(&self) -> Vector {
        normalize(&self.expand().map(f32::from))
    }
}

impl ShortFloat {
    pub fn new(value: f32) -> Self {
        Self((value.to_bits() >> 16) as u16)
    }

    pub fn decode(self) -> f32 {
        f32::from_bits(u32::from(self.0) << 16)
    }
}

pub(super) fn decode_length(level: u8) -> f32 {
    f32::from_bits(MIN_LENGTH_BITS + (u32::from(level) << LENGTH_SHIFT))
}
