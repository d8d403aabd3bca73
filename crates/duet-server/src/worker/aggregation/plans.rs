//! What the primary has announced about the passes of the oldest sealed round.

use std::sync::Arc;

use duet_control::aggregation::{FurtherPass, MultisetHash, PassId, PassKind, ReducePlan, Source, TotalQuery};
use duet_protocol::{Geometry, Round};
use tokio::sync::watch;

use crate::worker::view::wait_for_value;

pub(super) struct Plans {
    geometry: Geometry,
    /// The primary sends a plan only for a round whose seal both operators have signed.
    pub(super) plan: watch::Sender<Option<Arc<ReducePlan>>>,
    /// The primary announces a pass before any plan that names it.
    pub(super) passes: watch::Sender<Arc<Vec<Arc<FurtherPass>>>>,
}

/// One pass of a plan.
#[derive(Clone, Copy)]
pub(super) struct PlannedPass<'a> {
    pub(super) sources: &'a [Source],
    pub(super) is_running: bool,
}

impl Plans {
    pub(super) fn new(geometry: Geometry) -> Self {
        Self { geometry, plan: watch::Sender::default(), passes: watch::Sender::default() }
    }

    pub(super) async fn wait_for_plan(&self, round: Round) -> Arc<ReducePlan> {
        wait_for_value(&self.plan, |plan| plan.clone().filter(|plan| plan.round == round)).await
    }

    /// See [`ReducePlan::accepts_corrections`].
    pub(super) async fn wait_until_corrections_are_rejected(&self, round: Round) {
        let is_rejected = |plan: &&Arc<ReducePlan>| plan.round == round && !plan.accepts_corrections;
        wait_for_value(&self.plan, |plan| plan.as_ref().filter(is_rejected).map(drop)).await
    }

    /// See [`ReducePlan::has_first_pass`]. The abandonment of one shard drops the first pass of all shards.
    pub(super) async fn wait_until_first_pass_is_dropped(&self, round: Round) {
        let is_dropped = |plan: &&Arc<ReducePlan>| plan.round == round && !plan.has_first_pass;
        wait_for_value(&self.plan, |plan| plan.as_ref().filter(is_dropped).map(drop)).await
    }

    /// Replaces the multiset hash of the current plan, if that is the plan of `round`.
    pub(super) fn correct_hash(&self, round: Round, hash: MultisetHash) {
        self.plan.send_modify(|plan| {
            if let Some(plan) = plan.as_mut().filter(|plan| plan.round == round && plan.multiset_hash != hash) {
                tracing::error!(%round, "the plan had a wrong hash; check the memory of the primary and of this worker");
                Arc::make_mut(plan).multiset_hash = hash;
            }
        });
    }

    /// Calls `read` with the pass that yields `query`, if the current plan has one.
    pub(super) fn read_pass<T>(&self, query: &TotalQuery, read: impl FnOnce(PlannedPass) -> T) -> Option<T> {
        self.find_pass(self.plan.borrow().as_deref(), query).map(read)
    }

    /// Waits until `select` returns something for the pass that yields `query`, or for the lack of one.
    pub(super) async fn wait_for_pass<T>(
        &self,
        query: &TotalQuery,
        select: impl Fn(Option<PlannedPass>) -> Option<T>,
    ) -> T {
        wait_for_value(&self.plan, |plan| select(self.find_pass(plan.as_deref(), query))).await
    }

    fn find_pass<'a>(&self, plan: Option<&'a ReducePlan>, query: &TotalQuery) -> Option<PlannedPass<'a>> {
        let (plan, passes) = (plan.filter(|plan| plan.round == query.round)?, self.passes.borrow());
        let answers_query = |id: &PassId| match id {
            PassId::First(range) => {
                query.kind == PassKind::Predicted && range.get_shards(self.geometry).contains(&query.shard_index)
            }
            PassId::Further(id) => passes.iter().any(|pass| pass.id == *id && pass.answers_query(query)),
        };
        let (id, sources) = plan.sources.iter().find(|(id, _)| answers_query(id))?;
        Some(PlannedPass { sources, is_running: plan.running_passes.contains(id) })
    }
}
