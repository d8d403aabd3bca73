//! Derives the inputs of each shard of a version whose catalog is larger than the preceding one's.

use std::collections::BTreeMap;
use std::sync::Arc;

use duet_protocol::{Geometry, encode, hash_bytes};

use crate::{BaseShard, GrowthInputs};

/// Replaces `bases`, which has an element for each shard of `previous`, with one for each shard of `geometry`. Returns the
/// inputs of the shards that do not have the same rows in both.
pub(super) fn grow_bases(
    bases: &mut Vec<BaseShard>,
    previous: Geometry,
    geometry: Geometry,
) -> BTreeMap<u32, Arc<GrowthInputs>> {
    let mut growth_inputs = BTreeMap::new();
    if geometry == previous {
        return growth_inputs;
    }
    let create_base = |index| {
        let rows = geometry.get_shard_rows(index);
        if rows == previous.get_shard_rows(index) {
            return bases[index as usize];
        }
        let sources = previous.find_shards(rows).map(|index| (index, bases[index as usize])).collect();
        let inputs = Arc::new(GrowthInputs { geometry, sources });
        let hash = hash_bytes(&encode(&inputs));
        growth_inputs.insert(index, inputs);
        BaseShard { hash, serving_hash: None, reversal_hash: None, update: None, replacement: None, ..bases[0] }
    };
    *bases = (0..geometry.get_shard_count()).map(create_base).collect();
    growth_inputs
}
