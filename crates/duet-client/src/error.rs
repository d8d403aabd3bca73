//! The crate's error type, and what each error means for an upload.

use std::io;
use std::time::Duration;

use duet_protocol::http::{ErrorCode, Outcome, Problem, Window};
use duet_protocol::{Round, UploadId, Version};

use crate::Diagnosis;

/// A failed operation. No variant holds a row index, a rating, a key or a token.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum Error {
    #[error("cannot connect to {url}: {cause}")]
    Unreachable { url: String, cause: io::Error },
    #[error("no complete response from {url}: {cause}")]
    NoResponse { url: String, cause: io::Error },
    #[error("{url} answered {} ({}): {}", problem.status, problem.title, problem.detail)]
    Server { url: String, problem: Box<Problem>, retry_after: Option<Duration> },
    #[error("invalid response from {url}: {cause}")]
    InvalidResponse { url: String, cause: Box<dyn std::error::Error + Send + Sync> },
    #[error("no sealing keys are known, because service discovery failed: {0}")]
    Discovery(String),
    #[error("{url} refused a fetch, because a sealing key has expired")]
    ExpiredSealingKey { url: String },
    #[error("{diagnosis}: {cause}")]
    Diagnosed { diagnosis: Diagnosis, cause: String },
    #[error("the leader has enough sessions now, and defers this one by at least {} s", .0.start_seconds)]
    Deferred(Window),
    #[error(
        "the phone would have sent {sent_bytes} bytes in this round with max_sent_bytes={max_sent_bytes}: call again in a later round"
    )]
    SendLimit { sent_bytes: u64, max_sent_bytes: u64 },
    #[error("upload {0} can no longer enter a round, and for a day the operators could not tell whether it is in one")]
    UnknownOutcome(UploadId),
    #[error("{0} within timeout={1:?}")]
    Timeout(String, Duration),
    #[error("the phone has no device token: call set_tokens")]
    MissingToken,
    #[error("the phone has no cache of the index: call refresh_cache")]
    MissingCache,
    #[error("the operators have replaced index {0} during the refresh")]
    ReplacedIndex(Version),
    #[error("the input is from version {version}, and round {round} holds an upload of the same subject: fetch again")]
    OutdatedInput { version: Version, round: Round },
    #[error("the outbox already holds an upload: call flush_outbox")]
    OutboxFull,
    #[error("the listener has opted out: call opt_in")]
    OptedOut,
    #[error("invalid argument: {0}")]
    InvalidArgument(String),
    #[error("cannot read or write the phone's state: {0}")]
    Storage(io::Error),
    #[error(transparent)]
    Key(#[from] duet_dpf::Error),
    #[error(transparent)]
    Protocol(#[from] duet_protocol::Error),
}

impl Error {
    /// Returns what this error, as the result of one upload attempt, means for that attempt.
    pub fn get_outcome(&self) -> Outcome {
        match self {
            Self::Server { problem, .. } => problem.outcome,
            Self::Unreachable { .. }
            | Self::Discovery(_)
            | Self::ExpiredSealingKey { .. }
            | Self::Diagnosed { .. }
            | Self::Deferred(_)
            | Self::SendLimit { .. }
            | Self::MissingToken => Outcome::Refused,
            _ => Outcome::Unknown,
        }
    }

    /// Returns the error code if a worker reported this error.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Server { problem, .. } => Some(problem.code),
            _ => None,
        }
    }

    /// Returns the cause if no worker can serve this phone. The call then ended without further retries.
    pub fn get_diagnosis(&self) -> Option<Diagnosis> {
        match self {
            Self::Diagnosed { diagnosis, .. } => Some(*diagnosis),
            _ => (self.get_code() == Some(ErrorCode::UnsupportedVersion)).then_some(Diagnosis::OutdatedSdk),
        }
    }

    /// Returns the window in which the leader asked the phone to return, if it named one.
    pub fn get_retry_window(&self) -> Option<Window> {
        match self {
            Self::Deferred(window) => Some(*window),
            Self::Server { problem, .. } => problem.retry_window,
            _ => None,
        }
    }

    /// Returns the phase in which the phone should train again, if the open round has refused the class of its upload.
    pub fn get_library_phase(&self) -> Option<duet_model::LibraryPhase> {
        match self.get_code()? {
            ErrorCode::LibraryRefused => Some(duet_model::LibraryPhase::Closed),
            ErrorCode::LibraryRequired => Some(duet_model::LibraryPhase::Required),
            _ => None,
        }
    }

    /// Returns whether the call may succeed after [`Phone::set_token`](crate::Phone::set_token).
    pub fn requires_new_token(&self) -> bool {
        matches!(self, Self::MissingToken)
            || matches!(self.get_code(), Some(ErrorCode::Unauthorized | ErrorCode::TokenExpired))
    }

    /// Returns whether no later attempt of the same upload can be acked, so that it has left the outbox.
    pub fn ends_upload(&self) -> bool {
        self.get_outcome() == Outcome::Rejected
            || matches!(self, Self::UnknownOutcome(_))
            || self.get_library_phase().is_some()
            || matches!(self.get_code(), Some(ErrorCode::ListsDeleted | ErrorCode::KeyExpired))
    }

    /// Returns whether the same call may succeed later.
    pub fn is_transient(&self) -> bool {
        match self {
            _ if self.ends_upload() => false,
            Self::Server { problem, .. } => {
                problem.code == ErrorCode::Unrecognized || problem.code.get_retry_after_seconds().is_some()
            }
            Self::Diagnosed { diagnosis, .. } => *diagnosis == Diagnosis::CaptivePortal,
            Self::Unreachable { .. }
            | Self::Deferred(_)
            | Self::NoResponse { .. }
            | Self::InvalidResponse { .. }
            | Self::Discovery(_)
            | Self::ExpiredSealingKey { .. }
            | Self::SendLimit { .. }
            | Self::ReplacedIndex(_)
            | Self::OutdatedInput { .. }
            | Self::Key(duet_dpf::Error::DamagedKey)
            | Self::Timeout(..) => true,
            _ => false,
        }
    }
}
