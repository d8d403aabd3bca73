//! Open bugs, whose tests are expected to fail.

use std::time::Duration;

use crate::fixture::Group;

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue"]
#[should_panic(expected = "the restarted member has no primary")]
async fn a_member_restarts_with_the_future_address_of_another() {
    let mut group = Group::launch(3).await;
    let [_, restarted, moved] = group.order_members().await;
    let future_socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    group.options[restarted].addresses[moved] = future_socket.local_addr().unwrap().to_string();
    group.restart(restarted).await;
    tokio::time::sleep(Duration::from_secs(15)).await;
    assert!(group.get_status(restarted).is_ready(), "the restarted member has no primary");
}
