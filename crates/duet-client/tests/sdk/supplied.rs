//! Updates that the app computes.

use duet_client::*;
use duet_model::{NoiseSettings, Rule, Settings};

use crate::mock::*;

/// Returns the results of the three calls that supply an update, each on a new phone. Only the last phone has fetched.
async fn supply_updates(cluster: &MockCluster) -> Vec<Result<(), Error>> {
    let version = Version(cluster.lock().versions.len() as u64 - 1);
    let mut results = Vec::new();
    for call_index in 0..3 {
        let mut phone = Phone::open(cluster.connect(), MemoryStorage::default(), create_phone_options()).unwrap();
        phone.set_token(TOKEN);
        let (rows, mut rng) = (vec![(0, [5_000; 68])], rand::SeedableRng::seed_from_u64(1));
        let result = match call_index {
            0 => phone.prepare_rows(version, rows).await.map(drop),
            1 => {
                let (shares, _) = duet_dpf::generate_update(cluster.deployment.get_catalog(), &rows, &mut rng).unwrap();
                phone.prepare_shares(version, shares).await.map(drop)
            }
            _ => {
                let input = phone.fetch_training_input(&create_ratings(1), &mut rng).await.unwrap();
                phone.prepare_fetched_rows(&input, rows).await.map(drop)
            }
        };
        assert_eq!(phone.get_outbox().await.unwrap().is_some(), result.is_ok());
        results.push(result);
    }
    results
}

async fn assert_updates_are_refused(cluster: &MockCluster, expected: &str) {
    for result in supply_updates(cluster).await {
        assert!(matches!(&result, Err(Error::InvalidArgument(message)) if message.contains(expected)), "{result:?}");
    }
}

fn change_rule(cluster: &MockCluster, rule: Rule) {
    let mut operators = cluster.lock();
    operators.changed_parameters = Some(MutableParameters { rule, ..cluster.deployment.get_parameters().into() });
    operators.publish_version();
}

#[tokio::test]
async fn an_app_supplies_updates_only_while_the_rule_in_force_is_its_own() {
    let cluster = MockCluster::start(1);
    assert_updates_are_refused(&cluster, "version 0 has a built-in rule").await;
    change_rule(&cluster, Rule::AppSupplied);
    supply_updates(&cluster).await.into_iter().for_each(Result::unwrap);
    change_rule(&cluster, Rule::Ranking);
    assert_updates_are_refused(&cluster, "version 2 has a built-in rule").await;
}

#[tokio::test]
async fn an_app_supplies_updates_while_a_change_to_its_rule_waits() {
    let cluster = MockCluster::start(1);
    cluster.lock().service.awaits_app_rule = true;
    supply_updates(&cluster).await.into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn the_differential_privacy_mode_refuses_app_supplied_updates() {
    let noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: 2 });
    let cluster = MockCluster::start_with_settings(1, Settings { noise, ..Settings::default() });
    assert_updates_are_refused(&cluster, "differential-privacy").await;
}
