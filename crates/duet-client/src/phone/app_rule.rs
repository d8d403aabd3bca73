//! A session whose update the app computes between two calls.

use tokio::time::Instant;

use super::{FetchedTree, Phone, wait_for_deadline};
use crate::{Error, FetchedRows, PacingLimits, Row, VerifiedAck};

/// The result of [`Phone::start_session`]. It has no `Debug` output.
pub struct OpenSession {
    /// The rows that the app trains on.
    pub fetched: FetchedRows,
    tree: FetchedTree,
    /// The SDK sends nothing before this time, which hides how long the app has trained.
    resume_at: Instant,
}

impl Phone {
    /// Waits until this phone's last upload is published, and fetches `row_indices` for [`Phone::finish_session`].
    ///
    /// It fails with [`Error::Deferred`] while the leader has enough sessions. Both steps set [`Phone::get_next_session_delay`].
    pub async fn start_session(&mut self, row_indices: &[u32]) -> Result<OpenSession, Error> {
        self.next_session_delay = PacingLimits::draw_failure_delay();
        self.connection.reset_sent_bytes();
        let fetch = async {
            self.check_deferral().await?;
            self.wait_for_publication().await?;
            self.fetch_rows_and_tree(row_indices).await
        };
        let (fetched, tree) = match fetch.await {
            Ok(result) => result,
            Err(error) => return self.schedule_next_session(Some(&error)).await.and(Err(error)),
        };
        self.draw_resume_time();
        Ok(OpenSession { fetched, tree, resume_at: self.resume_at })
    }

    /// Uploads an update that adds `rows`, which `session` must have fetched, and returns its ack. It fails where
    /// [`Phone::prepare_rows`] does. After a transient error, [`Phone::flush_outbox`] delivers the upload.
    pub async fn finish_session(&mut self, session: OpenSession, rows: Vec<(u32, Row)>) -> Result<VerifiedAck, Error> {
        let OpenSession { fetched, tree, resume_at } = session;
        wait_for_deadline(resume_at).await;
        let geometry = self.connection.derive_geometry(fetched.changed_parameters);
        self.prepare_supplied_rows((fetched.version, Some(geometry)), tree, rows).await?;
        let result = self.flush_outbox().await;
        self.schedule_next_session(result.as_ref().err()).await?;
        Ok(result?.expect("the outbox has just been filled"))
    }
}
