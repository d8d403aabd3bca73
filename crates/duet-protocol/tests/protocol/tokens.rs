//! Device tokens.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use duet_protocol::token::{MAX_TOKEN_BYTES, MAX_VALIDITY_DAYS, TokenError, issue_token, verify_token};
use duet_protocol::{DeviceId, PublicKey, Secret, SigningKey, join_tokens};
use ed25519_dalek::Signer;
use serde_json::{Value, json};

use crate::decoders::fuzz_decoder;

const ISSUER_SEED: Secret = Secret([8; 32]);
const DEVICE_KEY: PublicKey = PublicKey([9; 32]);
/// Years before any machine's clock, so that no test passes by that clock.
const NOW_SECONDS: u64 = 1_500_000_000;
const HOUR_SECONDS: u64 = 3600;

fn issue(subject: &str, expires_at_seconds: u64) -> String {
    issue_token(&SigningKey::from_seed(&ISSUER_SEED), subject, &DEVICE_KEY, expires_at_seconds)
}

/// The issuer is second in the list, as it is during a key rotation.
fn verify(token: &str) -> Result<DeviceId, TokenError> {
    let issuers = [Secret([7; 32]), ISSUER_SEED].map(|seed| SigningKey::from_seed(&seed).get_public_key().into());
    verify_token(&issuers, token, Duration::from_secs(NOW_SECONDS))?.authorize_key(&DEVICE_KEY)
}

/// Builds a token without the crate's issuer, as an account service would.
fn sign_claims(algorithm: &str, change: impl Fn(&mut Value)) -> String {
    let jwk = json!({"kty": "OKP", "crv": "Ed25519", "x": URL_SAFE_NO_PAD.encode(DEVICE_KEY.0)});
    let mut claims = json!({"sub": "a", "aud": "duet", "exp": NOW_SECONDS, "cnf": {"jwk": jwk}});
    change(&mut claims);
    let body = [json!({"alg": algorithm}), claims].map(|part| URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
    let signature = ed25519_dalek::SigningKey::from_bytes(&ISSUER_SEED.0).sign(body.as_bytes());
    format!("{body}.{}", URL_SAFE_NO_PAD.encode(signature.to_bytes()))
}

#[test]
fn subject_determines_the_device() {
    let device_id = verify(&issue("a", NOW_SECONDS)).unwrap();
    assert_eq!(verify(&issue("a", NOW_SECONDS + 1)), Ok(device_id));
    assert_ne!(verify(&issue("b", NOW_SECONDS)).unwrap(), device_id);
    assert_eq!(verify(&sign_claims("EdDSA", |_| {})), Ok(device_id));
    assert_eq!(verify(&sign_claims("Ed25519", |_| {})), Ok(device_id));
    assert_eq!(verify(&sign_claims("EdDSA", |claims| claims["aud"] = json!(["other", "duet"]))), Ok(device_id));
    assert_eq!(verify(&sign_claims("EdDSA", |claims| claims["iss"] = json!("accounts"))), Ok(device_id));
}

#[test]
fn validity_tolerates_clocks_an_hour_apart() {
    assert!(verify(&issue("a", NOW_SECONDS - HOUR_SECONDS)).is_ok());
    assert_eq!(verify(&issue("a", NOW_SECONDS - 3 * HOUR_SECONDS)), Err(TokenError::Expired));
    let early_token = sign_claims("EdDSA", |claims| claims["nbf"] = json!(NOW_SECONDS + 3 * HOUR_SECONDS));
    assert_eq!(verify(&early_token), Err(TokenError::Expired));
}

#[test]
fn an_expiry_in_milliseconds_is_refused() {
    assert!(verify(&issue("a", NOW_SECONDS + u64::from(MAX_VALIDITY_DAYS) * 24 * HOUR_SECONDS)).is_ok());
    assert_eq!(verify(&issue("a", NOW_SECONDS * 1000)), Err(TokenError::DistantExpiry));
}

#[test]
fn the_peer_token_must_be_one_token_with_the_same_subject() {
    let (issuer, token) = (SigningKey::from_seed(&ISSUER_SEED).get_public_key(), issue("a", NOW_SECONDS));
    let claims = verify_token(&[issuer.into()], &token, Duration::from_secs(NOW_SECONDS)).unwrap();
    assert_eq!(claims.check_peer_subject(&sign_claims("ES256", |_| {})), Ok(()));
    assert_eq!(claims.check_peer_subject(&issue("b", NOW_SECONDS)), Err(TokenError::SubjectMismatch));
    assert_eq!(claims.check_peer_subject(&join_tokens(&token, &issue("b", NOW_SECONDS))), Err(TokenError::Malformed));
}

#[test]
fn invalid_tokens_are_refused() {
    let other_issuer = SigningKey::from_seed(&Secret([6; 32]));
    assert_eq!(verify(&issue_token(&other_issuer, "a", &DEVICE_KEY, NOW_SECONDS)), Err(TokenError::UnknownIssuer));
    let other_device = issue_token(&SigningKey::from_seed(&ISSUER_SEED), "a", &PublicKey::default(), NOW_SECONDS);
    assert_eq!(verify(&other_device), Err(TokenError::WrongDevice));

    let remove_claim = |name| sign_claims("EdDSA", move |claims| drop(claims.as_object_mut().unwrap().remove(name)));
    let tokens = [
        String::new(),
        issue(&"a".repeat(MAX_TOKEN_BYTES), NOW_SECONDS),
        sign_claims("none", |_| {}),
        sign_claims("HS256", |_| {}),
        sign_claims("EdDSA", |claims| claims["cnf"] = json!({})),
        sign_claims("EdDSA", |claims| claims["aud"] = json!("other")),
    ];
    for (index, token) in tokens.into_iter().chain(["sub", "aud", "exp", "cnf"].map(remove_claim)).enumerate() {
        assert_eq!(verify(&token), Err(TokenError::Malformed), "token {index}");
    }
}

#[test]
fn no_mutated_token_is_accepted() {
    let valid = issue("a", NOW_SECONDS);
    fuzz_decoder(valid.as_bytes(), 2000, |bytes, seed| {
        let is_accepted = verify(&String::from_utf8_lossy(bytes)).is_ok();
        assert_eq!(is_accepted, bytes == valid.as_bytes(), "seed {seed}");
        is_accepted
    });
}

#[test]
fn an_issuer_key_of_small_order_verifies_no_token() {
    // With the neutral point as the key and as R, and S = 0, the verification equation holds for every message.
    let neutral_point: [u8; 32] = std::array::from_fn(|index| u8::from(index == 0));
    let signature = URL_SAFE_NO_PAD.encode([neutral_point, [0; 32]].concat());
    let token = format!("{}.{signature}", issue("a", NOW_SECONDS).rsplit_once('.').unwrap().0);
    let result = verify_token(&[PublicKey(neutral_point).into()], &token, Duration::from_secs(NOW_SECONDS));
    assert_eq!(result.err(), Some(TokenError::UnknownIssuer));
}
