//! Records the age of the open round in the leader's ledger, so that its deadline outlasts a change of primary.

use std::time::Duration;

use duet_ledger::Command;
use tokio::time::sleep;

use super::term::PrimaryState;

const MIN_RECORD_INTERVAL: Duration = Duration::from_secs(1);
/// The interval is the term's duration divided by this, so a term loses at most that share and a long one commits rarely.
const RECORD_INTERVAL_DIVISOR: u32 = 16;
const MAX_RECORD_INTERVAL: Duration = Duration::from_secs(10);

impl PrimaryState {
    pub(super) async fn run_round_age_recording(&self) {
        let coordinator = &self.coordinator;
        loop {
            sleep((self.get_time() / RECORD_INTERVAL_DIVISOR).clamp(MIN_RECORD_INTERVAL, MAX_RECORD_INTERVAL)).await;
            let (age, recorded_age) = {
                let mut proposer = self.proposer.lock();
                coordinator.read_ledger(|ledger| {
                    (proposer.measure_round_age(self.get_time(), ledger.get_chain()), ledger.get_round_age())
                })
            };
            if age > recorded_age
                && age.get_duration() >= MIN_RECORD_INTERVAL / 2
                && let Err(error) = coordinator.replica.propose(Command::SetRoundAge(age).into()).await
            {
                tracing::warn!(%error, "cannot record the age of the open round");
            }
        }
    }
}
