//! Training sessions and recommendations.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use duet_model::{FetchedSelection, Gram, LibraryPhase, RowSelection, SessionInput, select_rows, train};
use duet_protocol::{MutableParameters, Version};
use rand::rngs::ChaCha12Rng;

use super::opt_out::check_consent;
use super::outbox::{Draft, KeySource};
use super::validation::{check_row_indices, validate_ratings};
use super::{FetchedTree, Phone, PreparedUpload, create_secret_rng, wait_for_deadline};
use crate::retry::Backoff;
use crate::{Error, FetchedRows, PacingLimits, Rating, Row, VerifiedAck};

// The rows of one session fit in one key.
const _: () = assert!(duet_model::MAX_RATING_COUNT <= duet_dpf::MAX_ROWS);

/// Returns the listener's current ratings.
pub type RatingSource = Arc<dyn Fn() -> Arc<[Rating]> + Send + Sync>;

/// The times that one session trains again because the open round has refused the class of its upload.
const MAX_CLASS_REFUSAL_COUNT: u32 = 2;

/// The ratings of one session and their rows. It has no `Debug` output.
#[derive(Clone)]
pub struct TrainingInput {
    /// The version that the rows come from.
    pub version: Version,
    /// The parameters in force at that version, if the operators have changed them.
    pub changed_parameters: Option<MutableParameters>,
    /// The co-signed minimum number of devices in a round. The ranking rule discloses more if it is higher.
    pub min_round_size: u32,
    /// Whether the open round takes libraries, as the leader last advised.
    pub library_phase: LibraryPhase,
    /// The Gram matrix that the version's record commits to, if it has one.
    pub gram: Option<Arc<Gram>>,
    /// The selected ratings, without those whose row had no slot in the fetch key.
    pub ratings: Vec<Rating>,
    /// The rows of all of the listener's ratings, selected or not.
    pub rated_row_indices: Vec<u32>,
    /// `rows[i]` is the row of `ratings[i]`.
    pub rows: Vec<Row>,
    /// The unrated rows that the phone may contribute noise to, each index with its row.
    pub cover_rows: Vec<(u32, Row)>,
    /// The number of selected rows that had no slot in the fetch key.
    pub dropped_row_count: usize,
    /// The tree of the fetch. A caller that adds rows from elsewhere must replace it with the default value.
    pub tree: FetchedTree,
}

/// The result of [`Phone::run_session`].
#[derive(Clone, Debug)]
pub struct SessionReport {
    /// The ack of the upload.
    pub ack: VerifiedAck,
    /// Whether the session only delivered the upload of an interrupted session, and did not train.
    pub is_resumed: bool,
    /// The number of rows that were omitted because they had no slot in a key, about once in 2^36 sessions.
    pub dropped_row_count: usize,
    /// The number of ratings, in the life of this state, that it never sends because an upload that it lacks may hold them.
    /// It rises after a reinstall or a restored backup, and whenever another device has used the same subject.
    pub withheld_rating_count: u32,
    /// The time after which the app should run the next session.
    pub next_session_delay: Duration,
}

impl Phone {
    /// Fetches the rated rows, trains, uploads, and returns when both operators have acked the update.
    ///
    /// If the outbox holds the upload of an interrupted session, it delivers that upload instead, or trains again if that
    /// upload has expired. It fails with [`Error::Deferred`] while the leader has enough sessions.
    pub async fn run_session(&mut self, ratings: &[Rating]) -> Result<SessionReport, Error> {
        // This delay remains if the future is dropped.
        self.next_session_delay = PacingLimits::draw_failure_delay();
        let result = self.deliver_update(ratings).await;
        self.store_sent_count().await?;
        self.schedule_next_session(result.as_ref().err()).await?;
        let (ack, trained_drop_count) = result?;
        let withheld_rating_count = self.store.read(|state| Ok(state.withheld_rating_count)).await?;
        Ok(SessionReport {
            ack,
            is_resumed: trained_drop_count.is_none(),
            dropped_row_count: trained_drop_count.unwrap_or_default(),
            withheld_rating_count,
            next_session_delay: self.next_session_delay,
        })
    }

    /// Makes later sessions call `source` just before they train, and omit each rating whose row it no longer returns. A
    /// session can wait for minutes before that.
    pub fn set_rating_source(&mut self, source: Option<RatingSource>) {
        self.rating_source = source;
    }

    /// Returns the time from the end of the last session, also of one that failed or was dropped, to the
    /// next session.
    pub fn get_next_session_delay(&self) -> Duration {
        self.next_session_delay
    }

    /// Draws the time to the next session, after one that has ended with `error` or with an ack.
    pub(super) async fn schedule_next_session(&mut self, error: Option<&Error>) -> Result<(), Error> {
        let retry_window = error.and_then(Error::get_retry_window);
        let (limits, window) = match error {
            None => (PacingLimits::AFTER_ACK, self.connection.get_next_session_window()),
            Some(_) => (PacingLimits::AFTER_FAILURE, retry_window.unwrap_or_default()),
        };
        self.next_session_delay = limits.draw_delay(window, &mut create_secret_rng());
        if retry_window.is_none() {
            return Ok(());
        }
        // New phones would otherwise all return to the few workers in the deployment file.
        let next_worker_url = self.connection.draw_worker_url();
        let change = self.store.update(|state| {
            state.next_worker_url = next_worker_url;
            Ok(())
        });
        change.await
    }

    /// Returns the ack and, if the phone trained, the number of dropped rows.
    async fn deliver_update(&mut self, ratings: &[Rating]) -> Result<(VerifiedAck, Option<usize>), Error> {
        self.store.read(|state| check_consent(&state)).await?;
        self.resume_sent_count().await?;
        let (mut trained_drop_count, mut has_refetched) = (None, false);
        let (mut library_phase, mut refusal_count) = (None, 0);
        loop {
            match self.deliver_outbox().await {
                Ok(Some(ack)) => return Ok((ack, trained_drop_count)),
                // The advice was out of date, and the refusal says which class the open round takes.
                Err(error) if error.get_library_phase().is_some() && refusal_count < MAX_CLASS_REFUSAL_COUNT => {
                    (library_phase, trained_drop_count) = (error.get_library_phase(), None);
                    refusal_count += 1;
                }
                Err(error) if trained_drop_count.is_some() || !error.ends_upload() => return Err(error),
                Ok(None) | Err(_) => {}
            }
            self.undo_expired_uploads().await?;
            let mut rng = create_secret_rng();
            let selection = self.select_rows(ratings, &mut rng).await?;
            wait_for_deadline(self.resume_at).await;
            self.check_deferral().await?;
            self.wait_for_publication().await?;
            let mut input = self.fetch_selected_rows(selection, ratings, &mut rng).await?;
            input.library_phase = library_phase.unwrap_or(input.library_phase);
            self.assign_count(Some(input.version)).await?;
            let dropped_row_count = input.dropped_row_count;
            match self.prepare_upload(input, rng).await {
                Ok(upload) => trained_drop_count = Some(dropped_row_count + upload.dropped_rows.len()),
                Err(Error::OutdatedInput { .. }) if !std::mem::replace(&mut has_refetched, true) => {}
                Err(error) => return Err(error),
            }
        }
    }

    pub(super) async fn check_deferral(&self) -> Result<(), Error> {
        self.get_token()?;
        let mut backoff = Backoff::new(self.options.retry);
        loop {
            if let Some(window) = self.connection.request_deferral().await {
                return Err(Error::Deferred(window));
            }
            match self.connection.get_sealing_keys().await {
                Ok(_) => return Ok(()),
                Err(error) => backoff.wait_after(error).await?,
            }
        }
    }

    /// Waits until the subject's last known upload is published. It gives up after the retry policy's timeout, but not before
    /// it has asked once.
    ///
    /// Later fetches return a version that includes that upload.
    pub async fn wait_for_publication(&mut self) -> Result<(), Error> {
        let read = self.store.read(|state| Ok((Version(state.participation.get_min_version()), state.min_version)));
        let (version, seen_version) = read.await?;
        if version <= seen_version {
            return Ok(());
        }
        let limit = self.options.retry.timeout;
        let is_published = tokio::select! {
            is_published = Box::pin(self.connection.wait_for_version_within(version, limit)) => is_published,
            error = self.connection.wait_for_diagnosis() => return Err(error),
        };
        if !is_published {
            let event = format!("version {version}, which holds the phone's last upload, was not published");
            return Err(Error::Timeout(event, limit));
        }
        self.raise_min_version(version).await
    }

    /// The first step of a session: selects ratings and cover rows, calls [`Phone::wait_for_publication`], and
    /// fetches the rows.
    pub async fn fetch_training_input(
        &mut self,
        ratings: &[Rating],
        rng: &mut ChaCha12Rng,
    ) -> Result<TrainingInput, Error> {
        self.connection.reset_sent_bytes();
        self.undo_expired_uploads().await?;
        let selection = self.select_rows(ratings, rng).await?;
        wait_for_deadline(self.resume_at).await;
        self.wait_for_publication().await?;
        self.fetch_selected_rows(selection, ratings, rng).await
    }

    /// Returns the ratings and the cover rows of a session. It precedes every request of the session, so that no interval
    /// between two of them includes it. It also returns the number of rows from which the cover was drawn.
    async fn select_rows(&self, ratings: &[Rating], rng: &mut ChaCha12Rng) -> Result<(RowSelection, u32), Error> {
        validate_ratings(self.connection.get_deployment(), ratings)?;
        let participation = self.store.read(|state| Ok(state.participation)).await?;
        let deployment = self.connection.get_current_deployment();
        let parameters = deployment.get_parameters();
        let mut selection = select_rows(&parameters.learning, &participation, ratings, parameters.catalog_rows, rng);
        selection.add_quality_row(parameters.options.quality_row, rng);
        Ok((selection, parameters.catalog_rows))
    }

    /// The second step of a session: trains, and puts the upload into the outbox for [`Phone::flush_outbox`].
    ///
    /// `rng` draws only the training noise, which hides the update only if the seed is secret. Keys always come from
    /// a generator that the operating system seeds. After [`Error::OutdatedInput`], start again with the first step.
    pub async fn prepare_upload(
        &mut self,
        input: TrainingInput,
        mut rng: ChaCha12Rng,
    ) -> Result<PreparedUpload, Error> {
        let (connection, rating_source) = (self.connection.clone(), self.rating_source.clone());
        let TrainingInput {
            version,
            changed_parameters,
            min_round_size,
            library_phase,
            gram,
            ratings,
            rows,
            cover_rows,
            tree,
            rated_row_indices,
            ..
        } = input;
        // The caller may have changed the input, and a repeated row would exceed the bound on an update's norm.
        validate_ratings(self.connection.get_deployment(), &ratings)?;
        let check = self.check_history(version).await?;
        if let Some(round) = check.get_round().filter(|round| round.get_output_version() > version) {
            // The next request must not show the time of this write.
            self.draw_resume_time();
            let change = self.store.update(move |state| {
                check.apply_to_state(state, &rated_row_indices);
                Ok(())
            });
            return change.await.and(Err(Error::OutdatedInput { version, round }));
        }
        let geometry = connection.derive_geometry(changed_parameters);
        let upload = self.fill_outbox((version, Some(geometry)), tree, move |state, catalog, tree| {
            check.apply_to_state(state, &rated_row_indices);
            let participation = &state.participation;
            let current_rows =
                rating_source.map(|source| HashSet::<_>::from_iter(source().iter().map(|rating| rating.row)));
            let is_current =
                |(rating, _): &(Rating, Row)| current_rows.as_ref().is_none_or(|rows| rows.contains(&rating.row));
            let (ratings, rows): (Vec<_>, Vec<_>) = ratings.into_iter().zip(rows).filter(is_current).unzip();
            let min_version = participation.get_min_version();
            if version.0 < min_version {
                let message = format!("the input is from version {version}, expected at least {min_version}");
                return Err(Error::InvalidArgument(message));
            }
            let parameters = connection.get_deployment().get_parameters().apply_changes(changed_parameters);
            let input = SessionInput {
                version: version.0,
                library_phase,
                min_round_size,
                gram: gram.as_deref(),
                quality_row: parameters.options.quality_row,
                ratings: &ratings,
                rated_rows: &rows,
                cover_rows: &cover_rows,
                skips_padding: false,
            };
            let settings = parameters.learning;
            let update = train(&settings, participation, input, &mut rng);
            let is_compact = update.pending.get_class().get_max_row_count(&settings) <= duet_dpf::MAX_COMPACT_ROWS;
            let source = if is_compact { KeySource::Compact } else { KeySource::Tree(tree) };
            Draft::new(catalog, source, update.rows, update.pending)
        });
        upload.await
    }

    async fn fetch_selected_rows(
        &mut self,
        (mut selection, mut row_count): (RowSelection, u32),
        all_ratings: &[Rating],
        rng: &mut ChaCha12Rng,
    ) -> Result<TrainingInput, Error> {
        self.get_token()?;
        self.get_sealing_keys().await?;
        // New rows need cover too, whether service discovery shows the growth or the leader hides it until the fetch.
        let (fetched, tree) = loop {
            if self.connection.get_current_deployment().get_geometry().row_count != row_count {
                self.draw_resume_time();
                (selection, row_count) = self.select_rows(all_ratings, rng).await?;
                wait_for_deadline(self.resume_at).await;
            }
            let (fetched, tree) = self.fetch_rows_and_tree(&selection.list_row_indices()).await?;
            if self.connection.derive_geometry(fetched.changed_parameters).row_count == row_count {
                break (fetched, tree);
            }
        };
        let FetchedRows { version, changed_parameters, gram, rows, .. } = fetched;
        check_row_indices(row_count, all_ratings.iter().map(|rating| rating.row))?;
        let dropped_row_count = rows.iter().filter(|row| row.is_none()).count();
        let FetchedSelection { ratings, rated_rows: rows, cover_rows } = selection.attach_rows(rows);
        let min_round_size =
            self.connection.get_deployment().get_parameters().apply_changes(changed_parameters).min_round_size;
        Ok(TrainingInput {
            version,
            changed_parameters,
            min_round_size,
            library_phase: self.connection.get_library_phase().unwrap_or_default(),
            gram,
            ratings,
            rated_row_indices: all_ratings.iter().map(|rating| rating.row).collect(),
            rows,
            cover_rows,
            dropped_row_count,
            tree,
        })
    }
}
