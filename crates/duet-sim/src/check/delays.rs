//! The limits that a scenario sets on the delays of rounds and phones.

use std::collections::HashMap;

use duet_protocol::{Round, UploadId};
use itertools::Itertools;

use super::{Evidence, SourceRound};
use crate::history::Interval;

pub(super) fn check_publications(evidence: &Evidence) -> Vec<String> {
    let waits = evidence.list_rounds().zip(estimate_seals_us(evidence)).filter_map(|(source, start_us)| {
        let end_us = *evidence.history.publications_us.get(&source.round.get_output_version())?;
        Some((format!("the publication of round {}", source.round), Interval { start_us, end_us }))
    });
    find_long_waits(evidence.expectations.max_publish_seconds, waits)
}

pub(super) fn check_phones(evidence: &Evidence) -> Vec<String> {
    let history = &evidence.history;
    let fetches = history.fetches.iter().map(|fetch| (format!("a fetch of phone {}", fetch.phone.0), fetch.interval));
    let uploads = history.uploads.iter().zip(history.list_upload_intervals());
    let uploads = uploads.filter_map(|(upload, interval)| Some((format!("upload {}", upload.id), interval?)));
    find_long_waits(evidence.expectations.max_phone_seconds, fetches.chain(uploads))
}

/// A gap counts from the preceding ack, or from when the first of the uploads that are acked later started.
pub(super) fn check_ack_gaps(evidence: &Evidence) -> Vec<String> {
    let intervals = evidence.history.list_upload_intervals().into_iter().flatten();
    let mut first_start_us = u64::MAX;
    let latest_first = intervals.sorted_by_key(|interval| interval.end_us).rev();
    let gaps = latest_first.chain([Interval { start_us: 0, end_us: 0 }]).tuple_windows().map(|(next, previous)| {
        first_start_us = first_start_us.min(next.start_us);
        ("the wait for any ack".into(), Interval { start_us: previous.end_us.max(first_start_us), ..next })
    });
    find_long_waits(evidence.expectations.max_ack_gap_seconds, gaps)
}

/// Returns, for each round, the earliest time at which it was known to be sealed. The block that seals a full round
/// also acks its last upload. A lost ack is bounded by the first ack of a later round, and by the publication.
/// A load that timed out may have seen none of these. The round's last ack then counts, or else the preceding seal.
pub(crate) fn estimate_seals_us(evidence: &Evidence) -> Vec<u64> {
    let history = &evidence.history;
    let (indices, acks_us) = (evidence.index_uploads(), history.list_first_acks_us());
    let get_ack_us = |id: &UploadId| acks_us[*indices.get(id)?];
    let mut first_acks_us = HashMap::new();
    for (attempt, round) in history.list_acks() {
        let ack_us = first_acks_us.entry(round).or_insert(u64::MAX);
        *ack_us = attempt.interval.end_us.min(*ack_us);
    }
    let estimate = |previous_us: &mut u64, source: &SourceRound| {
        let seal_us =
            history.requested_seals_us.get(&source.round).copied().or_else(|| get_ack_us(source.list.last()?));
        let next_ack_us = first_acks_us.get(&Round(source.round.0 + 1)).copied();
        let publication_us = history.publications_us.get(&source.round.get_output_version()).copied();
        let observed_us = [seal_us, next_ack_us, publication_us].into_iter().flatten().min();
        let estimate_us = observed_us.or_else(|| source.list.iter().filter_map(get_ack_us).max());
        // Rounds are sealed in order, whatever the clocks of the load machines say.
        *previous_us = estimate_us.unwrap_or(0).max(*previous_us);
        Some(*previous_us)
    };
    evidence.list_rounds().scan(0, estimate).collect()
}

/// Describes the waits that exceed `max_seconds`, the longest first.
fn find_long_waits(max_seconds: Option<f64>, waits: impl Iterator<Item = (String, Interval)>) -> Vec<String> {
    let Some(max_seconds) = max_seconds else { return Vec::new() };
    let long_waits = waits.filter(|(_, interval)| interval.get_duration_us() as f64 > max_seconds * 1e6);
    let describe = |(name, interval): (String, Interval)| {
        let [seconds, start] = [interval.get_duration_us(), interval.start_us].map(|time_us| time_us as f64 / 1e6);
        format!("{name} took {seconds:.2} s from {start:.2} s on, expected at most {max_seconds} s")
    };
    long_waits.sorted_by_key(|(_, interval)| interval.get_duration_us()).rev().map(describe).collect()
}
