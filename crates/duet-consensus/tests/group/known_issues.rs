//! Open bugs, whose tests are expected to fail.

use std::time::Duration;

use crate::{addresses::change_addresses, fixture::Group};

/// The first member to move knows no address at which a peer runs, and no peer knows its own.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue"]
#[should_panic(expected = "the first moved member has no primary")]
async fn all_addresses_change_in_one_rolling_restart() {
    let mut group = Group::launch(3).await;
    let result = tokio::time::timeout(Duration::from_secs(45), change_addresses(&mut group, &[0, 1, 2], false)).await;
    assert!(result.is_ok(), "the first moved member has no primary");
}
