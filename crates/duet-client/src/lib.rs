//! The Duet phone SDK. `docs/reference/sdk.md` is its manual.
//!
//! A [`Phone`] holds one device's durable state and runs training sessions and recommendations, with retries. It sends
//! its requests over a [`Connection`], which finds the leader's workers, makes single attempts and verifies every
//! response. All methods must run on a Tokio runtime.

mod connection;
mod diagnosis;
mod error;
mod pacing;
mod phone;
mod retry;
mod storage;

pub use connection::{
    Attempt, BodyStream, Connection, ConnectionOptions, FetchedRows, Interceptor, SealedFetch, VerifiedAck, Worker,
};
pub use diagnosis::Diagnosis;
pub use duet_model::{Rating, Recommendation, Row};
pub use duet_protocol::http::{ErrorCode, Outcome, Window};
pub use duet_protocol::{Deployment, MutableParameters, PublicKey, Round, UploadId, Version, join_tokens};
pub use error::Error;
pub use pacing::PacingLimits;
pub use phone::{
    CacheInfo, FetchedTree, HomeScreen, MAX_CANDIDATE_COUNT, OpenSession, Phone, PhoneOptions, PreparedUpload,
    RatingSource, Recommender, SessionKeys, SessionReport, TrainingInput, UpdateKeys,
};
pub use retry::RetryPolicy;
pub use storage::{FileStorage, MemoryStorage, Storage};
