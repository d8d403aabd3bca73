//! Open bugs, whose tests are expected to fail.

use std::time::Duration;

use crate::fixture::Group;

#[tokio::test(flavor = "multi_thread")]
#[ignore = "known issue"]
#[should_panic(expected = "the restarted member has no primary")]
async fn members_restart_with_the_future_address_of_another() {
    let mut group = Group::launch(3).await;
    let [second, first, moved] = group.order_members().await;
    let future_socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for index in [first, second] {
        group.wait_until("the first member is ready", |group| group.get_status(first).is_ready()).await;
        group.options[index].addresses[moved] = future_socket.local_addr().unwrap().to_string();
        group.restart(index).await;
    }
    tokio::time::sleep(Duration::from_secs(15)).await;
    assert!(group.get_status(second).is_ready(), "the restarted member has no primary");
}
