//! The evaluator of update keys for each range of rows that this worker is working on.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use anyhow::Result;
use duet_control::RangeId;
use duet_dpf::{Backend, Evaluator};
use duet_protocol::Deployment;
use parking_lot::Mutex;

use crate::worker::Shared;
use crate::worker::view::View;

/// Keeps the evaluator of this worker's range. That of another range, with its index of the tree, lasts only while it is used.
pub(crate) struct Evaluators {
    deployment: Deployment,
    backend: Backend,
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
    pub(super) fn new(shared: &Shared) -> Self {
        let (deployment, rows) = (shared.identity.deployment.clone(), shared.evaluator.get_range().rows());
        let cache = Cache { own: None, all: [((rows.start, rows.end), Arc::downgrade(&shared.evaluator))].into() };
        Self { deployment, backend: shared.evaluator.backend(), view: shared.view.clone(), cache: Mutex::new(cache) }
    }

    /// Returns the evaluator of `range`, which builds its tables on first use. Fails if that range has no rows.
    pub(crate) fn get_evaluator(&self, range: RangeId) -> Result<Arc<Evaluator>> {
        let geometry = self.deployment.get_geometry();
        let (rows, own_rows) = (range.get_rows(geometry), self.view.get_range().get_rows(geometry));
        let mut cache = self.cache.lock();
        cache.own.take_if(|own| own.get_range().rows() != own_rows);
        cache.all.retain(|_, evaluator| evaluator.strong_count() > 0);
        let evaluator = match cache.all.get(&(rows.start, rows.end)).and_then(Weak::upgrade) {
            Some(evaluator) => evaluator,
            None => Arc::new(Evaluator::new(self.deployment.get_catalog().select_range(rows.clone())?, self.backend)),
        };
        cache.all.insert((rows.start, rows.end), Arc::downgrade(&evaluator));
        if rows == own_rows {
            cache.own = Some(evaluator.clone());
        }
        Ok(evaluator)
    }
}
