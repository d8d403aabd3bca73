//! Has one worker of each range evaluate a new segment, and combines their terms of each upload's checks.
//!
//! On the leader, a serving worker has one of those workers store the second copy, so roles add no transfer.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use duet_control::{Member, RangeId, WorkerId, WorkerInfo, WorkerRole};
use duet_dpf::{CheckState, KeyTerms, PartialCheck};
use duet_ledger::BlobId;
use duet_protocol::http::ErrorCode;
use duet_protocol::{Round, Version};
use duet_transport::Side;
use futures::future::try_join_all;
use rand::seq::SliceRandom;

use super::Ingest;
use crate::api::{EvaluateSegment, SecretShare};
use crate::worker::aggregation::SegmentKeys;
use crate::worker::compute::Priority;
use crate::worker::keyring::OpenedUpload;
use crate::worker::storage::check_hash;
use crate::{Failure, Segment};

/// The base version and this operator's share of each upload of a segment, or `None` for one that did not open.
pub(super) type Shares = Vec<Option<(Version, SecretShare)>>;

/// The start of both checks of one upload.
pub(super) struct StartedCheck {
    pub(super) state: CheckState,
    /// What `state` was combined from, and the worker that has computed each.
    pub(super) parts: Vec<(RangeId, WorkerId, PartialCheck)>,
}

/// The result of evaluating one segment in all ranges.
pub(super) struct StartedChecks {
    /// One element for each upload that has a share.
    pub(super) checks: Vec<StartedCheck>,
    /// The keys that this worker has evaluated itself and has yet to claim.
    pub(super) own_keys: Option<(RangeId, SegmentKeys)>,
}

/// The range whose worker stores the second copy, and the workers that can.
type Replica = (RangeId, Vec<WorkerInfo>);

impl Ingest {
    /// Leader: stores this operator's copies of `segment`, and starts the checks of its `uploads` while evaluating them into
    /// `round`.
    pub(super) async fn store_and_evaluate(
        self: &Arc<Self>,
        segment: &Segment,
        uploads: Vec<OpenedUpload>,
        round: Option<Round>,
    ) -> Result<Vec<StartedCheck>, Failure> {
        let (blob, replica) = (BlobId::Segment(segment.id), self.choose_replica());
        let get_share = |upload: OpenedUpload| Some((upload.request.get_header().version, upload.secret_share));
        let encodings = uploads.iter().map(|upload| upload.request.as_bytes().clone()).collect();
        let has_replica = replica.is_some();
        let evaluate = async {
            let started = self
                .start_checks(segment, uploads.into_iter().map(get_share).collect(), encodings, round, replica)
                .await?;
            started
                .own_keys
                .into_iter()
                .for_each(|(range, keys)| self.first_pass.claim_segment(range, segment.id, keys));
            Ok(started.checks)
        };
        let store = async {
            match has_replica {
                true => self.storage.store_locally(blob, segment.bytes.clone()).await,
                false => self.storage.store_copies(blob, segment.bytes.clone()).await,
            }
        };
        Ok(tokio::try_join!(evaluate, store)?.0)
    }

    /// Starts the checks of the uploads of `segment` that have `shares`, while evaluating them into `round`. This worker takes
    /// its own range, unless it only serves and has a `replica`. `encodings` has each of those uploads as this operator received it.
    pub(super) async fn start_checks(
        self: &Arc<Self>,
        segment: &Segment,
        shares: Shares,
        encodings: Vec<Bytes>,
        round: Option<Round>,
        replica: Option<Replica>,
    ) -> Result<StartedChecks, Failure> {
        let (own_range, upload_count) = (self.view.get_range(), shares.iter().flatten().count());
        let roots = extract_roots(&shares)?;
        let uploads = segment.split_uploads(&self.identity.deployment);
        let uploads = uploads.map_err(|error| Failure::from_outage("a worker cannot check uploads", error))?;
        let uploads = uploads.into_iter().zip(shares).filter_map(|(upload, share)| Some((upload, share?))).collect();
        let evaluate_range = async |range: RangeId| {
            let shares = roots.clone();
            let holders = replica.as_ref().filter(|(replica_range, _)| *replica_range == range);
            let workers = match holders {
                Some((_, holders)) => holders.clone(),
                None if range == own_range && replica.is_none() => Vec::new(),
                None => self.network.list_range_neighbors(range, WorkerRole::evaluates_uploads),
            };
            if workers.is_empty() && range == own_range {
                let (keys, parts) = self.check_range(segment, shares, range, round).await?;
                return Ok((range, self.identity.id, parts, Some(keys)));
            }
            let workers = if workers.is_empty() { self.network.list_range_neighbors(range, |_| true) } else { workers };
            let (id, bytes, stores_copy) = (segment.id, segment.bytes.clone(), holders.is_some());
            let request = EvaluateSegment { id, bytes, shares, range, round, stores_copy };
            let (worker, parts) = self.network.call_least_busy(Side::Own, workers, request, upload_count).await?;
            if stores_copy {
                self.storage.store_replicas(BlobId::Segment(id), segment.bytes.clone(), &[worker]).await?;
            }
            Ok::<_, Failure>((range, worker, parts, None))
        };
        let ranges = RangeId::list_nonempty(own_range.count, self.identity.deployment.get_geometry());
        let (mut parts_by_upload, mut own_keys) = (vec![Vec::new(); upload_count], None);
        let evaluations = try_join_all(Vec::from_iter(ranges.map(evaluate_range)));
        let (evaluations, key_terms) = tokio::try_join!(evaluations, self.compute_key_terms(uploads))?;
        for (range, worker, parts, keys) in evaluations {
            parts_by_upload.iter_mut().zip(parts).for_each(|(all_parts, part)| all_parts.push((range, worker, part)));
            own_keys = keys.map(|keys| (range, keys)).or(own_keys);
        }
        let mismatch = key_terms.iter().zip(&parts_by_upload).zip(encodings).find_map(|((terms, parts), upload)| {
            let part = parts.iter().find(|(_, _, part)| part.get_key_id() != terms.get_key_id())?;
            Some((upload, terms.get_key_id(), part))
        });
        if let Some((upload, own_key_id, (range, checker, part))) = mismatch {
            self.report_key_mismatch(upload, own_key_id, *range, (*checker, part.get_key_id())).await;
        }
        let checks = key_terms.iter().zip(parts_by_upload).map(|(terms, parts)| StartedCheck::combine(terms, parts));
        let checks = checks.collect::<Result<_, _>>();
        // The ranges may have had different challenges.
        Ok(StartedChecks { checks: checks.inspect_err(|_| self.challenges.clear())?, own_keys })
    }

    pub(super) async fn handle_evaluate_segment(
        self: Arc<Self>,
        EvaluateSegment { id, bytes, shares, range, round, stores_copy }: EvaluateSegment,
    ) -> Result<Result<Vec<PartialCheck>, Failure>> {
        if range != self.view.get_range() {
            return Ok(Err(Failure::new(ErrorCode::Unavailable, "a worker's range of rows has changed")));
        }
        let _permit = match self.admission.admit_relay(shares.len()) {
            Ok(permit) => permit,
            Err(failure) => return Ok(Err(failure)),
        };
        let blob = BlobId::Segment(id);
        let segment = Segment { id, bytes: self.compute.run(Priority::Check, move || check_hash(blob, bytes)).await? };
        let evaluate = async {
            let (keys, parts) = self.check_range(&segment, shares, range, round).await?;
            // An earlier claim would also come from the worker of a hedged call that is then cancelled.
            self.first_pass.claim_segment(range, id, keys);
            Ok(parts)
        };
        let store =
            async { if stores_copy { self.storage.store_locally(blob, segment.bytes.clone()).await } else { Ok(()) } };
        Ok(tokio::try_join!(evaluate, store).map(|(parts, ())| parts))
    }

    /// Returns the workers of a random range that can store a copy for this one, if this one only serves. It evaluates its
    /// range by itself rather than put both copies in one zone.
    fn choose_replica(&self) -> Option<Replica> {
        if self.view.get_role().evaluates_uploads() {
            return None;
        }
        let is_remote = |member: &Member| !member.info.shares_zone(&self.identity.info);
        let has_remote_holder =
            !self.network.list_neighbors(Side::Own, |member| member.has_space && is_remote(member)).is_empty();
        let can_store = |member: &Member| {
            member.role.evaluates_uploads() && member.has_space && (is_remote(member) || !has_remote_holder)
        };
        let geometry = self.identity.deployment.get_geometry();
        let mut ranges = Vec::from_iter(RangeId::list_nonempty(self.view.get_range().count, geometry));
        ranges.shuffle(&mut rand::rng());
        let list_holders = |range| {
            (range, self.network.list_neighbors(Side::Own, |member| member.range == range && can_store(member)))
        };
        ranges.into_iter().map(list_holders).find(|(_, holders)| !holders.is_empty())
    }
}

impl StartedCheck {
    pub(super) fn combine(
        key_terms: &KeyTerms,
        parts: Vec<(RangeId, WorkerId, PartialCheck)>,
    ) -> Result<Self, Failure> {
        let (origins, terms): (Vec<_>, Vec<_>) = parts.into_iter().map(|(range, id, part)| ((range, id), part)).unzip();
        let state = CheckState::combine(key_terms, &terms);
        let state = state.map_err(|error| Failure::from_outage("a worker cannot check uploads", error))?;
        Ok(Self { state, parts: origins.into_iter().zip(terms).map(|((range, id), part)| (range, id, part)).collect() })
    }
}

/// Returns what an evaluation needs of `shares`.
fn extract_roots(shares: &Shares) -> Result<Shares, Failure> {
    let extract_root = |(version, share): &(Version, SecretShare)| Ok((*version, share.extract_root()?));
    let shares = shares.iter().map(|share| share.as_ref().map(extract_root).transpose());
    shares
        .collect::<Result<_, duet_dpf::Error>>()
        .map_err(|error| Failure::from_outage("a worker cannot check uploads", error))
}
