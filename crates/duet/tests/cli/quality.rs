//! The quality signal on a running cluster.

use std::collections::BTreeMap;

use duet_client::{MemoryStorage, Rating};
use duet_config::PARTIES;
use duet_local::{NodeId, NodeRole};
use duet_model::{COUNT_LANE, QualityCounts, QualityTrend, Rule, TrackStatus};
use duet_protocol::{Party, Version};
use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;

use crate::support::phones::Phones;
use crate::support::{assert_failure, run_duet, start_cluster_with, wait_until};

/// The first row of the growth.
const QUALITY_ROW: u32 = 4_096;

#[tokio::test]
async fn a_grown_deployment_with_two_ranges_sums_the_reports_exactly_through_crashes() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.parameters.catalog_rows, options.parameters.options.section_rows) = (QUALITY_ROW, Some(1_024));
        (options.parameters.learning.rule, options.min_range_count, options.workers_per_operator) =
            (Rule::Ranking, 2, 4);
    })
    .await;
    let (path, admins) = (directory.path(), PARTIES.map(|party| cluster.get_admin(party).unwrap()));
    let format_command =
        |party, arguments: &str| format!("{arguments} --config {}", cluster.get_config_path(party).display());
    let wait_for_version = async |version| {
        for admin in &admins {
            let is_published =
                async || admin.get_head().await.is_ok_and(|head| head.unwrap().record.version >= version);
            wait_until("the version is published", is_published).await;
        }
    };
    let change_parameters = async |arguments: &str, version| {
        for party in PARTIES {
            run_duet(path, &format_command(party, arguments)).await;
        }
        wait_for_version(version).await;
    };
    let status_command = format_command(Party::Leader, "status");
    assert!(run_duet(path, &status_command).await.contains("not measured without a quality_row"));
    let arguments = format!("parameters --quality-row {QUALITY_ROW}");
    assert_failure(path, &format_command(Party::Leader, &arguments), "must be below catalog_rows=4096").await;
    change_parameters("catalog grow 4200", Version(1)).await;
    assert_failure(path, &format_command(Party::Leader, &arguments), "must be below the 4096 assigned rows").await;
    change_parameters(&format!("{arguments} --assigned-rows 4097"), Version(2)).await;

    let (phones, mut expected) = (Phones::open(path).remove_send_limit(), BTreeMap::new());
    let ratings = Vec::from_iter((0..10).map(|index| Rating { row: 400 * index, value: 4.0 }));
    let crashed_nodes = [
        (Party::Leader, NodeRole::Worker),
        (Party::Helper, NodeRole::Coordinator),
        (Party::Helper, NodeRole::Worker),
        (Party::Leader, NodeRole::Coordinator),
    ];
    for (step, (party, role)) in (0..).zip(crashed_nodes) {
        let run_session = async |index: u64| {
            let (mut phone, mut rng) =
                (phones.open_phone(MemoryStorage::default()), ChaCha12Rng::seed_from_u64(10 * step + index));
            phone.raise_min_version(Version(2)).await.unwrap();
            let mut input = phone.fetch_training_input(&ratings[..index as usize], &mut rng).await.unwrap();
            // A library reports only to the quality row with which the deployment started.
            input.library_phase = duet_model::LibraryPhase::Closed;
            let rows = phone.prepare_upload(input, rng).await.unwrap().rows;
            let (_, report) = rows.into_iter().find(|(row, _)| *row == QUALITY_ROW).expect("every phone reports");
            (phone.flush_outbox().await.unwrap().unwrap().get_round().get_output_version().0, report[COUNT_LANE])
        };
        for (version, hit_count) in futures::future::join_all((0..10).map(run_session)).await {
            let counts = expected.entry(version).or_insert(QualityCounts { report_count: 0, hit_count: 0 });
            (counts.report_count, counts.hit_count) = (counts.report_count + 1, counts.hit_count + hit_count as u32);
        }
        // The last uploads are acked, and their round is open or being published.
        let count = if role == NodeRole::Worker { 1 } else { 3 };
        let nodes = Vec::from_iter((0..count).map(|index| NodeId { party, role, index }));
        nodes.iter().for_each(|&node| cluster.kill(node).unwrap());
        nodes.iter().for_each(|&node| cluster.start(node).unwrap());
    }
    let expected = Vec::from_iter(expected);
    let last_version = Version(expected[expected.len() - 1].0);
    wait_for_version(last_version).await;
    let trend = QualityTrend::from_rounds(&expected);
    for admin in &admins {
        assert_eq!(admin.get_ledger_status().await.unwrap().quality_trend, trend);
    }
    let window = trend.windows[0];
    assert_eq!(window.report_count, 40);
    let text = format!("{:.1}% at version {last_version} (±15.8)", 100.0 * window.hit_rate);
    assert!(run_duet(path, &status_command).await.contains(&text), "expected {text:?}");
    for node in cluster.list_nodes().iter().filter(|node| node.id.role == NodeRole::Coordinator) {
        let parse_rate =
            |metrics: String| metrics.lines().find_map(|line| line.strip_prefix("duet_hit_rate ")?.parse().ok());
        let has_rate = async || node.read_metrics().await.ok().and_then(parse_rate) == Some(window.hit_rate);
        wait_until("the coordinator exports the hit rate", has_rate).await;
    }

    let mut phone = phones.open_phone(MemoryStorage::default());
    phone.raise_min_version(last_version).await.unwrap();
    let row = phone.fetch_rows(&[QUALITY_ROW]).await.unwrap().rows[0].unwrap();
    assert_eq!(TrackStatus::from_fetched_row(&row), TrackStatus::Removed);
    let recommended = phone.recommend(&ratings, &[5, QUALITY_ROW], 2).await.unwrap();
    assert_eq!(Vec::from_iter(recommended.iter().map(|track| track.row)), [5]);
    run_duet(path, "audit deployment.json").await;
}
