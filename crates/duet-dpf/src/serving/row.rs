//! The compact form of a row, which phones fetch.

use bytemuck::{Pod, Zeroable};

use crate::{EMBEDDING_LANE_COUNT, LANE_COUNT, Row};

/// Size of a [`ServingRow`], in memory and in every encoding.
pub const SERVING_ROW_BYTES: usize = size_of::<ServingRow>();

/// The lanes after the embedding that are served. The last lane of a row is not.
const EXACT_LANE_COUNT: usize = 3;
/// At this shift the mantissas span the range of a lane.
const MAX_SHIFT: u32 = i32::BITS - i8::BITS;
/// The byte of the shift holds the shift plus the status times this.
const STATUS_STEP: u8 = MAX_SHIFT as u8 + 1;
/// The statuses that fit below [`MARK_FLAG`].
const STATUS_COUNT: u8 = MARK_FLAG / STATUS_STEP;
/// In a decoded row, the status follows the 20 bits of the mark.
const STATUS_SHIFT: u32 = 20;
/// Set in the byte of the shift if the annotations hold a mark.
const MARK_FLAG: u8 = 0x80;
/// The low bits of the annotations that a mark does not replace.
const KEPT_ANNOTATION_BITS: u32 = 4;
const KEPT_ANNOTATION_MASK: u8 = (1 << KEPT_ANNOTATION_BITS) - 1;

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

    /// Replaces all but the lowest 4 bits of the annotations by the lowest 20 bits of `mark`.
    pub fn set_mark(&mut self, mark: u32) {
        let bits = mark << KEPT_ANNOTATION_BITS | u32::from(self.annotations[0] & KEPT_ANNOTATION_MASK);
        self.annotations.copy_from_slice(&bits.to_le_bytes()[..3]);
        self.shift |= MARK_FLAG;
    }

    /// Replaces the status, which is 0 in a new row. It must be below 5, and this crate does not interpret it.
    pub fn set_status(&mut self, status: u8) {
        assert!(status < STATUS_COUNT, "status={status} must be below {STATUS_COUNT}");
        self.shift = self.shift - self.get_status() * STATUS_STEP + status * STATUS_STEP;
    }

    /// Returns the value that was passed to [`set_status`](Self::set_status).
    pub fn get_status(&self) -> u8 {
        (self.shift & !MARK_FLAG) / STATUS_STEP
    }

    /// Returns the row as a phone uses it: the rounded embedding, lanes 64 to 66 exact, and the mark and the status in lane 67.
    pub fn decode(&self) -> Row {
        let (mut row, shift) = ([0; LANE_COUNT], u32::from((self.shift & !MARK_FLAG) % STATUS_STEP));
        row[..EMBEDDING_LANE_COUNT].copy_from_slice(&self.mantissas.map(|mantissa| i32::from(mantissa) << shift));
        row[EMBEDDING_LANE_COUNT..][..EXACT_LANE_COUNT].copy_from_slice(&{ self.exact_lanes });
        if self.has_mark() {
            let [low, middle, high] = self.annotations;
            row[LANE_COUNT - 1] = i32::from_le_bytes([low, middle, high, 0]) >> KEPT_ANNOTATION_BITS;
        }
        row[LANE_COUNT - 1] |= i32::from(self.get_status()) << STATUS_SHIFT;
        row
    }

    /// Returns the bytes that were passed to [`new`](Self::new), with zeros where a mark has replaced them.
    pub fn get_annotations(&self) -> [u8; 3] {
        if self.has_mark() { [self.annotations[0] & KEPT_ANNOTATION_MASK, 0, 0] } else { self.annotations }
    }

    fn has_mark(&self) -> bool {
        self.shift & MARK_FLAG != 0
    }
}

/// Returns `row` as a phone that fetches it sees it, if it has neither a mark nor a status.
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
    fn a_mark_is_decoded_in_the_last_lane_and_changes_no_other() {
        let row = std::array::from_fn(|lane| 1_000 * lane as i32);
        let mut served = ServingRow::new(&row, [0xa7, 8, 9]);
        served.set_mark(0xf_1234);
        assert_eq!(bytemuck::bytes_of(&served)[76..], [0x89, 0x47, 0x23, 0xf1]);
        assert_eq!(served.decode().split_last(), Some((&0xf_1234, &serve_row(&row)[..67])));
        assert_eq!(served.get_annotations(), [7, 0, 0]);
    }

    #[test]
    fn a_status_is_decoded_above_the_mark_and_changes_no_other_lane() {
        for largest in [0, 1 << 20, i32::MIN] {
            let mut served = ServingRow::new(&[largest; LANE_COUNT], [7, 8, 9]);
            served.set_mark(0xf_1234);
            let mut expected = served.decode();
            for status in (0..STATUS_COUNT).rev() {
                served.set_status(status);
                expected[67] = i32::from(status) << 20 | 0xf_1234;
                assert_eq!((served.get_status(), served.decode()), (status, expected));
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
