//! How long each growth of the catalog kept uploads out.

use std::collections::HashMap;

use itertools::Itertools;

use crate::check::Evidence;

/// Returns the seconds from the last upload before each growth to the first ack after it, if there are both.
pub(super) fn measure_pauses(evidence: &Evidence) -> Vec<f64> {
    let history = &evidence.history;
    // The ack of a listed upload can be lost, and arrive again during the pause.
    let first_ends_us: HashMap<_, _> = history
        .attempts
        .iter()
        .map(|attempt| (attempt.upload_index, attempt.interval.end_us))
        .into_grouping_map()
        .min();
    let list_row_counts = evidence.leader_versions.values().map(|download| {
        (
            download.record.version,
            download.record.changes.parameters.and_then(|changed| changed.options.grown_catalog_rows),
        )
    });
    let growths = list_row_counts.tuple_windows().filter(|(previous, next)| previous.1 != next.1);
    let measure_pause = |(_, (version, _))| {
        let (later, earlier): (Vec<_>, Vec<_>) =
            history.list_acks().partition(|(_, round)| round.get_input_version() >= version);
        let start_us = earlier.iter().map(|(attempt, _)| first_ends_us[&attempt.upload_index]).max()?;
        let end_us = later.iter().map(|(attempt, _)| attempt.interval.end_us).min()?;
        Some(end_us.saturating_sub(start_us) as f64 / 1e6)
    };
    growths.filter_map(measure_pause).collect()
}
