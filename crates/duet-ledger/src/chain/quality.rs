//! The quality signal in the chain: the row that a change may reserve, and the trend in the records.

use duet_model::{QualityTrend, TREND_VERSION_COUNT};
use duet_protocol::{Error, MutableParameters};

use super::Chain;

impl Chain {
    /// Returns the hit rate in the latest retained records.
    pub fn compute_quality_trend(&self) -> QualityTrend {
        let versions = self.state.history.iter().rev().take(TREND_VERSION_COUNT);
        let mut rounds =
            Vec::from_iter(versions.filter_map(|(version, signed)| Some((version.0, signed.record.quality?))));
        rounds.reverse();
        QualityTrend::from_rounds(&rounds)
    }

    /// Fails if the `changed` parameters leave the quality row unassigned.
    pub(super) fn check_quality_row(&self, changed: MutableParameters) -> Result<(), Error> {
        let catalog = self.get_latest_version().and_then(|latest| latest.record.catalog);
        let added_row_end = catalog.map_or(0, |catalog| catalog.added_row_end);
        self.deployment.get_row_assignment(Some(changed), added_row_end).validate().map_err(Error::Deployment)
    }
}
