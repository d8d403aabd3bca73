//! P0: an operator that marks one phone's rows could find them in the round's sum, so no phone may accept a mark.

use duet_dpf::{
    Backend, Catalog, FetchDecoder, FetchEvaluator, FetchKey, KeyShares, Row, ServingRow, ServingTable, add_answer,
    generate_fetch, serve_row,
};
use duet_protocol::http::FETCH_PATH;
use duet_protocol::{Error, FetchResponse, MaskSecret, Party, Request, Version, decode};

use crate::raw_http::RawRequest;
use crate::support::{TestCluster, wait_until_ok};

const ROWS: [u32; 3] = [17, 18, 4242];
const ROW_SLOT_BYTES: usize = 96;
/// The row slots that an answer has after its 48 parity slots are folded into the others.
const SENT_SLOT_COUNT: usize = 304;
/// The bytes at the start of a row slot that hold its lanes.
const LANE_BYTES: usize = 76;
const MARK_LANE: usize = 65;
const RECORD_HASH: [u8; 32] = [0; 32];
/// The lowest byte of `MARK_LANE`, the rater count, which is zero in version 0.
const MARK_OFFSET: usize = 68;
const MARK: u8 = 0x55;

#[tokio::test(flavor = "multi_thread")]
async fn a_mark_in_every_row_slot_is_rejected() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let deployment = cluster.nodes.get_deployment();
    let model = cluster.download_model(Party::Leader, Version(0)).await;
    let (response, secret, decoder, _) = fetch_rows(&cluster).await;
    let rows = response.open(deployment, &secret, &decoder, Version(0)).unwrap();
    assert!(rows.iter().map(|row| row.unwrap().decode()).eq(ROWS.map(|row| serve_row(&model[row as usize]))));

    // Answers and masks are XORed, so a change by either operator has this same effect on the response.
    let mut marked = response.clone();
    let mut bytes = marked.answer.bytes.to_vec();
    bytes.chunks_mut(ROW_SLOT_BYTES).take(SENT_SLOT_COUNT).for_each(|slot| slot[MARK_OFFSET] ^= MARK);
    marked.answer.bytes = bytes.into();

    let result = marked.open(deployment, &secret, &decoder, Version(0));
    assert!(matches!(result, Err(Error::Answer(duet_dpf::Error::InvalidAnswer))), "{result:?}");
}

/// Folding mixes the slots, so the change that marks exactly `ROWS` is taken from the answer of a marked table.
#[tokio::test(flavor = "multi_thread")]
async fn a_mark_that_reaches_exactly_the_requested_rows_is_rejected() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let deployment = cluster.nodes.get_deployment();
    let mut model = cluster.download_model(Party::Leader, Version(0)).await;
    let (response, secret, decoder, shares) = fetch_rows(&cluster).await;
    response.open(deployment, &secret, &decoder, Version(0)).unwrap();

    let answer = compute_answer(deployment.get_catalog(), &shares, &model);
    ROWS.iter().for_each(|&row| model[row as usize][MARK_LANE] = MARK.into());
    let marked_answer = compute_answer(deployment.get_catalog(), &shares, &model);
    let mut bytes = response.answer.bytes.to_vec();
    // Folding a marked parity slot spreads the mark over the 8 bytes around `MARK_OFFSET`.
    for offset in (0..SENT_SLOT_COUNT * ROW_SLOT_BYTES).filter(|offset| offset % ROW_SLOT_BYTES < LANE_BYTES) {
        bytes[offset] ^= answer[offset] ^ marked_answer[offset];
    }
    let mut marked = response.clone();
    marked.answer.bytes = bytes.into();

    // The control: the altered response has the lanes of `marked_answer`, in which each requested row has the mark.
    let unmasked = secret.unmask_answer(marked.version.verify(deployment).unwrap(), &marked.answer);
    for start in (0..SENT_SLOT_COUNT).map(|slot| slot * ROW_SLOT_BYTES) {
        assert_eq!(unmasked[start..][..LANE_BYTES], marked_answer[start..][..LANE_BYTES], "start={start}");
    }
    let rows = decoder.decode(&RECORD_HASH, &marked_answer).unwrap();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.unwrap().decode()[MARK_LANE])), ROWS.map(|_| i32::from(MARK)));

    let result = marked.open(deployment, &secret, &decoder, Version(0));
    assert!(matches!(result, Err(Error::Answer(duet_dpf::Error::InvalidAnswer))), "{result:?}");
}

/// Returns the XOR of both operators' answers to `shares`, from a table of `model` that is hashed with `RECORD_HASH`.
fn compute_answer(catalog: &Catalog, shares: &KeyShares, model: &[Row]) -> Vec<u8> {
    let rows = Vec::from_iter(model.iter().map(|row| ServingRow::new(row, [0; 3])));
    let table = ServingTable::from_rows(catalog, &RECORD_HASH, &rows).unwrap();
    let evaluator = FetchEvaluator::new(catalog.clone(), Backend::detect());
    let [mut answer, helper_answer] = [Party::Leader, Party::Helper].map(|party| {
        let key = FetchKey::decode(catalog, party, &shares.public_share, shares.secret_share(party)).unwrap();
        evaluator.answer_fetches(&[key], &table).unwrap().remove(0)
    });
    add_answer(&mut answer, &helper_answer);
    answer
}

async fn fetch_rows(cluster: &TestCluster) -> (FetchResponse, MaskSecret, FetchDecoder, KeyShares) {
    let (deployment, device, rng) = (cluster.nodes.get_deployment(), cluster.create_device(), &mut rand::rng());
    let (shares, decoder) = generate_fetch(deployment.get_catalog(), &ROWS, rng).unwrap();
    let keys = cluster.connection.get_sealing_keys().await.unwrap();
    let (request, secret) =
        Request::seal_fetch(deployment, &keys, &device.key, Version(0), shares.clone(), rng).unwrap();
    let response = wait_until_ok(async || {
        let mut post = RawRequest::start_post(cluster, FETCH_PATH, &device.token, request.as_bytes().len()).await;
        post.write(request.as_bytes()).await;
        decode(&post.read_response().await.1)
    });
    (response.await, secret, decoder, shares)
}
