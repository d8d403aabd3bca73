//! The path from uploads to the next version.
//!
//! | Component | Job |
//! |---|---|
//! | `widths` | Obtains the predicted width of each row in each round |
//! | `first_pass` | Evaluates every upload, with each row at its predicted width |
//! | `further_passes` | Evaluates the uploads again for the rows whose totals fail their checksum |
//! | `plans` | Knows which accumulators make up each pass |
//! | `reads` | Requests shards of other workers' accumulators, in batches |
//! | `reduce` | Adds up the accumulators of one pass |
//! | `totals` | Releases this operator's total of one shard |
//! | `exchange` | Opens and verifies both operators' totals |
//! | `steps` | Logs when the steps of this worker's builds ended |
//! | `shard` | Computes the next version's shard |
//! | `growth` | Cuts the shards of a larger catalog from those |
//! | `build` | Takes a shard through the exchange and its computation, and stores it |

mod build;
mod exchange;
mod fingerprint;
mod first_pass;
mod further_passes;
mod growth;
mod plans;
mod reads;
mod rebuild;
mod reduce;
mod segment_keys;
mod shard;
mod steps;
mod sum;
mod throughput;
mod totals;
mod widths;

use std::sync::Arc;

use anyhow::Result;
use duet_control::aggregation::{AggregationCommand, FurtherPass, ReducePlan};
use duet_control::{BaseShard, GrowthInputs};
use duet_protocol::{Round, Version};
use duet_transport::Router;

use self::build::Builder;
use self::exchange::Exchange;
pub(crate) use self::first_pass::{Challenges, FirstPass};
use self::further_passes::FurtherPasses;
use self::plans::Plans;
use self::rebuild::Rebuilder;
use self::reduce::Reducer;
use self::segment_keys::KeyLoader;
pub(crate) use self::segment_keys::SegmentKeys;
use self::steps::{Step, StepLog};
use self::totals::Totals;
pub(crate) use self::widths::WidthLoader;
use crate::worker::fetch::ServingTables;
use crate::worker::network::Network;
use crate::worker::storage::Storage;
use crate::worker::view::View;
use crate::worker::{Shared, route};

/// Passes the primary's commands to the components that evaluate uploads, sum them and build the next version.
pub(crate) struct Aggregator {
    view: Arc<View>,
    pub(crate) widths: Arc<WidthLoader>,
    pub(crate) first_pass: Arc<FirstPass>,
    further_passes: Arc<FurtherPasses>,
    plans: Arc<Plans>,
    reducer: Arc<Reducer>,
    totals: Arc<Totals>,
    builder: Builder,
    pub(crate) rebuilder: Rebuilder,
    steps: Arc<StepLog>,
}

impl Aggregator {
    pub(crate) fn new(
        shared: &Shared,
        network: Arc<Network>,
        storage: Arc<Storage>,
        tables: Arc<ServingTables>,
    ) -> Self {
        let loader = Arc::new(KeyLoader::new(shared, storage.clone()));
        let first_pass = Arc::new(FirstPass::new(shared, shared.evaluators.clone(), loader.clone()));
        let plans = Arc::new(Plans::new(shared.identity.deployment.get_geometry()));
        let further_passes =
            Arc::new(FurtherPasses::new(shared, shared.evaluators.clone(), loader, first_pass.clone(), plans.clone()));
        let reducer =
            Arc::new(Reducer::new(shared, network.clone(), plans.clone(), first_pass.clone(), further_passes.clone()));
        let totals = Arc::new(Totals::new(shared, network, reducer.clone(), plans.clone()));
        let steps = Arc::<StepLog>::default();
        let exchange = Exchange::new(shared, plans.clone(), totals.clone(), steps.clone());
        let rebuilder = Rebuilder::new(shared, storage.clone());
        let builder = Builder::new(shared, storage, plans.clone(), exchange);
        let widths = Arc::new(WidthLoader::new(shared, tables, first_pass.clone()));
        Self {
            view: shared.view.clone(),
            widths,
            first_pass,
            further_passes,
            plans,
            reducer,
            totals,
            builder,
            rebuilder,
            steps,
        }
    }

    pub(crate) fn create_router(&self) -> Router {
        route(&self.totals, Totals::handle_get_total)
            .merge(route(&self.totals, Totals::handle_compute_total))
            .merge(route(&self.reducer, Reducer::handle_sum_accumulators))
            .merge(route(&self.reducer, Reducer::handle_read_accumulators))
            .merge(route(&self.widths, WidthLoader::handle_read_widths))
            .merge(route(&self.widths, WidthLoader::handle_read_checked_rows))
    }

    pub(crate) fn handle_command(&self, command: AggregationCommand) {
        match command {
            AggregationCommand::Evaluate(assignment) => self.first_pass.handle_assignment(assignment),
            AggregationCommand::VerifyAccumulator(round, expected) => {
                tokio::spawn(self.first_pass.verify_accumulator(round, expected));
            }
            AggregationCommand::EvaluatePart(id, batches) => {
                tokio::spawn(self.further_passes.clone().run_part(id, batches));
            }
            AggregationCommand::ConfirmHash(round, hash) => self.plans.correct_hash(round, hash),
            AggregationCommand::DiscardAccumulator(round) => self.first_pass.discard_rounds(|other| other == round),
        }
    }

    pub(crate) fn set_passes(&self, passes: Arc<Vec<Arc<FurtherPass>>>) {
        self.further_passes.set_passes(passes);
    }

    pub(crate) fn set_plan(&self, plan: Arc<ReducePlan>) {
        self.plans.plan.send_replace(Some(plan));
    }

    /// Drops everything of the rounds before `next_version`. Call it whenever the view has a new status.
    pub(crate) fn handle_status(&self, next_version: Version) {
        let is_published = |round: Round| round.get_output_version() < next_version;
        self.first_pass.handle_status(next_version);
        self.further_passes.discard_rounds(is_published);
        self.totals.discard_rounds(is_published);
        self.builder.discard_totals(next_version);
        self.steps.log_versions(next_version);
    }

    /// Drops all accumulators, because their uploads have gone to other workers.
    pub(crate) fn discard_work(&self) {
        self.first_pass.discard_rounds(|_| true);
        self.further_passes.discard_parts(|_| true);
    }

    /// See [`Builder::report_builds`].
    pub(crate) fn report_builds(&self, version: Option<Version>) {
        self.builder.report_builds(version);
    }

    /// Builds the shard `index` of `version`, unless that version is published first.
    pub(crate) async fn run_build(
        &self,
        (version, index): (Version, u32),
        base: Option<BaseShard>,
        growth: Option<Arc<GrowthInputs>>,
    ) -> Result<()> {
        self.steps.record_step(version, Step::Start);
        tokio::select! {
            result = self.builder.build_shard(version, index, base, growth) => {
                result.inspect(|()| self.steps.record_step(version, Step::Copies))
            }
            _ = self.view.wait_for_status(|status| status.next_version > version) => Ok(()),
        }
    }
}
