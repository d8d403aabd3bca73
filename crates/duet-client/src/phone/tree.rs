//! The tree that a session's fetch hands to its upload.

use std::sync::Arc;

use duet_dpf::SessionTree;
use parking_lot::Mutex;

use crate::Worker;

/// The secret tree of a verified fetch. An upload that extends it omits the levels that the fetch has sent.
///
/// Only one upload gets the tree, also among clones, and it is never stored. Any other upload generates a new tree, as
/// does one that is given the default value.
#[derive(Clone, Default)]
pub struct FetchedTree(Arc<Mutex<Option<(SessionTree, Worker)>>>);

impl FetchedTree {
    pub(super) fn new(tree: SessionTree, worker: Worker) -> Self {
        Self(Arc::new(Mutex::new(Some((tree, worker)))))
    }

    /// Returns the tree, and the worker that answered its fetch.
    pub(super) fn take_tree(&self) -> Option<(SessionTree, Worker)> {
        self.0.lock().take()
    }
}
