//! `duet model restore`, `duet parameters` and `duet withdraw`.

use std::time::Duration;

use duet_client::{ErrorCode, MemoryStorage};
use duet_config::PARTIES;
use duet_local::LocalCluster;
use duet_model::{ACTIVITY_LANE, BIAS_LANE, COUNT_LANE, Row, Rule};
use duet_protocol::{Party, Version};
use duet_training::model_file::export_embeddings;

use crate::support::phones::Phones;
use crate::support::{assert_failure, run_duet, start_cluster_with, wait_until};

fn format_command(cluster: &LocalCluster, party: Party, arguments: &str) -> String {
    format!("{arguments} --config {}", cluster.get_config_path(party).display())
}

async fn download_model(cluster: &LocalCluster, version: u64) -> Vec<Row> {
    let admin = cluster.get_admin(Party::Leader).unwrap();
    let is_published = async || admin.get_head().await.is_ok_and(|head| head.unwrap().record.version.0 >= version);
    wait_until("the version is published", is_published).await;
    admin.download_model(Version(version)).await.unwrap()
}

#[track_caller]
fn assert_contains(output: String, expected: &str) {
    assert!(output.contains(expected), "expected {expected:?} in {output:?}");
}

#[tokio::test]
async fn both_operators_restore_rows_of_a_paused_deployment() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.round_deadline, options.parameters.options.retained_models) = (Duration::from_hours(1), Some(10));
    })
    .await;
    let (path, phones) = (directory.path(), Phones::open(directory.path()));
    let run = async |party, arguments| run_duet(path, &format_command(&cluster, party, arguments)).await;
    let fail = async |arguments, expected| {
        assert_failure(path, &format_command(&cluster, Party::Helper, arguments), expected).await;
    };
    run(Party::Leader, "model export first.safetensors").await;
    phones.upload().await.unwrap();
    run(Party::Leader, "pause").await;

    fail("model restore --model-version 9", "version 9").await;
    fail("model restore --model-version 0 --rows 2000", "row 2000 does not exist").await;
    fail("withdraw", "no pending approval").await;
    let restore = "model restore --exact --model-version 0 --rows 7,1500-1501";
    assert_contains(run(Party::Leader, restore).await, "the other operator has not approved it yet");
    run(Party::Helper, "model restore --model-version 0").await;
    let shows_both = async || run(Party::Leader, "status").await.contains("restore 2000 rows");
    wait_until("the leader shows the helper's approval", shows_both).await;
    assert_contains(run(Party::Leader, "status").await, "the other operator has approved a different change");
    fail(restore, "run `duet withdraw` first").await;
    run(Party::Helper, "withdraw").await;
    run(Party::Helper, restore).await;
    let initial_rows = download_model(&cluster, 0).await;
    assert_ne!(download_model(&cluster, 1).await[7], initial_rows[7], "the acked upload is applied first");
    assert!(download_model(&cluster, 2).await == initial_rows);

    run(Party::Leader, "model export second.npy --model-version 1").await;
    // The version supplies the rater counts that the first file lacks, on which the rounding of embeddings depends.
    for (file, version) in [("second.npy", 3), ("first.safetensors", 4)] {
        let [restore, export] =
            ["restore --exact --model-version 1 ", "export copy-"].map(|action| format!("model {action}{file}"));
        for party in PARTIES {
            run_duet(path, &format_command(&cluster, party, &restore)).await;
        }
        download_model(&cluster, version).await;
        run_duet(path, &format_command(&cluster, Party::Leader, &export)).await;
        let [original, mut copy] =
            ["", "copy-"].map(|prefix| std::fs::read(path.join(format!("{prefix}{file}"))).unwrap());
        // Only the number of the exported version may differ.
        let key = br#""model_version":"4""#;
        if let Some(index) = copy.windows(key.len()).position(|bytes| bytes == key) {
            copy[index + key.len() - 2] = b'0';
        }
        assert!(original == copy, "{file}");
    }
    let audit = async || run_duet(path, "audit deployment.json").await;
    wait_until("the workers serve the last restore", async || audit().await.contains("3 restores")).await;
    assert_contains(audit().await, "uploads:  1,");
    assert_contains(audit().await, "their rows: not read");
    let command = format_command(&cluster, Party::Helper, "audit deployment.json");
    assert_contains(run_duet(path, &command).await, "their rows: 4003 retained and verified at the helper");
    let command = format_command(&cluster, Party::Leader, &command);
    assert_contains(run_duet(path, &command).await, "their rows: 4003 retained and equal at both operators");
}

#[tokio::test]
async fn an_exact_restore_takes_contribution_counts_only_from_an_export_of_its_own_deployment() {
    let (directory, cluster) =
        start_cluster_with(|options| options.parameters.options.retained_models = Some(10)).await;
    let (path, settings) = (directory.path(), &cluster.get_deployment().get_parameters().learning);
    Phones::open(path).upload().await.unwrap();
    let mut rows = download_model(&cluster, 1).await;
    run_duet(path, &format_command(&cluster, Party::Leader, "model export own.safetensors")).await;
    (rows[7][COUNT_LANE], rows[7][ACTIVITY_LANE]) = (500, 9000);
    export_embeddings(&path.join("trained.safetensors"), settings, None, &rows).unwrap();
    export_embeddings(&path.join("foreign.safetensors"), settings, Some("another deployment"), &rows).unwrap();
    for (version, (name, expected)) in (2..).zip([("trained", [500, 0]), ("own", [1, 1]), ("foreign", [500, 0])]) {
        for party in PARTIES {
            run_duet(path, &format_command(&cluster, party, &format!("model restore --exact {name}.safetensors")))
                .await;
        }
        let row = download_model(&cluster, version).await[7];
        assert_eq!([row[COUNT_LANE], row[ACTIVITY_LANE]], expected, "{name}");
    }
}

/// Publishes two contributions to row 7 under `rule`, and restores version 1, which has the first. Returns the row in
/// versions 1 to 3, and the output of the leader's command.
async fn restore_contributed_row(rule: Rule) -> ([Row; 3], String) {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.parameters.learning.rule, options.parameters.options.retained_models) = (rule, Some(10));
    })
    .await;
    let (path, phones) = (directory.path(), Phones::open(directory.path()));
    for (version, bias) in [(0, 24), (1, -30)] {
        let (mut phone, mut row) = (phones.open_phone(MemoryStorage::default()), [1; _]);
        row[BIAS_LANE..].copy_from_slice(&[bias, 1, 1, 0]);
        phone.prepare_rows(Version(version), vec![(7, row)]).await.unwrap();
        phone.flush_outbox().await.unwrap();
        download_model(&cluster, version + 1).await;
    }
    let run_restore =
        async |party| run_duet(path, &format_command(&cluster, party, "model restore --model-version 1")).await;
    let output = run_restore(Party::Leader).await;
    run_restore(Party::Helper).await;
    let get_row = async |version| download_model(&cluster, version).await[7];
    ([get_row(1).await, get_row(2).await, get_row(3).await], output)
}

#[tokio::test]
async fn a_restore_keeps_the_counts_under_the_rating_rule() {
    let ([first, second, restored], _) = restore_contributed_row(Rule::BuiltIn).await;
    // The bias is 24 / 6 in version 1, and 28 / 7 with a second rater.
    assert_eq!(
        [first, second, restored].map(|row| row[BIAS_LANE..=ACTIVITY_LANE].to_vec()),
        [[24, 1, 1], [-6, 2, 2], [28, 2, 2]]
    );
    assert_eq!(restored[..BIAS_LANE], first[..BIAS_LANE], "these lanes are too small for 130 / 129 to change them");
}

#[tokio::test]
async fn a_restore_is_exact_and_counts_what_it_discards_under_the_ranking_rule() {
    let ([first, second, restored], output) = restore_contributed_row(Rule::Ranking).await;
    assert!(restored == first && restored != second);
    assert!(output.starts_with("The restore discards 1 contributions of version 2"), "{output}");
}

#[tokio::test]
async fn a_restore_from_a_file_follows_the_rule_in_force() {
    let (directory, cluster) =
        start_cluster_with(|options| options.parameters.options.retained_models = Some(10)).await;
    let (path, settings) = (directory.path(), &cluster.get_deployment().get_parameters().learning);
    let run_at_both = async |arguments| {
        for party in PARTIES {
            run_duet(path, &format_command(&cluster, party, arguments)).await;
        }
    };
    let mut rows = download_model(&cluster, 0).await;
    rows[7][ACTIVITY_LANE] = 9000;
    export_embeddings(&path.join("app.safetensors"), settings, None, &rows).unwrap();
    run_at_both("parameters --rule app_supplied").await;
    download_model(&cluster, 1).await;
    run_at_both("model restore app.safetensors").await;
    assert_eq!(download_model(&cluster, 2).await[7], rows[7]);
}

#[tokio::test]
async fn an_idle_deployment_reverses_an_implausible_upload_until_its_rule_changes() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.parameters.learning.rule, options.parameters.options.retained_models) = (Rule::BuiltIn, Some(10));
        options.parameters.options.checks_every_row = Some(false);
    })
    .await;
    let (path, phones) = (directory.path(), Phones::open(directory.path()));
    let run_at_both = async |arguments| {
        for party in PARTIES {
            run_duet(path, &format_command(&cluster, party, arguments)).await;
        }
    };
    let upload_large_values = async |version, row_index| {
        let (mut phone, mut row) = (phones.open_phone(MemoryStorage::default()), [1 << 20; _]);
        row[COUNT_LANE..].copy_from_slice(&[1, 1, 0]);
        phone.prepare_rows(Version(version), vec![(row_index, row)]).await.unwrap();
        phone.flush_outbox().await
    };
    let initial_rows = download_model(&cluster, 0).await;
    // The range check's secret sample can have any row.
    let mut row_index = 0;
    while let Err(error) = upload_large_values(0, row_index).await {
        assert!(error.get_code() == Some(ErrorCode::OutOfRange) && row_index < 20, "{error}");
        row_index += 1;
    }
    let marked_rows = download_model(&cluster, 1).await;
    assert!(marked_rows != initial_rows && download_model(&cluster, 2).await == initial_rows);
    run_at_both("model restore --model-version 1").await;
    assert!(download_model(&cluster, 3).await == initial_rows, "a restore must not bring back a marked change");

    run_at_both("parameters --rule app_supplied").await;
    download_model(&cluster, 4).await;
    upload_large_values(4, row_index).await.unwrap();
    assert!(download_model(&cluster, 5).await == marked_rows);
    let admin = cluster.get_admin(Party::Leader).unwrap();
    assert_eq!(admin.get_version(Version(5)).await.unwrap().record.changes.next_reversal, None);
    assert_contains(run_duet(path, "audit deployment.json").await, "1 reversals");
}

#[tokio::test]
async fn new_round_sizes_apply_from_the_next_round_and_no_change_reveals_a_small_round() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.parameters.min_round_size, options.parameters.max_round_size, options.round_size) = (2, 2, 2);
    })
    .await;
    let (path, phones) = (directory.path(), Phones::open(directory.path()));
    let run = async |party, arguments| run_duet(path, &format_command(&cluster, party, arguments)).await;
    let invalid = format_command(&cluster, Party::Leader, "parameters --min-round-size 3");
    assert_failure(path, &invalid, "min_round_size=3 must be between 1 and max_round_size=2").await;

    let mut rounds = vec![phones.upload().await.unwrap().get_round().0];
    for party in PARTIES {
        run(party, "parameters --min-round-size 3 --max-round-size 3").await;
    }
    let is_agreed = async || run(Party::Leader, "status").await.contains("it follows round 0");
    wait_until("the change waits for the open round", is_agreed).await;
    assert_contains(run(Party::Helper, "parameters").await, "min_round_size=2, max_round_size=2");
    let mut stale_phone = phones.prepare_upload().await;
    rounds.push(phones.upload().await.unwrap().get_round().0);
    for _ in 0..3 {
        let storage = MemoryStorage::default();
        phones.open_phone(storage.clone()).raise_min_version(Version(2)).await.unwrap();
        let ack = phones.prepare_upload_in(storage).await.flush_outbox().await.unwrap();
        rounds.push(ack.unwrap().get_round().0);
    }
    let error = stale_phone.flush_outbox().await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Expired), "an upload from before the change: {error}");
    assert_eq!(rounds, [0, 0, 2, 2, 2]);
    assert_eq!(phones.count_updates(Version(3)).await, 5);
    assert_contains(run(Party::Helper, "parameters").await, "min_round_size=3, max_round_size=3");
    assert_contains(run_duet(path, "audit deployment.json").await, "parameters from version 2: min_round_size=3");
}
