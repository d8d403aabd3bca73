//! Phones whose updates can be counted in the published model.

use std::path::Path;

use duet_client::{
    Connection, ConnectionOptions, Deployment, Error, MemoryStorage, Phone, PhoneOptions, RetryPolicy, Storage,
    VerifiedAck, Version,
};
use duet_config::{IssuerPair, files};

use super::TEST_TIMEOUT;

/// Every upload adds 1 to each lane of this row up to `COUNTER_LANE`, which is within the limits of every rule.
const COUNTER_ROW: u32 = 7;
/// This lane is served exactly, and is 0 in version 0.
const COUNTER_LANE: usize = 66;

/// Creates phones for one deployment.
pub struct Phones {
    pub connection: Connection,
    issuer: IssuerPair,
    max_sent_bytes: u64,
}

impl Phones {
    /// Reads `deployment.json` and the token issuers' keys in `directory`.
    pub fn open(directory: &Path) -> Self {
        let [leader_path, helper_path] =
            ["token-issuer.key", "helper-token-issuer.key"].map(|name| directory.join(name));
        let deployment: Deployment = files::read_json(&directory.join("deployment.json")).unwrap();
        Self {
            connection: Connection::new(deployment, ConnectionOptions::default()).unwrap(),
            issuer: IssuerPair::load(&leader_path, if helper_path.exists() { &helper_path } else { &leader_path })
                .unwrap(),
            max_sent_bytes: RetryPolicy::default().max_sent_bytes,
        }
    }

    /// Lets one call retry until [`TEST_TIMEOUT`]. The default `max_sent_bytes` ends it after 4 whole uploads.
    pub fn remove_send_limit(self) -> Self {
        Self { max_sent_bytes: u64::MAX, ..self }
    }

    /// Returns a new phone with an upload in its outbox.
    pub async fn prepare_upload(&self) -> Phone {
        self.prepare_upload_in(MemoryStorage::default()).await
    }

    /// Like [`Self::prepare_upload`], for the phone whose state is in `storage`.
    pub async fn prepare_upload_in(&self, storage: impl Storage) -> Phone {
        let mut phone = self.open_phone(storage);
        let version = phone.fetch_rows(&[COUNTER_ROW]).await.unwrap().version;
        let lanes = std::array::from_fn(|lane| (lane <= COUNTER_LANE).into());
        phone.prepare_rows(version, vec![(COUNTER_ROW, lanes)]).await.unwrap();
        phone
    }

    /// Uploads from a new phone.
    pub async fn upload(&self) -> Result<VerifiedAck, Error> {
        Ok(self.prepare_upload().await.flush_outbox().await?.expect("the outbox holds an upload"))
    }

    /// Returns the number of updates in the first served version that is at least `min_version`.
    pub async fn count_updates(&self, min_version: Version) -> usize {
        let mut phone = self.open_phone(MemoryStorage::default());
        phone.raise_min_version(min_version).await.unwrap();
        phone.fetch_rows(&[COUNTER_ROW]).await.unwrap().rows[0].unwrap()[COUNTER_LANE] as usize
    }

    /// Opens the phone whose state is in `storage`, and gives it a token.
    pub fn open_phone(&self, storage: impl Storage) -> Phone {
        let retry = RetryPolicy {
            timeout: TEST_TIMEOUT,
            max_retry_after: Default::default(),
            max_sent_bytes: self.max_sent_bytes,
            ..Default::default()
        };
        let options = PhoneOptions { retry, upload_delay: Default::default()..=Default::default() };
        let mut phone = Phone::open(self.connection.clone(), storage, options).unwrap();
        phone.allow_any_update();
        let device_key = phone.get_public_key();
        phone.set_token(self.issuer.issue_token(&device_key.to_string(), &device_key, TEST_TIMEOUT));
        phone
    }
}
