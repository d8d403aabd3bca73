//! An operator uses its own issuer's key to invent devices, with which it could fill a round around one phone.

use std::time::Duration;

use duet_client::{Error, ErrorCode};
use duet_config::{PARTIES, TokenIssuer};
use duet_protocol::{Party, Round, join_tokens, select_token};

use crate::support::{Device, TestCluster, Upload};

fn forge_token(cluster: &TestCluster, party: Party, subject: &str, device: &Device) -> String {
    let issuer = TokenIssuer::load(&cluster.nodes.get_token_issuer_path(party)).unwrap();
    issuer.issue_token(subject, &device.key.get_public_key(), Duration::from_hours(1))
}

/// Returns an upload of a device that only the issuer of `party` has certified.
async fn forge_upload(cluster: &TestCluster, party: Party) -> Upload {
    let device = cluster.create_device();
    let token = forge_token(cluster, party, "forged", &device);
    cluster.create_upload(&Device { token, ..device }, 0).await
}

async fn assert_unauthorized(cluster: &TestCluster, token: &str, upload: &Upload, expected_text: &str) {
    let Err(Error::Server { problem, .. }) = cluster.send_request(token, &upload.request).await else {
        panic!("the upload was not refused");
    };
    assert_eq!(problem.code, ErrorCode::Unauthorized);
    assert!(problem.detail.contains(expected_text), "{}", problem.detail);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shared_issuer_lets_the_leader_forge_a_device() {
    let cluster = TestCluster::start(2, |options| options.shares_token_issuer = true).await;
    assert_eq!(cluster.send_upload(&forge_upload(&cluster, Party::Leader).await).await, Round(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_counts_only_devices_that_both_issuers_certified() {
    let cluster = TestCluster::start(3, |_| {}).await;
    for (party, verifier) in PARTIES.into_iter().zip(["helper", "leader"]) {
        let upload = forge_upload(&cluster, party).await;
        let expected_text = format!("at the {verifier}, the device token is not signed by a trusted issuer");
        for token in [upload.token.clone(), join_tokens(&upload.token, &upload.token)] {
            assert_unauthorized(&cluster, &token, &upload, &expected_text).await;
        }
    }

    // The helper owns one real device, and gives it a second name.
    let device = cluster.create_device();
    let (first, second) = (cluster.create_upload(&device, 0).await, cluster.create_upload(&device, 0).await);
    cluster.send_upload(&first).await;
    let alias = forge_token(&cluster, Party::Helper, "alias", &device);
    let token = join_tokens(select_token(&device.token, Party::Leader), &alias);
    assert_unauthorized(&cluster, &token, &second, "differ in sub").await;
    cluster.complete_round(0, &[&first]).await;
}

mod known_issues {
    use super::*;

    /// An operator has certified devices for all of a round but one upload, and subtracts their updates from the sum.
    #[tokio::test(flavor = "multi_thread")]
    #[ignore = "known issue"]
    #[should_panic(expected = "the rest of the sum is one phone's update")]
    async fn a_round_that_an_operator_fills_does_not_show_the_remaining_update() {
        let cluster = TestCluster::start(3, |_| {}).await;
        let mut uploads = Vec::new();
        for _ in 0..3 {
            let upload = cluster.create_upload(&cluster.create_device(), 0).await;
            assert_eq!(cluster.send_upload(&upload).await, Round(0));
            uploads.push(upload.rows);
        }
        let mut expected = uploads.pop().unwrap();
        expected.sort_unstable();
        let download_model = |version| cluster.download_model(Party::Leader, duet_protocol::Version(version));
        let mut rows = download_model(1).await;
        for (index, known) in (0..).zip(download_model(0).await).chain(uploads.concat()) {
            rows[index as usize].iter_mut().zip(known).for_each(|(lane, value)| *lane = lane.wrapping_sub(value));
        }
        let remainder = Vec::from_iter((0..).zip(rows).filter(|(_, row)| row.iter().any(|lane| *lane != 0)));
        assert!(remainder != expected, "the rest of the sum is one phone's update");
    }
}
