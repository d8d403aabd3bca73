//! How the shards of a load agree on its end without messages.
//!
//! Each shard uploads as fast as it can. An ack for the *extra round*, the one after the scenario's last full round,
//! shows that every full round is sealed. The extra round must itself be published for its acks to be checked, so each
//! shard adds at least its part of the minimum size to it, and at most its part of a full round.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use duet_protocol::Round;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::Shard;
use crate::scenario::Scenario;

/// One shard's part of the extra round.
pub(super) struct ExtraRound {
    round: Round,
    min_ack_count: u64,
    ack_count: AtomicU64,
    /// One permit for each upload that may still enter the round. It is closed at `min_ack_count`.
    permits: Semaphore,
}

/// The right to send one upload.
pub(super) struct UploadPermit<'a> {
    extra_round: &'a ExtraRound,
    permit: SemaphorePermit<'a>,
}

impl ExtraRound {
    pub fn new(scenario: &Scenario, shard: Shard, first_round: Round, min_round_size: u32) -> Result<Self> {
        let round_size = scenario.phones_per_round;
        let min_upload_count = min_round_size.max(scenario.extra_uploads).max(shard.count);
        ensure!(
            min_upload_count <= round_size,
            "phones_per_round={round_size} is below min_round_size={min_round_size}, extra_uploads={} or the {} shards",
            scenario.extra_uploads,
            shard.count
        );
        Ok(Self {
            round: Round(first_round.0 + u64::from(scenario.rounds)),
            min_ack_count: shard.get_part(min_upload_count.into()),
            ack_count: AtomicU64::new(0),
            permits: Semaphore::new(shard.get_part(round_size.into()) as usize),
        })
    }

    /// Returns whether this shard has added enough uploads to the round.
    pub fn is_complete(&self) -> bool {
        self.permits.is_closed()
    }

    /// Waits until one more upload cannot overfill the round. Returns `None` once [`Self::is_complete`] holds.
    pub async fn acquire_permit(&self) -> Option<UploadPermit<'_>> {
        Some(UploadPermit { extra_round: self, permit: self.permits.acquire().await.ok()? })
    }
}

impl UploadPermit<'_> {
    /// Releases the permit, unless `round` is the extra round or a later one.
    pub fn record_ack(self, round: Round) {
        let Self { extra_round, permit } = self;
        if round >= extra_round.round {
            permit.forget();
            if extra_round.ack_count.fetch_add(1, Ordering::Relaxed) + 1 >= extra_round.min_ack_count {
                extra_round.permits.close();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use proptest::prelude::*;
    use rand::RngExt;

    use super::*;
    use crate::random::{Stream, create_rng};
    use crate::scenario::tests::parse_tables;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn any_interleaving_ends_in_an_extra_round_that_can_be_sealed(
            count in 1..8u32,
            phones_per_round in 20..40u32,
            min_round_size in 1..=20u32,
            seed: u64,
        ) {
            let scenario = Scenario { phones_per_round, rounds: 2, ..parse_tables("").unwrap() };
            let create = |index| ExtraRound::new(&scenario, Shard { index, count }, Round(5), min_round_size).unwrap();
            let shards: Vec<_> = (0..count).map(create).collect();
            let (mut rng, mut uploads, mut acked_count) = (create_rng(seed, Stream::Sessions, 0), Vec::new(), 0);
            while !uploads.is_empty() || !shards.iter().all(ExtraRound::is_complete) {
                if uploads.is_empty() || rng.random_bool(0.7) {
                    let shard = &shards[rng.random_range(0..shards.len())];
                    uploads.extend(shard.acquire_permit().now_or_never().flatten());
                } else {
                    let permit = uploads.swap_remove(rng.random_range(0..uploads.len()));
                    permit.record_ack(Round((5 + acked_count / phones_per_round).into()));
                    acked_count += 1;
                }
            }
            prop_assert!((min_round_size..=phones_per_round).contains(&(acked_count - 2 * phones_per_round)));
        }
    }

    #[test]
    fn a_round_holds_an_upload_of_every_shard() {
        let scenario = Scenario { phones_per_round: 3, ..parse_tables("").unwrap() };
        let error = ExtraRound::new(&scenario, Shard { index: 0, count: 4 }, Round(0), 1).err().unwrap();
        assert!(error.to_string().contains("the 4 shards"), "{error}");
    }
}
