//! The UniFFI interface of the phone SDK, from which the Kotlin, Swift and Python bindings are generated.
//!
//! It converts types and runs calls. All other behavior is in `duet-client`.

// The generated code names `::uniffi`. That is this crate, which has all of UniFFI's items but its own `ffi`.
extern crate self as uniffi;
extern crate uniffi as real_uniffi;

mod app_rule;
mod calls;
#[expect(unsafe_code, reason = "it wraps a function of the C interface")]
mod ffi;
mod home_screen;
mod opt_out;
mod options;
mod ratings;

use std::panic::catch_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use duet_client::{
    Connection, Diagnosis, Error, ErrorCode, HomeScreen, OpenSession, PacingLimits, Recommender, VerifiedAck,
};
use real_uniffi::{deps, *};
use tokio::sync::{Mutex, Notify, OwnedMutexGuard};

pub use self::app_rule::{FetchedRows, ModelRow};
use self::calls::Calls;
pub use self::calls::Cancellation;
pub use self::home_screen::{CacheInfo, SimilarTrack};
pub use self::options::PhoneOptions;
pub use self::ratings::Rating;
use self::ratings::RatingStore;

uniffi::setup_scaffolding!();

#[cfg(panic = "abort")]
compile_error!("the SDK needs panic = \"unwind\", or a panic would crash its app");

/// One device. Concurrent calls run one after another, but a recommendation waits for no session. Any call may be cancelled.
#[derive(uniffi::Object)]
pub struct Phone {
    device: Arc<Device>,
    calls: Calls,
    public_key: String,
    /// The time from a cancelled session to the next.
    cancellation_delay_ms: u64,
}

/// What a running call holds. It does not hold the [`Phone`], which thus ends when the app closes it.
struct Device {
    /// `None` once the phone is shut down.
    clients: parking_lot::Mutex<Option<Clients>>,
    /// Each call installs it, so that `set_token` never waits for a running call.
    token: parking_lot::Mutex<Option<String>>,
    ratings: RatingStore,
    next_session_delay_ms: AtomicU64,
    /// The last `fetch_rows`, until an upload uses it.
    open_session: parking_lot::Mutex<Option<OpenSession>>,
    opt_out_signal: Arc<Notify>,
}

#[derive(Clone)]
struct Clients {
    phone: Arc<Mutex<duet_client::Phone>>,
    recommender: Arc<Mutex<Recommender>>,
    home_screen: HomeScreen,
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Opens the device whose state is in `state_directory`, or creates it. `deployment_json` is the text of the
    /// deployment file. The directory stays locked until this object is destroyed or shut down.
    #[uniffi::constructor(default(options = None))]
    pub fn new(
        deployment_json: &str,
        state_directory: &str,
        options: Option<PhoneOptions>,
    ) -> Result<Arc<Self>, DuetError> {
        catch_unwind(|| Self::open(deployment_json, state_directory, options.unwrap_or_default()))
            .unwrap_or_else(|_| Err(DuetError::Internal("opening the phone panicked".into())))
    }

    /// Unlocks the state directory, and makes running and later calls fail with `Cancelled`.
    pub fn shut_down(&self) {
        self.device.clients.lock().take();
        self.calls.abort_calls();
    }

    /// Returns the Ed25519 key that the device token must certify, in hex.
    pub fn get_public_key(&self) -> String {
        self.public_key.clone()
    }

    /// Sets or replaces the device tokens for later calls, one from each operator's issuer. They are not stored.
    pub fn set_tokens(&self, leader_token: String, helper_token: String) {
        self.set_token(duet_client::join_tokens(&leader_token, &helper_token));
    }

    /// Does the same as `set_tokens` with one token, of an issuer that both operators trust.
    pub fn set_token(&self, token: String) {
        *self.device.token.lock() = Some(token);
    }

    /// Sets or replaces the ratings of later calls that pass none. They are not stored. A running session that has
    /// not trained yet omits the removed ones.
    pub fn set_ratings(&self, ratings: Vec<Rating>) {
        self.device.ratings.set_ratings(ratings);
    }

    /// Returns the time from the end of the last session, also of a failed or cancelled one, to the next session.
    pub fn get_next_session_delay_ms(&self) -> u64 {
        self.device.next_session_delay_ms.load(Ordering::Relaxed)
    }

    /// Fetches the rated rows, trains, uploads, and returns when both operators have acked the update.
    /// If the outbox holds the upload of an interrupted session, it delivers that upload instead.
    /// Without `ratings` it uses those of `set_ratings`.
    #[uniffi::method(default(ratings = None, cancellation = None))]
    pub async fn run_session(
        self: Arc<Self>,
        ratings: Option<Vec<Rating>>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<SessionReport, DuetError> {
        let cancellation_delay_ms = self.cancellation_delay_ms;
        self.device.next_session_delay_ms.store(cancellation_delay_ms, Ordering::Relaxed);
        let call = self.start_upload_call(cancellation, async move |device| {
            let mut phone = device.lock_phone().await?;
            // A session that ended during the wait for the lock has stored its own delay.
            device.next_session_delay_ms.store(cancellation_delay_ms, Ordering::Relaxed);
            phone.set_rating_source(ratings.is_none().then(|| device.ratings.create_source()));
            let (ratings, _call) = device.ratings.start_call(ratings).await?;
            let result = phone.run_session(&ratings).await;
            let next_session_delay_ms = device.store_session_delay(&phone);
            let duet_client::SessionReport { ack, is_resumed, dropped_row_count, withheld_rating_count, .. } = result?;
            let dropped_row_count = dropped_row_count as u32;
            Ok(SessionReport {
                ack: ack.into(),
                is_resumed,
                dropped_row_count,
                next_session_delay_ms,
                withheld_rating_count,
            })
        });
        call.await
    }

    /// Delivers the upload of an interrupted session, if there is one.
    #[uniffi::method(default(cancellation = None))]
    pub async fn flush_outbox(
        self: Arc<Self>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<Option<Ack>, DuetError> {
        self.start_upload_call(cancellation, async |device| {
            let _call = device.ratings.track_call();
            Ok(device.lock_phone().await?.flush_outbox().await?.map(Ack::from))
        })
        .await
    }

    /// Returns the best `count` of the `candidates` that are not in `ratings`, best first, with predicted ratings.
    /// Without `ratings` it uses those of `set_ratings`.
    #[uniffi::method(default(cancellation = None))]
    pub async fn recommend(
        self: Arc<Self>,
        ratings: Option<Vec<Rating>>,
        candidates: Vec<u32>,
        count: u32,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<Vec<Rating>, DuetError> {
        let call = self.start_call(cancellation, async move |device| {
            let mut recommender = device.lock_recommender().await?;
            let (ratings, _call) = device.ratings.start_call(ratings).await?;
            let ranked = recommender.recommend(&ratings, &candidates, count as usize).await?;
            Ok(ranked.into_iter().map(|rating| Rating { row: rating.row, value: rating.value }).collect())
        });
        call.await
    }
}

impl Phone {
    fn open(deployment_json: &str, state_directory: &str, options: PhoneOptions) -> Result<Arc<Self>, DuetError> {
        let deployment = serde_json::from_str(deployment_json)
            .map_err(|error| Error::InvalidArgument(format!("deployment_json: {error}")))?;
        let connection =
            Connection::new_with_proxy(deployment, options.build_connection_options(), options.proxy_url.as_deref())?;
        let (calls, storage) = Calls::open_storage(state_directory.as_ref()).map_err(Error::Storage)?;
        let (has_complete_ratings, options) = (options.has_complete_ratings, options.build_phone_options());
        let ratings = RatingStore::new(*options.upload_delay.start());
        let mut phone = duet_client::Phone::open(connection, storage, options)?;
        if has_complete_ratings {
            phone.declare_complete_ratings();
        }
        let recommender = Arc::new(Mutex::new(phone.create_recommender()));
        let public_key = phone.get_public_key().to_string();
        let cancellation_delay_ms = PacingLimits::draw_failure_delay().as_millis() as u64;
        let device = Device {
            clients: Some(Clients {
                home_screen: phone.get_home_screen().clone(),
                phone: Arc::new(Mutex::new(phone)),
                recommender,
            })
            .into(),
            token: None.into(),
            ratings,
            next_session_delay_ms: AtomicU64::default(),
            open_session: None.into(),
            opt_out_signal: Arc::default(),
        };
        Ok(Arc::new(Self { device: Arc::new(device), calls, public_key, cancellation_delay_ms }))
    }

    /// Consumes the call's reference to this object.
    fn start_call<T: Send + 'static, F: Future<Output = Result<T, DuetError>> + Send + 'static>(
        self: Arc<Self>,
        cancellation: Option<Arc<Cancellation>>,
        call: impl FnOnce(Arc<Device>) -> F,
    ) -> impl Future<Output = Result<T, DuetError>> {
        self.calls.start_call(cancellation, call(self.device.clone()))
    }
}

impl Device {
    async fn lock_phone(&self) -> Result<OwnedMutexGuard<duet_client::Phone>, DuetError> {
        let phone = self.get_clients()?.phone;
        let mut phone = phone.lock_owned().await;
        self.token.lock().iter().for_each(|token| phone.set_token(token));
        Ok(phone)
    }

    async fn lock_recommender(&self) -> Result<OwnedMutexGuard<Recommender>, DuetError> {
        let recommender = self.get_clients()?.recommender;
        let mut recommender = recommender.lock_owned().await;
        self.token.lock().iter().for_each(|token| recommender.set_token(token));
        Ok(recommender)
    }

    /// Makes the delay that `phone` has drawn readable without its lock, and returns it in milliseconds.
    fn store_session_delay(&self, phone: &duet_client::Phone) -> u64 {
        let delay_ms = phone.get_next_session_delay().as_millis() as u64;
        self.next_session_delay_ms.store(delay_ms, Ordering::Relaxed);
        delay_ms
    }

    fn get_clients(&self) -> Result<Clients, DuetError> {
        self.clients.lock().clone().ok_or(DuetError::Cancelled)
    }
}

/// The result of a training session.
#[derive(uniffi::Record)]
pub struct SessionReport {
    /// The ack of the upload.
    pub ack: Ack,
    /// Whether the session only delivered the upload of an interrupted session, and did not train.
    pub is_resumed: bool,
    /// The number of rows that were omitted because they had no slot in a key. It is almost always 0.
    pub dropped_row_count: u32,
    /// The time after which the app should run the next session.
    pub next_session_delay_ms: u64,
    /// The number of ratings, in the life of this state, that it never sends because an upload that it lacks may hold them.
    /// It rises after a reinstall or a restored backup, and whenever another device has used the same subject.
    #[uniffi(default = 0)]
    pub withheld_rating_count: u32,
}

/// Both operators' verified statement that an upload is in a round.
#[derive(uniffi::Record)]
pub struct Ack {
    /// The ID under which the upload is listed, in hex.
    pub upload_id: String,
    /// The round that holds the upload.
    pub round: u64,
    /// The signed proof, as `duet audit --ack` reads it.
    pub proof: Vec<u8>,
}

impl From<VerifiedAck> for Ack {
    fn from(ack: VerifiedAck) -> Self {
        Self { upload_id: ack.get_upload_id().to_string(), round: ack.get_round().0, proof: ack.get_ack().encode() }
    }
}

/// A failed call, classified by what the app does next.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum DuetError {
    /// Get a new device token, set it and call again.
    #[error(transparent)]
    TokenRequired(Error),
    /// Call again later.
    #[error(transparent)]
    Unavailable(Error),
    /// The request failed for good and the outbox is empty. The next session trains again.
    #[error(transparent)]
    Rejected(Error),
    /// The state directory is locked, damaged, not writable or from another deployment.
    #[error(transparent)]
    Storage(Error),
    /// An argument is invalid.
    #[error(transparent)]
    InvalidArgument(Error),
    /// The network requires a login. Call again on another network, or later.
    #[error(transparent)]
    CaptivePortal(Error),
    /// The device's clock is wrong, or the workers' certificates have expired.
    #[error(transparent)]
    WrongClock(Error),
    /// The app needs a newer deployment file.
    #[error(transparent)]
    OutdatedDeployment(Error),
    /// The app needs a newer SDK.
    #[error(transparent)]
    OutdatedSdk(Error),
    /// The call was cancelled.
    #[error("the call was cancelled")]
    Cancelled,
    /// The SDK has a bug. The state is intact.
    #[error("the SDK failed: {0}")]
    Internal(String),
    /// The phone has no cache yet. Call `refresh_cache`.
    #[error(transparent)]
    RefreshRequired(Error),
    /// The listener has opted out. Schedule no session until `opt_in`.
    #[error(transparent)]
    OptedOut(Error),
}

impl From<Error> for DuetError {
    fn from(error: Error) -> Self {
        match (error.get_diagnosis(), &error) {
            (Some(Diagnosis::CaptivePortal), _) => Self::CaptivePortal(error),
            (Some(Diagnosis::WrongClock), _) => Self::WrongClock(error),
            (Some(Diagnosis::OutdatedDeployment), _) => Self::OutdatedDeployment(error),
            (Some(Diagnosis::OutdatedSdk), _) => Self::OutdatedSdk(error),
            _ if error.requires_new_token() => Self::TokenRequired(error),
            _ if error.ends_upload() => Self::Rejected(error),
            (_, Error::OptedOut) => Self::OptedOut(error),
            (_, Error::OutboxFull) => Self::InvalidArgument(error),
            (_, Error::MissingCache) => Self::RefreshRequired(error),
            _ if error.get_code() == Some(ErrorCode::NoIndex) => Self::InvalidArgument(error),
            (_, Error::Storage(_)) => Self::Storage(error),
            (_, Error::InvalidArgument(_) | Error::Key(_)) if !error.is_transient() => Self::InvalidArgument(error),
            _ => Self::Unavailable(error),
        }
    }
}
