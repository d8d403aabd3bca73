//! The training loop that plaintext and private runs share.

use duet_model::Row;
use serde::Serialize;

use crate::{Plan, measure_rmse};

/// The most points on a learning curve after version 0. Each costs about as much as one epoch in plaintext.
const MAX_CURVE_POINT_COUNT: usize = 20;

/// Where the rounds of a [`Plan`] are executed.
pub trait Backend {
    /// Why a round or a download failed.
    type Error;

    /// Lets one more phone upload `rows` in the next round.
    fn inject_upload(&mut self, rows: &[(u32, Row)]) -> impl Future<Output = Result<(), Self::Error>>;

    /// Lets each of `users` train on version `round` with [`Plan::create_session_rng`], and returns
    /// once version `round + 1` exists.
    fn run_round(&mut self, round: u64, users: &[u32]) -> impl Future<Output = Result<(), Self::Error>>;

    /// Returns the rows of the latest version.
    fn get_rows(&mut self) -> impl Future<Output = Result<&[Row], Self::Error>>;
}

/// The quality of one model version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct CurvePoint {
    /// The model version.
    pub version: u64,
    /// The number of epochs trained.
    pub epoch: f64,
    /// Root mean squared error over the held-out ratings.
    pub test_rmse: f64,
}

/// A step of a training run.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    /// A round has ended.
    Published {
        /// The version that it produced.
        version: u64,
    },
    /// A point of the learning curve is known.
    Measured(CurvePoint),
}

/// Runs every round of `plan` and returns the learning curve, which is empty if there are no held-out
/// ratings and otherwise includes the first and the last version.
pub async fn run_training<B: Backend>(
    plan: &Plan,
    backend: &mut B,
    mut report_progress: impl FnMut(Progress),
) -> Result<Vec<CurvePoint>, B::Error> {
    let rounds = &plan.schedule.rounds;
    let interval = rounds.len().div_ceil(MAX_CURVE_POINT_COUNT).max(1);
    let mut curve = Vec::new();
    for version in 0..=rounds.len() {
        if (version % interval == 0 || version == rounds.len())
            && let Some(test_rmse) =
                measure_rmse(&plan.dataset, &plan.settings, &backend.get_rows().await?[..plan.dataset.track_ids.len()])
        {
            let epoch = version as f64 / f64::from(plan.schedule.rounds_per_epoch);
            let point = CurvePoint { version: version as u64, epoch, test_rmse };
            report_progress(Progress::Measured(point));
            curve.push(point);
        }
        if let Some(users) = rounds.get(version) {
            if let Some(update) = plan.injected_update.as_ref().filter(|update| update.round == version as u64) {
                backend.inject_upload(&update.rows).await?;
            }
            backend.run_round(version as u64, users).await?;
            report_progress(Progress::Published { version: version as u64 + 1 });
        }
    }
    Ok(curve)
}
