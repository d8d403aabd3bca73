//! The durable outbox. An upload is sealed once, stored before it is first sent, and resent until it has a verdict.

use std::sync::atomic::{AtomicBool, Ordering};

use duet_dpf::{Catalog, KeyShares, SessionTree};
use duet_model::{PendingUpdate, UploadClass};
use duet_protocol::{Deployment, Geometry, OutcomeQuery, Request, Round, UploadId, Version};
use tokio::time::Instant;

use super::budget::SendBudget;
use super::delivery::Delivery;
use super::opt_out::check_consent;
use super::state::{Outbox, State};
use super::{FetchedTree, Phone, create_secret_rng, wait_for_deadline};
use crate::connection::read_unix_time;
use crate::{Error, ErrorCode, Row, VerifiedAck};

/// An upload that is in the outbox. It names rated rows, so it has no `Debug` output.
#[derive(Clone)]
pub struct PreparedUpload {
    /// The ID under which the upload will be listed.
    pub upload_id: UploadId,
    /// The row indices and the lanes that the upload adds to them.
    pub rows: Vec<(u32, Row)>,
    /// The rows that were omitted because they had no slot in the key, about once in 2^39 uploads.
    pub dropped_rows: Vec<u32>,
}

/// An update before it is sealed.
pub(super) struct Draft {
    shares: KeyShares,
    /// `None` if the app has generated the key.
    rows: Option<Vec<(u32, Row)>>,
    dropped_rows: Vec<u32>,
    pending: PendingUpdate,
}

/// How an update's key is generated.
#[expect(clippy::large_enum_variant, reason = "it is passed once, and never stored")]
pub(super) enum KeySource {
    /// It extends the tree of the session's fetch, or a new one.
    Tree(Option<SessionTree>),
    /// Every update on its base version fits in a compact key.
    Compact,
}

impl Draft {
    pub(super) fn new(
        catalog: &Catalog,
        source: KeySource,
        mut rows: Vec<(u32, Row)>,
        pending: PendingUpdate,
    ) -> Result<Self, Error> {
        let rng = &mut create_secret_rng();
        let (shares, dropped_rows) = match source {
            KeySource::Tree(Some(tree)) => tree.generate_update(&rows, rng)?,
            KeySource::Tree(None) => duet_dpf::generate_update(catalog, &rows, rng)?,
            KeySource::Compact => duet_dpf::generate_compact_update(catalog, &rows, rng)?,
        };
        rows.retain(|(row, _)| !dropped_rows.contains(row));
        Ok(Self { shares, rows: Some(rows), dropped_rows, pending })
    }

    /// Returns an update whose rows the phone does not know.
    pub(super) fn from_shares(shares: KeyShares) -> Self {
        Self { shares, rows: None, dropped_rows: Vec::new(), pending: PendingUpdate::default() }
    }

    /// Fails unless the shares, and their `sealed_public_share`, still add exactly the rows. After a memory error the
    /// operators' checksums would fail in those rows only, and thus show them.
    fn verify_shares(&self, catalog: &Catalog, sealed_public_share: &[u8]) -> Result<(), duet_dpf::Error> {
        if sealed_public_share != self.shares.public_share {
            return Err(duet_dpf::Error::DamagedKey);
        }
        self.rows.as_ref().map_or(Ok(()), |rows| duet_dpf::verify_update(catalog, &self.shares, rows))
    }
}

impl Phone {
    /// Returns the upload in the outbox. It fails for an upload of an earlier wire version, which cannot be sent.
    pub async fn get_outbox(&self) -> Result<Option<Request>, Error> {
        let connection = self.connection.clone();
        let decode = move |outbox: Outbox| {
            Ok(Request::decode_own_upload(&connection.get_current_deployment(), outbox.request.0)?)
        };
        self.store.read(|state| state.outbox.map(decode).transpose()).await
    }

    /// Sends the outbox until it is acked, and returns the ack, or `None` if the outbox is empty.
    ///
    /// After an error the upload stays in the outbox, unless [`Error::ends_upload`] is true. An upload that an SDK of an
    /// earlier wire version left there is not sent. It is acked if it is in a round, and has expired otherwise.
    pub async fn flush_outbox(&mut self) -> Result<Option<VerifiedAck>, Error> {
        let result = match self.resume_sent_count().await {
            Ok(()) => self.deliver_outbox().await,
            Err(_) if self.store.read(|state| Ok(state.outbox.is_none())).await? => Ok(None),
            Err(error) => Err(error),
        };
        self.store_sent_count().await?;
        result
    }

    pub(super) async fn deliver_outbox(&mut self) -> Result<Option<VerifiedAck>, Error> {
        // The time to load the state grows with the number of ratings, so it must not follow the wait.
        let connection = self.connection.clone();
        let prepare = move |outbox| prepare_delivery(&connection.get_current_deployment(), outbox);
        let Some((query, request)) = &self.store.read(|state| state.outbox.map(prepare).transpose()).await? else {
            return Ok(None);
        };
        wait_for_deadline(self.resume_at).await;
        self.get_token()?;
        self.assign_empty_count().await?;
        let (connection, token) = (&self.connection, self.get_token()?);
        let delivery = &Delivery::new(connection, request.as_ref(), self.tree_holder.clone());
        // No worker can decode an upload for a smaller catalog, but an earlier attempt may have listed it.
        let is_outgrown = &AtomicBool::new(false);
        let send = |worker| async move {
            let Some(request) = request else { return connection.query_outcome(&worker, token, query).await };
            if !is_outgrown.load(Ordering::Relaxed) {
                match delivery.send_upload(&worker, token, request).await {
                    Err(error) if error.get_code() == Some(ErrorCode::CatalogGrown) => connection.expire_service(),
                    result => return result,
                }
                is_outgrown.store(true, Ordering::Relaxed);
            }
            connection.query_outcome_of(&worker, token, (request, query)).await
        };
        let error = match self.retry_attempt(self.tree_holder.clone(), send).await {
            Ok(ack) => return self.record_ack(&ack).await.map(|()| Some(ack)),
            Err(error) => error,
        };
        let is_overdue =
            error.get_code() == Some(ErrorCode::Unavailable) && self.record_unavailable_outcome(query).await?;
        let error = if is_overdue { Error::UnknownOutcome(query.upload_id) } else { error };
        if error.ends_upload() {
            self.abandon_upload(query, &error).await?;
        }
        Err(error)
    }

    /// Records `ack` and empties the outbox in one atomic step, for a caller that sent the outbox itself.
    ///
    /// It has no effect unless the outbox holds the acked upload.
    pub async fn record_ack(&mut self, ack: &VerifiedAck) -> Result<(), Error> {
        self.tree_holder = None;
        let (upload_id, round) = (ack.get_upload_id(), ack.get_round());
        let next_worker_url = self.connection.draw_worker_url();
        let change = self.store.update_sent_count(move |state| {
            state.next_worker_url = next_worker_url;
            let Some(outbox) = state.outbox.take_if(|outbox| outbox.upload_id == upload_id) else { return false };
            state.sent_count = None;
            state.unknown_end_round = Round(0);
            state.participation.record_ack(&outbox.pending, round.0);
            true
        });
        if change.await? {
            // The next session waits for the end of the ack's round.
            self.budget = SendBudget::new(None);
            self.connection.reset_sent_bytes();
        }
        Ok(())
    }

    /// `geometry` is that of `base_version`. If it is unknown, the upload has the latest one.
    pub(super) async fn fill_outbox(
        &mut self,
        (base_version, geometry): (Version, Option<Geometry>),
        tree: FetchedTree,
        create_draft: impl FnOnce(&mut State, &Catalog, Option<SessionTree>) -> Result<Draft, Error> + Send + 'static,
    ) -> Result<PreparedUpload, Error> {
        let sealing_keys = self.get_sealing_keys().await?;
        self.draw_resume_time();
        // This time decides whether a request precedes the upload, so it must not include the work that depends on the ratings.
        let start_time = read_unix_time();
        let geometry = geometry.unwrap_or(self.connection.get_current_deployment().get_geometry());
        let (deployment, device_key) = (self.connection.derive_deployment(geometry)?, self.device_key.clone());
        let (tree, tree_holder) = tree.take_tree().unzip();
        let accepts_classes = self.connection.get_library_phase().is_some();
        let fixed_class = self.declares_no_library.then_some(UploadClass::Ordinary);
        let change = self.store.update(move |state| {
            check_consent(state)?;
            if state.outbox.is_some() {
                return Err(Error::OutboxFull);
            }
            let draft = create_draft(state, deployment.get_catalog(), tree)?;
            let (deployment, rng) = (&*deployment, &mut create_secret_rng());
            // Only its declaration protects a library, so no answer of the leader makes the phone omit that.
            let class =
                fixed_class.or(Some(draft.pending.get_class())).filter(|class| accepts_classes || class.is_library());
            let header = (class.unwrap_or(UploadClass::Undeclared), base_version);
            let request =
                Request::seal_declared_upload(deployment, &sealing_keys, &device_key, header, &draft.shares, rng)?;
            draft.verify_shares(deployment.get_catalog(), request.get_public_share())?;
            let Draft { rows, dropped_rows, mut pending, .. } = draft;
            let upload_id = request.get_upload_id();
            // A rejection is not signed, so an operator could apply the upload, deny it and collect the same rows again.
            let undo = state.participation.record_update(&pending);
            undo.iter().for_each(|undo| undo.retain_changed_rows(&mut pending));
            let request = duet_protocol::Payload(request.as_bytes().clone());
            state.outbox = Some(Outbox { upload_id, request, pending, undo, stale_unix_seconds: None });
            Ok(PreparedUpload { upload_id, rows: rows.unwrap_or_default(), dropped_rows })
        });
        let upload = change.await?;
        self.tree_holder = tree_holder;
        self.prepared_version = Some((base_version, start_time));
        Ok(upload)
    }

    pub(super) fn draw_resume_time(&mut self) {
        self.resume_at = Instant::now() + rand::random_range(self.options.upload_delay.clone());
    }
}

/// Returns the query for the upload in `outbox`, and the upload itself if a worker can authenticate it and it may
/// still enter a round.
fn prepare_delivery(deployment: &Deployment, outbox: Outbox) -> Result<(OutcomeQuery, Option<Request>), Error> {
    let query = outbox.get_query()?;
    let request = Request::decode_own_upload(deployment, outbox.request.0).ok();
    Ok((query, request.filter(|request| outbox.stale_unix_seconds.is_none() && request.verify_signature().is_ok())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_that_differ_from_their_sealed_copy_or_from_the_rows_are_a_transient_error() {
        let catalog = duet_dpf::Catalog::new(5000, [1; 32]).unwrap();
        let mut draft =
            Draft::new(&catalog, KeySource::Tree(None), vec![(7, [1; _])], PendingUpdate::default()).unwrap();
        let intact_share = draft.shares.public_share.clone();
        draft.verify_shares(&catalog, &intact_share).unwrap();
        let damaged_share = Vec::from_iter(intact_share.iter().map(|byte| byte ^ 4));
        assert!(Error::from(draft.verify_shares(&catalog, &damaged_share).unwrap_err()).is_transient());
        draft.rows = Some(vec![(7, [5; _])]);
        assert!(Error::from(draft.verify_shares(&catalog, &intact_share).unwrap_err()).is_transient());
    }
}
