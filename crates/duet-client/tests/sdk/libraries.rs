//! The class that each upload declares.

use duet_client::*;
use duet_model::{LibraryPhase, Rule, Settings, UploadClass};
use duet_protocol::RequestKind;

use crate::mock::*;

fn start_cluster(phase: Option<LibraryPhase>) -> MockCluster {
    let cluster = MockCluster::start_with_settings(1, Settings { rule: Rule::Ranking, ..Settings::default() });
    cluster.lock().service.library_phase = phase;
    cluster
}

/// Returns the class of each upload, and whether its key is compact.
fn list_classes(cluster: &MockCluster) -> Vec<(UploadClass, bool)> {
    let operators = cluster.lock();
    let uploads = operators.list_requests(RequestKind::Upload).into_iter();
    uploads.map(|upload| (upload.get_header().class, upload.is_compact())).collect()
}

#[tokio::test]
async fn a_phone_defers_its_library_until_the_phase_opens_whatever_its_ratings() {
    use LibraryPhase::{Closed, Open};
    use UploadClass::*;
    for rating_count in [0, 20] {
        let (cluster, storage) = (start_cluster(None), MemoryStorage::default());
        for phase in [Closed, Closed, Open, Open] {
            cluster.lock().service.library_phase = Some(phase);
            open_phone(cluster.connect(), storage.clone()).run_session(&create_ratings(rating_count)).await.unwrap();
            cluster.lock().publish_version();
        }
        let expected = [(FirstDeferral, true), (LaterDeferral, true), (DeferredLibrary, false), (Ordinary, true)];
        assert_eq!(list_classes(&cluster), expected, "rating_count={rating_count}");
    }
}

#[tokio::test]
async fn a_session_trains_again_after_a_refusal_of_its_class_and_loses_no_rating() {
    use UploadClass::*;
    for (phase, code, expected) in [
        (LibraryPhase::Open, ErrorCode::LibraryRefused, [(Library, false), (Ordinary, true)]),
        (LibraryPhase::Closed, ErrorCode::LibraryRequired, [(FirstDeferral, true), (DeferredLibrary, false)]),
    ] {
        let (cluster, storage, ratings) = (start_cluster(Some(phase)), MemoryStorage::default(), create_ratings(20));
        cluster.lock().upload_fault = Some(Fault::Error(code));
        open_phone(cluster.connect(), storage.clone()).run_session(&ratings).await.unwrap();
        assert_eq!(list_classes(&cluster), expected);
        cluster.lock().publish_until_expiry();
        cluster.lock().service.library_phase = Some(LibraryPhase::Open);
        open_phone(cluster.connect(), storage.clone()).run_session(&ratings).await.unwrap();
        assert_eq!(cluster.publish_rater_counts(&ratings), [1; 20], "{code:?}");
    }
}

#[tokio::test]
async fn operators_without_phases_get_no_library_and_no_declaration() {
    let cluster = start_cluster(None);
    cluster.create_phone().0.run_session(&create_ratings(20)).await.unwrap();
    assert_eq!(list_classes(&cluster), [(UploadClass::Undeclared, true)]);
}
