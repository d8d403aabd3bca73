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
            let last = RecordPage::from_version(chain.get_next_version());
            let has_record = |page: &RecordPage| {
                let Range { start, end } = page.get_versions();
                (start.0..end.0).rev().any(|version| chain.get_version(Version(version)).is_some())
            };
            (first, (first.0..=last.0).map(RecordPage).filter(has_record).collect())
        }))
    }

    pub(super) async fn handle_get_record_page(
        self: Arc<Self>,
        request: GetRecordPage,
    ) -> Result<Vec<Arc<SignedVersion>>> {
        let Range { start, end } = request.page.get_versions();
        let end = self.find_first_voidable_version().map_or(end, |first| first.min(end));
        Ok(self.coordinator.read_chain(|chain| chain.list_records(start..end)))
    }

    /// Copies the missing records from the workers. Those that no running worker has stay unavailable. Fails if a registered
    /// worker may have one that was not copied.
    pub(super) async fn restore_record_pages(&self) -> Result<()> {
        let mut search = self.page_search.lock().await;
        let gaps = self.coordinator.read_chain(Chain::list_record_gaps);
        if gaps.is_empty() {
            return Ok(());
        }
        if !gaps.iter().map(|gap| &gap.end).eq(&search.gap_ends) {
            *search = PageSearch { gap_ends: gaps.iter().map(|gap| gap.end).collect(), searched_ids: BTreeSet::new() };
        }
        let mut addresses = BTreeMap::from_iter(self.scheduler.lock().list_incarnations());
        addresses.retain(|id, _| !search.searched_ids.contains(id));
        let client = &self.coordinator.client;
        let calls = addresses
            .values()
            .map(|address| client.call(Side::Own, address, ListStoredPages {}, TIMING.report_timeout));
        let (replies, mut result) = (join_all(calls).await, Ok(()));
        for ((id, address), reply) in addresses.iter().zip(replies) {
            match async { self.copy_stored_pages(address, &reply?).await }.await {
                Ok(()) => _ = search.searched_ids.insert(*id),
                Err(error) => result = Err(error.context(format!("cannot copy the records of the worker {address}"))),
            }
        }
        result
    }

    /// Fills the gaps from the `pages` of the worker at `address`, the latest first.
    async fn copy_stored_pages(&self, address: &str, pages: &BTreeSet<RecordPage>) -> Result<()> {
        let (client, deployment) = (&self.coordinator.client, &self.coordinator.deployment);
        let gaps = self.coordinator.read_chain(Chain::list_record_gaps);
        for &page in pages.iter().rev() {
            let versions = page.get_versions();
            if !gaps.iter().any(|gap| gap.start < versions.end && versions.start < gap.end) {
                continue;
            }
            let mut stored = client.call(Side::Own, address, ReadStoredPage { page }, TIMING.report_timeout).await?;
            stored.retain(|signed| {
                gaps.iter().any(|gap| gap.contains(&signed.record.version)) && signed.verify(deployment).is_ok()
            });
            let records = self.coordinator.read_chain(|chain| select_linked_records(chain, stored));
            if !records.is_empty() {
                self.commit_command(Command::Backfill(records)).await?;
            }
        }
        Ok(())
    }
}

/// Returns those of the signed `records`, which are in descending order, whose hash their successor names. Signatures do not
/// suffice, because both operators may have signed a branch that they have since left. They do before abandoned blocks if the
/// successor is lost.
fn select_linked_records(chain: &Chain, records: Vec<Arc<SignedVersion>>) -> Vec<Arc<SignedVersion>> {
    let mut selected = Vec::<Arc<SignedVersion>>::new();
    for signed in records {
        let successor_version = Version(signed.record.version.0 + 1);
        let successor = selected.last().filter(|last| last.record.version == successor_version);
        let is_linked = match successor.or(chain.get_version(successor_version)) {
            Some(successor) => successor.record.previous_hash == signed.record.compute_hash(),
            None => signed.record.version < chain.get_resumed_version(),
        };
        selected.extend(is_linked.then_some(signed));
    }
    selected
}
