//! Keeps [pages](crate::record_page) of the version records on this worker's disk.
//!
//! A file holds the encoded records of one page, newest first. The primary verifies them, so the file needs no hash.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{TIMING, WorkerId};
use duet_protocol::{SignedVersion, Version};
use duet_transport::{Router, Side};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::storage::disk::is_file_absent;
use super::storage::store::BlobStore;
use super::view::View;
use super::{Shared, route};
use crate::PrimaryClient;
use crate::api::{GetRecordPage, ListRecordPages, ListStoredPages, ReadStoredPage};
use crate::record_page::RecordPage;

/// Precedes the index in the name of a page's file. The number is the format version.
pub const RECORD_PAGE_PREFIX: &str = "record-page-v1-";
/// Bounds the workers that copy pages, and so the primary's load in a large cluster.
const MAX_HOLDER_COUNT: usize = 16;
/// The least time between two updates, however fast versions are published.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The further time until an update without a publication.
const IDLE_UPDATE_DELAY: Duration = Duration::from_secs(4);
/// Limits a new worker to about 1 MB a second.
const COPY_DELAY: Duration = Duration::from_millis(50);

pub(super) struct PageStore {
    worker_id: WorkerId,
    view: Arc<View>,
    primary: Arc<PrimaryClient>,
    store: Arc<BlobStore>,
    pages: Mutex<BTreeSet<RecordPage>>,
}

impl PageStore {
    pub(super) fn new(shared: &Shared, store: Arc<BlobStore>) -> Self {
        let pages = Mutex::new(store.get_record_pages().clone());
        let (view, primary) = (shared.view.clone(), shared.uplink.direct.clone());
        Self { worker_id: shared.identity.id, view, primary, store, pages }
    }

    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        route(self, |store, ListStoredPages {}| std::future::ready(Ok(store.pages.lock().clone())))
            .merge(route(self, |store, ReadStoredPage { page }| async move { store.read_page(page).await }))
    }

    pub(super) async fn run(self: Arc<Self>) -> Result<()> {
        let mut scrubbed_page = RecordPage::default();
        loop {
            let status =
                self.view.wait_for_status(|status| status.is_synchronized && status.next_version > Version(0)).await;
            let has_pages = !self.pages.lock().is_empty();
            if (has_pages || self.is_holder())
                && let Err(error) = self.update_pages(&mut scrubbed_page).await
            {
                tracing::warn!(error = format!("{error:#}"), "cannot update the pages of old records");
            }
            sleep(MIN_UPDATE_INTERVAL).await;
            let publication = self.view.wait_for_status(|latest| latest.next_version != status.next_version);
            _ = timeout(IDLE_UPDATE_DELAY, publication).await;
        }
    }

    /// Completes the last page, copies the absent ones, compares the one before `scrubbed_page` with the ledger, and deletes the expired ones.
    async fn update_pages(&self, scrubbed_page: &mut RecordPage) -> Result<()> {
        let (first_kept, available) = self.primary.call(ListRecordPages {}, TIMING.query_timeout).await?;
        let stored = self.pages.lock().clone();
        for &page in stored.range(..first_kept) {
            if self
                .store
                .get_disk()
                .remove_file(format_name(page))
                .await
                .err()
                .is_none_or(|error| is_file_absent(&error))
            {
                self.pages.lock().remove(&page);
            }
        }
        let next_scrubbed = available.range(..*scrubbed_page).next_back().or(available.last());
        *scrubbed_page = next_scrubbed.copied().unwrap_or_default();
        let last_stored = stored.intersection(&available).last();
        let pages = next_scrubbed.into_iter().chain(available.difference(&stored)).chain(last_stored);
        let mut pages = Vec::from_iter(pages.copied());
        pages.dedup();
        while let Some(page) = pages.pop()
            && self.is_holder()
        {
            self.copy_page(page).await?;
            sleep(COPY_DELAY).await;
        }
        Ok(())
    }

    /// Returns whether this worker is among the active ones with disk space that have the lowest IDs.
    fn is_holder(&self) -> bool {
        let directory = self.view.get_directory(Side::Own);
        let members = directory.list_active().into_iter().filter(|member| member.has_space);
        BTreeSet::from_iter(members.map(|member| member.id))
            .iter()
            .take(MAX_HOLDER_COUNT)
            .any(|id| *id == self.worker_id)
    }

    /// Adds the ledger's records of `page` to its file. A restored ledger can lack some that the file has.
    async fn copy_page(&self, page: RecordPage) -> Result<()> {
        let (records, versions) =
            (self.primary.call(GetRecordPage { page }, TIMING.query_timeout).await?, page.get_versions());
        let stored = match self.read_page(page).await {
            Err(_) if records.len() as u64 == versions.end.0 - versions.start.0 => Vec::new(),
            result => result?,
        };
        let merged =
            BTreeMap::from_iter(stored.iter().cloned().chain(records).map(|signed| (signed.record.version, signed)));
        let merged = Vec::from_iter(merged.range(versions).rev().map(|(_, signed)| signed.clone()));
        if merged != stored {
            self.store.write_file(format_name(page), borsh::to_vec(&merged)?.into()).await?;
        }
        self.pages.lock().extend((!merged.is_empty()).then_some(page));
        Ok(())
    }

    /// Returns no records if the file is absent or cannot be decoded.
    async fn read_page(&self, page: RecordPage) -> Result<Vec<Arc<SignedVersion>>> {
        match self.store.get_disk().read_uncached_file(format_name(page)).await {
            Err(error) if is_file_absent(&error) => Ok(Vec::new()),
            result => Ok(borsh::from_slice(&result?).unwrap_or_default()),
        }
    }
}

fn format_name(page: RecordPage) -> String {
    format!("{RECORD_PAGE_PREFIX}{}", page.0)
}

pub(super) fn parse_page_name(name: &str) -> Option<RecordPage> {
    name.strip_prefix(RECORD_PAGE_PREFIX)?.parse().ok().map(RecordPage)
}
