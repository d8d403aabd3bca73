//! `duet parameters` with the values that are in force.

use duet_protocol::Party;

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
