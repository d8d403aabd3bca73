//! The error that a phone is told.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::http::ErrorCode;
use duet_protocol::token::TokenError;

/// Why a request failed. `detail` goes to the phone, so it names no secret and no internal address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[error("{detail}")]
pub struct Failure {
    /// The cause, for programs.
    pub code: ErrorCode,
    /// The cause, for people.
    pub detail: String,
}

impl Failure {
    pub(crate) fn new(code: ErrorCode, detail: impl Into<String>) -> Self {
        Self { code, detail: detail.into() }
    }

    /// Logs `cause`, and returns a refusal that says only `detail`.
    pub(crate) fn from_outage(detail: &str, cause: impl Into<anyhow::Error>) -> Self {
        tracing::info!(cause = format!("{:#}", cause.into()), "{detail}");
        Self::new(ErrorCode::Unavailable, detail)
    }
}

impl From<duet_protocol::Error> for Failure {
    fn from(error: duet_protocol::Error) -> Self {
        use duet_protocol::Error;
        let code = match error {
            Error::WrongDeployment { .. } => ErrorCode::WrongDeployment,
            Error::WireVersion { .. } => ErrorCode::UnsupportedVersion,
            Error::ExpiredKey(_) => ErrorCode::KeyExpired,
            // One flipped bit causes these in a valid upload, which an earlier attempt may have put in a round.
            Error::Signature(_) | Error::WrongKind | Error::Encoding(_) => ErrorCode::Unauthenticated,
            _ => ErrorCode::Malformed,
        };
        Self::new(code, error.to_string())
    }
}

impl From<TokenError> for Failure {
    fn from(error: TokenError) -> Self {
        let code = if error == TokenError::Expired { ErrorCode::TokenExpired } else { ErrorCode::Unauthorized };
        Self::new(code, error.to_string())
    }
}
