//! The operators' noise in the differential-privacy mode. With both secrets, the sums can still be checked exactly.

use anyhow::{Context, Result};
use duet_config::Operator;
use duet_model::{NoiseSampler, NoiseSettings, Row};
use duet_protocol::{Deployment, NoiseContext, WorkerSecrets};
use rayon::prelude::*;

pub(crate) struct OperatorNoise {
    settings: NoiseSettings,
    /// The leader's, then the helper's.
    secrets: [WorkerSecrets; 2],
}

impl OperatorNoise {
    /// Returns `None` unless `deployment` is in the differential-privacy mode.
    pub fn load(deployment: &Deployment, leader: &Operator, helper: &Operator) -> Result<Option<Self>> {
        let Some(settings) = deployment.get_parameters().learning.noise.clone() else { return Ok(None) };
        let load_secrets = |operator: &Operator| {
            let secret =
                operator.load_secret(deployment).context("sums with noise are checked with both operators' secrets")?;
            anyhow::Ok(secret.derive_worker_secrets(deployment, operator.get_config().party))
        };
        Ok(Some(Self { settings, secrets: [load_secrets(leader)?, load_secrets(helper)?] }))
    }

    /// Returns what the round of `context` adds to each row of a shard beyond its uploads: the leader's noise minus the helper's.
    pub fn sample_shard(&self, deployment: &Deployment, context: NoiseContext, shard_index: u32) -> Vec<Row> {
        let [leader, helper] = self.secrets.each_ref().map(|secrets| {
            NoiseSampler::new(&self.settings, secrets.derive_noise_seed(deployment, context, shard_index).0)
        });
        let sample_row = |row| {
            let (leader_lanes, helper_lanes) = (leader.sample_row(row), helper.sample_row(row));
            std::array::from_fn(|lane| leader_lanes[lane].wrapping_sub(helper_lanes[lane]))
        };
        deployment.get_parameters().get_shard_rows(shard_index).into_par_iter().map(sample_row).collect()
    }
}
