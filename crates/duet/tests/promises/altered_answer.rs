//! P0: an operator that marks one phone's rows could find them in the round's sum, so no phone may accept a mark.

use duet_dpf::{FetchDecoder, generate_fetch, serve_row};
use duet_protocol::http::FETCH_PATH;
use duet_protocol::{Error, FetchResponse, MaskSecret, Party, Request, Version, decode};

use crate::raw_http::RawRequest;
use crate::support::{TestCluster, wait_until_ok};

const ROWS: [u32; 3] = [17, 18, 4242];
const ROW_SLOT_BYTES: usize = 96;
/// The lowest byte of lane 65, the rater count, which is zero in version 0.
const MARK_OFFSET: usize = 68;
const MARK: u8 = 0x55;

#[tokio::test(flavor = "multi_thread")]
async fn a_mark_in_every_row_slot_is_rejected() {
    let cluster = TestCluster::start(2, |_| {}).await;
    let deployment = cluster.nodes.get_deployment();
    let model = cluster.download_model(Party::Leader, Version(0)).await;
    let (response, secret, decoder) = fetch_rows(&cluster).await;
    let rows = response.open(deployment, &secret, &decoder, Version(0)).unwrap();
    assert!(rows.iter().map(|row| row.unwrap().decode()).eq(ROWS.map(|row| serve_row(&model[row as usize]))));

    // Answers and masks are XORed, so a change by either operator has this same effect on the response.
    let mut marked = response.clone();
    let mut bytes = marked.answer.bytes.to_vec();
    bytes.chunks_mut(ROW_SLOT_BYTES).take(304).for_each(|slot| slot[MARK_OFFSET] ^= MARK);
    marked.answer.bytes = bytes.into();

    let result = marked.open(deployment, &secret, &decoder, Version(0));
    assert!(matches!(result, Err(Error::Answer(duet_dpf::Error::InvalidAnswer))), "{result:?}");
}

async fn fetch_rows(cluster: &TestCluster) -> (FetchResponse, MaskSecret, FetchDecoder) {
    let (deployment, device, rng) = (cluster.nodes.get_deployment(), cluster.create_device(), &mut rand::rng());
    let (shares, decoder) = generate_fetch(deployment.get_catalog(), &ROWS, rng).unwrap();
    let keys = cluster.connection.get_sealing_keys().await.unwrap();
    let (request, secret) = Request::seal_fetch(deployment, &keys, &device.key, Version(0), shares, rng).unwrap();
    let response = wait_until_ok(async || {
        let mut post = RawRequest::start_post(cluster, FETCH_PATH, &device.token, request.as_bytes().len()).await;
        post.write(request.as_bytes()).await;
        decode(&post.read_response().await.1)
    });
    (response.await, secret, decoder)
}
