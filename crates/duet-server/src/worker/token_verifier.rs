//! Verifies bearer tokens. A session presents the same token with its fetch and its upload, so recent results are cached.

use std::num::NonZero;
use std::time::Duration;

use duet_protocol::token::{TokenError, VerifiedToken, verify_token};
use duet_protocol::{Digest, IssuerKey, Party, hash_bytes, select_token};
use lru::LruCache;
use parking_lot::Mutex;

/// Covers 4 s at 2,000 sessions a second, in about 2 MB.
const MAX_CACHED_TOKENS: NonZero<usize> = NonZero::new(8192).unwrap();

pub(super) struct TokenVerifier {
    party: Party,
    issuers: Vec<IssuerKey>,
    /// By the hash of the whole bearer token.
    cache: Mutex<LruCache<Digest, VerifiedToken>>,
}

impl TokenVerifier {
    pub(super) fn new(party: Party, issuers: Vec<IssuerKey>) -> Self {
        Self { party, issuers, cache: Mutex::new(LruCache::new(MAX_CACHED_TOKENS)) }
    }

    /// Verifies this operator's part of `bearer_token` at `unix_time`. The leader also compares the subjects of both parts.
    pub(super) fn verify_token(&self, bearer_token: &str, unix_time: Duration) -> Result<VerifiedToken, TokenError> {
        let hash = hash_bytes(bearer_token.as_bytes());
        if let Some(token) = self.cache.lock().get(&hash) {
            return token.check_validity(unix_time).map(|()| token.clone());
        }
        let token = verify_token(&self.issuers, select_token(bearer_token, self.party), unix_time)?;
        if self.party == Party::Leader {
            token.check_peer_subject(select_token(bearer_token, Party::Helper))?;
        }
        self.cache.lock().put(hash, token.clone());
        Ok(token)
    }
}

#[cfg(test)]
mod tests {
    use duet_protocol::token::issue_token;
    use duet_protocol::{PublicKey, Secret, SigningKey, join_tokens};

    use super::*;

    #[test]
    fn a_cached_token_expires_and_verifies_no_other_bearer_token() {
        let [issuer, other_issuer] = [1, 2].map(|byte| SigningKey::from_seed(&Secret([byte; 32])));
        let verifier = TokenVerifier::new(Party::Leader, vec![issuer.get_public_key().into()]);
        let issue = |issuer, subject| issue_token(issuer, subject, &PublicKey([3; 32]), 100_000);
        let verify = |token: &str, seconds| verifier.verify_token(token, Duration::from_secs(seconds)).err();
        let token = issue(&issuer, "device");
        for _ in 0..2 {
            assert_eq!([verify(&token, 0), verify(&token, 200_000)], [None, Some(TokenError::Expired)]);
            assert_eq!(verify(&issue(&other_issuer, "device"), 0), Some(TokenError::UnknownIssuer));
            assert_eq!(verify(&join_tokens(&token, &issue(&issuer, "other")), 0), Some(TokenError::SubjectMismatch));
        }
        assert_eq!(verifier.cache.lock().len(), 1);
    }
}
