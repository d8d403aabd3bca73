//! The public keys of token issuers, and stand-ins for the issuers in development and tests.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use duet_protocol::{IssuerKey, PublicKey, SigningKey, join_tokens, token};
use x509_parser::oid_registry::{OID_EC_P256, OID_KEY_TYPE_EC_PUBLIC_KEY, OID_PKCS1_RSAENCRYPTION, OID_SIG_ED25519};
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo, parse_x509_pem};

use crate::{files, parse_public_key};

/// Issues device tokens with a key in a local file.
#[derive(Clone)]
pub struct TokenIssuer(SigningKey);

impl TokenIssuer {
    /// Writes a new key to `path`, which must not exist.
    pub fn generate(path: &Path) -> Result<Self> {
        files::generate_secret(path)?;
        Self::load(path)
    }

    /// Reads the key at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        Ok(Self(SigningKey::from_seed(&files::read_secret(path)?)))
    }

    /// Returns the entry for `token_issuers`.
    pub fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    /// Returns a token that names the owner of `device_key` as `subject`.
    pub fn issue_token(&self, subject: &str, device_key: &PublicKey, validity: Duration) -> String {
        let expires_at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_add(validity);
        token::issue_token(&self.0, subject, device_key, expires_at.as_secs())
    }
}

/// Both operators' issuers.
#[derive(Clone)]
pub struct IssuerPair([TokenIssuer; 2]);

impl IssuerPair {
    /// Reads the two keys.
    pub fn load(leader_path: &Path, helper_path: &Path) -> Result<Self> {
        Ok(Self([TokenIssuer::load(leader_path)?, TokenIssuer::load(helper_path)?]))
    }

    /// Returns a bearer token in which each issuer names the owner of `device_key` as `subject`.
    pub fn issue_token(&self, subject: &str, device_key: &PublicKey, validity: Duration) -> String {
        let [leader_token, helper_token] =
            self.0.each_ref().map(|issuer| issuer.issue_token(subject, device_key, validity));
        join_tokens(&leader_token, &helper_token)
    }
}

/// Parses an entry of `token_issuers`: a public key in PEM form, or the text form of an [`IssuerKey`].
pub(crate) fn parse_issuer_key(text: &str) -> Result<IssuerKey> {
    let key = if text.contains("-----BEGIN") {
        parse_pem_key(text)?
    } else if text.contains(':') {
        text.parse()?
    } else {
        parse_public_key(text)?.into()
    };
    anyhow::ensure!(!key.is_weak(), "{key} is an Ed25519 point of small order, for which anyone can sign tokens");
    Ok(key)
}

fn parse_pem_key(text: &str) -> Result<IssuerKey> {
    const EXPECTED: &str = "expected a PEM block PUBLIC KEY with an Ed25519, P-256 or RSA key";
    let (_, block) = parse_x509_pem(text.trim_start().as_bytes()).ok().context(EXPECTED)?;
    let (_, key) = SubjectPublicKeyInfo::from_der(&block.contents).ok().context(EXPECTED)?;
    let curve = key.algorithm.parameters.as_ref().and_then(|parameters| parameters.as_oid().ok());
    let prefix = match &key.algorithm.algorithm {
        oid if *oid == OID_SIG_ED25519 => "",
        oid if *oid == OID_KEY_TYPE_EC_PUBLIC_KEY && curve == Some(OID_EC_P256) => "es256:",
        oid if *oid == OID_PKCS1_RSAENCRYPTION => "rs256:",
        _ => bail!(EXPECTED),
    };
    Ok(format!("{prefix}{}", hex::encode(&key.subject_public_key.data)).parse()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// OpenSSL wrote the keys, and `docs/samples/issue_token.py` the tokens. The keys without a token are unsupported.
    const VECTORS: &str = include_str!("../vectors/issuers.json");

    #[test]
    fn a_key_of_small_order_is_refused() {
        assert!(parse_issuer_key(&"0".repeat(64)).unwrap_err().to_string().contains("small order"));
    }

    #[test]
    fn each_supported_key_verifies_only_its_own_token() {
        let (mut issuers, mut tokens) = (Vec::new(), Vec::new());
        for (pem, token) in serde_json::from_str::<Vec<(String, Option<String>)>>(VECTORS).unwrap() {
            assert_eq!(parse_issuer_key(&pem).is_ok(), token.is_some(), "{pem}");
            issuers.extend(parse_issuer_key(&pem));
            tokens.extend(token);
        }
        let verify = |issuers: &[IssuerKey], token: &str| {
            token::verify_token(issuers, token, Duration::from_secs(1_500_000_000))?.authorize_key(&PublicKey([9; 32]))
        };
        assert_eq!(tokens.len(), 3);
        for (index, token) in tokens.iter().enumerate() {
            verify(&issuers, token).unwrap();
            let mut others = issuers.clone();
            let issuer = others.remove(index);
            assert_eq!(verify(&others, token), Err(token::TokenError::UnknownIssuer));
            assert_eq!(parse_issuer_key(&issuer.to_string()).unwrap(), issuer);
            let (message, signature) = token.rsplit_once('.').unwrap();
            let altered = format!("{message}.AAAA{}", &signature[4..]);
            assert_eq!(verify(&issuers, &altered), Err(token::TokenError::UnknownIssuer));
        }
    }
}
