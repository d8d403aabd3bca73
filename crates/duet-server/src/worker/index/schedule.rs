//! When a new index is due.

use duet_model::Rule;
use duet_protocol::{IndexRecord, Parameters, VersionRecord};

use super::removals::get_update_version;

/// A young model changes quickly, so its index is replaced once the model has had this fraction more rounds.
const GROWTH_DIVISOR: u64 = 4;

/// What a worker's newest index is worth at the latest version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum IndexState {
    /// The rule in force has no index.
    Unused,
    /// There is none, or it precedes a restore or a change of the parameters.
    Missing,
    /// It serves phones together with the later removals, and its successor is due at once.
    BeforeCatalogUpdate,
    /// It still serves phones, but its successor is due.
    Outdated,
    Current,
}

pub(super) fn classify_index(
    first_parameters: &Parameters,
    latest: &VersionRecord,
    index: Option<&IndexRecord>,
) -> IndexState {
    let settings = first_parameters.apply_changes(latest.changes.parameters).learning;
    match index.filter(|index| index.change_count >= latest.changes.change_count) {
        _ if settings.rule != Rule::Ranking => IndexState::Unused,
        None => IndexState::Missing,
        Some(index) if index.version < get_update_version(latest) => IndexState::BeforeCatalogUpdate,
        Some(index) => {
            let interval = (index.version.0 / GROWTH_DIVISOR).min(settings.rounds_per_epoch.into()).max(1);
            if latest.version.0 >= index.version.0 + interval { IndexState::Outdated } else { IndexState::Current }
        }
    }
}

#[cfg(test)]
mod tests {
    use duet_protocol::{Digest, Version};

    use super::*;

    fn classify_version(parameters: &Parameters, index_version: u64, version: u64, change_count: u64) -> IndexState {
        let hash = Digest::default();
        let mut latest = VersionRecord {
            version: Version(version),
            previous_hash: hash,
            list: Default::default(),
            noise_contributions: None,
            model_hash: hash,
            serving_hash: None,
            changes: Default::default(),
            gram_hash: None,
            losses: Default::default(),
            catalog: None,
            quality: None,
        };
        latest.changes.change_count = change_count;
        let version = Version(index_version);
        let index = IndexRecord { version, record_hash: hash, change_count: 0, public_hash: hash, pages_hash: hash };
        classify_index(parameters, &latest, Some(&index))
    }

    #[test]
    fn an_index_lasts_a_quarter_of_the_models_age_up_to_an_epoch_and_not_past_a_change() {
        let mut parameters = Parameters::new(1000, 1, 1);
        (parameters.learning.rule, parameters.learning.rounds_per_epoch) = (Rule::Ranking, 200);
        for (index_version, due_version) in [(0, 1), (7, 8), (40, 50), (5000, 5200)] {
            assert_eq!(classify_version(&parameters, index_version, due_version - 1, 0), IndexState::Current);
            assert_eq!(classify_version(&parameters, index_version, due_version, 0), IndexState::Outdated);
        }
        assert_eq!(classify_version(&parameters, 5000, 5001, 1), IndexState::Missing);
        parameters.learning.rule = Rule::BuiltIn;
        assert_eq!(classify_version(&parameters, 0, 1, 0), IndexState::Unused);
    }
}
