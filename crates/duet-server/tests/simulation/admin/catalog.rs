//! Draws the additions and removals of tracks, and makes them as the leader's administrator.

use std::collections::BTreeSet;
use std::time::Duration;

use duet_model::Seed;
use duet_protocol::{Parameters, hash_bytes};
use duet_server::{Admin, CatalogRequest};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::system::get_time;

/// The first addition spans the end of the first shard, whose rows on both sides most uploads change.
const ASSIGNED_ROW_COUNT: u32 = 1010;
const RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct PlannedUpdate {
    pub request: CatalogRequest,
    pub start_time: Duration,
}

/// Returns the updates of one run in order, and leaves rows unassigned for them. Two thirds of the runs have none.
pub fn draw_catalog_updates(parameters: &mut Parameters) -> Vec<PlannedUpdate> {
    let mut rng = ChaCha8Rng::seed_from_u64(parameters.seed);
    if !rng.random_ratio(1, 3) {
        return Vec::new();
    }
    parameters.options.assigned_rows = Some(ASSIGNED_ROW_COUNT);
    let (update_count, mut assigned_row_count) = (rng.random_range(1..=4), ASSIGNED_ROW_COUNT);
    let draw_update = |index: u8| {
        let request = if rng.random() {
            let draw_seed = |_| {
                let embedding = std::array::from_fn(|_| rng.random_range(-1.0..1.0));
                let seed = Seed { embedding, bias: rng.random_range(-3.0..3.0), prior: rng.random_range(0..2000) };
                rng.random_ratio(9, 10).then_some(seed)
            };
            assigned_row_count += 20;
            CatalogRequest::Add { seeds: (0..20).map(draw_seed).collect(), input_hash: hash_bytes(&[index]) }
        } else {
            let rows = (0..10).map(|_| rng.random_range(0..assigned_row_count)).chain([0, assigned_row_count - 1]);
            CatalogRequest::Remove(BTreeSet::from_iter(rows).into_iter().collect())
        };
        PlannedUpdate { request, start_time: Duration::from_millis(rng.random_range(0..25_000)) }
    };
    (0..update_count).map(draw_update).collect()
}

/// Repeats each command until it succeeds, and then once more.
pub async fn run_catalog_updates(admin: &Admin, updates: &[PlannedUpdate]) {
    for PlannedUpdate { request, start_time } in updates {
        sleep(start_time.saturating_sub(get_time())).await;
        let repeat_command = async || loop {
            match admin.update_catalog(request).await {
                Ok(outcome) => return outcome.update.change,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        };
        assert_eq!(repeat_command().await, repeat_command().await, "a repeated command has another result");
    }
}
