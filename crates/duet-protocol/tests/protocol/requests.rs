//! Sealed requests and fetch responses.

use bytes::Bytes;
use duet_protocol::*;

use crate::fixture::*;

/// The version byte and the header.
const PREFIX_BYTES: usize = 106;
const SIGNATURE_BYTES: usize = 64;
const SEALING_OVERHEAD_BYTES: usize = 48;

fn open_share(fixture: &Fixture, request: &Request, party: Party) -> Result<(), Error> {
    let (catalog, key) = (fixture.deployment.get_catalog(), derive_opening_key(request, party));
    match request.get_header().kind {
        RequestKind::Fetch | RequestKind::PageFetch => request.open_fetch(catalog, party, &key).map(drop),
        RequestKind::Upload => request.open_update(catalog, party, &key).map(drop),
    }
}

#[test]
fn upload_survives_a_round_trip() {
    let fixture = Fixture::new();
    let sealed = fixture.seal_upload(1);
    assert_eq!(sealed.as_bytes().len(), Request::get_length(fixture.deployment.get_catalog(), RequestKind::Upload));
    let request = Request::decode(&fixture.deployment, RequestKind::Upload, sealed.as_bytes().clone()).unwrap();
    request.verify_signature().unwrap();
    assert_eq!((request.get_header(), request.get_upload_id()), (sealed.get_header(), sealed.get_upload_id()));
    assert_eq!(fixture.evaluate_upload(&request), UPDATED_ROWS);
    assert_ne!(fixture.seal_upload(2).get_upload_id(), request.get_upload_id());
}

#[test]
fn a_stored_upload_is_signed_and_evaluates_without_its_check_share() {
    let fixture = Fixture::new();
    let sealed = fixture.seal_upload(1);
    let bytes = Bytes::copy_from_slice(sealed.get_stored_bytes());
    assert_eq!(sealed.as_bytes().len() - bytes.len(), 16_936);
    assert!(matches!(
        Request::decode(&fixture.deployment, RequestKind::Upload, bytes.clone()),
        Err(Error::Length { .. })
    ));
    let request = Request::decode_stored(&fixture.deployment, RequestKind::Upload, bytes).unwrap();
    request.verify_signature().unwrap();
    assert_eq!(request.get_upload_id(), sealed.get_upload_id());
    assert_eq!(fixture.evaluate_upload(&request), UPDATED_ROWS);
}

#[test]
fn session_fits_the_byte_budget_at_two_million_rows() {
    let catalog = duet_dpf::Catalog::new(2_000_000, [0; 32]).unwrap();
    let sent_bytes: usize =
        [RequestKind::Fetch, RequestKind::Upload].map(|kind| Request::get_length(&catalog, kind)).iter().sum();
    // The upload omits the shared levels, and the HTTP headers take up to 1,500 bytes.
    assert!(sent_bytes - Request::locate_shared_levels(&catalog).len() <= 191_000 - 1500, "{sent_bytes}");
}

#[test]
fn change_to_any_field_is_detected_by_the_signature_and_by_the_shares_that_it_affects() {
    let fixture = Fixture::new();
    let catalog = fixture.deployment.get_catalog();
    for (request, public_bytes, leader_bytes) in [
        (fixture.seal_upload(1), catalog.update_public_bytes(), 16 + 32),
        (fixture.seal_fetch(1).0, catalog.fetch_public_bytes(), catalog.fetch_secret_bytes()),
    ] {
        let (bytes, kind) = (request.as_bytes(), request.get_header().kind);
        let public_end = PREFIX_BYTES + public_bytes;
        let (stored_end, hash_bytes) =
            (request.get_stored_bytes().len(), if kind == RequestKind::Upload { 32 } else { 0 });
        let (leader_end, helper_end) =
            (public_end + leader_bytes + SEALING_OVERHEAD_BYTES, stored_end - SIGNATURE_BYTES - hash_bytes);
        let offsets = (0..PREFIX_BYTES + 32).chain((0..bytes.len()).step_by(997));
        for offset in
            offsets.chain(public_end - 1..public_end + 33).chain(leader_end - 17..stored_end).chain([bytes.len() - 1])
        {
            let result = Request::decode(&fixture.deployment, kind, flip_bit(bytes, 8 * offset + offset % 7).into());
            // The first 34 bytes are the version, the kind and the deployment ID. This bit of an upload's kind declares a class.
            let is_class = (kind, offset) == (RequestKind::Upload, 1);
            assert_eq!(result.is_err(), offset < 34 && !is_class, "{kind:?} at offset {offset}");
            let Ok(changed) = result else { continue };
            assert!(changed.verify_signature().is_err(), "{kind:?} at offset {offset}");
            assert_eq!(changed.get_upload_id() != request.get_upload_id(), offset < public_end);
            for (party, share) in [(Party::Leader, public_end..leader_end), (Party::Helper, leader_end..helper_end)] {
                let is_affected = offset < public_end || share.contains(&offset);
                assert_eq!(open_share(&fixture, &changed, party).is_err(), is_affected, "{kind:?} at offset {offset}");
            }
        }
    }
}

#[test]
fn wrong_length_or_kind_is_refused() {
    let fixture = Fixture::new();
    let bytes = fixture.seal_upload(1).as_bytes().clone();
    let decode = |kind, bytes: Bytes| Request::decode(&fixture.deployment, kind, bytes).err().unwrap();
    for changed in [Bytes::new(), bytes.slice(..1), bytes.slice(..bytes.len() - 1), [&bytes[..], &[0]].concat().into()]
    {
        assert!(matches!(decode(RequestKind::Upload, changed), Error::Length { .. }));
    }
    assert!(matches!(decode(RequestKind::Upload, flip_bit(&bytes, 8).into()), Error::WrongKind));
    assert!(matches!(decode(RequestKind::Fetch, bytes), Error::Length { .. }));
}

#[test]
fn operator_cannot_open_the_other_share() {
    let fixture = Fixture::new();
    let (request, catalog) = (fixture.seal_upload(1), fixture.deployment.get_catalog());
    for (owner, other) in [(Party::Leader, Party::Helper), (Party::Helper, Party::Leader)] {
        let result = request.open_update(catalog, owner, &derive_opening_key(&request, other));
        assert!(matches!(result, Err(Error::Sealing(party)) if party == owner));
    }
}

#[test]
fn sealing_keys_need_their_own_operators_signature() {
    let Fixture { deployment, sealing_keys: keys } = Fixture::new();
    keys.verify(&deployment).unwrap();
    let mut replaced = keys.clone();
    replaced.helper.value.public_key = keys.leader.value.public_key;
    assert!(replaced.verify(&deployment).is_err());
    assert!(SealingKeys { leader: keys.helper, helper: keys.leader }.verify(&deployment).is_err());
}

#[test]
fn fetch_response_is_bound_to_its_request_and_version() {
    let fixture = Fixture::new();
    let (request, secret, decoder) = fixture.seal_fetch(1);
    let [first, second] =
        [Round(0), Round(1)].map(|round| fixture.answer_fetch(&request, fixture.sign_version(round, &[])));
    let open = |response: &FetchResponse, secret, min_version| {
        response.open(&fixture.deployment, secret, &decoder, min_version)
    };
    assert_eq!(open(&first, &secret, Version(1)).unwrap(), FETCHED_ROWS.map(|index| Some(create_serving_row(index))));
    assert!(matches!(open(&first, &secret, Version(2)), Err(Error::StaleVersion { .. })));

    let other_secret = fixture.seal_fetch(2).1;
    let relabeled = FetchResponse { version: second.version, ..first.clone() };
    let [mut renumbered, mut truncated] = [first.clone(), first.clone()];
    renumbered.answer.nonce[0] ^= 1;
    truncated.answer.bytes.0.truncate(100);
    for (response, secret) in [(&first, &other_secret), (&relabeled, &secret), (&renumbered, &secret)] {
        assert!(matches!(open(response, secret, Version(0)), Err(Error::Answer(duet_dpf::Error::InvalidAnswer))));
    }
    assert!(matches!(open(&truncated, &secret, Version(0)), Err(Error::Answer(duet_dpf::Error::InvalidLength { .. }))));
}

#[test]
fn a_fetch_response_shows_the_change_count_and_cannot_omit_changed_parameters() {
    let fixture = Fixture::new();
    let (request, secret, decoder) = fixture.seal_fetch(1);
    let parameters = Some(MutableParameters { rounds_per_epoch: 400, ..fixture.deployment.get_parameters().into() });
    let changes =
        OperatorChanges { change_count: 1, parameters, reversal: Some(Digest([1; 32])), ..Default::default() };
    let record =
        VersionRecord { changes, serving_hash: Some(Digest([2; 32])), ..fixture.sign_version(Round(0), &[]).record };
    let header = fixture.sign_header(Digest::default(), record.compute_hash());
    let mut response = fixture.answer_fetch(&request, SignedVersion { record, header });
    let open = |response: &FetchResponse| response.open(&fixture.deployment, &secret, &decoder, Version(0)).map(drop);
    let record = &response.version.record;
    assert_eq!((record.changes.change_count, record.changes.parameters, record.serving_hash), (1, parameters, None));
    open(&response).unwrap();
    response.version.record = response.version.record.fold_optional_fields();
    assert!(matches!(open(&response), Err(Error::Answer(duet_dpf::Error::InvalidAnswer))));
}

#[test]
fn a_fetch_response_cannot_replace_or_omit_the_gram_matrix() {
    let fixture = Fixture::new();
    let (request, secret, decoder) = fixture.seal_fetch(1);
    let [gram, other_gram] = [0, 1].map(|index| {
        let row = std::array::from_fn(|lane| (lane == index).into());
        std::sync::Arc::new(duet_model::GramSums::from_rows(&Default::default(), [row]).compute_gram())
    });
    let gram_hash = Some(VersionRecord::compute_gram_hash(&gram));
    let record = VersionRecord { gram_hash, ..fixture.sign_version(Round(0), &[]).record };
    let header = fixture.sign_header(Digest::default(), record.compute_hash());
    let response = fixture.answer_fetch(&request, SignedVersion { record, header });
    let bytes = encode(&FetchResponse { gram: Some(gram), ..response });
    assert!(
        bytes.len() <= FetchResponse::get_max_length(fixture.deployment.get_catalog()) + FetchResponse::GRAM_SIZE_BYTES
    );
    let mut response: FetchResponse = duet_protocol::decode(&bytes).unwrap();
    let open = |response: &FetchResponse| response.open(&fixture.deployment, &secret, &decoder, Version(0)).map(drop);
    open(&response).unwrap();
    for gram in [Some(other_gram), None] {
        response.gram = gram;
        assert!(matches!(open(&response), Err(Error::GramMismatch(_))));
    }
    response.version.record = response.version.record.fold_optional_fields();
    assert!(matches!(open(&response), Err(Error::Answer(duet_dpf::Error::InvalidAnswer))));
}

#[test]
fn the_losses_of_a_record_are_signed_and_do_not_enlarge_a_fetch_response() {
    let fixture = Fixture::new();
    let (request, secret, decoder) = fixture.seal_fetch(1);
    let plain = fixture.sign_version(Round(0), &[]).record;
    let lists = duet_protocol::Loss::Files(duet_protocol::FileGroup::Lists, (0..1000).map(|round| 2 * round).collect());
    let record = VersionRecord { losses: vec![lists], ..plain.clone() };
    assert_ne!(record.compute_hash(), plain.compute_hash());
    assert_eq!(duet_protocol::decode::<VersionRecord>(&encode(&record)).unwrap(), record);
    let header = fixture.sign_header(Digest::default(), record.compute_hash());
    let bytes = encode(&fixture.answer_fetch(&request, SignedVersion { record, header }));
    assert!(bytes.len() <= FetchResponse::get_max_length(fixture.deployment.get_catalog()));
    let response: FetchResponse = duet_protocol::decode(&bytes).unwrap();
    response.open(&fixture.deployment, &secret, &decoder, Version(0)).unwrap();
}

#[test]
fn each_answer_has_its_own_mask_up_to_the_last_byte_of_the_tag() {
    let fixture = Fixture::new();
    let (secret, record) = (fixture.seal_fetch(1).1, fixture.sign_version(Round(0), &[]).record);
    let zeros = vec![0; fixture.deployment.get_catalog().fetch_answer_bytes()];
    let [first, second] = [(); 2].map(|()| secret.mask_answer(&record, zeros.clone(), &mut rand::rng()));
    assert!(first.bytes.chunks(8).zip(second.bytes.chunks(8)).all(|(first, second)| first != second));
    assert_eq!(secret.unmask_answer(&record, &first), zeros);
}

#[test]
fn longest_fetch_response_is_within_its_bound() {
    let fixture = Fixture::new();
    let mut response = fixture.answer_fetch(&fixture.seal_fetch(1).0, fixture.sign_version(Round(0), &[]));
    response.version.record.noise_contributions = Some(Default::default());
    let (parameters, hash) = (Some(fixture.deployment.get_parameters().into()), Some(Digest::default()));
    // The round of a restore has no uploads, so the guard finds nothing to reverse in it.
    for (restore, next_reversal) in [(hash, None), (None, hash)] {
        response.version.record.changes =
            OperatorChanges { change_count: 1, parameters, reversal: hash, restore, next_reversal };
        assert!(encode(&response).len() <= FetchResponse::get_max_length(fixture.deployment.get_catalog()));
    }
}

#[test]
fn debug_output_shows_no_secret() {
    let fixture = Fixture::new();
    let secret = get_secret(Party::Leader);
    let worker_secrets = secret.derive_worker_secrets(&fixture.deployment, Party::Leader);
    let text = format!("{secret:?} {worker_secrets:?} {:?}", Payload::from(vec![1; 2]));
    assert!(!text.contains('[') && !text.contains("0101"), "{text}");
}

#[test]
fn a_request_decodes_only_in_its_own_geometry() {
    let mut fixture = Fixture::new();
    let (first, row_count) = (fixture.deployment.clone(), fixture.deployment.get_geometry().row_count);
    let earlier = fixture.seal_upload(1);
    fixture.deployment = first.with_geometry(Geometry { row_count: row_count + 1, section_rows: None }).unwrap();
    let later = fixture.seal_upload(1);
    assert_eq!(fixture.deployment.get_id(), first.get_id());
    for (deployment, request, counts) in [(&first, &later, [0, 1]), (&fixture.deployment, &earlier, [1, 0])] {
        let result = Request::decode(deployment, RequestKind::Upload, request.as_bytes().clone());
        let Err(Error::WrongGeometry { expected, actual }) = result else { panic!("the geometry is not checked") };
        assert_eq!([expected, actual], counts.map(|count| row_count + count));
        let decoded = Request::decode_own_upload(deployment, request.as_bytes().clone()).unwrap();
        assert_eq!(decoded.get_upload_id(), request.get_upload_id());
    }
}
