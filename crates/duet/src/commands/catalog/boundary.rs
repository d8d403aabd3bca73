//! What `duet parameters --assigned-rows` does to the rows that it makes unassigned.

use anyhow::{Context, Result, bail};
use duet_model::ACTIVITY_LANE;
use duet_protocol::{Deployment, MutableParameters};
use duet_server::Admin;

/// Prints what the round of `parameters` discards if they lower the boundary. Fails if a row above it is known to have or
/// to have had a track.
pub async fn review_boundary(admin: &Admin, deployment: &Deployment, parameters: MutableParameters) -> Result<()> {
    let Some(record) = admin.get_head().await?.map(|head| head.record) else { return Ok(()) };
    let added_row_end = record.catalog.map_or(0, |catalog| catalog.added_row_end);
    let start = deployment.get_unassigned_rows(Some(parameters), added_row_end).start;
    let indices = start..record.get_unassigned_rows(deployment).start;
    if indices.is_empty() {
        return Ok(());
    }
    let statuses = indices.clone().zip(admin.download_statuses(indices.clone()).await?);
    if let Some((index, status)) = statuses.rev().find(|(_, status)| status.is_removed() || status.is_seeded()) {
        let track = if status.is_removed() { "a removed track, and is never assigned again" } else { "a seeded track" };
        bail!("--assigned-rows must be at least {}, because row {index} holds {track}", index + 1);
    }
    let (reader, mut total_count, mut max_count) = (admin.open_model(record.version).await?, 0, 0);
    for shard_index in reader.get_geometry().find_shards(indices.clone()) {
        let shard = reader.get_geometry().get_shard_rows(shard_index);
        let rows = reader.read_rows(shard.start.max(indices.start)..shard.end.min(indices.end)).await;
        for row in rows.context("cannot read the rows that the change clears")? {
            let count = u64::from(row[ACTIVITY_LANE].unsigned_abs());
            (total_count, max_count) = (total_count + count, max_count.max(count));
        }
    }
    println!(
        "The change clears the rows {} to {}, so that they can take seeds. That discards their values and {total_count} counted \
         contributions, cover included, of which one row has at most {max_count}. The app must map no track to them.",
        indices.start,
        indices.end - 1
    );
    Ok(())
}
