//! Device tokens: JSON Web Tokens (RFC 7519) whose `cnf` claim holds the device's key (RFC 7800) or its thumbprint
//! (RFC 9449).

use std::ops::RangeInclusive;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ed25519_dalek::pkcs8::EncodePrivateKey;
use jsonwebtoken::jwk::ThumbprintHash;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::{DeviceId, Domain, IssuerKey, PublicKey, SigningKey, hash_value};

/// The required `aud` claim.
pub const AUDIENCE: &str = "duet";
/// Longer tokens are refused before they are parsed.
pub const MAX_TOKEN_BYTES: usize = 2048;
/// A later `exp` is a mistake of the issuer, such as a time in milliseconds, which would make the token permanent.
pub const MAX_VALIDITY_DAYS: u32 = 3650;
/// The operators' and the issuer's clocks may be this far apart.
const CLOCK_LEEWAY_SECONDS: f64 = 2.0 * 3600.0;

/// Why a token does not authorize a request.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum TokenError {
    #[error("the device token has expired or is not valid yet")]
    Expired,
    #[error("the device token's exp is more than {MAX_VALIDITY_DAYS} days ahead, expected a Unix time in seconds")]
    DistantExpiry,
    #[error("the device token is not signed by a trusted issuer")]
    UnknownIssuer,
    #[error(
        "the device token is not a JWT of at most {MAX_TOKEN_BYTES} bytes with alg EdDSA, Ed25519, ES256 or RS256, \
         and with sub, exp, cnf and aud={AUDIENCE}"
    )]
    Malformed,
    #[error("the device token certifies another key than the one that signed the request")]
    WrongDevice,
    #[error("the device tokens for the leader and the helper differ in sub")]
    SubjectMismatch,
}

/// Returns a token that names the owner of `device_key` as `subject` until the Unix time `expires_at_seconds`.
pub fn issue_token(issuer_key: &SigningKey, subject: &str, device_key: &PublicKey, expires_at_seconds: u64) -> String {
    let claims = serde_json::json!({
        "sub": subject,
        "aud": AUDIENCE,
        "exp": expires_at_seconds,
        "cnf": {"jkt": compute_thumbprint(device_key)},
    });
    let header = Header { typ: None, ..Header::new(Algorithm::EdDSA) };
    let der = issuer_key.0.to_pkcs8_der().expect("an Ed25519 key has a PKCS #8 encoding");
    jsonwebtoken::encode(&header, &claims, &EncodingKey::from_ed_der(der.as_bytes()))
        .expect("an Ed25519 key signs any claims")
}

/// What a trusted issuer has certified. It authorizes only requests that the device's key has signed.
#[derive(Clone)]
pub struct VerifiedToken {
    device: DeviceId,
    confirmation: Confirmation,
    /// `nbf` to `exp`, in Unix seconds.
    validity: RangeInclusive<f64>,
}

impl VerifiedToken {
    /// Checks that the token is valid at `unix_time`, which may be another time than that of [`verify_token`].
    pub fn check_validity(&self, unix_time: Duration) -> Result<(), TokenError> {
        let (unix_seconds, (start, end)) = (unix_time.as_secs_f64(), self.validity.clone().into_inner());
        if end > unix_seconds + f64::from(MAX_VALIDITY_DAYS) * 86_400.0 + CLOCK_LEEWAY_SECONDS {
            Err(TokenError::DistantExpiry)
        } else if !(start - CLOCK_LEEWAY_SECONDS..=end + CLOCK_LEEWAY_SECONDS).contains(&unix_seconds) {
            Err(TokenError::Expired)
        } else {
            Ok(())
        }
    }

    /// Returns the device that the token names. Whoever presented the token may not be that device.
    pub fn get_subject(&self) -> DeviceId {
        self.device
    }

    /// Returns the device, if the token certifies it as the owner of `device_key`.
    pub fn authorize_key(&self, device_key: &PublicKey) -> Result<DeviceId, TokenError> {
        let is_certified = match &self.confirmation {
            Confirmation::Key { jwk } => *jwk == Jwk::new(device_key),
            Confirmation::Thumbprint { jkt } => *jkt == compute_thumbprint(device_key),
        };
        if is_certified { Ok(self.device) } else { Err(TokenError::WrongDevice) }
    }

    /// Checks that `peer_token`, which only the other operator verifies, names the same device.
    pub fn check_peer_subject(&self, peer_token: &str) -> Result<(), TokenError> {
        if parse_claims(peer_token)?.get_device() == self.device { Ok(()) } else { Err(TokenError::SubjectMismatch) }
    }
}

/// Checks that one of `issuers` signed `token`, and that it is valid at `unix_time`.
///
/// `jsonwebtoken::decode` refuses `alg: Ed25519` (RFC 9864) and reads this machine's clock, so this calls its parts.
pub fn verify_token(issuers: &[IssuerKey], token: &str, unix_time: Duration) -> Result<VerifiedToken, TokenError> {
    let (claims, algorithm) = (parse_claims(token)?, parse_algorithm(token)?);
    let (message, signature) = token.rsplit_once('.').ok_or(TokenError::Malformed)?;
    let has_signed = |key| jsonwebtoken::crypto::verify(signature, message.as_bytes(), &key, algorithm) == Ok(true);
    if !issuers.iter().filter_map(|issuer| create_decoding_key(issuer, algorithm)).any(has_signed) {
        return Err(TokenError::UnknownIssuer);
    }
    claims.check_audience()?;
    let (device, validity) = (claims.get_device(), claims.nbf.unwrap_or(0.0)..=claims.exp);
    let token = VerifiedToken { device, confirmation: claims.cnf, validity };
    token.check_validity(unix_time).map(|()| token)
}

fn parse_claims(token: &str) -> Result<Claims, TokenError> {
    if token.len() > MAX_TOKEN_BYTES || token.split('.').count() != 3 {
        return Err(TokenError::Malformed);
    }
    parse_part(token, 1)
}

fn parse_algorithm(token: &str) -> Result<Algorithm, TokenError> {
    #[derive(Deserialize)]
    struct JoseHeader {
        alg: String,
        /// Names extensions that a verifier must understand. None is supported.
        crit: Option<IgnoredAny>,
    }
    let JoseHeader { alg, crit } = parse_part(token, 0)?;
    match (alg.as_str(), crit) {
        ("EdDSA" | "Ed25519", None) => Ok(Algorithm::EdDSA),
        ("ES256", None) => Ok(Algorithm::ES256),
        ("RS256", None) => Ok(Algorithm::RS256),
        _ => Err(TokenError::Malformed),
    }
}

fn parse_part<T: DeserializeOwned>(token: &str, index: usize) -> Result<T, TokenError> {
    let json = token.split('.').nth(index).and_then(|part| URL_SAFE_NO_PAD.decode(part).ok());
    json.and_then(|json| serde_json::from_slice(&json).ok()).ok_or(TokenError::Malformed)
}

/// Returns `None` unless `issuer` is a sound key for `algorithm`.
fn create_decoding_key(issuer: &IssuerKey, algorithm: Algorithm) -> Option<DecodingKey> {
    match (issuer, algorithm) {
        (IssuerKey::Ed25519(key), Algorithm::EdDSA) if !issuer.is_weak() => Some(DecodingKey::from_ed_der(&key.0)),
        (IssuerKey::Es256(point), Algorithm::ES256) => Some(DecodingKey::from_ec_der(point)),
        (IssuerKey::Rs256(der), Algorithm::RS256) => Some(DecodingKey::from_rsa_der(der)),
        _ => None,
    }
}

/// Returns the SHA-256 thumbprint (RFC 7638) of `key`.
fn compute_thumbprint(key: &PublicKey) -> String {
    jsonwebtoken::jwk::Jwk::from_decoding_key(&DecodingKey::from_ed_der(&key.0), Some(Algorithm::EdDSA))
        .and_then(|jwk| jwk.thumbprint(ThumbprintHash::SHA256))
        .expect("any 32 bytes have a thumbprint as an Ed25519 key")
}

#[derive(Deserialize)]
struct Claims {
    sub: String,
    aud: Audience,
    exp: f64,
    nbf: Option<f64>,
    cnf: Confirmation,
}

impl Claims {
    fn get_device(&self) -> DeviceId {
        DeviceId(hash_value(Domain::Device, &self.sub).truncate())
    }

    fn check_audience(&self) -> Result<(), TokenError> {
        let audiences = match &self.aud {
            Audience::One(audience) => std::slice::from_ref(audience),
            Audience::Several(audiences) => audiences,
        };
        if audiences.iter().any(|audience| audience == AUDIENCE) { Ok(()) } else { Err(TokenError::Malformed) }
    }
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Audience {
    One(String),
    Several(Vec<String>),
}

#[derive(Clone, Deserialize)]
#[serde(untagged)]
enum Confirmation {
    Key { jwk: Jwk },
    Thumbprint { jkt: String },
}

/// An Ed25519 public key as in RFC 8037.
#[derive(Clone, PartialEq, Deserialize)]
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
