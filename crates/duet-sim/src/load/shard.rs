//! One load machine's part of a scenario.

use std::str::FromStr;

use anyhow::{Context, Error, Result};
use serde::{Deserialize, Serialize};

/// One of `count` equal parts of a scenario's load, written `INDEX/COUNT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shard {
    pub(crate) index: u32,
    pub(crate) count: u32,
}

impl Shard {
    /// The whole load.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Returns this shard's part of `total`. The parts of all shards add up to `total`.
    pub(super) fn get_part(self, total: u64) -> u64 {
        (total + u64::from(self.count - 1 - self.index)) / u64::from(self.count)
    }
}

impl FromStr for Shard {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse =
            |(index, count): (&str, &str)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? });
        let shard = text.split_once('/').and_then(parse).filter(|shard| shard.index < shard.count);
        shard.with_context(|| format!("the shard {text:?} is not INDEX/COUNT with 0 <= INDEX < COUNT"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_all_shards_add_up() {
        for (total, count) in [(0, 3), (5, 7), (600_000, 181), (12, 1)] {
            assert_eq!((0..count).map(|index| Shard { index, count }.get_part(total)).sum::<u64>(), total);
        }
    }

    #[test]
    fn a_shard_index_is_below_the_count() {
        assert_eq!("2/3".parse::<Shard>().unwrap(), Shard { index: 2, count: 3 });
        assert!(["3/3", "0/0", "1", "-1/2"].iter().all(|text| text.parse::<Shard>().is_err()));
    }
}
