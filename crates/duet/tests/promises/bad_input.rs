//! Each kind of bad input gets an error that names its cause. Each test then completes the round, which shows that the
//! cluster still works and that the model holds the valid uploads alone.

use duet_client::{Error, ErrorCode, MemoryStorage, Outcome};
use duet_config::PARTIES;
use duet_config::files::read_secret;
use duet_dpf::{KeyShares, LANE_COUNT, MAX_ROWS};
use duet_protocol::http::{FETCH_PATH, LISTS_PATH, Problem, UPLOAD_PATH, VERSIONS_PATH};
use duet_protocol::token::issue_token;
use duet_protocol::{
    Ack, Digest, Domain, Party, Request, RequestKind, Round, Signable, Signature, SigningKey, Version, encode,
    hash_bytes, hash_value,
};
use futures::future::join_all;

use crate::raw_http::RawRequest;
use crate::support::{TestCluster, wait_until_ok};

/// The offset of the device key in a request: after the version byte, the kind and the deployment ID.
const DEVICE_KEY_OFFSET: usize = 34;

/// Posts `body` until the worker has examined it, and returns the problem.
async fn post_invalid_body(cluster: &TestCluster, path: &str, token: &str, body: &[u8]) -> Problem {
    wait_until_ok(async || {
        let mut request = RawRequest::start_post(cluster, path, token, body.len()).await;
        request.write(body).await;
        let problem = request.read_problem().await;
        let is_busy = matches!(problem.code, ErrorCode::Unavailable | ErrorCode::Overloaded | ErrorCode::NoVerdict);
        if is_busy { Err(problem.detail) } else { Ok(problem) }
    })
    .await
}

#[track_caller]
fn assert_problem(problem: &Problem, expected_code: ErrorCode, expected_text: &str) {
    assert!(problem.code == expected_code && problem.detail.contains(expected_text), "{problem:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_change_too_many_rows_are_rejected() {
    let cluster = TestCluster::start(4, |_| {}).await;
    let (device, catalog) = (cluster.create_device(), cluster.nodes.get_deployment().get_catalog());
    let mut invalid_keys = Vec::from_iter((0..4).map(|level| {
        let (mut shares, _) = cluster.generate_shares();
        duet_dpf::corrupt_update(catalog, &mut shares, level, &mut rand::rng());
        shares
    }));
    let [first, second, third] = [(); 3].map(|()| cluster.generate_shares().0);
    invalid_keys.push(KeyShares { helper_share: third.helper_share, ..first });
    invalid_keys
        .push(KeyShares { leader_share: [&second.leader_share[..16], &third.leader_share[16..]].concat(), ..second });

    // Sent together, valid and invalid uploads share segments.
    let uploads = join_all([(); 3].map(|()| async { cluster.create_upload(&cluster.create_device(), 0).await })).await;
    let rejections = invalid_keys.iter().map(async |shares| {
        let request = cluster.seal_shares(&device, 0, shares).await;
        let problem = post_invalid_body(&cluster, UPLOAD_PATH, &device.token, request.as_bytes()).await;
        assert_problem(&problem, ErrorCode::InvalidProof, "sparsity check");
        assert_eq!(problem.outcome, Outcome::Rejected);
    });
    tokio::join!(join_all(rejections), join_all(uploads.iter().map(|upload| cluster.send_upload(upload))));

    let mut phone = cluster.open_phone(cluster.connection.clone(), MemoryStorage::default()).unwrap();
    let rows = (0..=MAX_ROWS as u32).map(|index| (index, [1; LANE_COUNT])).collect();
    let Err(Error::Key(error)) = phone.prepare_rows(Version(0), rows).await else { panic!("301 rows were accepted") };
    assert!(error.to_string().contains("300"), "{error}");

    // A rejected upload does not use up its device's entry in the round.
    let last = cluster.create_upload(&device, 0).await;
    cluster.send_upload(&last).await;
    cluster.complete_round(0, &Vec::from_iter(uploads.iter().chain([&last]))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn malformed_requests_are_rejected() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let (device, deployment) = (cluster.create_device(), cluster.nodes.get_deployment());
    let upload = cluster.create_upload(&device, 0).await;
    let bytes = upload.request.as_bytes();
    let length = bytes.len();
    let post = async |path, body: &[u8]| post_invalid_body(&cluster, path, &device.token, body).await;

    for truncated_length in [1, 100, length / 2, length - 1] {
        assert_problem(&post(UPLOAD_PATH, &bytes[..truncated_length]).await, ErrorCode::Malformed, &length.to_string());
    }
    assert_eq!(post(UPLOAD_PATH, &[]).await.code, ErrorCode::Malformed);
    assert_problem(&post(UPLOAD_PATH, &[bytes, &[0][..]].concat()).await, ErrorCode::TooLarge, &length.to_string());
    for path in [UPLOAD_PATH, FETCH_PATH] {
        let request = RawRequest::start_post(&cluster, path, &device.token, 1 << 40).await;
        assert_eq!(request.read_problem().await.code, ErrorCode::TooLarge);
    }
    let headers = [("authorization", format!("Bearer {}", device.token)), ("transfer-encoding", "chunked".into())];
    let mut request = RawRequest::start(&cluster, Party::Leader, &format!("POST {UPLOAD_PATH}"), &headers).await;
    request.write(&[format!("{:x}\r\n", length + 1).as_bytes(), bytes, b"0\r\n0\r\n\r\n"].concat()).await;
    assert_eq!(request.read_problem().await.code, ErrorCode::TooLarge);

    // One flipped bit in a valid upload is never a rejection, because another attempt may have committed the upload.
    let causes = [(1, "kind"), (200, "signature"), (length - 65, "signature"), (length - 1, "signature")];
    let causes = causes.map(|(offset, text)| (offset, ErrorCode::Unauthenticated, text));
    for (offset, expected_code, expected_text) in
        causes.into_iter().chain([(0, ErrorCode::UnsupportedVersion, "wire version")])
    {
        let mut altered = bytes.to_vec();
        altered[offset] ^= 1;
        let problem = post(UPLOAD_PATH, &altered).await;
        assert_problem(&problem, expected_code, expected_text);
        assert_eq!(problem.outcome, Outcome::Refused);
    }
    let mut misdirected = bytes.to_vec();
    misdirected[2] ^= 1;
    for body in [&misdirected[..length / 2], &misdirected, &[&misdirected, &[0][..]].concat()] {
        let request = RawRequest::start_post(&cluster, UPLOAD_PATH, &device.token, body.len() as _);
        let mut request = request.await;
        request.write(body).await;
        assert_problem(&request.read_problem().await, ErrorCode::WrongDeployment, &deployment.get_id().to_string());
    }
    let fetch_length = Request::get_length(deployment.get_catalog(), RequestKind::Fetch);
    assert_problem(&post(FETCH_PATH, &bytes[..fetch_length]).await, ErrorCode::Unauthenticated, "kind");

    // The device signs these, so only opening the shares shows what is wrong.
    let (mut shares, _) = cluster.generate_shares();
    let keys = cluster.connection.get_sealing_keys().await.unwrap();
    for party in PARTIES {
        let mut wrong_keys = keys.clone();
        match party {
            Party::Leader => wrong_keys.leader = keys.helper.clone(),
            Party::Helper => wrong_keys.helper = keys.leader.clone(),
        }
        let request = Request::seal_upload(deployment, &wrong_keys, &device.key, Version(0), &shares, &mut rand::rng());
        let problem = post(UPLOAD_PATH, request.unwrap().as_bytes()).await;
        assert_problem(&problem, ErrorCode::Malformed, &format!("share for the {party:?}"));
        let (fetch_shares, _) = duet_dpf::generate_fetch(deployment.get_catalog(), &[0], &mut rand::rng()).unwrap();
        let sealed =
            Request::seal_fetch(deployment, &wrong_keys, &device.key, Version(0), fetch_shares, &mut rand::rng());
        let problem = post(FETCH_PATH, sealed.unwrap().0.as_bytes()).await;
        assert_problem(&problem, ErrorCode::Malformed, &format!("share for the {party:?}"));
    }
    shares.public_share[0] = 99;
    let request = cluster.seal_shares(&device, 0, &shares).await;
    assert_problem(&post(UPLOAD_PATH, request.as_bytes()).await, ErrorCode::Malformed, "99");

    for base_version in [1, u64::MAX] {
        let early = cluster.create_upload(&device, base_version).await;
        assert_problem(&post(UPLOAD_PATH, early.request.as_bytes()).await, ErrorCode::UnknownVersion, "version");
    }
    for (party, path) in PARTIES.into_iter().flat_map(|party| [(party, VERSIONS_PATH), (party, LISTS_PATH)]) {
        for name in ["1", "18446744073709551615", "18446744073709551616", "-1", "x", "0/0"] {
            let problem =
                RawRequest::start(&cluster, party, &format!("GET {path}/{name}"), &[]).await.read_problem().await;
            assert!(matches!(problem.code, ErrorCode::NotFound | ErrorCode::Malformed), "{path}/{name}: {problem:?}");
        }
    }
    cluster.send_upload(&upload).await;
    cluster.complete_round(0, &[&upload]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_tokens_and_cloned_uploads_are_rejected() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let (device, other) = (cluster.create_device(), cluster.create_device());
    let upload = cluster.create_upload(&device, 0).await;
    let (deployment, public_key) = (cluster.nodes.get_deployment(), device.key.get_public_key());
    let (shares, _) = duet_dpf::generate_fetch(deployment.get_catalog(), &[0], &mut rand::rng()).unwrap();
    let keys = cluster.connection.get_sealing_keys().await.unwrap();
    let (fetch, _) = Request::seal_fetch(deployment, &keys, &device.key, Version(0), shares, &mut rand::rng()).unwrap();

    let issuer_key = SigningKey::from_seed(&read_secret(&cluster.nodes.get_token_issuer_path(Party::Leader)).unwrap());
    let wrong_tokens = [
        ("not.a.token".into(), ErrorCode::Unauthorized, "JWT"),
        ("a".repeat(3000), ErrorCode::Unauthorized, "2048"),
        (issue_token(&device.key, "self", &public_key, u32::MAX.into()), ErrorCode::Unauthorized, "issuer"),
        (other.token.clone(), ErrorCode::Unauthorized, "another key"),
        (issue_token(&issuer_key, "late", &public_key, 1), ErrorCode::TokenExpired, "expired"),
    ];
    for (path, bytes) in [(UPLOAD_PATH, upload.request.as_bytes()), (FETCH_PATH, fetch.as_bytes())] {
        for (token, expected_code, expected_text) in &wrong_tokens {
            assert_problem(&post_invalid_body(&cluster, path, token, bytes).await, *expected_code, expected_text);
        }
        let headers = [("content-length", bytes.len().to_string())];
        let mut request = RawRequest::start(&cluster, Party::Leader, &format!("POST {path}"), &headers).await;
        request.write(bytes).await;
        assert_problem(&request.read_problem().await, ErrorCode::Unauthorized, "token");
    }

    // Another device claims the upload: first under the original signature, then under its own.
    let mut clone = upload.request.as_bytes().to_vec();
    clone[DEVICE_KEY_OFFSET..][..32].copy_from_slice(&other.key.get_public_key().0);
    assert_problem(
        &post_invalid_body(&cluster, UPLOAD_PATH, &other.token, &clone).await,
        ErrorCode::Unauthenticated,
        "signature",
    );
    let clone = sign_request(&cluster, &other.key, clone);
    assert_problem(
        &post_invalid_body(&cluster, UPLOAD_PATH, &other.token, &clone).await,
        ErrorCode::Malformed,
        "share",
    );
    cluster.complete_round(0, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replayed_upload_and_a_second_upload_of_a_device_count_once() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let device = cluster.create_device();
    let (first, second) = (cluster.create_upload(&device, 0).await, cluster.create_upload(&device, 0).await);
    let replay_upload =
        async || assert_eq!(join_all([(); 8].map(|()| cluster.send_upload(&first))).await, [Round(0); 8]);
    replay_upload().await;
    let problem = post_invalid_body(&cluster, UPLOAD_PATH, &device.token, second.request.as_bytes()).await;
    assert_problem(&problem, ErrorCode::DeviceBusy, "device");
    assert_eq!(problem.outcome, Outcome::Refused);
    cluster.complete_round(0, &[&first]).await;
    replay_upload().await;
    assert_eq!(cluster.send_upload(&second).await, Round(1));
    cluster.complete_round(1, &[&second]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_senders_block_nobody_and_time_out() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let upload = cluster.create_upload(&cluster.create_device(), 0).await;
    let bytes = upload.request.as_bytes();
    let (head, tail) = bytes.split_at(bytes.len() - 1);
    let mut requests = Vec::new();
    for _ in 0..200 {
        requests.push(RawRequest::start_post(&cluster, UPLOAD_PATH, &cluster.create_device().token, bytes.len()).await);
        requests.last_mut().unwrap().write(head).await;
    }
    let stalled = requests.swap_remove(0);
    cluster.complete_round(0, &[]).await;
    drop(requests);
    let problem = stalled.read_problem().await;
    assert_eq!((problem.code, problem.outcome), (ErrorCode::SlowRequest, Outcome::Refused), "{problem:?}");

    // A sender that keeps making progress is served.
    let ack = wait_until_ok(async || {
        let mut request = RawRequest::start_post(&cluster, UPLOAD_PATH, &upload.token, bytes.len()).await;
        for chunk in head.chunks(4096).chain([tail]) {
            request.write(chunk).await;
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
        Ack::decode(&request.read_response().await.1)
    });
    assert_eq!(ack.await.verify(cluster.nodes.get_deployment(), upload.request.get_upload_id()).unwrap(), Round(1));
    cluster.complete_round(1, &[&upload]).await;
}

/// What a device signs, as `docs/reference/protocol.md` defines it.
#[derive(borsh::BorshSerialize)]
struct SignedContent<'a>(Digest, &'a [u8]);

impl Signable for SignedContent<'_> {
    const DOMAIN: Domain = Domain::RequestSignature;
    const NAME: &'static str = "request";
}

/// Replaces the signature of an encoded upload.
fn sign_request(cluster: &TestCluster, key: &SigningKey, mut bytes: Vec<u8>) -> Vec<u8> {
    let deployment = cluster.nodes.get_deployment();
    let decode = |bytes: &[u8]| Request::decode(deployment, RequestKind::Upload, bytes.to_vec().into()).unwrap();
    let public_share_end = encode(decode(&bytes).get_header()).len() + deployment.get_catalog().update_public_bytes();
    let check_share = bytes.split_off(Request::get_stored_length(deployment.get_catalog(), &bytes));
    bytes.truncate(bytes.len() - size_of::<Signature>());
    let (prefix, sealed_shares) = bytes.split_at(public_share_end);
    let message_id = hash_value(Domain::Message, &hash_bytes(prefix));
    let signature = key.sign(deployment.get_id(), &SignedContent(message_id, sealed_shares));
    bytes.extend([&signature.0[..], &check_share].concat());
    decode(&bytes).verify_signature().unwrap();
    bytes
}
