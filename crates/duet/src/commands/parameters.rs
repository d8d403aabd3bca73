//! `duet parameters`.

use anyhow::{Result, bail};
use duet_ledger::compute_released_round_size;
use duet_model::Rule;
use duet_protocol::{MutableParameters, ParameterOptions};
use duet_server::CosignedChange;
use duet_server::api::LedgerStatus;

use super::catalog::review_boundary;
use crate::approval::{create_approval, report_outcome};
use crate::operator::ConfigArgument;
use crate::runtime;

/// Show the parameters in force, or approve new values for them
///
/// A change applies from the next round once both operators have approved the same values. The deployment ID stays the same,
/// and the configuration files keep the deployment's first values.
///
/// If the open round has waited below its minimum size for a day, the change seals it at --min-round-size, even at the value
/// in force. Both operators then see that small sum.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  duet parameters --config leader/duet.toml\n  \
    duet parameters --min-round-size 2000 --max-round-size 50000 --config leader/duet.toml")]
pub struct Arguments {
    #[command(flatten)]
    values: NewValues,
    #[command(flatten)]
    config: ConfigArgument,
}

#[derive(clap::Args, Default, PartialEq)]
struct NewValues {
    /// No round is sealed with fewer distinct devices
    #[arg(long, value_name = "UPLOADS")]
    min_round_size: Option<u32>,
    /// No round holds more uploads
    #[arg(long, value_name = "UPLOADS")]
    max_round_size: Option<u32>,
    /// The number of rounds in which every phone uploads about once
    #[arg(long, value_name = "ROUNDS")]
    rounds_per_epoch: Option<u32>,
    /// The mean of all ratings
    #[arg(long, value_name = "RATING", allow_negative_numbers = true)]
    rating_mean: Option<f64>,
    /// The standard deviation of all ratings
    #[arg(long, value_name = "RATING")]
    rating_deviation: Option<f64>,
    /// Which training rule the phones run: ranking, rating (shown as built_in), or app_supplied, which turns the plausibility guard off
    #[arg(long, value_parser = parse_rule)]
    rule: Option<Rule>,
    /// Whether the range check covers all lanes of every row, and not only those of the popular rows and a secret sample
    #[arg(long, value_name = "BOOL")]
    checks_every_row: Option<bool>,
    /// The most uploads of one device that are listed in an epoch, up to 255; 0 is no limit
    #[arg(long, value_name = "UPLOADS")]
    max_device_listings: Option<u8>,
    /// The most uploads of one device that may fail the range check in an epoch, up to 255; 0 is no limit
    #[arg(long, value_name = "UPLOADS")]
    max_device_failures: Option<u8>,
    /// The first rows, which have tracks without `duet catalog add`. Rows that it has assigned stay so, and a lower value clears the others
    #[arg(long, value_name = "ROWS")]
    assigned_rows: Option<u32>,
    /// An assigned row for the quality signal. It counts as removed for good, so the app must map no track to it
    #[arg(long, value_name = "ROW")]
    quality_row: Option<u32>,
    /// The latest model versions that stay on disk. Lowering any retention deletes files for good
    #[arg(long, value_name = "COUNT")]
    retained_models: Option<u64>,
    /// The latest hours whose first version also stays on disk
    #[arg(long, value_name = "HOURS")]
    retained_hourly_models: Option<u32>,
    /// The latest days whose first version also stays on disk
    #[arg(long, value_name = "DAYS")]
    retained_daily_models: Option<u32>,
    /// The latest rounds whose records and lists stay on disk
    #[arg(long, value_name = "ROUNDS")]
    retained_lists: Option<u64>,
    /// Older records and lists also stay on disk, for at least this many days
    #[arg(long, value_name = "DAYS")]
    retained_list_days: Option<u32>,
}

impl NewValues {
    fn apply_to(&self, current: MutableParameters) -> MutableParameters {
        MutableParameters {
            min_round_size: self.min_round_size.unwrap_or(current.min_round_size),
            max_round_size: self.max_round_size.unwrap_or(current.max_round_size),
            rounds_per_epoch: self.rounds_per_epoch.unwrap_or(current.rounds_per_epoch),
            rating_mean: self.rating_mean.unwrap_or(current.rating_mean),
            rating_deviation: self.rating_deviation.unwrap_or(current.rating_deviation),
            rule: self.rule.unwrap_or(current.rule),
            options: self.get_options().merge(current.options),
        }
    }

    fn get_options(&self) -> ParameterOptions {
        ParameterOptions {
            checks_every_row: self.checks_every_row,
            max_device_listings: self.max_device_listings,
            max_device_failures: self.max_device_failures,
            assigned_rows: self.assigned_rows,
            quality_row: self.quality_row,
            retained_models: self.retained_models,
            retained_hourly_models: self.retained_hourly_models,
            retained_daily_models: self.retained_daily_models,
            retained_lists: self.retained_lists,
            retained_list_days: self.retained_list_days,
            ..ParameterOptions::default()
        }
    }
}

pub(super) fn parse_rule(name: &str) -> serde_json::Result<Rule> {
    serde_json::from_value(name.into())
}

pub fn run(arguments: Arguments) -> Result<()> {
    runtime::block_on(async {
        let admin = arguments.config.open_admin()?;
        let LedgerStatus { changes: status, min_round_size, open_upload_count, .. } =
            admin.get_synchronized_status().await?;
        let current = status.parameters;
        let is_query = arguments.values == NewValues::default();
        let parameters = arguments.values.apply_to(status.waiting_parameters.filter(|_| !is_query).unwrap_or(current));
        let operator = arguments.config.open()?;
        let open_parameters = operator.get_config().parameters.apply_changes(Some(current));
        let released_size = Some(compute_released_round_size(&open_parameters, parameters.min_round_size))
            .filter(|size| *size < min_round_size);
        let requests_release = arguments.values.min_round_size.and(released_size).is_some()
            && (1..min_round_size).contains(&open_upload_count);
        // Even values that are in force conflict with a pending or agreed change, which may replace them.
        let approval = create_approval(&status, CosignedChange::SetParameters(parameters));
        if parameters == current && !requests_release && (approval.is_ok() || is_query) {
            if let Some(waiting) = status.waiting_parameters.filter(|_| !is_query) {
                bail!(
                    "these values are in force, but a change that is not yet published replaces them (set {waiting})"
                );
            }
            let retention = status.retention.map(ParameterOptions::from).unwrap_or_default();
            println!("In force: {}.", MutableParameters { options: retention.merge(current.options), ..current });
            return Ok(());
        }
        operator.get_config().check_changed_parameters(parameters)?;
        let approval = approval?;
        review_boundary(&admin, &operator.load_deployment()?, parameters).await?;
        if let Some(size) = released_size {
            println!(
                "If the open round is still below its minimum of {min_round_size} uploads a day after its first, this change \
                 seals it with as few as {size}. Both operators then see that small sum, which hides each phone less."
            );
        }
        admin.approve_change(approval.clone()).await?;
        report_outcome(&admin, &approval).await
    })
}
