//! Remembers the handshakes that failed because a certificate was used outside its validity period, or because the
//! two ends run releases with different RPC versions.
//!
//! To the layers above, such a node looks like one that is down. The remedy is another, so the cause is kept.

use std::{collections::BTreeMap, io, time::Duration};

use parking_lot::Mutex;
use rustls::{AlertDescription, CertificateError};
use tokio::time::Instant;

use crate::method::ALPN_RPC;

/// A problem is listed for this long, and logged at most twice in it. Nodes try to connect far more often.
const PROBLEM_LIFETIME: Duration = Duration::from_secs(10);

/// The latest problem of each kind. Anyone can cause one with a self-signed certificate, so no more are kept.
#[derive(Debug, Default)]
pub(crate) struct HandshakeProblems(Mutex<BTreeMap<Kind, (Instant, String)>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// The other end refused this node's certificate. Its alert does not say at which end of the period.
    OwnRefused,
    Expired,
    NotYetValid,
    OtherRelease,
}

impl HandshakeProblems {
    /// Records `error` if it is about a validity period, or is a server's refusal of the RPC version. `remote` is the
    /// address of the connection's other end.
    pub(crate) fn record_error(&self, remote: &str, error: &io::Error) {
        if let Some(kind) = classify_error(error) {
            self.record_problem(kind, remote);
        }
    }

    /// Records a caller that offers only other RPC versions. One that offers none, such as a browser, is no node.
    pub(crate) fn record_protocols<'a>(&self, remote: &str, protocols: impl Iterator<Item = &'a [u8]>) {
        let versions = Vec::from_iter(protocols.filter(|protocol| protocol.starts_with(b"duet/")));
        if !versions.is_empty() && !versions.contains(&ALPN_RPC) {
            self.record_problem(Kind::OtherRelease, remote);
        }
    }

    fn record_problem(&self, kind: Kind, remote: &str) {
        let problem = match kind {
            Kind::OwnRefused => {
                format!("this node's certificate has expired or is not valid yet, according to {remote}")
            }
            Kind::Expired => format!("the certificate of {remote} has expired"),
            Kind::NotYetValid => format!("the certificate of {remote} is not valid yet"),
            Kind::OtherRelease => format!(
                "{remote} runs a release with another RPC version than Duet {}, which has {}",
                env!("CARGO_PKG_VERSION"),
                ALPN_RPC.escape_ascii()
            ),
        };
        let remedy = match kind {
            Kind::OtherRelease => "run the same release on all nodes of both operators",
            _ => "run `duet rotate credentials`, or correct the clock",
        };
        let mut problems = self.0.lock();
        let is_recent = |(time, _): &(Instant, String)| time.elapsed() < PROBLEM_LIFETIME / 2;
        if !problems.get(&kind).is_some_and(is_recent) {
            tracing::warn!("{problem}; {remedy}");
            problems.insert(kind, (Instant::now(), problem));
        }
    }

    pub(crate) fn list_recent(&self) -> Vec<String> {
        let problems = self.0.lock();
        problems.values().filter(|(time, _)| time.elapsed() < PROBLEM_LIFETIME).map(|(_, text)| text.clone()).collect()
    }
}

fn classify_error(error: &io::Error) -> Option<Kind> {
    match error.get_ref()?.downcast_ref()? {
        rustls::Error::AlertReceived(AlertDescription::CertificateExpired) => Some(Kind::OwnRefused),
        rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { .. }) => Some(Kind::Expired),
        rustls::Error::InvalidCertificate(CertificateError::NotValidYetContext { .. }) => Some(Kind::NotYetValid),
        rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol) => Some(Kind::OtherRelease),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::UnixTime;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_recent_errors_about_the_validity_period_are_listed() {
        let (problems, time) = (HandshakeProblems::default(), UnixTime::since_unix_epoch(Duration::ZERO));
        for error in [CertificateError::UnknownIssuer, CertificateError::NotValidYetContext { time, not_before: time }]
        {
            problems.record_error("a:1", &io::Error::other(rustls::Error::from(error)));
        }
        assert_eq!(problems.list_recent(), ["the certificate of a:1 is not valid yet"]);
        tokio::time::advance(PROBLEM_LIFETIME).await;
        assert!(problems.list_recent().is_empty());
    }
}
