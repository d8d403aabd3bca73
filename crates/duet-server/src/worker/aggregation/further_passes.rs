//! Evaluates this worker's parts of the further passes, from the stored segments.
//!
//! A part's digest is all that the primary sees of it. In a replicated pass it covers every total, and each read is verified
//! against it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use duet_control::aggregation::{AggregationEvent, FurtherPass, PartId, PassKind, StoredBatch, UploadSet};
use duet_control::{Event, Fault};
use duet_dpf::{Evaluator, Layout, Sign, UPDATE_BATCH_SIZE, Width};
use duet_protocol::{Digest, Round, hash_bytes};
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use tokio::sync::watch;
use tokio::time::Instant;

use super::first_pass::FirstPass;
use super::plans::Plans;
use super::segment_keys::{KeyLoader, LoadedKeys};
use super::sum::Sum;
use crate::monitor::WorkerMetrics;
use crate::worker::compute::{Compute, Priority};
use crate::worker::evaluators::Evaluators;
use crate::worker::events::EventQueue;
use crate::worker::keyring::Keyring;
use crate::worker::memory_faults::{MemoryFaults, MemoryRegion};
use crate::worker::view::wait_for_value;
use crate::worker::{Identity, Shared};

/// The groups of batches that are read and opened while one is evaluated. Each has up to [`UPDATE_BATCH_SIZE`] keys.
const LOADING_GROUP_COUNT: usize = 2;
/// The segments of one group that are read at once.
const LOAD_CONCURRENCY: usize = 4;

pub(super) struct FurtherPasses {
    identity: Arc<Identity>,
    evaluators: Arc<Evaluators>,
    compute: Arc<Compute>,
    keyring: Arc<Keyring>,
    events: Arc<EventQueue>,
    metrics: Arc<WorkerMetrics>,
    faults: Arc<MemoryFaults>,
    loader: Arc<KeyLoader>,
    first_pass: Arc<FirstPass>,
    plans: Arc<Plans>,
    /// The evaluated parts, by their digests.
    parts: watch::Sender<BTreeMap<Digest, Arc<Part>>>,
}

/// An accumulator of a further pass.
pub(super) struct Part {
    pub(super) id: PartId,
    pub(super) pass: Arc<FurtherPass>,
    pub(super) sum: Sum,
    /// In a replicated pass, the hash of each shard's totals.
    pub(super) shard_hashes: BTreeMap<u32, Digest>,
}

impl FurtherPasses {
    pub(super) fn new(
        shared: &Shared,
        evaluators: Arc<Evaluators>,
        loader: Arc<KeyLoader>,
        first_pass: Arc<FirstPass>,
        plans: Arc<Plans>,
    ) -> Self {
        Self {
            identity: shared.identity.clone(),
            evaluators,
            compute: shared.compute.clone(),
            keyring: shared.keyring.clone(),
            events: shared.events.clone(),
            metrics: shared.metrics.clone(),
            faults: shared.faults.clone(),
            loader,
            first_pass,
            plans,
            parts: watch::Sender::default(),
        }
    }

    /// Evaluates `batches` and reports the result, unless the pass is withdrawn first.
    pub(super) async fn run_part(self: Arc<Self>, id: PartId, batches: Arc<Vec<StoredBatch>>) {
        let mut passes = self.plans.passes.subscribe();
        let pass = passes.borrow().iter().find(|pass| pass.id == id.pass).cloned();
        let evaluate = async { self.evaluate_part(id, pass.context("the pass is unknown")?, &batches).await };
        let result = tokio::select! {
            biased;
            result = evaluate => result,
            _ = passes.wait_for(|passes| passes.iter().all(|pass| pass.id != id.pass)) => return,
        };
        let result = result.inspect_err(|error| tracing::warn!(error = format!("{error:#}"), "cannot evaluate a part"));
        self.events.push(Event::Aggregation(AggregationEvent::PartEnded(id, result.ok())), true);
    }

    /// Never resolves if the part is lost. The primary then replaces the plan, which ends the sums that read it.
    pub(super) async fn wait_for_part(&self, digest: Digest) -> Arc<Part> {
        wait_for_value(&self.parts, |parts| parts.get(&digest).cloned()).await
    }

    /// Drops a part whose memory has changed since it was evaluated.
    pub(super) fn discard_damaged_part(&self, id: PartId, digest: Digest) {
        if self.parts.send_if_modified(|parts| parts.remove(&digest).is_some()) {
            self.events.report_fault(self.identity.id, Fault::WrongResult);
            self.events.push(Event::Aggregation(AggregationEvent::PartEnded(id, None)), true);
        }
    }

    /// Takes the passes that the primary has announced, and drops the parts of all others.
    pub(super) fn set_passes(&self, passes: Arc<Vec<Arc<FurtherPass>>>) {
        self.parts.send_modify(|parts| parts.retain(|_, part| passes.iter().any(|pass| pass.id == part.id.pass)));
        self.plans.passes.send_replace(passes);
    }

    /// Drops the parts of the rounds that satisfy `predicate`.
    pub(super) fn discard_parts(&self, predicate: impl Fn(Round) -> bool) {
        self.parts.send_modify(|parts| parts.retain(|_, part| !predicate(part.pass.round)));
    }

    /// Drops the passes of the rounds that satisfy `predicate`, with their parts.
    pub(super) fn discard_rounds(&self, predicate: impl Fn(Round) -> bool) {
        self.discard_parts(&predicate);
        self.plans.passes.send_if_modified(|passes| {
            let is_discarded = passes.iter().any(|pass| predicate(pass.round));
            if is_discarded {
                *passes = Arc::default();
            }
            is_discarded
        });
    }

    async fn evaluate_part(
        self: &Arc<Self>,
        id: PartId,
        pass: Arc<FurtherPass>,
        batches: &[StoredBatch],
    ) -> Result<Digest> {
        let (layout_pass, multiset_key) = (pass.clone(), self.keyring.get_secrets()?.derive_multiset_key());
        let evaluator = self.evaluators.get_evaluator(pass.range)?;
        let layout_evaluator = evaluator.clone();
        let create_sum = move |passes: &Self| {
            let layout = passes.create_layout(&layout_evaluator, &layout_pass)?;
            Sum::new(Arc::new(layout), layout_evaluator.get_range().rows(), multiset_key)
        };
        let mut sum = self.compute.run_with(self, Priority::Publication, create_sum).await?;
        // A task keeps loading while this function waits for the kernel.
        let start_load = |group| tokio::spawn(load_group(self.loader.clone(), group));
        let mut groups = stream::iter(group_batches(batches)).map(start_load).buffer_unordered(LOADING_GROUP_COUNT);
        let (part_start_time, mut start_time, mut kernel_duration) = (Instant::now(), Instant::now(), Duration::ZERO);
        while let Some(group) = groups.try_next().await?.transpose()? {
            ensure!(
                group.iter().all(|(_, keys)| matches!(keys, LoadedKeys::Current(_)))
                    || pass.accepts_legacy_uploads()
                        && evaluator.get_range().row_count() == evaluator.catalog().row_count(),
                "a legacy upload is evaluated only in a replicated pass at 32 bits, in one range"
            );
            let upload_count = group.iter().map(|(uploads, _)| uploads.count_uploads() as u64).sum();
            let kernel_start_time = Instant::now();
            sum = self.add_batches(evaluator.clone(), sum, group).await?;
            kernel_duration += kernel_start_time.elapsed();
            let duration = std::mem::replace(&mut start_time, Instant::now()).elapsed();
            let uploads_per_second = (upload_count as f64 / duration.as_secs_f64().max(0.001)) as u64;
            self.events.push(Event::PartAdvanced { upload_count, uploads_per_second }, false);
        }
        tracing::info!(
            round = %pass.round,
            range = %pass.range,
            kind = ?pass.kind,
            row_count = pass.count_rows(),
            segment_count = batches.len(),
            upload_count = batches.iter().map(|batch| batch.uploads.count_uploads()).sum::<usize>(),
            elapsed_ms = part_start_time.elapsed().as_millis() as u64,
            kernel_ms = kernel_duration.as_millis() as u64,
            "evaluated a part of a further pass"
        );
        Ok(self.compute.run_with(self, Priority::Publication, move |passes| passes.finish_part(id, pass, sum)).await)
    }

    fn create_layout(&self, evaluator: &Evaluator, pass: &FurtherPass) -> Result<Layout> {
        let (geometry, range_rows) = (self.identity.deployment.get_geometry(), evaluator.get_range().rows());
        let mut widths: Vec<Option<Width>> = vec![None; range_rows.len()];
        for (&index, shard_widths) in &pass.shards {
            ensure!(pass.range.get_shards(geometry).contains(&index), "shard {index} is not in range {}", pass.range);
            let rows = geometry.get_shard_rows(index);
            widths[(rows.start - range_rows.start) as usize..][..rows.len()]
                .copy_from_slice(&shard_widths.unpack(rows.len()));
        }
        Ok(evaluator.create_layout(widths))
    }

    async fn add_batches(
        self: &Arc<Self>,
        evaluator: Arc<Evaluator>,
        mut sum: Sum,
        batches: Vec<(UploadSet, LoadedKeys)>,
    ) -> Result<Sum> {
        let add = move |passes: &Self| {
            let mut current = Vec::new();
            for (uploads, keys) in &batches {
                match keys {
                    LoadedKeys::Current(keys) => current.push((*uploads, keys)),
                    LoadedKeys::Legacy(keys) => {
                        sum.multiset_hash.update(&sum.multiset_key, Sign::Plus, *uploads);
                        keys.iter().for_each(|key| evaluator.accumulate_legacy(key, &mut sum.accumulator));
                    }
                }
            }
            let keys = sum.record_batches(Sign::Plus, current);
            let result = evaluator.accumulate(&keys, Sign::Plus, &mut sum.accumulator);
            result.inspect_err(|_| passes.events.push(Event::WrongCheck(passes.identity.id), false))?;
            passes.metrics.record_batch("further", keys.len());
            Ok(sum)
        };
        self.compute.run_with(self, Priority::Publication, add).await
    }

    /// Stores the part under its digest, and returns that.
    fn finish_part(&self, id: PartId, pass: Arc<FurtherPass>, mut sum: Sum) -> Digest {
        self.faults.corrupt_bytes(MemoryRegion::Accumulator, sum.accumulator.as_bytes_mut());
        if self.contradicts_earlier_sums(&pass, &sum) {
            self.events.report_fault(self.identity.id, Fault::WrongResult);
        }
        let parameters = self.identity.deployment.get_parameters();
        let hash_shard =
            |(&index, _)| (index, hash_bytes(&sum.accumulator.read_totals(parameters.get_shard_rows(index))));
        let shard_hashes =
            pass.shards.par_iter().filter(|_| pass.kind == PassKind::Replicated).map(hash_shard).collect();
        let digest = id.compute_digest(&shard_hashes);
        self.parts.send_modify(|parts| _ = parts.insert(digest, Arc::new(Part { id, pass, sum, shard_hashes })));
        digest
    }

    /// Two evaluations of the same uploads on one worker differ only if that worker has erred.
    fn contradicts_earlier_sums(&self, pass: &FurtherPass, sum: &Sum) -> bool {
        let parameters = self.identity.deployment.get_parameters();
        let contradicts_sum = |earlier: &Sum| {
            pass.shards.keys().any(|&index| sum.contradicts_sum(earlier, parameters.get_shard_rows(index)))
        };
        let parts: Vec<_> = self.parts.borrow().values().cloned().collect();
        let first_sum = self.first_pass.find_sum(pass.round);
        first_sum.is_some_and(|first| first.try_read().is_some_and(|first| first.as_ref().is_some_and(contradicts_sum)))
            || parts.iter().any(|part| contradicts_sum(&part.sum))
    }
}

/// Divides `batches` into groups that each fit in one batch of the kernel.
fn group_batches(batches: &[StoredBatch]) -> Vec<Vec<StoredBatch>> {
    let (mut groups, mut key_count) = (Vec::<Vec<_>>::new(), 0);
    for batch in batches {
        key_count += batch.uploads.count_uploads();
        match groups.last_mut() {
            Some(group) if key_count <= UPDATE_BATCH_SIZE => group.push(*batch),
            _ => {
                groups.push(vec![*batch]);
                key_count = batch.uploads.count_uploads();
            }
        }
    }
    groups
}

async fn load_group(loader: Arc<KeyLoader>, group: Vec<StoredBatch>) -> Result<Vec<(UploadSet, LoadedKeys)>> {
    let load_batch = |StoredBatch { uploads, holder }| {
        let loader = loader.clone();
        async move { Ok((uploads, loader.load_keys(uploads, holder).await?)) }
    };
    stream::iter(group).map(load_batch).buffer_unordered(LOAD_CONCURRENCY).try_collect().await
}
