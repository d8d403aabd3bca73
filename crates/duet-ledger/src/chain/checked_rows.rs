//! From which version on the range check covers every row by default.
//!
//! An upload must meet the same challenge in every attempt, so a version that had a sampled check before the upgrade to
//! [`Rules::V5`] keeps it.

use duet_protocol::{Round, Version};

use super::Chain;
use crate::Rules;

impl Chain {
    /// Returns the first base version for which an unset `checks_every_row` means true. The upgrade does not change it.
    pub fn get_full_check_version(&self) -> Version {
        match self.get_rules() {
            rules if rules >= Rules::V5 => self.state.summary.extension_v5.full_check_version,
            _ if self.get_height() == 0 => Version(0),
            // Workers derive the challenge of the open round's input version before that is published.
            _ => self.get_open_round().get_output_version(),
        }
    }

    /// Returns whether every row of every upload in `round` is checked. That round must produce the next version.
    pub fn is_round_fully_checked(&self, round: Round) -> bool {
        let mut parameters = self.get_published_parameters();
        let oldest_base_version = Version((round.0 + 1).saturating_sub(parameters.max_staleness.into()));
        parameters.resolve_checked_rows(oldest_base_version, self.get_full_check_version());
        parameters.is_every_row_checked()
    }
}
