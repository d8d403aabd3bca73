//! What the scheduler tells the workers during a growth of the catalog.

use duet_ledger::{BlockBody, CosignedChange, Manifest};
use duet_protocol::MutableParameters;
use duet_protocol::http::ErrorCode;

use crate::fixture::create_digest;
use crate::losses::commit_change;
use crate::scheduler::{Harness, SETTLING_MS};

#[test]
fn no_session_starts_while_the_version_of_a_growth_is_built() {
    let mut harness = Harness::new(0);
    harness.add_holder(0, &[]);
    let find_refusal = |harness: &mut Harness| {
        harness.run_for(SETTLING_MS);
        harness.scheduler.get_status().unwrap().refusal.clone()
    };
    assert_eq!(find_refusal(&mut harness), None);
    let mut parameters = harness.pair.get_chain().get_parameters();
    parameters.catalog_rows += 1;
    parameters.options.grown_catalog_rows = Some(parameters.catalog_rows);
    parameters.set_default_sections();
    commit_change(&mut harness.pair, CosignedChange::SetParameters(MutableParameters::from(&parameters)));
    let expected = (ErrorCode::Overloaded, "the growth of the catalog awaits publication".into());
    assert_eq!(find_refusal(&mut harness), Some(expected));

    let shards = Vec::from_iter((0..parameters.get_shard_count().into()).map(create_digest));
    let manifest = Manifest { serving_shards: shards.clone(), shards, ..Manifest::default() };
    let publication = harness.pair.keys.sign_publication(harness.pair.get_chain(), manifest);
    harness.pair.commit_block(BlockBody { publication, ..harness.pair.create_body() });
    harness.add_holder(1, &[]);
    assert_eq!(find_refusal(&mut harness), None);
}
