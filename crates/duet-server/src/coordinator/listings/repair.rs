//! Completes a table that has a gap: from another coordinator, or else from the other operator.
//!
//! Only a primary asks the other operator, and its followers then copy its table. An operator that supplies listings could
//! invent some, so it is asked only for the rounds that are missing here. The primary continues without listings only once
//! every coordinator of both operators has answered that it lacks them.

use std::convert::Infallible;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use duet_consensus::spawn_blocking;
use duet_control::TIMING;
use duet_ledger::Chain;
use duet_protocol::{Round, Version};
use duet_transport::{Router, RpcError, Side};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::Listings;
use super::table::ALL_ROUNDS;
use crate::api::{GetListingCoverage, ListingCoverage, ListingPage, ReadListingPage, ReadPeerListingPage};
use crate::coordinator::Coordinator;
use crate::coordinator::term::PrimaryState;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The wait after a failed copy.
const RETRY_DELAY: Duration = Duration::from_millis(500);
const FAILURES_PER_WARNING: usize = 20;
/// A page has 0.9 MB.
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a primary waits for a coordinator that does not answer, before it asks the other operator.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for one that loads its table, whose disk may hang.
const LOAD_TIMEOUT: Duration = Duration::from_secs(300);

/// What has been done about the current gap.
#[derive(Default)]
struct RepairState {
    /// When this coordinator, as the primary, found that no other covers the gap.
    search_time: Option<Instant>,
    /// The coordinators whose tables have been merged since then.
    merged_addresses: Vec<String>,
    /// Selects another source after each failure.
    failure_count: usize,
}

impl Coordinator {
    pub(in crate::coordinator) fn create_listing_router(self: &Arc<Self>) -> Router {
        let [for_coverage, for_pages] = [(); 2].map(|()| self.listings.clone());
        Router::new()
            .route(move |GetListingCoverage {}| {
                ready(Ok(for_coverage.lock_table().ok().map(|(table, _)| table.get_coverage())))
            })
            .route(move |ReadListingPage { rounds, start_bucket }| {
                ready(for_pages.lock_table().map(|(table, _)| table.read_page(&rounds, start_bucket)))
            })
            .merge(self.route(PrimaryState::handle_read_peer_listing_page))
    }

    pub(in crate::coordinator) async fn run_listing_repair(&self) -> Infallible {
        let mut state = RepairState::default();
        loop {
            let gap = self.listings.lock_table().ok().and_then(|(table, gap)| Some((table.get_coverage(), gap?)));
            match gap {
                Some((coverage, gap)) => {
                    if let Err(error) = self.fill_gap(coverage, gap, &mut state).await {
                        if state.failure_count.is_multiple_of(FAILURES_PER_WARNING) {
                            tracing::warn!(error = format!("{error:#}"), "cannot complete the listings");
                        }
                        state.failure_count += 1;
                        sleep(RETRY_DELAY).await;
                    }
                }
                None => {
                    state = RepairState::default();
                    self.listings.needs_peer.store(false, Ordering::Relaxed);
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Extends the table's `coverage` into `gap`, unless it must wait for another coordinator.
    async fn fill_gap(&self, coverage: ListingCoverage, gap: Range<Round>, state: &mut RepairState) -> Result<()> {
        let indices = 0..self.deployment.get_profile(self.party).coordinators.len();
        let addresses = Vec::from_iter(indices.filter_map(|index| self.replica.find_peer_address(index)));
        let get_coverage =
            |address| self.client.call(Side::Own, address, GetListingCoverage {}, TIMING.check_in_timeout);
        let replies = join_all(addresses.iter().map(String::as_str).map(get_coverage)).await;
        let sources =
            replies.iter().zip(&addresses).filter_map(|(reply, address)| Some(((*reply.as_ref().ok()?)?, address)));
        let better_sources = Vec::from_iter(sources.clone().filter(|(source_coverage, _)| *source_coverage > coverage));
        if let Some(&(source_coverage @ ListingCoverage::Before(end), address)) =
            better_sources.get(state.failure_count % better_sources.len().max(1))
        {
            self.copy_own_listings(address, gap.start, source_coverage).await?;
            tracing::info!(source = address, "copied the listings");
            return self.listings.commit_coverage(end).await;
        }

        if self.term.borrow().is_none() {
            state.search_time = None;
            return Ok(());
        }
        let search_duration = state.search_time.get_or_insert_with(Instant::now).elapsed();
        let is_awaited = |reply: &Result<Option<ListingCoverage>, RpcError>| match reply {
            Ok(coverage) => coverage.is_none() && search_duration < LOAD_TIMEOUT,
            Err(_) => search_duration < UNREACHABLE_TIMEOUT,
        };
        if replies.iter().any(is_awaited) {
            return Ok(());
        }
        // A damaged table, or one of release 0.5.0, has listings beyond its coverage.
        for (source_coverage, address) in sources {
            if !state.merged_addresses.contains(address) {
                self.copy_own_listings(address, gap.start, source_coverage).await?;
                state.merged_addresses.push(address.clone());
            }
        }
        let (listings, expected_count) =
            (self.listings.clone(), self.read_chain(|chain| self.listings.count_expected_uploads(chain, &gap)));
        if !gap.is_empty() && spawn_blocking(move || listings.lacks_uploads(expected_count)).await?? {
            let silent_address = addresses.iter().find(|address| !state.merged_addresses.contains(address));
            self.copy_peer_listings(&gap, silent_address).await?;
        }
        *state = RepairState::default();
        self.listings.commit_coverage(gap.end).await
    }

    /// Merges the listings from `first_round` on of the coordinator at `address`, whose table must keep its `coverage`.
    async fn copy_own_listings(&self, address: &str, first_round: Round, coverage: ListingCoverage) -> Result<()> {
        let rounds = first_round..ALL_ROUNDS.end;
        let read_page = |start_bucket| {
            let request = ReadListingPage { rounds: rounds.clone(), start_bucket };
            async move {
                let page = self.client.call(Side::Own, address, request, PAGE_TIMEOUT).await?;
                ensure!(page.coverage >= coverage, "the coordinator at {address} has lost listings during their copy");
                Ok(page)
            }
        };
        self.listings.merge_pages(&rounds, read_page).await.map(drop)
    }

    /// Merges the other operator's listings in `gap`. They must cover it while a coordinator at `silent_address` may do so.
    async fn copy_peer_listings(&self, gap: &Range<Round>, silent_address: Option<&String>) -> Result<()> {
        self.listings.needs_peer.store(silent_address.is_none(), Ordering::Relaxed);
        let read_page = |start_bucket| {
            let request = ReadPeerListingPage { rounds: gap.clone(), start_bucket };
            async move {
                let result = self.peer.call_with_retry(request, PAGE_TIMEOUT).await;
                let is_covered = result.as_ref().is_ok_and(|page| page.coverage >= ListingCoverage::Before(gap.end));
                if let Some(address) = silent_address.filter(|_| !is_covered) {
                    bail!(
                        "only the coordinator at {address} may have them: start it, with an empty directory if its disk is lost"
                    );
                }
                result.context("the other operator cannot supply them")
            }
        };
        let (start_round, end_round) = (gap.start.0, gap.end.0);
        if self.listings.merge_pages(gap, read_page).await? >= ListingCoverage::Before(gap.end) {
            tracing::warn!(start_round, end_round, "copied lost listings from the other operator");
        } else {
            tracing::warn!(start_round, end_round, "neither operator has all listings; continuing with those of both");
        }
        Ok(())
    }
}

impl PrimaryState {
    async fn handle_read_peer_listing_page(self: Arc<Self>, request: ReadPeerListingPage) -> Result<ListingPage> {
        let listings = &self.coordinator.listings;
        let (table, gap) = listings.lock_table()?;
        let has_rounds = gap.is_none() || table.get_coverage() >= ListingCoverage::Before(request.rounds.end);
        ensure!(has_rounds || listings.needs_peer.load(Ordering::Relaxed), "it is waiting for its own coordinators");
        Ok(table.read_page(&request.rounds, request.start_bucket))
    }
}

impl Listings {
    /// Returns a lower bound on the uploads that a complete table counts, if `gap` precedes the upgrade from release 0.5.0.
    /// That release's tables state no coverage, so such a gap is real only if the table counts fewer.
    pub(super) fn count_expected_uploads(&self, chain: &Chain, gap: &Range<Round>) -> Option<u64> {
        let legacy_rounds = self.observer.lock().get_legacy_rounds();
        let versions = legacy_rounds.start.get_output_version().0..chain.get_next_version().0;
        let records = versions.filter_map(|version| chain.get_version(Version(version)));
        let published_counts = records.map(|signed| u64::from(signed.record.list.upload_count));
        let unpublished_counts = chain.get_batches().values().flatten().map(|batch| batch.uploads.len() as u64);
        (gap.end <= legacy_rounds.end).then(|| published_counts.chain(unpublished_counts).sum())
    }

    /// Returns whether the gap is real, given the result of [`Self::count_expected_uploads`]. It blocks.
    pub(super) fn lacks_uploads(&self, expected_count: Option<u64>) -> Result<bool> {
        let (table, _) = self.lock_table()?;
        Ok(expected_count.is_none_or(|expected_count| table.count_uploads() < expected_count))
    }

    /// Merges and syncs every page of a table's listings in `rounds`. Returns the lowest coverage that a page states.
    async fn merge_pages<F: Future<Output = Result<ListingPage>>>(
        self: &Arc<Self>,
        rounds: &Range<Round>,
        read_page: impl Fn(u16) -> F,
    ) -> Result<ListingCoverage> {
        let (mut start_bucket, mut min_coverage) = (Some(0), ListingCoverage::Before(ALL_ROUNDS.end));
        while let Some(bucket) = start_bucket {
            let ListingPage { records, next_bucket, coverage } = read_page(bucket).await?;
            ensure!(next_bucket.is_none_or(|next| next > bucket), "the page at bucket {bucket} ends before its start");
            let (listings, rounds) = (self.clone(), rounds.clone());
            if !records.is_empty() {
                // Once the table is complete, its source may be erased. One sync of all pages would delay those of the Raft log.
                spawn_blocking(move || {
                    listings.lock_table()?.0.merge_records(&records, &rounds)?;
                    listings.sync_file()
                })
                .await??;
            }
            (start_bucket, min_coverage) = (next_bucket, min_coverage.min(coverage));
        }
        Ok(min_coverage)
    }

    /// Records durably that the table has every listing before `end` that still exists.
    async fn commit_coverage(self: &Arc<Self>, end: Round) -> Result<()> {
        let listings = self.clone();
        spawn_blocking(move || {
            listings.lock_table()?.0.extend_coverage(end);
            listings.sync_file()
        })
        .await?
    }
}
