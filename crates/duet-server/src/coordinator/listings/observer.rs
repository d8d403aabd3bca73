//! Follows a chain for a [`ListingTable`], and finds the rounds that it has skipped.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use duet_ledger::{Batch, Chain, Rules};
use duet_protocol::Round;

use super::table::ListingTable;
use crate::api::ListingCoverage;

#[derive(Default)]
pub(super) struct ChainObserver {
    /// The batches that the table lacks, in the order of the ledger.
    queued_batches: Vec<(Round, Arc<Batch>)>,
    /// The batches of each unpublished round.
    unpublished_batches: BTreeMap<Round, Vec<Arc<Batch>>>,
    /// The chain's oldest unpublished round.
    end_round: Round,
    /// The runs of published rounds whose batches were all observed, and which the table does not yet cover.
    observed_runs: Vec<Range<Round>>,
    /// The rounds that were published by release 0.5.0, as far as the observed chains show. Earlier releases kept no listings.
    legacy_rounds: Range<Round>,
}

impl ChainObserver {
    /// Call it after every command and snapshot, because a publication removes its round's batches.
    pub(super) fn observe_chain(&mut self, chain: &Chain) {
        let end_round = chain.get_next_version().get_source_round().unwrap_or_default();
        // A snapshot or an adoption can publish uploads that no earlier chain held.
        let is_observed = |round: &Round| {
            let uploads = self.unpublished_batches.get(round).into_iter().flatten().flat_map(|batch| &batch.uploads);
            chain.get_list(*round).is_some_and(|list| uploads.map(|(id, _)| id).eq(list.iter()))
        };
        if let Some(start) = (self.end_round.0..end_round.0).map(Round).rev().take_while(is_observed).last() {
            let start = self.observed_runs.pop_if(|run| run.end == start).map_or(start, |run| run.start);
            self.observed_runs.push(start..end_round);
        }
        self.end_round = end_round;
        if chain.get_rules() <= Rules::V4 {
            let start = if chain.get_rules() < Rules::V4 { end_round } else { self.legacy_rounds.start };
            self.legacy_rounds = start..end_round;
        }

        self.unpublished_batches.retain(|round, _| chain.get_batches().contains_key(round));
        for (&round, batches) in chain.get_batches() {
            let observed = self.unpublished_batches.entry(round).or_default();
            // An abandonment or an adoption can remove batches that were observed.
            if batches.get(..observed.len()).is_none_or(|prefix| prefix.last() != observed.last()) {
                observed.clear();
            }
            let new_batches = &batches[observed.len()..];
            self.queued_batches.extend(new_batches.iter().map(|batch| (round, batch.clone())));
            observed.extend_from_slice(new_batches);
        }
    }

    /// Moves the observations to `table`. Returns the published rounds that it may lack, or `None` if it is complete.
    pub(super) fn update_table(&mut self, table: &mut ListingTable) -> Option<Range<Round>> {
        for (round, batch) in std::mem::take(&mut self.queued_batches) {
            batch.uploads.iter().for_each(|&(upload_id, device)| table.record_listing(device, upload_id, round));
        }
        self.observed_runs.retain(|run| {
            let follows_gap = table.get_coverage() < ListingCoverage::Before(run.start);
            if !follows_gap {
                table.extend_coverage(run.end);
            }
            follows_gap
        });
        let last_run = self.observed_runs.last().filter(|run| run.end == self.end_round);
        let gap_end = last_run.map_or(self.end_round, |run| run.start);
        match table.get_coverage() {
            ListingCoverage::Unknown => Some(Round(0)..gap_end),
            ListingCoverage::Before(end) => (end < self.end_round).then_some(end..gap_end),
        }
    }

    pub(super) fn get_legacy_rounds(&self) -> Range<Round> {
        self.legacy_rounds.clone()
    }
}
