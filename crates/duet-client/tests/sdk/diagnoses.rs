//! The failures that end a call at once, each with its own error.

use std::sync::Arc;
use std::time::Duration;

use duet_client::*;
use duet_protocol::Party;
use duet_transport::{Role, generate_authority, issue_credential};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::mock::*;

/// Returns the URL of a server that passes each connection to `serve`, and closes it after the client.
async fn start_server<F: Future<Output = Option<TcpStream>> + Send>(
    serve: impl Fn(TcpStream) -> F + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            if let Some(mut stream) = serve(stream).await {
                let _ = stream.read_to_end(&mut Vec::new()).await;
            }
        }
    });
    url
}

/// Returns the URL of a server with another Duet authority's certificate for `role` that ended `validity` after now.
async fn start_tls_server(role: Role, validity: Duration) -> String {
    start_server_of_authority("Duet leader", role, validity).await
}

async fn start_server_of_authority(authority_name: &str, role: Role, validity: Duration) -> String {
    let credential = issue_credential(&generate_authority(authority_name).unwrap(), role, &[], validity).unwrap();
    let certificate = CertificateDer::from_pem_slice(credential.as_bytes()).unwrap();
    let key = PrivateKeyDer::from_pem_slice(credential.as_bytes()).unwrap();
    #[expect(deprecated, reason = "the client uses ring")]
    let builder = rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()));
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(builder.with_single_cert(vec![certificate], key).unwrap()));
    start_server(move |stream| {
        let handshake = acceptor.accept(stream);
        async { handshake.await.ok().map(|stream| stream.into_inner().0) }
    })
    .await
}

/// The retry timeout is an hour, so this returns only if the diagnosis ends the call.
async fn diagnose_session(deployment: Deployment, storage: MemoryStorage) -> Option<Diagnosis> {
    let mut options = create_phone_options();
    options.retry.timeout = Duration::from_hours(1);
    let mut phone = open_phone_with(Connection::new(deployment, Default::default()).unwrap(), storage, options);
    phone.run_session(&create_ratings(5)).await.unwrap_err().get_diagnosis()
}

#[tokio::test]
async fn each_wrong_server_has_its_own_diagnosis() {
    let cluster = MockCluster::start(1);
    let redirect = async |mut stream: TcpStream| {
        stream.write_all(b"HTTP/1.1 302 Found\r\nLocation: /login\r\n\r\n").await.ok().map(|()| stream)
    };
    let cases = [
        (start_server(redirect).await, Diagnosis::CaptivePortal),
        (start_tls_server(Role::Admin, Duration::from_hours(1)).await, Diagnosis::CaptivePortal),
        (start_server_of_authority("Portal", Role::Worker, Duration::from_hours(1)).await, Diagnosis::CaptivePortal),
        (start_tls_server(Role::Worker, Duration::from_hours(1)).await, Diagnosis::OutdatedDeployment),
        (start_tls_server(Role::Worker, Duration::ZERO).await, Diagnosis::WrongClock),
    ];
    // Certificates count whole seconds.
    tokio::time::sleep(Duration::from_secs(1)).await;
    for (url, expected) in cases {
        assert_eq!(diagnose_session(cluster.replace_endpoint(&url), MemoryStorage::default()).await, Some(expected));
    }
}

#[tokio::test]
async fn workers_of_another_deployment_end_a_session_and_keep_its_outbox() {
    let cluster = MockCluster::start(1);
    let storage = MemoryStorage::default();
    let mut phone = open_phone(cluster.connect(), storage.clone());
    phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    cluster.lock().faults.extend(std::iter::repeat_n(Fault::EarlyError(ErrorCode::WrongDeployment), 10_000));
    cluster.lock().service.deployment_id = Default::default();
    assert_eq!(diagnose_session(cluster.deployment.clone(), storage).await, Some(Diagnosis::OutdatedDeployment));
    assert!(phone.get_outbox().await.unwrap().is_some());
}

#[tokio::test]
async fn a_stored_worker_that_was_removed_does_not_hide_the_diagnosis() {
    let mut cluster = MockCluster::start(2);
    cluster.lock().service.endpoints.remove(0);
    let storage = MemoryStorage::default();
    open_phone(cluster.connect(), storage.clone()).run_session(&create_ratings(5)).await.unwrap();
    cluster.workers[1].stop();
    cluster.lock().service.deployment_id = Default::default();
    let diagnosis = tokio::time::timeout(Duration::from_mins(1), diagnose_session(cluster.deployment.clone(), storage));
    assert_eq!(diagnosis.await, Ok(Some(Diagnosis::OutdatedDeployment)));
}

#[tokio::test]
async fn an_unsupported_wire_version_is_an_outdated_sdk() {
    let cluster = MockCluster::start(1);
    cluster.lock().faults.push_back(Fault::EarlyError(ErrorCode::UnsupportedVersion));
    assert_eq!(
        diagnose_session(cluster.deployment.clone(), MemoryStorage::default()).await,
        Some(Diagnosis::OutdatedSdk)
    );
}

#[tokio::test]
async fn one_wrong_server_among_the_endpoints_is_only_avoided() {
    let cluster = MockCluster::start(1);
    let [mut leader, helper] =
        [Party::Leader, Party::Helper].map(|party| cluster.deployment.get_profile(party).clone());
    leader.endpoints.push(start_tls_server(Role::Admin, Duration::from_hours(1)).await);
    let deployment = Deployment::new(leader, helper).unwrap();
    for _ in 0..10 {
        let connection = Connection::new(deployment.clone(), Default::default()).unwrap();
        open_phone(connection, MemoryStorage::default()).fetch_rows(&[1]).await.unwrap();
    }
}

#[tokio::test]
async fn a_diagnosis_does_not_end_a_call_after_its_cause_has_ended() {
    let cluster = MockCluster::start(1);
    let mut options = create_phone_options();
    options.retry.max_sent_bytes = u64::MAX;
    let mut phone = open_phone_with(cluster.connect(), MemoryStorage::default(), options);
    phone.prepare_rows(Version(0), vec![(7, [1; 68])]).await.unwrap();
    cluster.lock().faults.extend(std::iter::repeat_n(Fault::BadGateway, 10_000));
    cluster.lock().service.deployment_id = Default::default();
    assert_eq!(phone.flush_outbox().await.unwrap_err().get_diagnosis(), Some(Diagnosis::OutdatedDeployment));
    cluster.lock().faults.clear();
    cluster.lock().service.deployment_id = cluster.deployment.get_id();
    // Refreshes are at least 500 ms apart.
    tokio::time::sleep(Duration::from_secs(1)).await;
    phone.get_connection().choose_worker(None).await.unwrap();
    assert!(phone.flush_outbox().await.unwrap().is_some());
}
