//! Keys that are generated before the load starts. Each is used once, so the servers cannot tell the difference.

use anyhow::{Result, ensure};
use duet_client::SessionKeys;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rayon::prelude::*;

use super::Load;
use super::updates::draw_rows;
use crate::fingerprint::{Fingerprint, FingerprintKey};
use crate::history::PhoneId;
use crate::random::{Stream, create_rng};
use crate::scenario::UpdateSource;

/// The first session of one phone.
pub(super) struct PregeneratedSession {
    pub keys: SessionKeys,
    /// That of the update.
    pub fingerprint: Fingerprint,
}

impl Load {
    /// Generates the keys of this shard's first `phone_count` phones, on every core.
    pub fn pregenerate_sessions(&mut self, phone_count: u32) -> Result<()> {
        let (seed, updates) = (self.scenario.seed, &self.scenario.updates);
        ensure!(
            phone_count == 0 || updates.source != UpdateSource::Rule,
            "keys can be generated in advance only for an updates.source other than \"rule\""
        );
        ensure!(phone_count == 0 || !updates.compact, "keys cannot be generated in advance with updates.compact");
        let (key, deployment) = (FingerprintKey::new(seed), self.connection.get_current_deployment());
        let generate = |index| {
            let phone = PhoneId(self.shard.index + index * self.shard.count);
            let mut rng = Xoshiro256PlusPlus::from_rng(&mut create_rng(seed, Stream::Updates, phone.0.into()));
            let rows = draw_rows(updates, self.ratings[0].generate_rows(phone, None), &mut rng);
            let keys = SessionKeys::generate(&deployment, &rows)?;
            Ok(PregeneratedSession { keys, fingerprint: key.hash_update(&rows) })
        };
        self.pregenerated_sessions = (0..phone_count).into_par_iter().map(generate).collect::<Result<_>>()?;
        Ok(())
    }
}
