//! Device tokens: JSON Web Tokens (RFC 7519) signed with EdDSA, whose `cnf` claim (RFC 7800) holds the device's key.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ed25519_dalek::pkcs8::EncodePrivateKey;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};

use crate::{DeviceId, Domain, PublicKey, SigningKey, hash_value};

/// The required `aud` claim.
pub const AUDIENCE: &str = "duet";
/// Longer tokens are refused before they are parsed.
pub const MAX_TOKEN_BYTES: usize = 2048;
/// The operators' and the issuer's clocks may be this far apart.
const CLOCK_LEEWAY_SECONDS: f64 = 2.0 * 3600.0;

/// Why a token does not authorize a request.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum TokenError {
    #[error("the device token has expired or is not valid yet")]
    Expired,
    #[error("the device token is not signed by a trusted issuer")]
    UnknownIssuer,
    #[error(
        "the device token is not an EdDSA JWT of at most {MAX_TOKEN_BYTES} bytes with sub, exp, cnf and aud={AUDIENCE}"
    )]
    Malformed,
    #[error("the device token certifies another key than the one that signed the request")]
    WrongDevice,
}

/// Returns a token that names the owner of `device_key` as `subject` until the Unix time `expires_at_seconds`.
pub fn issue_token(issuer_key: &SigningKey, subject: &str, device_key: &PublicKey, expires_at_seconds: u64) -> String {
    let claims = Claims {
        sub: subject.into(),
        aud: AUDIENCE,
        exp: expires_at_seconds,
        cnf: Confirmation { jwk: Jwk::new(device_key) },
    };
    let der = issuer_key.0.to_pkcs8_der().expect("an Ed25519 key has a PKCS #8 encoding");
    jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &EncodingKey::from_ed_der(der.as_bytes()))
        .expect("an Ed25519 key signs any claims")
}

/// What a trusted issuer has certified. It authorizes only requests that the device's key has signed.
#[derive(Clone)]
pub struct VerifiedToken {
    device: DeviceId,
    jwk: Jwk,
}

impl VerifiedToken {
    /// Returns the device that the token names. Whoever presented the token may not be that device.
    pub fn get_subject(&self) -> DeviceId {
        self.device
    }

    /// Returns the device, if the token certifies it as the owner of `device_key`.
    pub fn authorize_key(&self, device_key: &PublicKey) -> Result<DeviceId, TokenError> {
        if self.jwk == Jwk::new(device_key) { Ok(self.device) } else { Err(TokenError::WrongDevice) }
    }
}

/// Checks that one of `issuers` signed `token`, and that it is valid at `unix_time`.
pub fn verify_token(issuers: &[PublicKey], token: &str, unix_time: Duration) -> Result<VerifiedToken, TokenError> {
    if token.len() > MAX_TOKEN_BYTES {
        return Err(TokenError::Malformed);
    }
    let mut validation = Validation::new(Algorithm::EdDSA);
    validation.set_audience(&[AUDIENCE]);
    validation.set_required_spec_claims(&["aud", "exp", "sub"]);
    // The library would read this machine's clock.
    validation.validate_exp = false;
    for issuer in issuers {
        let result = jsonwebtoken::decode::<VerifiedClaims>(token, &DecodingKey::from_ed_der(&issuer.0), &validation);
        return match result.map(|data| data.claims).map_err(|error| error.into_kind()) {
            Ok(claims) if !claims.is_valid_at(unix_time.as_secs_f64()) => Err(TokenError::Expired),
            Ok(VerifiedClaims { sub, cnf, .. }) => {
                Ok(VerifiedToken { device: DeviceId(hash_value(Domain::Device, &sub).truncate()), jwk: cnf.jwk })
            }
            Err(ErrorKind::InvalidSignature) => continue,
            Err(_) => Err(TokenError::Malformed),
        };
    }
    Err(TokenError::UnknownIssuer)
}

#[derive(Serialize)]
struct Claims {
    sub: String,
    aud: &'static str,
    exp: u64,
    cnf: Confirmation,
}

/// The claims that remain to be read after `jsonwebtoken` has checked the others.
#[derive(Deserialize)]
struct VerifiedClaims {
    sub: String,
    exp: f64,
    nbf: Option<f64>,
    cnf: Confirmation,
}

impl VerifiedClaims {
    fn is_valid_at(&self, unix_seconds: f64) -> bool {
        (self.nbf.unwrap_or(0.0) - CLOCK_LEEWAY_SECONDS..=self.exp + CLOCK_LEEWAY_SECONDS).contains(&unix_seconds)
    }
}

#[derive(Serialize, Deserialize)]
struct Confirmation {
    jwk: Jwk,
}

/// An Ed25519 public key as in RFC 8037.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Jwk {
    kty: String,
    crv: String,
    x: String,
}

impl Jwk {
    fn new(key: &PublicKey) -> Self {
        Self { kty: "OKP".into(), crv: "Ed25519".into(), x: URL_SAFE_NO_PAD.encode(key.0) }
    }
}
