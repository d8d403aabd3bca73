//! The HTTPS interface of a worker.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::LibraryPhase;
use serde::{Deserialize, Serialize};

use crate::{Digest, Round, SealingKeys, SignedVersion};

/// `GET`, optionally with a [`ServiceQuery`]: a [`ServiceInfo`] in JSON.
pub const SERVICE_PATH: &str = "/v2/service";
/// `POST` a fetch [`Request`](crate::Request) with a bearer token: an encoded [`FetchResponse`](crate::FetchResponse).
pub const FETCH_PATH: &str = "/v2/fetch";
/// `POST` a page fetch [`Request`](crate::Request) with a bearer token: an encoded [`MaskedAnswer`](crate::MaskedAnswer).
pub const PAGES_PATH: &str = "/v2/pages";
/// `GET`: the newest [`SignedIndex`](crate::SignedIndex) in JSON. With `/HASH` appended: the public part that has this hash.
pub const INDEX_PATH: &str = "/v2/index";
/// `GET` with `/VERSION` appended returns the [removals](crate::SignedRemoval) after the index of that version.
pub const REMOVALS_PATH: &str = "/v2/removals";
/// `POST` an upload [`Request`](crate::Request) with a bearer token: an encoded [`Ack`](crate::Ack).
pub const UPLOAD_PATH: &str = "/v2/upload";
/// `POST` an encoded [`OutcomeQuery`](crate::OutcomeQuery) with a bearer token: an encoded [`Ack`](crate::Ack).
pub const OUTCOME_PATH: &str = "/v2/outcome";
/// `POST` an encoded [`OutcomeQuery`](crate::OutcomeQuery) with a bearer token: the helper's encoded signed expiry.
pub const EXPIRY_PATH: &str = "/v2/expiry";
/// The query string of [`EXPIRY_PATH`] that asks for an [`Expiry`](crate::Expiry), and not for a
/// [`SubjectExpiry`](crate::SubjectExpiry).
pub const FINAL_EXPIRY_QUERY: &str = "final=true";
/// `POST` an encoded [`ListingQuery`](crate::ListingQuery) with a bearer token: an optional [`SignedListing`](crate::SignedListing).
pub const LAST_LISTING_PATH: &str = "/v2/last-listing";
/// Like [`LAST_LISTING_PATH`], which phones of 0.5.0 use, with a [`NamedListingQuery`](crate::NamedListingQuery) and a
/// [`NamedListing`](crate::NamedListing).
pub const NAMED_LISTING_PATH: &str = "/v2/named-listing";
/// `GET` with `/N` or `/latest` appended: a [`SignedVersion`](crate::SignedVersion) in JSON.
pub const VERSIONS_PATH: &str = "/v2/versions";
/// `GET` with `/N` appended: the list of round N, as [`encode_list`](crate::encode_list) writes it.
pub const LISTS_PATH: &str = "/v2/lists";
/// `GET` with `/N` appended: the [`OperatorUpdate`](crate::OperatorUpdate)s of round N, as a JSON array. With `/N/HASH`: the
/// encoded [`UpdatePart`](crate::UpdatePart) that has this hash.
pub const OPERATOR_UPDATES_PATH: &str = "/v2/operator-updates";
/// A request header of an upload that was refused with [`ErrorCode::DeviceBusy`]: the problem's `open_round`. While
/// that round is open, the worker refuses the upload again without reading it.
pub const BUSY_ROUND_HEADER: &str = "duet-busy-round";
/// A request header of an upload whose body omits bytes that the worker has from an earlier request: its
/// [`TreeId`](crate::TreeId).
pub const TREE_HEADER: &str = "duet-tree";
/// A request header: the [`Problem::refusal_ticket`] of the request's last refusal, which gives it priority at any worker.
pub const REFUSAL_TICKET_HEADER: &str = "duet-refusal-ticket";
/// The name for which every worker's certificate is valid, whatever its address.
pub const WORKER_SERVER_NAME: &str = "worker.duet.internal";
/// The start of the common name of every operator's certificate authority.
pub const AUTHORITY_NAME_PREFIX: &str = "Duet ";
/// When a device returns after [`ErrorCode::DeviceLimit`]. The end of an epoch depends on the traffic, so it is not known.
pub const DEVICE_LIMIT_WINDOW: Window = Window { start_seconds: 3600, width_seconds: 3600 };

/// The query string of [`SERVICE_PATH`].
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default)]
pub struct ServiceQuery {
    /// The most endpoints to list.
    pub count: Option<usize>,
    /// Whether to list [`ServiceInfo::out_of_service_urls`].
    pub out_of_service: bool,
    /// Whether the client starts no training session, so that the worker neither counts nor defers one.
    pub skip_pacing: bool,
}

/// What a phone needs before it sends a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServiceInfo {
    /// The deployment that this worker belongs to.
    pub deployment_id: Digest,
    /// The keys to seal to.
    pub sealing_keys: SealingKeys,
    /// A random sample of the workers that take requests.
    pub endpoints: Vec<Endpoint>,
    /// Some of the workers that are cordoned or draining, or have just timed out. A client stops waiting for them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub out_of_service_urls: Vec<String>,
    /// The time after which a client asks again.
    pub max_age_seconds: u32,
    /// Once the catalog has grown, a recent version, whose record proves the geometry that requests must have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grown_version: Option<SignedVersion>,
    /// Whether the open round takes libraries. Without it, the operators accept no upload that declares its class.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub library_phase: Option<LibraryPhase>,
    /// Whether the open round takes an app's own updates, because an agreed change to that rule waits for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_app_rule: bool,
    /// When to run training sessions.
    #[serde(flatten)]
    pub pacing: Pacing,
}

/// The leader's advice on the time of training sessions. It is the same whichever phone asks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pacing {
    /// When to return after a session that is acked now.
    pub next_session: Window,
    /// If present, a phone starts no session now and returns in this window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deferral: Option<Window>,
}

/// An interval in which a phone draws a uniformly random time. It is relative, so it does not depend on any clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// The time from the response to the start of the interval.
    #[serde(rename = "start")]
    pub start_seconds: u32,
    /// The length of the interval.
    #[serde(rename = "width")]
    pub width_seconds: u32,
}

impl Window {
    /// Returns `start_seconds`.
    pub fn get_start(self) -> Duration {
        Duration::from_secs(self.start_seconds.into())
    }

    /// Returns `width_seconds`.
    pub fn get_width(self) -> Duration {
        Duration::from_secs(self.width_seconds.into())
    }
}

/// One worker that takes requests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Endpoint {
    /// The base URL.
    pub url: String,
    /// Clients choose an endpoint with a probability proportional to this.
    pub weight: u32,
}

/// What an upload attempt without an ack means for the phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// This attempt will never be committed. Send the same bytes again later.
    Refused,
    /// These bytes are never applied.
    Rejected,
    /// The attempt may have been committed. Send the same bytes again. An outcome of a later version reads as this.
    #[serde(other)]
    Unknown,
}

/// Why a request failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The body has the wrong length, or is a signed request whose shares are invalid.
    Malformed,
    /// The body is longer than a request.
    TooLarge,
    /// The update key failed the sparsity check.
    InvalidProof,
    /// The upload is in no round, and its base version is too old for it to enter one or lacks another upload of its subject.
    Expired,
    /// The device token is missing or invalid. The same bytes can succeed with another token.
    Unauthorized,
    /// The device token has expired. Retry with a new one.
    TokenExpired,
    /// The body did not arrive in time.
    SlowRequest,
    /// The device already has another upload in the open round.
    DeviceBusy,
    /// The named version is not published, or not yet loaded.
    UnknownVersion,
    /// A queue is full, or two rounds await publication.
    Overloaded,
    /// An operator is short of disk space.
    DiskFull,
    /// A part of either operator is unreachable, or rounds are paused.
    Unavailable,
    /// The ledger's answer did not arrive.
    NoVerdict,
    /// The upload can no longer enter a round, and the lists that it may be in are past their retention.
    ListsDeleted,
    /// There is no such resource.
    NotFound,
    /// The request is for another deployment than this worker's.
    WrongDeployment,
    /// The request is not one that its device signed. It may have been damaged, so this says nothing about any upload.
    Unauthenticated,
    /// The request has a wire version that this worker does not accept. An earlier attempt may still have been committed.
    UnsupportedVersion,
    /// The worker does not have the bytes that a body with [`TREE_HEADER`] omits. Send the whole upload.
    UnknownTree,
    /// The request is sealed to an HPKE key that has expired. As an upload it is in no round now, and cannot be sent again.
    KeyExpired,
    /// The update has values that its training rule cannot produce, and failed the range check.
    OutOfRange,
    /// The device has reached its limit of listed uploads, or of failed range checks, in this epoch.
    DeviceLimit,
    /// The rule in force has no index.
    NoIndex,
    /// The request is for a smaller catalog than the latest version's. As an upload it can no longer enter a round.
    CatalogGrown,
    /// The upload has a library, and the open round takes none. Train again without one.
    LibraryRefused,
    /// The open round lacks libraries, and the upload has none. Train again with one.
    LibraryRequired,
    /// The upload may have a library that it does not declare, and has missed the only round that takes such uploads.
    LateLibrary,
    /// A code of a later version, which this version never sends. Act on the problem's `outcome`.
    #[serde(other)]
    Unrecognized,
}

impl ErrorCode {
    /// Returns the HTTP status code.
    pub fn get_status(self) -> u16 {
        match self {
            Self::Malformed | Self::Unauthenticated | Self::UnsupportedVersion => 400,
            Self::Unauthorized | Self::TokenExpired => 401,
            Self::NotFound | Self::NoIndex => 404,
            Self::SlowRequest => 408,
            Self::DeviceBusy | Self::UnknownVersion | Self::UnknownTree | Self::CatalogGrown => 409,
            Self::Expired | Self::ListsDeleted | Self::KeyExpired => 410,
            Self::LibraryRefused | Self::LibraryRequired => 409,
            Self::LateLibrary => 410,
            Self::TooLarge => 413,
            Self::WrongDeployment => 421,
            Self::InvalidProof | Self::OutOfRange => 422,
            Self::Overloaded | Self::DeviceLimit => 429,
            Self::Unrecognized => 500,
            Self::DiskFull | Self::Unavailable => 503,
            Self::NoVerdict => 504,
        }
    }

    /// Returns what the code means for an upload.
    pub fn get_outcome(self) -> Outcome {
        match self {
            Self::Malformed
            | Self::TooLarge
            | Self::InvalidProof
            | Self::OutOfRange
            | Self::Expired
            | Self::LateLibrary => Outcome::Rejected,
            Self::NoVerdict | Self::ListsDeleted | Self::KeyExpired | Self::Unrecognized => Outcome::Unknown,
            _ => Outcome::Refused,
        }
    }

    /// Returns the value of the `Retry-After` header, or `None` if waiting does not help.
    pub fn get_retry_after_seconds(self) -> Option<u32> {
        match self {
            Self::DeviceLimit => Some(DEVICE_LIMIT_WINDOW.start_seconds),
            Self::DiskFull => Some(5),
            Self::SlowRequest
            | Self::DeviceBusy
            | Self::UnknownVersion
            | Self::Overloaded
            | Self::Unavailable
            | Self::WrongDeployment
            | Self::CatalogGrown
            | Self::Unauthenticated
            | Self::NoVerdict => Some(1),
            _ => None,
        }
    }
}

/// The body of every error response: problem details as in RFC 9457.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Problem {
    /// `urn:duet:error:` followed by `code`.
    #[serde(rename = "type")]
    pub type_uri: String,
    /// The HTTP status code.
    pub status: u16,
    /// A short name that is the same for every problem with this code.
    pub title: String,
    /// The cause, for people.
    pub detail: String,
    /// The cause, for programs.
    pub code: ErrorCode,
    /// What the problem means for an upload.
    pub outcome: Outcome,
    /// When to repeat a fetch that was refused under load, or an upload of a device at its limit. `Retry-After` holds the start of this window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_window: Option<Window>,
    /// With [`ErrorCode::DeviceBusy`], the value for [`BUSY_ROUND_HEADER`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub open_round: Option<Round>,
    /// Whether the worker keeps the refused upload, so that a retry with [`TREE_HEADER`] may omit nearly all of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_upload: bool,
    /// After a refusal for lack of capacity, the value for [`REFUSAL_TICKET_HEADER`]. It has at most 64 characters.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refusal_ticket: Option<String>,
}
