//! The quality signal in the chain: the row that a change may reserve, and the trend in the records.

use duet_model::{QualityTrend, TREND_VERSION_COUNT};
use duet_protocol::Error;

use super::Chain;
use crate::CosignedChange;

impl Chain {
    /// Returns the hit rate in the latest retained records.
    pub fn compute_quality_trend(&self) -> QualityTrend {
        let versions = self.state.history.iter().rev().take(TREND_VERSION_COUNT);
        let mut rounds =
            Vec::from_iter(versions.filter_map(|(version, signed)| Some((version.0, signed.record.quality?))));
        rounds.reverse();
        QualityTrend::from_rounds(&rounds)
    }

    /// Fails if `change` leaves the quality row unassigned, or moves it to a row that an addition may have given a track.
    /// The leader adds tracks alone, so it must pass both when an operator approves the change and when that is agreed.
    pub(super) fn check_quality_row(&self, change: &CosignedChange) -> Result<(), Error> {
        let &CosignedChange::SetParameters(changed) = change else { return Ok(()) };
        let catalog = self.get_latest_version().and_then(|latest| latest.record.catalog);
        let scheduled_end =
            self.get_scheduled_catalog_update().map_or(0, |(_, update)| update.change.get_added_rows().end);
        let added_row_end = catalog.map_or(0, |catalog| catalog.added_row_end).max(scheduled_end);
        let assignment = self.deployment.get_row_assignment(Some(changed), added_row_end);
        let is_moved = assignment.quality_row != self.get_parameters().options.quality_row;
        match assignment.quality_row {
            Some(row) if is_moved && row < added_row_end => Err(Error::Deployment(format!(
                "quality_row={row} must be at least {added_row_end}, because `duet catalog add` has assigned rows up to there"
            ))),
            _ => assignment.validate().map_err(Error::Deployment),
        }
    }
}
