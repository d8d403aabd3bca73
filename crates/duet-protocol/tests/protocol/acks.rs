//! Merkle proofs, acks and version records.

use duet_protocol::*;

use crate::fixture::*;

#[test]
fn every_leaf_of_every_tree_size_is_proved() {
    let fixture = Fixture::new();
    let sizes = (1..=34).chain((3..=17).flat_map(|leaf_count| [16 * leaf_count, 16 * leaf_count + 1]));
    for list in sizes.map(create_list) {
        let tree = UploadTree::from_list(Round(4), &list);
        let header = fixture.sign_header(tree.get_root(), Digest::default());
        assert_eq!(tree.list_proofs().flat_map(|proof| proof.uploads).collect::<Vec<_>>(), list);
        for proof in tree.list_proofs() {
            let upload_id = *proof.uploads.last().unwrap();
            assert_eq!(tree.find_proof(upload_id).as_ref(), Some(&proof));
            let ack = Ack { header: header.clone(), record: None, proof };
            assert_eq!(ack.verify(&fixture.deployment, upload_id).unwrap(), Round(4));
        }
        assert_eq!(tree.find_proof(UploadId::default()), None);
    }
}

#[test]
fn block_that_spans_rounds_names_each_uploads_round() {
    let fixture = Fixture::new();
    let uploads: Vec<_> = [7, 7, 6, 8, 8].map(Round).into_iter().zip(create_list(5)).collect();
    let tree = UploadTree::new(&uploads);
    for (round, upload_id) in uploads {
        let header = fixture.sign_header(tree.get_root(), Digest::default());
        let ack = Ack { header, record: None, proof: tree.find_proof(upload_id).unwrap() };
        assert_eq!(ack.verify(&fixture.deployment, upload_id).unwrap(), round);
    }
}

#[test]
fn root_depends_on_the_round_the_order_and_the_length() {
    let list = create_list(33);
    let reversed: Vec<_> = list.iter().rev().copied().collect();
    let root = UploadTree::from_list(Round(0), &list).get_root();
    for (round, other) in [(1, &list[..]), (0, &reversed), (0, &list[..32]), (0, &[&list[..], &list[32..]].concat())] {
        assert_ne!(UploadTree::from_list(Round(round), other).get_root(), root);
    }
    assert_eq!(UploadTree::new(&[]).get_root(), Digest::default());
}

#[test]
fn change_to_any_byte_invalidates_an_ack() {
    let (fixture, list) = (Fixture::new(), create_list(70));
    for ack in fixture.create_acks(Round(2), &list, list[20]) {
        let verify = |bytes: &[u8], upload_id| Ack::decode(bytes)?.verify(&fixture.deployment, upload_id);
        let bytes = ack.encode();
        assert_eq!(verify(&bytes, list[20]).unwrap(), Round(2));
        assert!(matches!(verify(&bytes, list[0]), Err(Error::NotIncluded(_))));
        for version in 0..=u8::MAX {
            let is_valid = verify(&[&[version], &bytes[1..]].concat(), list[20]).is_ok();
            assert_eq!(is_valid, (1..=WIRE_VERSION).contains(&version), "wire version {version}");
        }
        for offset in 1..ACK_BYTES {
            assert!(verify(&flip_bit(&bytes, 8 * offset + offset % 8), list[20]).is_err(), "offset {offset}");
        }
    }
}

#[test]
fn one_operator_cannot_sign_for_both() {
    let fixture = Fixture::new();
    let cosigned = fixture.sign_version(Round(0), &[]).header;
    // The deployment now remembers this header.
    cosigned.verify(&fixture.deployment).unwrap();
    let CosignedHeader { header, leader_signature, helper_signature } = cosigned;
    for (leader_signature, helper_signature) in [
        (leader_signature, leader_signature),
        (helper_signature, helper_signature),
        (helper_signature, leader_signature),
    ] {
        let forged = CosignedHeader { header: header.clone(), leader_signature, helper_signature };
        assert!(matches!(forged.verify(&fixture.deployment), Err(Error::Signature(_))));
    }
}

#[test]
fn ack_from_the_largest_possible_round_has_the_fixed_length() {
    let list = create_list(16);
    let [_, mut ack] = Fixture::new().create_acks(Round(0), &list, list[0]);
    ack.record.as_mut().unwrap().noise_contributions = Some(Default::default());
    ack.record.as_mut().unwrap().serving_hash = Some(Default::default());
    let level_count = ((1u32 << 31) / 16).ilog2();
    ack.proof.path = vec![(true, Digest([1; 32])); level_count as usize];
    assert_eq!(ack.encode().len(), ACK_BYTES);
    assert_eq!(Ack::decode(&ack.encode()).unwrap(), ack);
}

#[test]
fn change_to_any_byte_invalidates_a_version() {
    let fixture = Fixture::new();
    let bytes = encode(&fixture.sign_version(Round(0), &create_list(3)));
    let verify =
        |bytes: &[u8]| decode::<SignedVersion>(bytes)?.verify(&fixture.deployment).map(|record| record.version);
    assert_eq!(verify(&bytes).unwrap(), Version(1));
    for offset in 0..bytes.len() {
        assert!(verify(&flip_bit(&bytes, 8 * offset + offset % 8)).is_err(), "offset {offset}");
    }
}
