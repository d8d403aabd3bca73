//! The upper levels of a session's tree. Its fetch and its upload both hold them, so the upload may travel without them.

use std::ops::Range;

use duet_dpf::Catalog;

use crate::Request;
use crate::ids::define_bytes;
use crate::request::PREFIX_BYTES;

define_bytes!(
    /// The random nonce of a tree. It only selects a cached tree: the request's signature covers the levels themselves.
    TreeId,
    16
);

impl Request {
    /// Returns the bytes that hold the shared levels, in a request of either kind but a compact upload.
    pub fn locate_shared_levels(catalog: &Catalog) -> Range<usize> {
        let Range { start, end } = catalog.locate_shared_levels();
        PREFIX_BYTES + start..PREFIX_BYTES + end
    }

    /// Returns the ID of the key's tree.
    pub fn get_tree_id(&self, catalog: &Catalog) -> TreeId {
        let head = &self.as_bytes()[..Self::locate_shared_levels(catalog).start];
        TreeId(*head.last_chunk().expect("the nonce precedes the levels"))
    }
}
