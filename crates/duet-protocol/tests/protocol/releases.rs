//! The records and the acks that auditors and apps saved from earlier releases still verify. Never replace these files.

use duet_protocol::*;

const VERSION_JSON: &str = include_str!("../releases/0.2.2/version.json");

fn read_deployment() -> Deployment {
    serde_json::from_str(include_str!("../releases/0.2.2/deployment.json")).unwrap()
}

#[test]
fn a_record_without_a_serving_hash_keeps_its_hash_and_its_json() {
    let mut signed: SignedVersion = serde_json::from_str(VERSION_JSON).unwrap();
    assert_eq!(signed.verify(&read_deployment()).unwrap().serving_hash, None);
    assert_eq!(
        serde_json::to_value(&signed).unwrap(),
        serde_json::from_str::<serde_json::Value>(VERSION_JSON).unwrap()
    );
    signed.record.serving_hash = Some(Digest::default());
    assert!(matches!(signed.verify(&read_deployment()), Err(Error::RecordMismatch(Version(1)))));
}

#[test]
fn saved_acks_verify() {
    for bytes in [include_bytes!("../releases/0.2.2/block-ack.bin"), include_bytes!("../releases/0.2.2/list-ack.bin")] {
        let ack = Ack::decode(bytes).unwrap();
        assert_eq!(ack.verify(&read_deployment(), ack.proof.uploads[0]).unwrap(), Round(0));
    }
}

#[test]
fn saved_acks_of_wire_version_2_verify() {
    let deployment = serde_json::from_str(include_str!("../releases/0.4.0/deployment.json")).unwrap();
    for bytes in [include_bytes!("../releases/0.4.0/block-ack.bin"), include_bytes!("../releases/0.4.0/list-ack.bin")] {
        let ack = Ack::decode(bytes).unwrap();
        assert_eq!((bytes[0], ack.verify(&deployment, ack.proof.uploads[0]).unwrap()), (2, Round(0)));
    }
}
