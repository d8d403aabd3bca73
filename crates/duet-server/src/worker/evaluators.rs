//! The evaluator of update keys for each range of rows that this worker is working on.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use anyhow::Result;
use duet_control::RangeId;
use duet_dpf::{Backend, Evaluator};
use parking_lot::Mutex;

use crate::worker::Identity;
use crate::worker::view::View;

/// A serving table, an accumulator, and the next of either.
const RANGE_BUFFER_COUNT: usize = 3;

/// Keeps the evaluator of this worker's range. That of another range, with its index of the tree, lasts only while it is used.
pub(crate) struct Evaluators {
    identity: Arc<Identity>,
    pub(super) backend: Backend,
    view: Arc<View>,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    own: Option<Arc<Evaluator>>,
    /// By the first row and the end of the rows, because ranges of different counts can be equal.
    all: BTreeMap<(u32, u32), Weak<Evaluator>>,
}

impl Evaluators {
    pub(super) fn new(identity: Arc<Identity>, backend: Backend, view: Arc<View>) -> Self {
        Self { identity, backend, view, cache: Mutex::default() }
    }

    /// Returns the evaluator of `range`, which builds its tables on first use. Fails if that range has no rows.
    pub(crate) fn get_evaluator(&self, range: RangeId) -> Result<Arc<Evaluator>> {
        let geometry = self.identity.deployment.get_geometry();
        let (rows, own_rows) = (range.get_rows(geometry), self.view.get_range().get_rows(geometry));
        let mut cache = self.cache.lock();
        cache.own.take_if(|own| own.get_range().rows() != own_rows);
        cache.all.retain(|_, evaluator| evaluator.strong_count() > 0);
        let evaluator = match cache.all.get(&(rows.start, rows.end)).and_then(Weak::upgrade) {
            Some(evaluator) => evaluator,
            None => {
                let catalog_range = self.identity.deployment.get_catalog().select_range(rows.clone())?;
                Arc::new(Evaluator::new(catalog_range, self.backend))
            }
        };
        cache.all.insert((rows.start, rows.end), Arc::downgrade(&evaluator));
        if rows == own_rows && cache.own.replace(evaluator.clone()).is_none() && self.identity.prefaults_memory {
            let memory_pool = evaluator.get_memory_pool().clone();
            // A lack of memory is reported when the table or the accumulator is allocated.
            std::thread::spawn(move || memory_pool.prefault_mappings(RANGE_BUFFER_COUNT));
        }
        Ok(evaluator)
    }
}
