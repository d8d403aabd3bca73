//! The compact form of a row, which phones fetch.

use bytemuck::{Pod, Zeroable};

use crate::{EMBEDDING_LANE_COUNT, LANE_COUNT, Row};

/// Size of a [`ServingRow`], in memory and in every encoding.
pub const SERVING_ROW_BYTES: usize = size_of::<ServingRow>();

/// The lanes after the embedding that are served. The last lane of a row is not.
const EXACT_LANE_COUNT: usize = 3;
/// At this shift the mantissas span the range of a lane.
const MAX_SHIFT: u32 = i32::BITS - i8::BITS;

/// A row with its embedding rounded to 8 bits. Every bit pattern is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct ServingRow {
    mantissas: [i8; EMBEDDING_LANE_COUNT],
    exact_lanes: [i32; EXACT_LANE_COUNT],
    shift: u8,
    annotations: [u8; 3],
}

impl ServingRow {
    /// Rounds `row`, and attaches `annotations`, which this crate does not interpret.
    ///
    /// Lanes 0 to 63 are rounded to nearest, ties to even, with an error of at most 1/127 of the largest of them.
    pub fn new(row: &Row, annotations: [u8; 3]) -> Self {
        let (embedding, scalars) = row.split_first_chunk::<EMBEDDING_LANE_COUNT>().expect("a row has an embedding");
        let magnitude = embedding.iter().fold(0, |largest, lane| lane.unsigned_abs().max(largest));
        // The least shift at which `magnitude` is below 128. A lane that rounds to that magnitude is clamped.
        let shift = (u32::BITS - magnitude.leading_zeros()).saturating_sub(i8::BITS - 1).min(MAX_SHIFT);
        let (fraction_mask, half) = ((1 << shift) - 1, 1 << shift >> 1);
        let mantissas = embedding.map(|lane| {
            let floor = lane >> shift;
            let rounds_up = (lane & fraction_mask) + (floor & 1 & fraction_mask) > half;
            (floor + i32::from(rounds_up)).clamp(-127, 127) as i8
        });
        Self { mantissas, exact_lanes: std::array::from_fn(|lane| scalars[lane]), shift: shift as u8, annotations }
    }

    /// Returns the row as a phone uses it: the rounded embedding, lanes 64 to 66 exact, and zero in lane 67.
    pub fn decode(&self) -> Row {
        let (mut row, shift) = ([0; LANE_COUNT], u32::from(self.shift).min(MAX_SHIFT));
        row[..EMBEDDING_LANE_COUNT].copy_from_slice(&self.mantissas.map(|mantissa| i32::from(mantissa) << shift));
        row[EMBEDDING_LANE_COUNT..][..EXACT_LANE_COUNT].copy_from_slice(&{ self.exact_lanes });
        row
    }

    /// Returns the bytes that were passed to [`new`](Self::new).
    pub fn get_annotations(&self) -> [u8; 3] {
        self.annotations
    }
}

/// Returns `row` as a phone that fetches it sees it.
pub fn serve_row(row: &Row) -> Row {
    ServingRow::new(row, [0; 3]).decode()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn assert_served_accurately(row: &Row) {
        let served = ServingRow::new(row, [1, 2, 3]);
        let decoded = served.decode();
        let magnitude = row[..64].iter().map(|lane| u64::from(lane.unsigned_abs())).max().unwrap();
        for lane in 0..64 {
            assert!(127 * u64::from(decoded[lane].abs_diff(row[lane])) <= magnitude, "lane {lane} of {row:?}");
        }
        assert_eq!(decoded[64..], [row[64], row[65], row[66], 0]);
        assert_eq!(served.get_annotations(), [1, 2, 3]);
        assert_eq!(serve_row(&decoded), decoded);
    }

    proptest! {
        #[test]
        fn random_rows_are_served_accurately(lanes in prop::collection::vec(any::<i32>(), LANE_COUNT), shift in 0..32) {
            assert_served_accurately(&std::array::from_fn(|lane| lanes[lane] >> shift));
        }
    }

    #[test]
    fn rows_next_to_each_power_of_two_are_served_accurately() {
        for power in (0..32).flat_map(|bit| [1i32 << bit, (1i32 << bit).wrapping_neg()]) {
            for largest in (-2..=2).map(|offset| power.wrapping_add(offset)) {
                assert_served_accurately(&std::array::from_fn(|lane| largest / (lane as i32 + 1)));
            }
        }
    }

    #[test]
    fn the_encoding_has_mantissas_exact_lanes_shift_and_annotations() {
        let mut row = [0; LANE_COUNT];
        row[..5].copy_from_slice(&[400, -400, 2, 6, -6]);
        row[64..].copy_from_slice(&[-1, 2, 3, 4]);
        let bytes: [u8; 80] = bytemuck::cast(ServingRow::new(&row, [7, 8, 9]));
        assert_eq!(bytes[..6], [100, 156, 0, 2, 254, 0]);
        assert_eq!(bytes[64..], [255, 255, 255, 255, 2, 0, 0, 0, 3, 0, 0, 0, 2, 7, 8, 9]);
    }
}
