//! Authenticates requests and opens their shares, with secrets that the primary supplies.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use duet_control::KeyWindow;
use duet_protocol::http::ErrorCode;
use duet_protocol::token::VerifiedToken;
use duet_protocol::{
    DeviceId, OpeningKey, Party, Request, RequestKind, SealingKeyId, SealingKeys, WorkerSecrets, select_token,
};
use lru::LruCache;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::Identity;
use super::admission::TicketIssuer;
use super::compute::{Compute, Priority};
use super::key_lookups::KeyLookups;
use super::token_verifier::TokenVerifier;
use super::view::View;
use crate::Failure;
use crate::api::{GetOpeningSeed, SecretShare};
use crate::check_in::Clock;
use crate::gateway::Uplink;

const SEED_TIMEOUT: Duration = Duration::from_secs(3);
/// Invented IDs take five minutes to displace a key, even at the rate that [`KeyLookups`] allows.
const MAX_OPENING_KEYS: NonZero<usize> = NonZero::new(1024).unwrap();

/// A device token that this worker has verified.
#[derive(Clone)]
pub(crate) struct Token {
    /// The bearer token as it arrived.
    pub(crate) text: String,
    pub(crate) claims: VerifiedToken,
}

impl Token {
    /// Returns the device's token for the helper, which the leader passes on without verifying it.
    pub(crate) fn get_helper_token(&self) -> String {
        select_token(&self.text, Party::Helper).to_owned()
    }
}

/// An upload that has been authenticated and opened.
pub(super) struct OpenedUpload {
    pub(super) request: Request,
    pub(super) device: DeviceId,
    pub(super) secret_share: SecretShare,
}

pub(crate) struct Keyring {
    identity: Arc<Identity>,
    compute: Arc<Compute>,
    uplink: Arc<Uplink>,
    clock: Arc<Clock>,
    view: Arc<View>,
    tokens: TokenVerifier,
    lookups: Mutex<KeyLookups>,
    secrets: Mutex<Option<WorkerSecrets>>,
    opening_keys: Mutex<LruCache<SealingKeyId, Arc<OnceCell<Arc<OpeningKey>>>>>,
}

impl Keyring {
    pub(super) fn new(
        identity: Arc<Identity>,
        compute: Arc<Compute>,
        uplink: Arc<Uplink>,
        clock: Arc<Clock>,
        view: Arc<View>,
    ) -> Self {
        let opening_keys = Mutex::new(LruCache::new(MAX_OPENING_KEYS));
        let issuers = identity.deployment.get_profile(identity.party).token_issuers.clone();
        Self {
            tokens: TokenVerifier::new(identity.party, issuers),
            identity,
            compute,
            uplink,
            clock,
            view,
            lookups: Mutex::default(),
            secrets: Mutex::default(),
            opening_keys,
        }
    }

    /// Returns a keyring with the same keys, which decodes the requests of the geometry of `identity`.
    pub(super) fn with_identity(&self, identity: Arc<Identity>) -> Self {
        let keyring =
            Self::new(identity, self.compute.clone(), self.uplink.clone(), self.clock.clone(), self.view.clone());
        keyring.secrets.lock().clone_from(&self.secrets.lock());
        keyring.opening_keys.lock().clone_from(&self.opening_keys.lock());
        keyring
    }

    pub(super) fn set_secrets(&self, secrets: WorkerSecrets) {
        *self.secrets.lock() = Some(secrets);
    }

    /// Fails if the secrets are damaged. The next registration replaces them.
    pub(super) fn get_secrets(&self) -> Result<WorkerSecrets, Failure> {
        match self.secrets.lock().clone() {
            Some(secrets) if secrets.is_intact() => Ok(secrets),
            Some(_) => Err(Failure::new(ErrorCode::Unavailable, "a memory error has damaged a worker's secrets")),
            None => Err(Failure::new(ErrorCode::Unavailable, "a worker is starting")),
        }
    }

    /// Verifies this operator's part of `bearer_token`.
    pub(crate) fn verify_token(&self, bearer_token: String) -> Result<Token, Failure> {
        let unix_time = self.clock.find_agreed_time();
        let unix_time = unix_time.ok_or_else(|| Failure::new(ErrorCode::Unavailable, "a worker is starting"))?;
        let claims = self.tokens.verify_token(&bearer_token, unix_time);
        let claims = claims.map_err(|error| Failure::from_token_error(self.identity.party, error))?;
        Ok(Token { claims, text: bearer_token })
    }

    /// Returns `None` while this worker lacks its secrets or the time.
    pub(super) fn create_ticket_issuer(&self, device: DeviceId) -> Option<TicketIssuer> {
        let key = self.get_secrets().ok()?.derive_ticket_key();
        Some(TicketIssuer { key, device, unix_time: self.clock.find_agreed_time()? })
    }

    /// Helper: decodes the requests that the leader has relayed, and verifies their tokens.
    pub(super) async fn decode_requests(
        self: &Arc<Self>,
        kind: RequestKind,
        requests: Vec<(Bytes, String)>,
    ) -> Vec<Result<(Request, Token), Failure>> {
        self.compute
            .run_with(self, Priority::Check, move |keyring| {
                requests
                    .into_par_iter()
                    .map(|(bytes, token)| {
                        Ok((
                            Request::decode_stored(&keyring.identity.deployment, kind, bytes)?,
                            keyring.verify_token(token)?,
                        ))
                    })
                    .collect()
            })
            .await
    }

    /// Checks that each request is signed with the key in its token, and applies `open` to those that pass.
    pub(super) async fn open_requests<T: Send + 'static>(
        self: &Arc<Self>,
        requests: Vec<Result<(Request, Token), Failure>>,
        open: fn(&Identity, &Request, DeviceId, &OpeningKey) -> Result<T, duet_protocol::Error>,
    ) -> Vec<Result<T, Failure>> {
        let authenticate = move || -> Vec<_> {
            requests
                .into_par_iter()
                .map(|request| request.and_then(|(request, token)| authenticate_request(request, &token)))
                .collect()
        };
        // Keys are requested only now, so that unauthenticated requests cannot make the worker call its primary.
        let add_key = async |result: Result<(Request, DeviceId), Failure>| {
            let (request, device) = result?;
            let id = request.get_key_id(self.identity.party);
            self.admit_key_id(id, device)?;
            self.get_opening_key(id).await.map(|key| (request, device, key))
        };
        // Concurrent requests cost a batch one timeout while the primary is unreachable, instead of one for each.
        let keyed: Vec<_> = self.compute.run(Priority::Check, authenticate).await.into_iter().map(add_key).collect();
        let keyed = futures::future::join_all(keyed).await;
        self.compute
            .run_with(self, Priority::Check, move |keyring| {
                let open_one = |(request, device, key): (Request, DeviceId, Arc<OpeningKey>)| {
                    Ok(open(&keyring.identity, &request, device, &key)?)
                };
                keyed.into_par_iter().map(|result| result.and_then(open_one)).collect()
            })
            .await
    }

    /// The `open` of [`Self::open_requests`] for uploads.
    pub(super) fn open_upload(
        identity: &Identity,
        request: &Request,
        device: DeviceId,
        key: &OpeningKey,
    ) -> Result<OpenedUpload, duet_protocol::Error> {
        Ok(OpenedUpload {
            request: request.clone(),
            device,
            secret_share: SecretShare::new(request.open_update_share(
                identity.deployment.get_catalog(),
                identity.party,
                key,
            )?),
        })
    }

    pub(crate) async fn get_opening_key(&self, id: SealingKeyId) -> Result<Arc<OpeningKey>, Failure> {
        // All requests share one call. When load first arrives at hundreds of workers, one call for each request is
        // enough to cost the primary its quorum.
        let cell = self.opening_keys.lock().get_or_insert(id, Arc::default).clone();
        let load = async || {
            let seed = self.uplink.call_with_retry(GetOpeningSeed { id }, SEED_TIMEOUT).await?;
            anyhow::Ok(Arc::new(OpeningKey::from_seed(id, &seed)))
        };
        let key = timeout(SEED_TIMEOUT, cell.get_or_try_init(load)).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        key.cloned().map_err(|error| Failure::from_outage("an operator's ledger is unreachable", error))
    }

    /// Drops the keys that no round needs.
    pub(super) fn retain_keys(&self, window: KeyWindow) {
        let mut keys = self.opening_keys.lock();
        for id in Vec::from_iter(keys.iter().map(|(id, _)| *id).filter(|id| !window.needs_key(*id))) {
            keys.pop(&id);
        }
    }

    /// The current key is always looked up, so no flood of other IDs can keep it from a worker that has just started.
    fn admit_key_id(&self, id: SealingKeyId, device: DeviceId) -> Result<(), Failure> {
        let status = self.view.get_status()?;
        if !status.key_window.accepts_key(id) {
            return Err(duet_protocol::Error::ExpiredKey(self.identity.party).into());
        }
        if self.opening_keys.lock().contains(&id) {
            return Ok(());
        }
        let get_current_id = |keys: &SealingKeys| match self.identity.party {
            Party::Leader => keys.leader.value.id,
            Party::Helper => keys.helper.value.id,
        };
        match status.sealing_keys.as_ref().map(get_current_id) == Some(id) {
            true => Ok(()),
            false => self.lookups.lock().admit_lookup(device),
        }
    }
}

/// Checks that `request` is signed with the key in `token`.
pub(super) fn authenticate_request(request: Request, token: &Token) -> Result<(Request, DeviceId), Failure> {
    let device = token.claims.authorize_key(&request.get_header().device_key)?;
    request.verify_signature()?;
    Ok((request, device))
}
