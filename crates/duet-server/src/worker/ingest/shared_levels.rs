//! Relays a segment without the levels that the helper has kept from its uploads' fetches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use duet_control::{WorkerId, WorkerInfo};
use duet_protocol::http::ErrorCode;
use duet_protocol::{Payload, Request};
use duet_transport::Side;
use futures::future::join_all;

use super::Ingest;
use crate::api::{HelperMessage, LeaseId, LeaseLocation, RelaySegment, TakeLevels};
use crate::worker::batching::Job;
use crate::worker::compute::Priority;
use crate::{Failure, Segment};

/// A holder answers from its memory. A resend of the segment takes less than waiting longer for one that does not.
const TAKE_TIMEOUT: Duration = Duration::from_millis(500);

impl Ingest {
    /// Leader: sends the whole segment of `relay`, which has the uploads of `jobs`, if the helper lacks any omitted levels.
    pub(super) async fn relay_segment(
        &self,
        helpers: Vec<WorkerInfo>,
        relay: RelaySegment,
        jobs: &[Job],
    ) -> Result<(WorkerId, Vec<Result<HelperMessage, Failure>>), Failure> {
        let short_relay = self.omit_levels(relay.clone(), jobs);
        if !short_relay.continuations.is_empty() {
            let (helper, messages) =
                self.network.call_least_busy(Side::Peer, helpers.clone(), short_relay, jobs.len()).await?;
            if !matches!(messages.first(), Some(Err(Failure { code: ErrorCode::UnknownTree, .. }))) {
                return Ok((helper, messages));
            }
            self.admission.lease_records.record_miss();
        }
        self.network.call_least_busy(Side::Peer, helpers, relay, jobs.len()).await
    }

    fn omit_levels(&self, mut relay: RelaySegment, jobs: &[Job]) -> RelaySegment {
        let catalog = self.identity.deployment.get_catalog();
        let levels = Request::locate_shared_levels(catalog);
        let offsets = Segment::locate_uploads(jobs.iter().map(|job| &job.request));
        for (job, offset) in jobs.iter().zip(offsets).rev() {
            let location = self.admission.lease_records.take_location(catalog, &job.request);
            if let Some(location) = location.filter(|location| self.network.is_healthy(Side::Peer, location.holder)) {
                relay.continuations.push((location, Payload(relay.segment.0.split_off(offset + levels.end))));
                relay.segment.0.truncate(offset + levels.start);
            }
        }
        relay.continuations.reverse();
        relay
    }

    /// Helper: returns the segment that starts with `start`, or `None` if the levels of a continuation are unavailable.
    pub(super) async fn join_segment(
        &self,
        start: Payload,
        continuations: Vec<(LeaseLocation, Payload)>,
    ) -> Option<Result<Segment>> {
        let mut ids_by_holder = BTreeMap::<WorkerId, Vec<LeaseId>>::new();
        continuations.iter().for_each(|(lease, _)| ids_by_holder.entry(lease.holder).or_default().push(lease.id));
        let take_levels = async |(holder, ids): (WorkerId, Vec<LeaseId>)| {
            let levels = match holder == self.identity.id {
                true => self.admission.lease_store.take_levels(&ids),
                false => self.network.call_worker(Side::Own, holder, TakeLevels { ids }, TAKE_TIMEOUT).await.ok()?,
            };
            Some((holder, levels?.into_iter()))
        };
        let levels = join_all(Vec::from_iter(ids_by_holder.into_iter().map(take_levels))).await;
        let mut levels: BTreeMap<_, _> = levels.into_iter().collect::<Option<_>>()?;
        let mut parts = vec![start.0];
        for (lease, bytes) in continuations {
            parts.extend([levels.get_mut(&lease.holder)?.next()?.0, bytes.0]);
        }
        let join_parts = move || match &parts[..] {
            [whole] => Segment::from_bytes(Payload(whole.clone())),
            _ => Segment::from_bytes(parts.concat().into()),
        };
        Some(self.compute.run(Priority::Check, join_parts).await)
    }

    pub(super) async fn handle_take_levels(self: Arc<Self>, request: TakeLevels) -> Result<Option<Vec<Payload>>> {
        Ok(self.admission.lease_store.take_levels(&request.ids))
    }
}
