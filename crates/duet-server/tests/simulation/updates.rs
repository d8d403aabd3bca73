//! Draws the values that phones upload.

use std::collections::BTreeMap;

use duet_dpf::{LANE_COUNT, RangeLimits, Row, RowTotal};
use duet_model::{ACTIVITY_LANE, COUNT_LANE};

use crate::system::get_time;
use crate::topology::choose;
use crate::trace::count_occurrence;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpdateKind {
    /// Every total fits in 8 bits.
    Small,
    /// A lane is at the limit of a width, or one past it.
    Boundary,
    /// A lane is a multiple of the modulus of a width, so its narrow total looks like no change.
    ModulusMultiple,
    /// Two such uploads in a round wrap 32 bits.
    Huge,
    /// All phones make the same large change to one row for a few seconds.
    SuddenHit,
    FalseChecksum,
    /// The activity lane of one row is near the most that the range check admits, so the challenge decides the verdict.
    BorderlineActivity,
    /// The activity lane of one row counts 100 phones.
    ForgedActivity,
    /// A random row has a huge embedding. The guard reverses it, unless the range check covers that row.
    ForgedRareRow,
    /// All phones make the same change to one row in every round, and it exceeds 8 bits.
    PopularRow,
    /// 100 random rows exceed 16 bits, and one row has a false checksum.
    Garbage,
    /// One lane of a random row wraps once at 8 bits. With `has_hits`, every lane of another row does too, half of the time.
    RareWrap {
        has_hits: bool,
    },
}

impl UpdateKind {
    /// Returns the kinds that one run draws from. A third of the runs without a guard have only small updates.
    pub fn draw_mix(has_guard: bool) -> Vec<Self> {
        let unusual = [
            Self::Boundary,
            Self::ModulusMultiple,
            Self::Huge,
            Self::SuddenHit,
            Self::FalseChecksum,
            Self::BorderlineActivity,
            Self::ForgedActivity,
        ];
        let probability = choose(&[0.0, 0.3, 0.8]);
        let usual =
            [Self::Small; 3].into_iter().chain(has_guard.then_some([Self::ForgedRareRow; 2]).into_iter().flatten());
        unusual.into_iter().filter(|_| rand::random_bool(probability)).chain(usual).collect()
    }

    /// With `limits`, only the lanes that make an update of this kind unusual can exceed them.
    pub fn draw_rows(self, catalog_rows: u32, limits: Option<RangeLimits>) -> Vec<(u32, RowTotal)> {
        count_occurrence(format!("{self:?} update"));
        let set_counts = |mut row: Row| {
            if let Some(limits) = limits {
                row[COUNT_LANE..].copy_from_slice(&[1, limits.activity as i32, 0]);
            }
            row
        };
        // The last lane fits in a narrow total only if it is zero.
        let draw_small_lane = |lane: usize| rand::random_range(-3..=3) * i32::from(lane + 1 < LANE_COUNT);
        let draw_small_row = || set_counts(std::array::from_fn(draw_small_lane));
        let mut rows: BTreeMap<u32, Row> =
            draw_row_indices(catalog_rows).into_iter().map(|index| (index, draw_small_row())).collect();
        let (index, lane) = (choose(&list_frequent_rows(catalog_rows)), rand::random_range(0..LANE_COUNT));
        let (bit_count, sign) = (choose(&[8, 16]), choose(&[-1, 1]));
        let row = rows.entry(index).or_insert([0; LANE_COUNT]);
        match self {
            Self::Small | Self::FalseChecksum => {}
            Self::Boundary => row[lane] = sign * (1 << (bit_count - 1)) - rand::random_range(0..=1),
            Self::ModulusMultiple => {
                *row = [0; LANE_COUNT];
                row[lane] = sign * (1 << rand::random_range(bit_count..31));
            }
            Self::Huge => row[choose(&[0, LANE_COUNT - 1])] = choose(&[i32::MAX, i32::MIN]),
            Self::BorderlineActivity => row[ACTIVITY_LANE] = rand::random_range(23..45),
            Self::ForgedActivity => row[ACTIVITY_LANE] = 100,
            Self::ForgedRareRow => {
                _ = rows.insert(rand::random_range(0..catalog_rows), set_counts([1 << 20; LANE_COUNT]))
            }
            Self::PopularRow => {
                _ = rows.insert(0, std::array::from_fn(|lane| if lane + 1 < LANE_COUNT { 200 } else { 0 }))
            }
            Self::RareWrap { has_hits } => {
                let is_hit = has_hits && get_time().as_secs() % 16 >= 8;
                for lane_count in [1].into_iter().chain(is_hit.then_some(COUNT_LANE)) {
                    let row = std::array::from_fn(|lane| if lane < lane_count { sign * 150 } else { 0 });
                    rows.insert(rand::random_range(0..catalog_rows), set_counts(row));
                }
            }
            Self::Garbage => {
                rows.extend((0..100).map(|_| (rand::random_range(0..catalog_rows), set_counts([1 << 20; LANE_COUNT]))))
            }
            Self::SuddenHit => {
                _ = rows.insert((get_time().as_secs() as u32 / 8 * 997) % catalog_rows, set_counts([100; LANE_COUNT]))
            }
        }
        let create_total = |(row_index, lanes)| {
            let mut total = RowTotal::new(lanes);
            if matches!(self, Self::FalseChecksum | Self::Garbage) && row_index == index {
                total.checksum = total.checksum.wrapping_add(choose(&[1, 1 << 32, 1 << 63, rand::random()]));
            }
            (row_index, total)
        };
        rows.into_iter().map(create_total).collect()
    }
}

/// Returns distinct rows, of which some are frequent.
pub fn draw_row_indices(catalog_rows: u32) -> Vec<u32> {
    let rare_rows = (0..choose(&[0, 5, 100])).map(|_| rand::random_range(0..catalog_rows));
    let frequent_rows = list_frequent_rows(catalog_rows).into_iter().filter(|_| rand::random());
    std::collections::BTreeSet::from_iter(rare_rows.chain(frequent_rows)).into_iter().collect()
}

/// Returns the first and the last row of the table, and those on both sides of the first shard's end.
fn list_frequent_rows(catalog_rows: u32) -> [u32; 4] {
    [0, 1023, 1024, catalog_rows - 1]
}
