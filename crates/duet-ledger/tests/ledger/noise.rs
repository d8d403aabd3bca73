//! Which noise a round gets in the differential-privacy mode.

use duet_ledger::Policy;
use duet_protocol::{Digest, Parameters};

use crate::fixture::{Keys, LedgerPair, MAX_ROUND_SIZE, create_upload};

/// Publishes round 0 of a new chain, always with the same keys and parameters, and returns its `noise_contributions`.
fn publish_first_round(upload_numbers: [u64; 2]) -> [Digest; 2] {
    let mut parameters = Parameters::new(2000, 2, MAX_ROUND_SIZE);
    parameters.learning.noise = serde_json::from_str(r#"{"noise_multiplier": 5.0, "max_session_count": 10}"#).unwrap();
    let mut pair = LedgerPair::new(Keys::with_parameters(parameters), Policy::new(2));
    pair.publish_version();
    pair.submit_uploads(&upload_numbers.map(|number| create_upload(number, 0)));
    pair.publish_version();
    pair.get_chain().get_latest_version().unwrap().record.noise_contributions.unwrap()
}

#[test]
fn two_lists_of_one_round_have_different_noise() {
    assert_eq!(publish_first_round([0, 1]), publish_first_round([0, 1]));
    assert_ne!(publish_first_round([0, 1]), publish_first_round([0, 2]), "two lists have the same noise");
}
