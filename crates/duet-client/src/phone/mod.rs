//! One device: its key, its token and its durable state.

mod app_rule;
mod budget;
mod delivery;
mod expiry;
mod fetch;
mod home_screen;
mod lost_history;
mod opt_out;
mod outbox;
mod pregenerated;
mod recommendation;
mod refresh;
mod session;
mod state;
mod store;
mod supplied;
mod tree;
mod validation;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use duet_protocol::{MutableParameters, PublicKey, SealingKeys, SigningKey, Version, join_tokens};
use rand::SeedableRng;
use rand::rngs::{ChaCha12Rng, SysRng};
use tokio::time::{Instant, sleep_until};

pub use self::app_rule::OpenSession;
use self::budget::SendBudget;
pub use self::home_screen::{CacheInfo, HomeScreen};
pub use self::outbox::PreparedUpload;
pub use self::pregenerated::{SessionKeys, UpdateKeys};
pub use self::recommendation::{MAX_CANDIDATE_COUNT, Recommender};
pub use self::session::{RatingSource, SessionReport, TrainingInput};
use self::state::SentCount;
use self::store::StateStore;
pub use self::tree::FetchedTree;
use crate::connection::may_succeed_elsewhere;
use crate::retry::Backoff;
use crate::{Connection, Error, ErrorCode, RetryPolicy, Storage, Worker};

/// An upload waits out this many refusals for overload at the worker that has its tree, because any other needs more bytes.
const MAX_PREFERRED_REFUSALS: u32 = 2;

/// The settings of a [`Phone`].
#[derive(Clone, Debug)]
pub struct PhoneOptions {
    /// How each request is repeated.
    pub retry: RetryPolicy,
    /// The time from the start of training to the upload is drawn from this range before training. Its start should
    /// exceed the slowest training and storage write, whose padding hides the number of ratings only approximately.
    ///
    /// Each fetch is delayed too, by 1 to 2 times the start of this range or 50 ms, whichever is less. That hides the
    /// time of its key generation.
    pub upload_delay: RangeInclusive<Duration>,
}

impl Default for PhoneOptions {
    fn default() -> Self {
        Self { retry: RetryPolicy::default(), upload_delay: Duration::from_secs(1)..=Duration::from_secs(2) }
    }
}

/// One device. Any of its futures may be dropped, and its process killed, at any time.
///
/// After a cancelled call, dropping the phone blocks for one write to its storage.
pub struct Phone {
    connection: Connection,
    options: PhoneOptions,
    store: StateStore,
    home_screen: HomeScreen,
    device_key: Arc<SigningKey>,
    token: Option<String>,
    /// The time before which a session sends nothing. It hides the work that depends on the ratings.
    resume_at: Instant,
    next_session_delay: Duration,
    /// The worker that has the shared levels of the upload in the outbox, from that session's fetch.
    tree_holder: Option<Worker>,
    budget: SendBudget,
    /// The base version of the last upload that this value put into the outbox, and the Unix time at which it began to prepare it.
    prepared_version: Option<(Version, Duration)>,
    /// The version of the last fetch, and the changed parameters in force at it.
    fetched_parameters: Option<(Version, Option<MutableParameters>)>,
    allows_any_update: bool,
    declares_no_library: bool,
    has_complete_ratings: bool,
    rating_source: Option<RatingSource>,
}

impl Phone {
    /// Opens the phone in `storage`. Empty storage becomes a new device with a fresh key. This call blocks.
    pub fn open(connection: Connection, mut storage: impl Storage, options: PhoneOptions) -> Result<Self, Error> {
        if options.upload_delay.is_empty() {
            return Err(Error::InvalidArgument(format!("upload_delay={:?} is an empty range", options.upload_delay)));
        }
        let connection = connection.with_own_ticket();
        let home_screen = HomeScreen::open(connection.clone(), storage.load_cache().ok().flatten().as_deref());
        let (store, state) = StateStore::open(storage, connection.get_deployment().get_id())?;
        state.next_worker_url.iter().for_each(|url| connection.suggest_worker(url));
        let device_key = Arc::new(SigningKey::from_seed(&state.device_seed));
        Ok(Self::new(connection, options, store, home_screen, device_key, state.sent_count))
    }

    fn new(
        connection: Connection,
        options: PhoneOptions,
        store: StateStore,
        home_screen: HomeScreen,
        device_key: Arc<SigningKey>,
        sent_count: Option<SentCount>,
    ) -> Self {
        Self {
            connection,
            options,
            store,
            home_screen,
            device_key,
            token: None,
            resume_at: Instant::now(),
            next_session_delay: Duration::ZERO,
            tree_holder: None,
            budget: SendBudget::new(sent_count),
            prepared_version: None,
            fetched_parameters: None,
            allows_any_update: false,
            declares_no_library: false,
            has_complete_ratings: false,
            rating_source: None,
        }
    }

    /// Returns the key that the device token must certify.
    pub fn get_public_key(&self) -> PublicKey {
        self.device_key.get_public_key()
    }

    /// Sets or replaces the device tokens, one from each operator's issuer. They are not stored.
    pub fn set_tokens(&mut self, leader_token: &str, helper_token: &str) {
        self.set_token(join_tokens(leader_token, helper_token));
    }

    /// Sets or replaces the bearer token: the result of [`join_tokens`], or one token of an issuer that both operators trust.
    pub fn set_token(&mut self, token: impl Into<String>) {
        self.token = Some(token.into());
    }

    /// Returns the bearer token.
    pub fn get_token(&self) -> Result<&str, Error> {
        self.token.as_deref().ok_or(Error::MissingToken)
    }

    /// Returns the connection.
    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    /// Returns the lowest version that a fetch accepts, which is the highest version seen.
    pub async fn get_min_version(&self) -> Result<Version, Error> {
        self.store.read(|state| Ok(state.min_version)).await
    }

    /// Durably raises the lowest version that a fetch accepts to `version`. It is never lowered.
    pub async fn raise_min_version(&mut self, version: Version) -> Result<(), Error> {
        let change = self.store.update(move |state| {
            state.min_version = state.min_version.max(version);
            Ok(())
        });
        change.await
    }

    async fn get_sealing_keys(&self) -> Result<SealingKeys, Error> {
        let mut backoff = Backoff::new(self.options.retry);
        loop {
            match self.connection.get_sealing_keys().await {
                Ok(keys) => return Ok(keys),
                Err(error) => backoff.wait_after(error).await?,
            }
        }
    }

    /// Repeats `attempt`, with another worker where that may help, until it succeeds or the retry policy ends it.
    async fn retry_attempt<T, F>(
        &self,
        mut preferred: Option<Worker>,
        attempt: impl Fn(Worker) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut backoff = Backoff::new(self.options.retry);
        let (mut excluded, mut refusal_count) = (None, 0);
        loop {
            let worker = self.connection.choose_worker_preferring(preferred.as_ref(), excluded.as_ref()).await?;
            // Boxing keeps the future of a waiting phone small.
            match Box::pin(attempt(worker.clone())).await {
                Ok(value) => return Ok(value),
                Err(error) if self.connection.get_sent_bytes() >= self.options.retry.max_sent_bytes => {
                    return Err(error);
                }
                Err(error) => {
                    let holder_refused =
                        preferred.as_ref() == Some(&worker) && error.get_code() == Some(ErrorCode::Overloaded);
                    refusal_count += u32::from(holder_refused);
                    let stays = holder_refused && refusal_count <= MAX_PREFERRED_REFUSALS;
                    (preferred, excluded) = if may_succeed_elsewhere(&error) && !stays {
                        (preferred, Some(worker))
                    } else {
                        (Some(worker), None)
                    };
                    backoff.wait_after(error).await?;
                }
            }
        }
    }
}

/// Returns a generator that the operating system has just seeded. The thread's own generator repeats its output after a
/// fork or a restored snapshot, and two keys with the same seeds would reveal their rows.
pub(crate) fn create_secret_rng() -> ChaCha12Rng {
    ChaCha12Rng::try_from_rng(&mut SysRng).expect("the operating system supplies random bytes")
}

/// Returns at once if `deadline` has passed, where [`sleep_until`] would wait for the timer's next millisecond.
async fn wait_for_deadline(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}
