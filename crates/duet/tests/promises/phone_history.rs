//! A listener counts once in each rated row, whether the phone's upload expires or the phone loses its state.

use std::collections::BTreeSet;

use duet_client::{Error, ErrorCode, MemoryStorage, Phone, Rating, Storage, Version};
use duet_config::PARTIES;
use duet_local::NodeRole;
use duet_model::{COUNT_LANE, Rule};
use duet_protocol::http::{EXPIRY_PATH, LAST_LISTING_PATH};
use duet_protocol::{
    LastListing, ListingQuery, NamedListingQuery, OutcomeQuery, Party, Round, Signature, SignedListing, SubjectExpiry,
    decode, encode, select_token,
};
use rand::SeedableRng;

use crate::raw_http::RawRequest;
use crate::support::{TestCluster, wait_until_ok};

const MAX_STALENESS: u32 = 2;
const ASSIGNED_ROW_COUNT: u32 = 5_000;
/// These rows are unassigned, so the phones' random cover never changes their counts.
const RATINGS: [Rating; 3] =
    [Rating { row: 5_003, value: 5.0 }, Rating { row: 5_017, value: 4.0 }, Rating { row: 5_042, value: 1.0 }];

/// Each upload is a round of its own.
async fn start_cluster(coordinator_count: usize) -> TestCluster {
    TestCluster::start(1, |options| {
        (options.parameters.max_staleness, options.parameters.learning.rule) = (MAX_STALENESS, Rule::BuiltIn);
        options.parameters.options.max_device_listings = Some(0);
        options.parameters.options.assigned_rows = Some(ASSIGNED_ROW_COUNT);
        options.coordinators_per_operator = coordinator_count;
    })
    .await
}

fn open_phone(cluster: &TestCluster, storage: &MemoryStorage) -> Phone {
    let mut phone = cluster.open_phone_with_limit(cluster.connection.clone(), storage.clone(), u64::MAX).unwrap();
    phone.set_token(cluster.nodes.issue_token("listener", &phone.get_public_key()));
    phone
}

async fn prepare_session(phone: &mut Phone) -> OutcomeQuery {
    let mut rng = SeedableRng::seed_from_u64(1);
    let input = phone.fetch_training_input(&RATINGS, &mut rng).await.unwrap();
    let base_version = input.version;
    let upload_id = phone.prepare_upload(input, rng).await.unwrap().upload_id;
    OutcomeQuery { device_key: phone.get_public_key(), upload_id, base_version }
}

/// Runs `session_count` sessions, and returns the rater counts of [`RATINGS`] after the last.
async fn run_sessions(cluster: &TestCluster, phone: &mut Phone, ratings: &[Rating], session_count: usize) -> Vec<i32> {
    for _ in 0..session_count {
        phone.run_session(ratings).await.unwrap();
    }
    phone.wait_for_publication().await.unwrap();
    let model = cluster.download_model(Party::Helper, phone.get_min_version().await.unwrap()).await;
    RATINGS.iter().map(|rating| model[rating.row as usize][COUNT_LANE]).collect()
}

async fn publish_other_rounds(cluster: &TestCluster, round_count: u32) {
    for _ in 0..round_count {
        let mut phone = cluster.open_phone(cluster.connection.clone(), MemoryStorage::default()).unwrap();
        phone.run_session(&[]).await.unwrap();
        phone.wait_for_publication().await.unwrap();
    }
}

/// Returns `None` for a verified signature.
async fn query_expiry(phone: &Phone, query: &OutcomeQuery) -> Option<ErrorCode> {
    let connection = phone.get_connection();
    let send =
        async || match connection.query_expiry(&connection.choose_worker(None).await?, phone.get_token()?, query).await
        {
            Err(error) if matches!(error.get_code(), None | Some(ErrorCode::Unavailable)) => Err(error),
            result => Ok::<_, Error>(result.err().and_then(|error| error.get_code())),
        };
    wait_until_ok(send).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rater_counts_once_after_a_retry_beyond_max_staleness() {
    let (cluster, storage) = (start_cluster(1).await, MemoryStorage::default());
    prepare_session(&mut open_phone(&cluster, &storage)).await;
    publish_other_rounds(&cluster, 3 * MAX_STALENESS).await;
    let mut phone = open_phone(&cluster, &storage);
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS, 1).await, [1; 3]);
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS, 2).await, [1; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rater_counts_once_after_a_change_expires_its_upload() {
    let cluster = start_cluster(1).await;
    let mut phone = open_phone(&cluster, &MemoryStorage::default());
    prepare_session(&mut phone).await;
    for party in PARTIES {
        let admin = cluster.nodes.get_admin(party).unwrap();
        let restore = admin.prepare_restore(|index| (index == 7).then_some([0; _])).unwrap();
        wait_until_ok(async || admin.approve_restore(0, &restore).await).await;
    }
    cluster.wait_until_loaded(Version(1)).await;
    assert_eq!(phone.flush_outbox().await.unwrap_err().get_code(), Some(ErrorCode::Expired));
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS, 1).await, [1; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_helper_signs_no_expiry_of_an_upload_that_is_listed_or_can_be() {
    let cluster = start_cluster(1).await;
    let [mut listed_phone, mut unlisted_phone] = [(); 2].map(|()| open_phone(&cluster, &MemoryStorage::default()));
    unlisted_phone.set_token(cluster.nodes.issue_token("another listener", &unlisted_phone.get_public_key()));
    let (listed, unlisted) = (prepare_session(&mut listed_phone).await, prepare_session(&mut unlisted_phone).await);
    listed_phone.flush_outbox().await.unwrap();
    listed_phone.wait_for_publication().await.unwrap();
    // From version 3 on, the list of round 0 is only on the workers' disks.
    for version in 1..=2 * MAX_STALENESS {
        assert_eq!(query_expiry(&listed_phone, &listed).await, Some(ErrorCode::NotFound), "version {version}");
        let expected = (version < MAX_STALENESS).then_some(ErrorCode::UnknownVersion);
        assert_eq!(query_expiry(&unlisted_phone, &unlisted).await, expected, "version {version}");
        publish_other_rounds(&cluster, 1).await;
    }
    assert_eq!(query_expiry(&listed_phone, &unlisted).await, Some(ErrorCode::Unauthorized));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_outbox_expires_once_another_upload_of_its_subject_is_published() {
    let cluster = start_cluster(1).await;
    let [mut old_phone, mut new_phone] = [(); 2].map(|()| open_phone(&cluster, &MemoryStorage::default()));
    let query = prepare_session(&mut old_phone).await;
    assert_eq!(run_sessions(&cluster, &mut new_phone, &RATINGS, 1).await, [1; 3]);
    assert_eq!(old_phone.flush_outbox().await.unwrap_err().get_code(), Some(ErrorCode::Expired));
    assert_eq!(query_expiry(&old_phone, &query).await, Some(ErrorCode::Expired));

    // A phone of 0.5.0 gets its signature at once.
    let (token, body, deployment) = (old_phone.get_token().unwrap(), encode(&query), cluster.nodes.get_deployment());
    let read_signature = async || {
        let mut request = RawRequest::start_post(&cluster, EXPIRY_PATH, token, body.len()).await;
        request.write(&body).await;
        decode::<Signature>(&request.read_response().await.1)
    };
    let (signature, key) = (wait_until_ok(read_signature).await, &deployment.get_profile(Party::Helper).keys.receipt);
    key.verify(deployment.get_id(), &SubjectExpiry(query.clone()), &signature).unwrap();

    assert_eq!(run_sessions(&cluster, &mut old_phone, &RATINGS, 2).await, [1; 3]);
    assert_eq!(query_expiry(&old_phone, &query).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_expires_for_one_subject_is_counted_once_for_another() {
    let cluster = start_cluster(1).await;
    let [mut phone, mut other_phone] = [(); 2].map(|()| open_phone(&cluster, &MemoryStorage::default()));
    let query = prepare_session(&mut phone).await;
    let (first_token, copy) = (phone.get_token().unwrap().to_owned(), phone.get_outbox().await.unwrap().unwrap());
    for device in [&mut phone, &mut other_phone] {
        device.set_token(cluster.nodes.issue_token("another listener", &device.get_public_key()));
    }
    run_sessions(&cluster, &mut other_phone, &[], 1).await;
    assert_eq!(phone.flush_outbox().await.unwrap_err().get_code(), Some(ErrorCode::Expired));
    assert_eq!(query_expiry(&phone, &query).await, Some(ErrorCode::Expired));
    cluster.send_request(&first_token, &copy).await.unwrap();
    phone.set_token(first_token);
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS, 2).await, [1; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_phone_of_0_5_0_gets_its_listing_without_a_name() {
    let cluster = start_cluster(1).await;
    let mut phone = open_phone(&cluster, &MemoryStorage::default());
    run_sessions(&cluster, &mut phone, &RATINGS, 1).await;
    let (token, query) = (phone.get_token().unwrap(), encode(&ListingQuery { min_round: Round(0) }));
    let read_listing = async || {
        let mut request = RawRequest::start_post(&cluster, LAST_LISTING_PATH, token, query.len()).await;
        request.write(&query).await;
        decode::<Option<SignedListing>>(&request.read_response().await.1)
    };
    let signed = wait_until_ok(read_listing).await.unwrap();
    let listing = signed.verify(cluster.nodes.get_deployment(), select_token(token, Party::Helper)).unwrap();
    assert_eq!(listing, LastListing { round: Round(0), upload_count: 1 });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_lacks_the_fetched_version_answers_no_listing_query() {
    let cluster = start_cluster(1).await;
    publish_other_rounds(&cluster, 1).await;
    let phone = open_phone(&cluster, &MemoryStorage::default());
    let (connection, token) = (phone.get_connection(), phone.get_token().unwrap());
    for (fetched_version, expected) in [(Version(1), Ok(None)), (Version(2), Err(Some(ErrorCode::UnknownVersion)))] {
        let query = NamedListingQuery { min_round: Round(0), fetched_version };
        let send =
            async || match connection.query_last_listing(&connection.choose_worker(None).await?, token, query).await {
                Err(error) if matches!(error.get_code(), None | Some(ErrorCode::Unavailable)) => Err(error),
                result => Ok::<_, Error>(result.map_err(|error| error.get_code())),
            };
        assert_eq!(wait_until_ok(send).await, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_tells_a_discarded_upload_from_a_lost_one() {
    let (cluster, mut storage) = (start_cluster(1).await, MemoryStorage::default());
    let mut phone = open_phone(&cluster, &storage);
    let mut rng = SeedableRng::seed_from_u64(1);
    let input = phone.fetch_training_input(&RATINGS[..1], &mut rng).await.unwrap();
    phone.prepare_upload(input, rng).await.unwrap();
    cluster.send_request(phone.get_token().unwrap(), &phone.get_outbox().await.unwrap().unwrap()).await.unwrap();
    phone.opt_out().await.unwrap();
    phone.opt_in().await.unwrap();
    let backup = storage.load().unwrap().unwrap();
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS[..2], 1).await, [1, 1, 0]);
    storage.store(backup).unwrap();
    assert_eq!(run_sessions(&cluster, &mut open_phone(&cluster, &storage), &RATINGS[..2], 2).await, [1, 1, 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rater_counts_once_after_a_restored_backup_and_a_reinstall() {
    let (cluster, mut storage) = (start_cluster(1).await, MemoryStorage::default());
    let mut phone = open_phone(&cluster, &storage);
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS[..1], 1).await, [1, 0, 0]);
    let backup = storage.load().unwrap().unwrap();
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS[..2], 1).await, [1, 1, 0]);
    storage.store(backup).unwrap();
    assert_eq!(run_sessions(&cluster, &mut open_phone(&cluster, &storage), &RATINGS[..2], 2).await, [1, 1, 0]);

    publish_other_rounds(&cluster, 2 * MAX_STALENESS).await;
    cluster.nodes.stop_all().unwrap();
    cluster.start_nodes().await;
    let mut phone = open_phone(&cluster, &MemoryStorage::default());
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS[..2], 2).await, [1, 1, 0]);
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS, 1).await, [1, 1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rater_counts_once_after_each_operator_has_lost_all_its_coordinators() {
    let cluster = start_cluster(1).await;
    let mut phone = open_phone(&cluster, &MemoryStorage::default());
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS, 1).await, [1; 3]);
    for party in PARTIES {
        cluster.lose_disks(party, &[NodeRole::Coordinator]);
        publish_other_rounds(&cluster, 1).await;
    }
    let mut phone = open_phone(&cluster, &MemoryStorage::default());
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS, 1).await, [1; 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_that_no_log_has_outlasts_the_replacement_of_each_disk_in_turn() {
    let cluster = start_cluster(1).await;
    let coordinator = cluster.nodes.list_nodes().iter().find(|node| node.id.role == NodeRole::Coordinator).unwrap();
    run_sessions(&cluster, &mut open_phone(&cluster, &MemoryStorage::default()), &RATINGS, 1).await;
    let read_key = async || {
        let bytes = std::fs::read(coordinator.data_directory.join("listings-v2"))?;
        let record = bytes.chunks_exact(28).find(|record| record[20..24] == 1_u32.to_le_bytes());
        record.map(|record| record[..8].to_vec()).ok_or_else(|| anyhow::anyhow!("the file has no listing"))
    };
    let fields = [wait_until_ok(read_key).await, [0, 1].map(u32::to_le_bytes).concat()].concat();
    let v1_record = [&fields, &duet_protocol::hash_bytes(&fields).0[..4]].concat();

    // The tables of this second cluster are those of release 0.5.0, and only one of each operator has the listing.
    let cluster = start_cluster(3).await;
    cluster.nodes.stop_all().unwrap();
    let coordinators = || cluster.nodes.list_nodes().iter().filter(|node| node.id.role == NodeRole::Coordinator);
    coordinators().for_each(|node| std::fs::remove_file(node.data_directory.join("listings-v2")).unwrap());
    for party in PARTIES {
        let node = coordinators().find(|node| node.id.party == party).unwrap();
        std::fs::write(node.data_directory.join("listings-v1"), &v1_record).unwrap();
    }
    cluster.start_nodes().await;
    for node in coordinators() {
        cluster.nodes.terminate(node.id).unwrap();
        std::fs::remove_dir_all(&node.data_directory).unwrap();
        cluster.nodes.start(node.id).unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
        let bytes = std::fs::read(node.data_directory.join("listings-v2")).unwrap();
        // A record with a count of 0 states the coverage, and a listing of 0.5.0 has zeros for its upload's prefix.
        let entries =
            bytes.chunks_exact(28).filter(|record| record[20..24] != [0; 4]).map(|record| record[..24].to_vec());
        let expected = [&fields[..8], &[0; 8], &fields[8..]].concat();
        assert_eq!(BTreeSet::from_iter(entries), BTreeSet::from([expected]), "{}", node.id);
    }
    publish_other_rounds(&cluster, 1).await;
    let mut phone = open_phone(&cluster, &MemoryStorage::default());
    assert_eq!(run_sessions(&cluster, &mut phone, &RATINGS, 1).await, [0; 3]);
}
