//! The error that a phone is told.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::Party;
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
    /// Which of this worker's limits has refused the request. A call does not carry it, so no worker repeats another's refusal.
    #[borsh(skip)]
    pub(crate) limit: Option<LocalLimit>,
}

/// A limit that refuses a request as [`ErrorCode::Overloaded`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LocalLimit {
    /// A queue is full for now.
    Queue,
    /// The device has exceeded a limit of its own.
    Device,
}

impl Failure {
    /// Returns a failure with `code` and `detail`.
    pub fn new(code: ErrorCode, detail: impl Into<String>) -> Self {
        Self { code, detail: detail.into(), limit: None }
    }

    /// Returns a refusal by `limit`.
    pub(crate) fn from_limit(limit: LocalLimit, detail: impl Into<String>) -> Self {
        Self { limit: Some(limit), ..Self::new(ErrorCode::Overloaded, detail) }
    }

    /// Logs `cause`, and returns a refusal that says only `detail`.
    pub(crate) fn from_outage(detail: &str, cause: impl Into<anyhow::Error>) -> Self {
        tracing::info!(cause = format!("{:#}", cause.into()), "{detail}");
        Self::new(ErrorCode::Unavailable, detail)
    }

    /// Returns the refusal of a token by `party`.
    pub(crate) fn from_token_error(party: Party, error: TokenError) -> Self {
        let Self { code, detail, .. } = error.into();
        Self::new(code, get_detail_prefix(party).to_owned() + &detail)
    }

    /// Returns whether this is a result of [`Self::from_token_error`] for `party`.
    pub(crate) fn is_token_refusal_by(&self, party: Party) -> bool {
        matches!(self.code, ErrorCode::Unauthorized | ErrorCode::TokenExpired)
            && self.detail.starts_with(get_detail_prefix(party))
    }
}

impl From<duet_protocol::Error> for Failure {
    fn from(error: duet_protocol::Error) -> Self {
        use duet_protocol::Error;
        let code = match error {
            Error::WrongDeployment { .. } => ErrorCode::WrongDeployment,
            Error::WrongGeometry { expected, actual } if actual < expected => ErrorCode::CatalogGrown,
            Error::WrongGeometry { .. } => ErrorCode::UnknownVersion,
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

fn get_detail_prefix(party: Party) -> &'static str {
    match party {
        Party::Leader => "at the leader, ",
        Party::Helper => "at the helper, ",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_refusal_of_another_worker_names_no_local_limit() {
        let failure = Failure::from_limit(LocalLimit::Queue, "full");
        let received: Failure = borsh::from_slice(&borsh::to_vec(&failure).unwrap()).unwrap();
        assert_eq!(received, Failure::new(ErrorCode::Overloaded, "full"));
        assert_ne!(received, failure);
    }
}
