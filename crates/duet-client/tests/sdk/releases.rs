//! The states that earlier releases wrote.
//!
//! The SDK of 0.4.0 wrote both files against this suite's mock, each with a full outbox and a count of sent bytes. One outbox is the
//! first session of `create_ratings(10)`. The other follows two acked sessions with those ratings, and adds an eleventh.
//!
//! The SDK of 0.5.0 wrote its file against a local cluster. `opt_out` has discarded its first upload, of `create_ratings(3)` on version 0.

use duet_client::*;

use crate::mock::*;

const FIRST_SESSION: &[u8] = include_bytes!("../releases/0.4.0/first-session.state");
const THIRD_SESSION: &[u8] = include_bytes!("../releases/0.4.0/third-session.state");
const THIRD_SESSION_KEY: &str = "42a09ac91bd29b8164945f045e52e59faad4e0aef634e1f05694c138e7bc1f80";
const THIRD_SESSION_UPLOAD_ID: &str = "976051b942d45de8fd8fa09ffde440d5";
const DISCARDED_UPLOAD: &[u8] = include_bytes!("../releases/0.5.0/discarded-upload.state");
const DISCARDED_UPLOAD_ID: &str = "f2149b8aa9fb4668ef02587a3fe324cb";

/// Returns the contents of a state `file`, bound to the deployment of `cluster`, whose keys are random.
fn read_state(cluster: &MockCluster, file: &[u8]) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("state"), file).unwrap();
    let mut bytes = FileStorage::open(&directory).unwrap().load().unwrap().unwrap().to_vec();
    assert_eq!(bytes[0], if file == DISCARDED_UPLOAD { 5 } else { 4 });
    bytes[1..33].copy_from_slice(&cluster.deployment.get_id().0);
    bytes
}

fn open_state(cluster: &MockCluster, bytes: Vec<u8>) -> Phone {
    let mut storage = MemoryStorage::default();
    storage.store(bytes.into()).unwrap();
    open_phone(cluster.connect(), storage)
}

#[tokio::test]
async fn a_state_of_0_4_0_keeps_its_key_its_history_and_its_listed_upload() {
    let (cluster, ratings) = (MockCluster::start(1), create_ratings(11));
    let mut phone = open_state(&cluster, read_state(&cluster, THIRD_SESSION));
    assert_eq!(phone.get_public_key().to_string(), THIRD_SESSION_KEY);
    assert_eq!(phone.get_min_version().await.unwrap(), Version(2));
    cluster.lock().publish_until_expiry();
    cluster.lock().lists[3].push(THIRD_SESSION_UPLOAD_ID.parse().unwrap());
    assert_eq!(phone.flush_outbox().await.unwrap().unwrap().get_round(), Round(3));
    phone.run_session(&ratings).await.unwrap();
    assert_eq!(cluster.publish_rater_counts(&ratings), [0; 11]);
}

#[tokio::test]
async fn the_expired_outbox_of_0_4_0_restores_only_the_rows_that_were_new_in_its_session() {
    let (cluster, ratings) = (MockCluster::start(1), create_ratings(11));
    let mut phone = open_state(&cluster, read_state(&cluster, THIRD_SESSION));
    (0..2).for_each(|_| cluster.lock().publish_until_expiry());
    for _ in 0..2 {
        phone.run_session(&ratings).await.unwrap();
        assert_eq!(cluster.publish_rater_counts(&ratings), [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1]);
    }
}

#[tokio::test]
async fn an_outbox_of_0_4_0_restores_an_older_rating_that_it_has_counted() {
    let (cluster, ratings) = (MockCluster::start(1), create_ratings(11));
    let mut bytes = read_state(&cluster, THIRD_SESSION);
    // The history and the outbox each have the eleventh row, its first session and the version of its fetch.
    let entry = borsh::to_vec(&(ratings[10].row, 2_u32, 2_u64)).unwrap();
    let offsets = Vec::from_iter((0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(&entry)));
    assert_eq!(offsets.len(), 2);
    offsets.into_iter().for_each(|offset| bytes[offset + size_of::<u32>()] = 0);
    (0..2).for_each(|_| cluster.lock().publish_until_expiry());
    open_state(&cluster, bytes).run_session(&ratings).await.unwrap();
    assert_eq!(cluster.publish_rater_counts(&ratings), [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1]);
}

/// The mock sums no row of an upload that a test has put into a list.
#[tokio::test]
async fn a_state_of_0_5_0_tells_its_discarded_upload_from_a_lost_one() {
    let (own_id, other_id) = (DISCARDED_UPLOAD_ID.parse().unwrap(), UploadId::default());
    let cases = [(None, [1; 4]), (Some(own_id), [0, 0, 0, 1]), (Some(other_id), [0; 4])];
    for ((listed_id, expected), unnamed_listing_count) in cases.into_iter().flat_map(|case| [(case, 0), (case, 1)]) {
        let (cluster, ratings) = (crate::lost_history::start_cluster(Default::default()), create_ratings(4));
        cluster.lock().unnamed_listing_count = unnamed_listing_count;
        cluster.lock().lists[0].extend(listed_id);
        cluster.lock().publish_until_expiry();
        let (mut phone, mut counts) = (open_state(&cluster, read_state(&cluster, DISCARDED_UPLOAD)), Vec::new());
        for _ in &ratings {
            phone.run_session(&ratings).await.unwrap();
            counts = cluster.publish_rater_counts(&ratings);
        }
        assert_eq!(counts, expected, "listed_id={listed_id:?}, unnamed_listing_count={unnamed_listing_count}");
    }
}

/// Format 4 ends with a count of 26 bytes. Format 3 lacks that, and the earlier ones also the preceding `None`.
#[tokio::test]
async fn the_expired_first_session_of_each_earlier_format_is_sent_again() {
    for (format_version, later_size_bytes) in [(1, 27), (2, 27), (3, 26), (4, 0)] {
        let (cluster, ratings) = (MockCluster::start(1), create_ratings(10));
        let mut bytes = read_state(&cluster, FIRST_SESSION);
        bytes[0] = format_version;
        bytes.truncate(bytes.len() - later_size_bytes);
        cluster.lock().publish_until_expiry();
        open_state(&cluster, bytes).run_session(&ratings).await.unwrap();
        assert_eq!(cluster.publish_rater_counts(&ratings), [1; 10], "format_version={format_version}");
    }
}

/// Once 0.5.0 has learned that a discarded upload is listed, it keeps only the end of that upload's window, here round 16.
fn open_state_with_forgotten_upload(cluster: &MockCluster) -> Phone {
    let (mut bytes, id) = (read_state(cluster, DISCARDED_UPLOAD), DISCARDED_UPLOAD_ID.parse::<UploadId>().unwrap());
    let id_offset = bytes.windows(id.0.len()).position(|window| window == id.0).unwrap();
    let end_round_offset = id_offset - 32;
    bytes[end_round_offset - size_of::<u32>()..].fill(0);
    bytes[end_round_offset] = 16;
    cluster.lock().lists[0].push(id);
    cluster.lock().publish_version();
    open_state(cluster, bytes)
}

/// Publishes an upload of another state, and returns the `withheld_rating_count` of the next session.
async fn count_withheld_after_lost_upload(cluster: &MockCluster, phone: &mut Phone) -> u32 {
    cluster.lock().publish_version();
    cluster.lock().lists.last_mut().unwrap().push(UploadId::default());
    cluster.lock().publish_version();
    phone.run_session(&create_ratings(100)).await.unwrap().withheld_rating_count
}

#[tokio::test]
async fn a_state_of_0_5_0_that_has_forgotten_its_discarded_upload_withholds_nothing() {
    let cluster = crate::lost_history::start_cluster(Default::default());
    let mut phone = open_state_with_forgotten_upload(&cluster);
    assert_eq!(phone.run_session(&create_ratings(4)).await.unwrap().withheld_rating_count, 0);
    assert_ne!(count_withheld_after_lost_upload(&cluster, &mut phone).await, 0, "the window outlasts an ack");
}

#[tokio::test]
async fn a_state_of_0_5_0_finds_a_lost_upload_after_the_window_of_its_forgotten_one() {
    let cluster = crate::lost_history::start_cluster(Default::default());
    let mut phone = open_state_with_forgotten_upload(&cluster);
    (0..14).for_each(|_| cluster.lock().publish_version());
    assert_ne!(count_withheld_after_lost_upload(&cluster, &mut phone).await, 0);
}

mod known_issues {
    use super::*;

    /// The state has nothing that tells the two uploads apart.
    #[tokio::test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the phone takes a lost upload for its own")]
    async fn a_state_of_0_5_0_finds_a_lost_upload_in_the_window_of_its_forgotten_one() {
        let cluster = crate::lost_history::start_cluster(Default::default());
        let mut phone = open_state_with_forgotten_upload(&cluster);
        let withheld_count = count_withheld_after_lost_upload(&cluster, &mut phone).await;
        assert_ne!(withheld_count, 0, "the phone takes a lost upload for its own");
    }
}
