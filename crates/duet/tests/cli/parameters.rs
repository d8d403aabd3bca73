//! `duet parameters` while another change is pending.

use duet_client::{MemoryStorage, Phone, PhoneOptions};
use duet_model::Rule;
use duet_protocol::{Party, Version};

use crate::support::phones::Phones;
use crate::support::{assert_failure, run_duet, start_cluster_with, wait_until};

#[tokio::test]
async fn values_in_force_are_refused_while_another_change_would_replace_them() {
    let (directory, cluster) = start_cluster_with(|options| {
        (options.parameters.min_round_size, options.parameters.max_round_size, options.round_size) = (2, 2, 2);
    })
    .await;
    let path = directory.path();
    let format_command =
        |party, arguments| format!("{arguments} --config {}", cluster.get_config_path(party).display());
    let keep_values = format_command(Party::Leader, "parameters --max-round-size 2");
    assert!(run_duet(path, &keep_values).await.contains("In force"));

    // The change waits behind this round, which is below its minimum size.
    Phones::open(path).upload().await.unwrap();
    let output = run_duet(path, &format_command(Party::Leader, "parameters --min-round-size 1")).await;
    assert!(output.contains("seals it with as few as 1. Both operators then see that small sum"), "{output}");
    run_duet(path, &format_command(Party::Leader, "withdraw")).await;
    let output = run_duet(path, &format_command(Party::Leader, "parameters --max-round-size 3")).await;
    assert!(!output.contains("small sum"), "{output}");
    assert_failure(path, &keep_values, "run `duet withdraw` first").await;
    run_duet(path, &format_command(Party::Helper, "parameters --max-round-size 3")).await;
    let is_agreed =
        async || run_duet(path, &format_command(Party::Leader, "status")).await.contains("it follows round 0");
    wait_until("the change waits for the open round", is_agreed).await;
    assert_failure(path, &keep_values, "a change that is not yet published").await;
    assert!(run_duet(path, &format_command(Party::Leader, "parameters")).await.contains("max_round_size=2"));
}

#[tokio::test]
async fn parameters_join_a_restore_that_waits_for_the_open_round() {
    let (directory, _cluster) = start_cluster_with(|options| {
        (options.parameters.min_round_size, options.coordinators_per_operator) = (2, 1);
    })
    .await;
    let (path, phones) = (directory.path(), Phones::open(directory.path()));
    phones.upload().await.unwrap();
    for arguments in [
        "model restore --model-version 0 --rows 3",
        "parameters --retained-lists 900",
        "parameters --retained-list-days 3",
    ] {
        for party in ["leader", "helper"] {
            run_duet(path, &format!("{arguments} --config {party}/duet.toml")).await;
        }
    }
    let status = run_duet(path, "status --config leader/duet.toml").await;
    assert!(status.contains("restore 1 row; it follows round 0") && status.contains("Agreed since"), "{status}");
    let retention = "retained_lists=900, retained_list_days=3";
    assert!(run_duet(path, "parameters --config leader/duet.toml").await.contains(retention));
    phones.upload().await.unwrap();
    assert_eq!(phones.count_updates(Version(2)).await, 2);
    let report = run_duet(path, "audit deployment.json").await;
    assert!(
        report.contains("restore:  version 2\nparameters from version 2") && report.contains(retention),
        "{report}"
    );
}

#[tokio::test]
async fn an_apps_own_updates_fill_the_round_for_which_a_change_to_its_rule_waits() {
    fill_awaited_round(Rule::BuiltIn).await;
    fill_awaited_round(Rule::Ranking).await;
}

async fn fill_awaited_round(rule: Rule) {
    const VALUE: i32 = 1 << 20;
    let (directory, cluster) = start_cluster_with(|options| {
        options.parameters.learning.rule = rule;
        (options.parameters.min_round_size, options.coordinators_per_operator) = (2, 1);
        // The guard would reverse such a value in a row that the range check does not cover.
        options.parameters.options.checks_every_row = Some(false);
    })
    .await;
    let (path, phones) = (directory.path(), Phones::open(directory.path()).remove_send_limit());
    let admin = cluster.get_admin(Party::Leader).unwrap();
    let initial_row = admin.download_model(Version(0)).await.unwrap()[9];
    phones.upload().await.unwrap();
    for party in ["leader", "helper"] {
        run_duet(path, &format!("parameters --rule app_supplied --config {party}/duet.toml")).await;
    }
    // Unlike the other phones of these tests, this one refuses an update that the rule does not allow.
    let mut app_phone =
        Phone::open(phones.connection.clone(), MemoryStorage::default(), PhoneOptions::default()).unwrap();
    let (mut lanes, mut phone) = ([VALUE; _], phones.open_phone(MemoryStorage::default()));
    lanes[duet_model::MARK_LANE] = 0;
    let is_allowed = async || app_phone.prepare_rows(Version(0), vec![(9, lanes)]).await.is_ok();
    wait_until("the SDK allows the app's update", is_allowed).await;
    phone.prepare_rows(Version(0), vec![(9, lanes)]).await.unwrap();
    phone.flush_outbox().await.unwrap();
    assert_eq!(phones.count_updates(Version(2)).await, 1);
    assert_eq!(admin.download_model(Version(2)).await.unwrap()[9][0], initial_row[0] + VALUE);
    let gram_hash = admin.open_model(Version(1)).await.unwrap().get_record().gram_hash;
    assert_eq!(gram_hash.is_some(), rule == Rule::Ranking);
}
