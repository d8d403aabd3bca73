//! The checks of an app's ratings and row indices.

use std::collections::HashSet;

use duet_protocol::Deployment;

use crate::{Error, Rating};

/// Returns the rated rows.
pub(super) fn validate_ratings(deployment: &Deployment, ratings: &[Rating]) -> Result<HashSet<u32>, Error> {
    validate_row_indices(ratings.iter().map(|rating| rating.row))?;
    let settings = &deployment.get_parameters().learning;
    if ratings.iter().any(|rating| !settings.is_valid_rating(rating.value)) {
        return Err(Error::InvalidArgument(format!(
            "a rating's value is not finite, or not between min_rating={} and max_rating={}",
            settings.min_rating, settings.max_rating
        )));
    }
    let rated_rows: HashSet<u32> = ratings.iter().map(|rating| rating.row).collect();
    if rated_rows.len() < ratings.len() {
        return Err(Error::InvalidArgument("two ratings have the same row index".into()));
    }
    Ok(rated_rows)
}

/// Fails for an index that no catalog has. The catalog may have grown, and a leader could hide that to learn which phones have
/// new rows. So only a verified fetch shows that a lower index is out of range.
pub(super) fn validate_row_indices(row_indices: impl Iterator<Item = u32>) -> Result<(), Error> {
    check_row_indices(duet_dpf::MAX_CATALOG_ROWS, row_indices)
}

pub(super) fn check_row_indices(row_count: u32, mut row_indices: impl Iterator<Item = u32>) -> Result<(), Error> {
    if row_indices.any(|index| index >= row_count) {
        return Err(duet_dpf::Error::RowOutOfRange { row_count }.into());
    }
    Ok(())
}
