//! The record of an index, and the verification of its pages.

use duet_dpf::{Backend, FetchEvaluator, ServingTable, add_answer, generate_fetch};
use duet_protocol::{
    Digest, Error, IndexRecord, MaskedAnswer, PLANE_COUNT, PageRows, Party, Request, RequestKind, SignedIndex,
    SigningKey, Version, encode,
};
use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;

use crate::fixture::{DEVICE_SEED, Fixture, PARTIES, create_serving_row, derive_opening_key, flip_bit, get_secret};

fn create_record(version: u64) -> IndexRecord {
    let [record_hash, public_hash, pages_hash] = [1, 2, 3].map(|byte| Digest([byte; 32]));
    IndexRecord { version: Version(version), record_hash, change_count: 0, public_hash, pages_hash }
}

#[test]
fn an_index_needs_both_signatures_and_its_own_public_part() {
    let (deployment, record) = (Fixture::new().deployment, create_record(5));
    let [leader, helper] = PARTIES.map(|party| {
        get_secret(party)
            .derive_worker_secrets(&deployment, party)
            .derive_receipt_key()
            .sign(deployment.get_id(), &record)
    });
    let verify = |record, leader_signature, helper_signature| {
        SignedIndex { record, leader_signature, helper_signature }.verify(&deployment).is_ok()
    };
    assert!(verify(record.clone(), leader, helper));
    assert!(!verify(record.clone(), leader, leader) && !verify(record.clone(), helper, helper));
    assert!(!verify(create_record(6), leader, helper));
    assert!(matches!(record.open_public_part(b"other bytes"), Err(Error::IndexMismatch(Version(5)))));
}

#[test]
fn pages_are_bound_to_their_index_and_to_every_plane() {
    let (Fixture { deployment, sealing_keys }, record, rng) =
        (Fixture::new(), create_record(5), &mut ChaCha12Rng::seed_from_u64(1));
    let (catalog, device_key) =
        (deployment.get_key_catalog(RequestKind::PageFetch), SigningKey::from_seed(&DEVICE_SEED));
    let create_page =
        |index: u32| -> PageRows { std::array::from_fn(|plane| create_serving_row(index * 8 + plane as u32)) };
    let page_indices = [catalog.row_count() - 1, 0, 17];
    let (shares, decoder) = generate_fetch(catalog, &page_indices, rng).unwrap();
    let (request, secret) =
        Request::seal_page_fetch(&deployment, &sealing_keys, &device_key, record.version, shares, rng).unwrap();
    assert!(Request::decode(&deployment, RequestKind::Fetch, request.as_bytes().clone()).is_err());

    let evaluator = FetchEvaluator::new(catalog.clone(), Backend::detect());
    let [mut answer, helper_answer] = [Party::Leader, Party::Helper].map(|party| {
        let keys = [request.open_fetch(catalog, party, &derive_opening_key(&request, party)).unwrap().0];
        let answer_plane = |plane: usize| {
            let rows = Vec::from_iter((0..catalog.row_count()).map(|index| create_page(index)[plane]));
            let table = ServingTable::from_rows(catalog, &record.compute_plane_hash(plane).0, &rows).unwrap();
            evaluator.answer_fetches(&keys, &table).unwrap().remove(0)
        };
        Vec::from_iter((0..PLANE_COUNT).flat_map(answer_plane))
    });
    let masked = secret.mask_page_answer(&record, helper_answer, rng);
    assert_eq!(encode(&masked).len(), IndexRecord::get_response_length(&deployment));
    add_answer(&mut answer, &masked.bytes);
    let open = |record: &IndexRecord, bytes: Vec<u8>| {
        record.open_pages(&deployment, &secret, &decoder, &MaskedAnswer { nonce: masked.nonce, bytes: bytes.into() })
    };
    let pages = open(&record, answer.clone()).unwrap();
    assert_eq!(bytemuck::cast_slice::<_, PageRows>(&pages), page_indices.map(create_page));
    assert!(matches!(open(&create_record(6), answer.clone()), Err(Error::Answer(_))));
    assert!(matches!(open(&record, answer[1..].to_vec()), Err(Error::Length { .. })));
    for bit_index in (0..8 * answer.len()).step_by(answer.len() / 20 + 1) {
        assert!(matches!(open(&record, flip_bit(&answer, bit_index)), Err(Error::Answer(_))), "bit_index={bit_index}");
    }
}
