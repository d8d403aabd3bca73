//! Authentication and access control.

use std::{fs, sync::Arc, time::Duration};

use duet_transport::{
    Affiliation, Client, Method, RequiredRotations, Role, RpcError, Side, Tls, generate_authority, issue_credential,
    issue_revocation_list, issue_rotated_credential, serve_rpc,
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::fixture::{Echo, Operators, TIMEOUT, VALIDITY, bind_loopback, build_echo_router, create_affiliation};

#[tokio::test]
async fn only_listed_callers_reach_the_handler() {
    let operators = Operators::generate();
    let (address, _server) = operators.start_server(build_echo_router());
    for side in [Side::Own, Side::Peer] {
        for role in [Role::Worker, Role::Coordinator, Role::Admin] {
            let result = operators.create_client(side, role).call(side, &address, Echo(vec![7]), TIMEOUT).await;
            if Echo::CALLERS.contains(&(side, role)) {
                assert_eq!(result, Ok(vec![7]));
            } else {
                assert!(matches!(&result, Err(RpcError::NotSent(cause)) if cause.contains("denied")), "{result:?}");
            }
        }
    }
}

#[tokio::test]
async fn server_with_the_wrong_side_or_role_receives_nothing() {
    let operators = Operators::generate();
    let client = operators.create_client(Side::Own, Role::Worker);
    for (side, role) in [(Side::Peer, Role::Worker), (Side::Own, Role::Coordinator)] {
        let (listener, address) = bind_loopback();
        tokio::spawn(serve_rpc(listener, operators.load_tls(side, role), build_echo_router()));
        let result = client.call(Side::Own, &address, Echo(vec![]), TIMEOUT).await;
        assert!(matches!(&result, Err(RpcError::NotSent(cause)) if cause.contains("certificate")), "{result:?}");
    }
}

#[tokio::test]
async fn caller_from_a_third_authority_is_disconnected() {
    let operators = Operators::generate();
    let (address, _server) = operators.start_server(build_echo_router());
    let mut third = Operators::generate();
    third.peer = operators.own.clone();
    let client = Client::new(third.load_tls(Side::Own, Role::Coordinator), None);
    assert!(client.call(Side::Peer, &address, Echo(vec![]), TIMEOUT).await.is_err());
}

#[tokio::test]
async fn caller_of_another_deployment_or_party_is_refused() {
    let operators = Operators::generate();
    let (address, _server) = operators.start_server(build_echo_router());
    let both_deployments = r#"the caller is in "second" and the server in "first""#;
    for (side, role, deployment_id, party, expected) in [
        (Side::Own, Role::Worker, "second", "leader", both_deployments),
        (Side::Peer, Role::Coordinator, "second", "helper", both_deployments),
        (Side::Own, Role::Worker, "first", "helper", "wrong party"),
        (Side::Peer, Role::Coordinator, "first", "leader", "wrong party"),
    ] {
        let tls = operators.load_tls_as(side, role, Affiliation::new(deployment_id, party));
        let result = Client::new(tls, None).call(side, &address, Echo(vec![]), TIMEOUT).await;
        assert!(matches!(&result, Err(RpcError::NotSent(cause)) if cause.contains(expected)), "{result:?}");
    }
}

#[tokio::test]
async fn certificate_that_expires_in_use_is_named_at_both_ends() {
    let operators = Operators::generate();
    let path = operators.get_credential_path(Side::Own, Role::Admin);
    fs::write(&path, issue_credential(&operators.own, Role::Worker, &[], Duration::from_secs(3)).unwrap()).unwrap();
    let (own, peer) = (&operators.own.certificate_pem, &operators.peer.certificate_pem);
    let load_tls = || Tls::load(&path, own, peer, create_affiliation(Side::Own));
    let (expired_server, expired_client) = (load_tls().unwrap(), load_tls().unwrap());
    while load_tls().is_ok() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(format!("{:#}", load_tls().err().unwrap()).contains("the certificate has expired"));

    let load_valid = || operators.load_tls(Side::Own, Role::Worker);
    let (own_problem, other_problem) = ("this node's certificate has expired", "the certificate of 127.0.0.1");
    for (server, client, expected) in [
        (expired_server, load_valid(), [own_problem, other_problem]),
        (load_valid(), expired_client, [other_problem, own_problem]),
    ] {
        let (listener, address) = bind_loopback();
        tokio::spawn(serve_rpc(listener, server.clone(), build_echo_router()));
        let ends = [server, client].map(|tls| Client::new(tls, None));
        let is_named = |(end, expected): (&Client, &str)| end.list_handshake_problems().concat().starts_with(expected);
        let call_until_named = async {
            while !ends.iter().zip(expected).all(is_named) {
                assert!(ends[1].call(Side::Own, &address, Echo(vec![]), TIMEOUT).await.is_err());
            }
        };
        tokio::time::timeout(TIMEOUT, call_until_named).await.unwrap();
    }
}

/// Release 0.4.0 offers the protocol `duet/3`. A browser, which offers `h2`, is no node.
#[tokio::test]
#[expect(deprecated, reason = "the servers use ring too")]
async fn a_node_of_another_release_is_named_by_its_caller_and_by_its_server() {
    let (operators, provider) = (Operators::generate(), Arc::new(rustls::crypto::ring::default_provider()));
    let expected = "runs a release with another RPC version";
    let pem = issue_credential(&operators.peer, Role::Worker, &[], VALIDITY).unwrap();
    let chain = vec![CertificateDer::from_pem_slice(pem.as_bytes()).unwrap()];
    let builder = ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions().unwrap();
    let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).unwrap();
    let mut config = builder.with_no_client_auth().with_single_cert(chain, key).unwrap();
    config.alpn_protocols = vec![b"duet/3".into()];
    let (listener, address) = bind_loopback();
    tokio::spawn(async move { TlsAcceptor::from(Arc::new(config)).accept(listener.accept().await?.0).await });
    let client = operators.create_client(Side::Own, Role::Worker);
    client.call(Side::Peer, &address, Echo(vec![]), TIMEOUT).await.unwrap_err();
    assert!(client.list_handshake_problems().concat().starts_with(&format!("{address} {expected}")));

    let (tls, (listener, address)) = (operators.load_tls(Side::Own, Role::Worker), bind_loopback());
    tokio::spawn(serve_rpc(listener, tls.clone(), build_echo_router()));
    for (protocol, is_named) in [("h2", false), ("duet/3", true)] {
        let builder = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
        let mut config = builder.unwrap().with_root_certificates(RootCertStore::empty()).with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        let (name, stream) = ("worker.duet.internal".try_into().unwrap(), TcpStream::connect(&address).await.unwrap());
        TlsConnector::from(Arc::new(config)).connect(name, stream).await.unwrap_err();
        assert_eq!(Client::new(tls.clone(), None).list_handshake_problems().concat().contains(expected), is_named);
    }
}

#[test]
fn extra_hosts_cannot_grant_a_role() {
    let authority = generate_authority("operator").unwrap();
    for host in ["admin.duet.internal", "Admin.Duet.Internal.", "*.duet.internal", "not a host"] {
        let error = issue_credential(&authority, Role::Worker, &[host.to_owned()], VALIDITY).unwrap_err();
        assert!(error.to_string().contains(host), "{error}");
    }
}

#[test]
fn invalid_credential_is_an_error_that_names_the_cause() {
    let operators = Operators::generate();
    let path = operators.get_credential_path(Side::Own, Role::Worker);
    let issue = |authority| issue_credential(authority, Role::Worker, &[], VALIDITY).unwrap();
    let other_key = operators.peer.key_pem.clone();
    for (pem, expected) in [
        (issue(&operators.peer), "not from this operator's authority"),
        (other_key.clone() + &issue(&operators.own), "does not fit"),
        (other_key, "no valid PEM certificate"),
        (String::new(), "no valid PEM private key"),
    ] {
        fs::write(&path, pem).unwrap();
        let error = Tls::load(
            &path,
            &operators.own.certificate_pem,
            &operators.peer.certificate_pem,
            create_affiliation(Side::Own),
        )
        .err()
        .unwrap();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

#[tokio::test]
async fn a_credential_that_the_other_operator_has_revoked_is_refused_as_caller_and_as_server() {
    let mut operators = Operators::generate();
    let revoked = operators.load_tls(Side::Peer, Role::Worker);
    let certificate = CertificateDer::from_pem_file(operators.get_credential_path(Side::Peer, Role::Worker)).unwrap();
    let certificate = webpki::EndEntityCert::try_from(&certificate).unwrap();
    let list = issue_revocation_list(&operators.peer, &[certificate.serial()]).unwrap();
    operators.peer.certificate_pem += &list;
    let own = operators.load_tls(Side::Own, Role::Worker);
    for (server, client) in [(own.clone(), revoked.clone()), (revoked, own)] {
        let (listener, address) = bind_loopback();
        tokio::spawn(serve_rpc(listener, server, build_echo_router()));
        let error = Client::new(client, None).call(Side::Peer, &address, Echo(vec![]), TIMEOUT).await.unwrap_err();
        assert!(error.to_string().contains("Revoked"), "{error}");
    }
}

/// Writes a worker's credential of the own operator, and loads it.
fn load_own_credential(operators: &Operators, file_role: Role, pem: &str) -> anyhow::Result<Tls> {
    let path = operators.get_credential_path(Side::Own, file_role);
    fs::write(&path, pem).unwrap();
    Tls::load(&path, &operators.own.certificate_pem, &operators.peer.certificate_pem, create_affiliation(Side::Own))
}

#[tokio::test]
async fn a_revocation_list_does_not_apply_to_another_authority_of_the_same_name() {
    let operators = Operators::generate();
    let credential = issue_credential(&operators.own, Role::Worker, &[], VALIDITY).unwrap();
    let list = issue_revocation_list(&operators.own, &[&[1]]).unwrap();
    let server = load_own_credential(&operators, Role::Worker, &(credential + &list)).unwrap();
    let (listener, address) = bind_loopback();
    tokio::spawn(serve_rpc(listener, server, build_echo_router()));
    let client = operators.create_client(Side::Peer, Role::Coordinator);
    assert_eq!(client.call(Side::Peer, &address, Echo(vec![7]), TIMEOUT).await, Ok(vec![7]));
}

#[tokio::test]
async fn a_credential_that_lacks_a_rotation_that_the_other_operator_requires_is_refused_as_caller_and_as_server() {
    let mut operators = Operators::generate();
    let revoked = operators.load_tls(Side::Peer, Role::Worker);
    operators.peer.certificate_pem += &RequiredRotations { admin: [1].into(), node: [1].into() }.encode_pem();
    let own = operators.load_tls(Side::Own, Role::Worker);
    for (server, client) in [(own.clone(), revoked.clone()), (revoked, own)] {
        let (listener, address) = bind_loopback();
        tokio::spawn(serve_rpc(listener, server, build_echo_router()));
        let error = Client::new(client, None).call(Side::Peer, &address, Echo(vec![]), TIMEOUT).await.unwrap_err();
        assert!(error.to_string().contains("Revoked"), "{error}");
    }
}

#[tokio::test]
async fn revocation_closes_a_connection_whose_certificate_has_expired() {
    let operators = Operators::generate();
    let credential = issue_rotated_credential(&operators.own, Role::Worker, &[], VALIDITY, &[1]).unwrap();
    let (listener, address) = bind_loopback();
    tokio::spawn(serve_rpc(
        listener,
        load_own_credential(&operators, Role::Worker, &credential).unwrap(),
        build_echo_router(),
    ));
    // The validity grows until a handshake fits into it.
    let mut validity = Duration::from_secs(2);
    let (client, expiring) = loop {
        let expiring = issue_credential(&operators.own, Role::Worker, &[], validity).unwrap();
        if let Ok(client) = load_own_credential(&operators, Role::Admin, &expiring).map(|tls| Client::new(tls, None))
            && client.call(Side::Own, &address, Echo(vec![]), TIMEOUT).await.is_ok()
        {
            break (client, expiring);
        }
        validity *= 2;
        assert!(validity < TIMEOUT);
    };
    while load_own_credential(&operators, Role::Coordinator, &expiring).is_ok() {
        client.call(Side::Own, &address, Echo(vec![]), TIMEOUT).await.ok();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    let required = RequiredRotations { admin: [1].into(), node: [1].into() };
    load_own_credential(&operators, Role::Worker, &(credential + &required.encode_pem())).unwrap();
    let call_until_refused = async {
        while client.call(Side::Own, &address, Echo(vec![]), TIMEOUT).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, call_until_refused).await.expect("the connection is closed");
}
