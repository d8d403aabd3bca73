//! Decides which gaps in the history the signed records explain.

use duet_protocol::{FileGroup, Loss, UpdateOrigin, Version, VersionRecord};
use serde::Serialize;

/// What the checked records list as abandoned, each with the version of its record, latest first.
#[derive(Debug, Default, Serialize)]
pub struct Losses(pub Vec<(Version, Loss)>);

impl Losses {
    pub(super) fn add_record(&mut self, record: &VersionRecord) {
        self.0.extend(record.losses.iter().rev().map(|loss| (record.version, loss.clone())));
    }

    pub(super) fn has_record(&self, version: Version) -> bool {
        self.has_file(FileGroup::Records, version.0)
    }

    pub(super) fn has_list(&self, version: Version) -> bool {
        version.get_source_round().is_some_and(|round| self.has_file(FileGroup::Lists, round.0))
    }

    pub(super) fn has_update_part(&self, origin: UpdateOrigin, index: u32) -> bool {
        self.has_file(FileGroup::UpdateParts(origin), index.into())
    }

    /// Returns whether `version` was published in a lost block, which alone named its operator updates.
    pub(super) fn has_publication(&self, version: Version) -> bool {
        self.0.iter().any(
            |(end, loss)| matches!(loss, Loss::Blocks { next_version, .. } if (*next_version..*end).contains(&version)),
        )
    }

    fn has_file(&self, expected_group: FileGroup, index: u64) -> bool {
        (self.0.iter())
            .any(|(_, loss)| matches!(loss, Loss::Files(group, indices) if *group == expected_group && indices.contains(index)))
    }
}
