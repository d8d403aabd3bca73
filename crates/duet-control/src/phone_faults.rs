//! The faults that only the leader's workers can see, because they lie between the phones and those workers.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::messages::{EndpointState, WorkerLoad};
use crate::outcomes::OutcomeReport;

/// Why no phone gets an ack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum PhoneFault {
    /// No phone can open a connection.
    #[error("the certificate of the leader's workers has expired; run `duet rotate credentials` there")]
    ExpiredCertificates,
    /// No phone can make its first contact.
    #[error("new phones cannot connect, because none of the leader's workers in endpoints is running")]
    LostEndpoints,
    /// The helper refuses every device that the leader accepts.
    #[error("the helper has refused the tokens of all recent sessions; check its issuer and its token_issuers")]
    RefusedTokens,
    /// Uploads fail for any other cause.
    #[error("all recent uploads have failed or stalled; see the logs of the leader's workers")]
    FailedUploads,
}

impl PhoneFault {
    /// Returns the fault that the `loads` of the leader's workers show, if any.
    pub fn find<'a>(loads: impl Iterator<Item = &'a WorkerLoad> + Clone) -> Option<Self> {
        if loads.clone().map(|load| load.is_certificate_expired).min() == Some(true) {
            Some(Self::ExpiredCertificates)
        } else if loads.clone().map(|load| load.endpoint_state).max() == Some(EndpointState::OtherWorker) {
            Some(Self::LostEndpoints)
        } else if OutcomeReport::are_requests_failing(loads.clone().map(|load| load.token_report)) {
            Some(Self::RefusedTokens)
        } else {
            OutcomeReport::are_requests_failing(loads.map(|load| load.upload_report)).then_some(Self::FailedUploads)
        }
    }
}
