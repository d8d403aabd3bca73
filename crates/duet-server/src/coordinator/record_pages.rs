//! Gives the workers [pages](crate::record_page) of old records, and takes back the records that neither ledger has.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use duet_control::TIMING;
use duet_ledger::{Chain, Command};
use duet_protocol::{SignedVersion, Version};
use duet_transport::Side;
use futures::future::join_all;

use super::term::PrimaryState;
use crate::api::{GetRecordPage, ListRecordPages, ListStoredPages, ReadStoredPage};
use crate::record_page::RecordPage;

/// Remembers whom a term has asked, so that a gap that nobody can fill causes no further calls.
#[derive(Default)]
pub(super) struct PageSearch {
    /// The end of each run of missing records.
    gap_ends: Vec<Version>,
    /// The incarnations of the workers that have no record for those gaps.
    searched_ids: BTreeSet<u64>,
}

impl PrimaryState {
    pub(super) async fn handle_list_record_pages(
        self: Arc<Self>,
        _: ListRecordPages,
    ) -> Result<(RecordPage, BTreeSet<RecordPage>)> {
        Ok(self.coordinator.read_chain(|chain| {
            let first = RecordPage::from_version(chain.get_first_recorded_version());
            // The latest version can still be voided, so its page is not complete.
            let end = RecordPage::from_version(Version(chain.get_next_version().0.saturating_sub(1)));
            let has_last_record =
                |page: &RecordPage| chain.get_version(Version(page.get_versions().end.0 - 1)).is_some();
            (first, (first.0..end.0).map(RecordPage).filter(has_last_record).collect())
        }))
    }

    pub(super) async fn handle_get_record_page(
        self: Arc<Self>,
        request: GetRecordPage,
    ) -> Result<Vec<Arc<SignedVersion>>> {
        let versions = request.page.get_versions();
        Ok(self
            .coordinator
            .read_chain(|chain| select_predecessors(chain, &versions, chain.list_records(versions.clone()))))
    }

    /// Copies the missing records from the workers. Those that no running worker has stay unavailable.
    pub(super) async fn restore_record_pages(&self, search: &mut PageSearch) {
        let gap_ends = self.coordinator.read_chain(list_gap_ends);
        if gap_ends.is_empty() {
            return;
        }
        if gap_ends != search.gap_ends {
            *search = PageSearch { gap_ends, searched_ids: BTreeSet::new() };
        }
        let mut addresses = BTreeMap::from_iter(self.scheduler.lock().list_incarnations());
        addresses.retain(|id, _| !search.searched_ids.contains(id));
        let client = &self.coordinator.client;
        let calls = addresses
            .values()
            .map(|address| client.call(Side::Own, address, ListStoredPages {}, TIMING.report_timeout));
        let replies = join_all(calls).await;
        for ((id, address), reply) in addresses.iter().zip(replies) {
            match async { self.copy_stored_pages(address, &reply?).await }.await {
                Ok(()) => _ = search.searched_ids.insert(*id),
                Err(error) => {
                    tracing::warn!(address, error = format!("{error:#}"), "cannot copy old records from a worker")
                }
            }
        }
    }

    /// Fills each gap from its end, as far as the `pages` of the worker at `address` reach.
    async fn copy_stored_pages(&self, address: &str, pages: &BTreeSet<RecordPage>) -> Result<()> {
        let mut end = pages.last().map_or(Version(0), |page| page.get_versions().end);
        while let Some(versions) = self.coordinator.read_chain(|chain| chain.find_missing_records(end)) {
            end = versions.start;
            let page = RecordPage::from_version(Version(versions.end.0 - 1));
            if !pages.contains(&page) {
                continue;
            }
            let stored = self
                .coordinator
                .client
                .call(Side::Own, address, ReadStoredPage { page }, TIMING.report_timeout)
                .await?;
            let records = self.coordinator.read_chain(|chain| select_predecessors(chain, &versions, stored));
            if let Some(oldest) = records.last() {
                end = oldest.record.version;
                self.commit_command(Command::Backfill(records)).await?;
            }
        }
        Ok(())
    }
}

fn list_gap_ends(chain: &Chain) -> Vec<Version> {
    let latest_gap = chain.find_missing_records(Version(u64::MAX));
    std::iter::successors(latest_gap, |gap| chain.find_missing_records(gap.start)).map(|gap| gap.end).collect()
}

/// Returns those of `records` in `versions`, newest first, to which the hashes lead from the record of `versions.end`.
/// Signatures do not suffice, because both operators may have signed a branch that they have since left.
fn select_predecessors(
    chain: &Chain,
    versions: &Range<Version>,
    records: Vec<Arc<SignedVersion>>,
) -> Vec<Arc<SignedVersion>> {
    let mut expected_hash = chain.get_version(versions.end).map(|successor| successor.record.previous_hash);
    records
        .into_iter()
        .filter(|signed| versions.contains(&signed.record.version))
        .take_while(|signed| expected_hash.replace(signed.record.previous_hash) == Some(signed.record.compute_hash()))
        .collect()
}
