//! The failures that repeating a request does not cure.

use std::fmt;

use duet_protocol::http::ErrorCode;
use rustls::CertificateError;

use crate::Error;

/// Why no worker can serve this phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Diagnosis {
    /// Another server answers in the workers' place, as on a network that requires a login.
    CaptivePortal,
    /// The workers' certificates or sealing keys are not valid at the phone's time.
    WrongClock,
    /// The workers belong to another deployment or certificate authority than the deployment file names.
    OutdatedDeployment,
    /// The workers do not accept this SDK's wire version.
    OutdatedSdk,
}

impl Diagnosis {
    /// Returns what `error`, the failure of service discovery at one worker, points to.
    pub(crate) fn from_discovery_error(error: &Error) -> Option<Self> {
        match error {
            Error::Unreachable { cause, .. } => Some(Self::from_tls_error(cause.get_ref()?.downcast_ref()?)),
            Error::InvalidResponse { cause, .. } => match cause.downcast_ref()? {
                duet_protocol::Error::WrongDeployment { .. } => Some(Self::OutdatedDeployment),
                duet_protocol::Error::ExpiredKey(_) | duet_protocol::Error::DistantKeyExpiry(_) => {
                    Some(Self::WrongClock)
                }
                _ => None,
            },
            _ => matches!(error.get_code()?, ErrorCode::NotFound | ErrorCode::UnsupportedVersion)
                .then_some(Self::OutdatedSdk),
        }
    }

    fn from_tls_error(error: &rustls::Error) -> Self {
        use CertificateError::*;
        match error {
            rustls::Error::InvalidCertificate(
                Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. },
            ) => Self::WrongClock,
            rustls::Error::InvalidCertificate(UnknownIssuer | BadSignature) => Self::OutdatedDeployment,
            _ => Self::CaptivePortal,
        }
    }
}

impl fmt::Display for Diagnosis {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::CaptivePortal => "a captive portal or another server answers in place of the workers",
            Self::WrongClock => "this device's clock is wrong, or the workers' certificates or keys have expired",
            Self::OutdatedDeployment => "the deployment file is out of date",
            Self::OutdatedSdk => "the workers do not accept this SDK's wire version, so one of them needs an upgrade",
        })
    }
}
