//! The settings that an app can choose.

use std::time::Duration;

use duet_client::ConnectionOptions;

/// The settings of a phone. An omitted value has the SDK's default.
#[derive(Default, uniffi::Record)]
pub struct PhoneOptions {
    /// No request is retried later than this after its first attempt.
    #[uniffi(default = None)]
    pub retry_timeout_ms: Option<u32>,
    /// The upload starts at a random time between this and twice this after the fetch. It must exceed the slowest
    /// training and storage write, or the upload time shows the number of ratings.
    #[uniffi(default = None)]
    pub upload_delay_ms: Option<u32>,
    /// The limit for name resolution with the TCP handshake, and again for the TLS handshake.
    #[uniffi(default = None)]
    pub connect_timeout_ms: Option<u32>,
    /// On a fast link, a request is abandoned after a silence of this plus `connect_timeout_ms`.
    #[uniffi(default = None)]
    pub probe_delay_ms: Option<u32>,
    /// The longest time without progress of a request, for a worker that does answer pings.
    #[uniffi(default = None)]
    pub response_timeout_ms: Option<u32>,
    /// An HTTP proxy, as `http://[USER:PASSWORD@]HOST[:PORT]`.
    #[uniffi(default = None)]
    pub proxy_url: Option<String>,
    /// No retry starts once the sessions, or the recommendations, of a round have sent this many bytes, and no call starts
    /// above 1.5 times as many.
    #[uniffi(default = None)]
    pub max_sent_bytes: Option<u64>,
    /// Whether each session gets all of the listener's ratings, even if there are none. A phone that has lost its history
    /// otherwise takes an empty list for one that the app has yet to load, and records the first ratings that it gets as sent.
    #[uniffi(default = false)]
    pub has_complete_ratings: bool,
}

impl PhoneOptions {
    pub(crate) fn build_connection_options(&self) -> ConnectionOptions {
        let defaults = ConnectionOptions::default();
        ConnectionOptions {
            connect_timeout: self.connect_timeout_ms.map_or(defaults.connect_timeout, convert_duration),
            probe_delay: self.probe_delay_ms.map_or(defaults.probe_delay, convert_duration),
            response_timeout: self.response_timeout_ms.map_or(defaults.response_timeout, convert_duration),
            ..defaults
        }
    }

    pub(crate) fn build_phone_options(&self) -> duet_client::PhoneOptions {
        let mut options = duet_client::PhoneOptions::default();
        options.retry.timeout = self.retry_timeout_ms.map_or(options.retry.timeout, convert_duration);
        options.retry.max_sent_bytes = self.max_sent_bytes.unwrap_or(options.retry.max_sent_bytes);
        let upload_delay = self.upload_delay_ms.map(convert_duration);
        options.upload_delay = upload_delay.map_or(options.upload_delay, |delay| delay..=2 * delay);
        options
    }
}

fn convert_duration(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds.into())
}
