//! `duet plan`.

use anyhow::{Result, ensure};
use clap::value_parser;
use duet_model::Rule;
use duet_protocol::Parameters;

use super::parameters::parse_rule;
use crate::sizing::{Inputs, Plan};

const GIB: f64 = (1_u64 << 30) as f64;

/// Estimate the machines, memory, disk, traffic and daily cost of a deployment
///
/// Each listener has one session a day. The estimate assumes the default retention and policy, and no operator noise.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  duet plan --listeners 40000000 --rows 30000000 --round-size 60000")]
pub struct Arguments {
    /// The listeners who are active on a day
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u64).range(1..))]
    listeners: u64,
    /// The rows of the catalog
    #[arg(long, value_name = "COUNT")]
    rows: u32,
    /// The uploads in a round
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    round_size: u32,
    /// The training rule: ranking, built_in or app_supplied
    #[arg(long, default_value = "ranking", value_parser = parse_rule)]
    rule: Rule,
    /// The parameter of that name. Without the check of every row, one modified client can cancel honest contributions
    #[arg(long, value_name = "BOOL")]
    checks_every_row: Option<bool>,
    /// The refreshes of recommendations by each listener on a day [default: 1 under the ranking rule, which alone has them]
    #[arg(long, value_name = "COUNT", value_parser = parse_non_negative)]
    refreshes: Option<f64>,
    /// Plan for the ranking rule's sessions without a library, which upload compact keys
    #[arg(long)]
    compact_keys: bool,
    /// The peak rate of sessions, as a multiple of the day's mean
    #[arg(long, value_name = "RATIO", default_value_t = 1.6, value_parser = parse_positive)]
    peak_ratio: f64,
    /// The cores of a worker
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = value_parser!(u32).range(1..=1024))]
    worker_cores: u32,
    /// The memory of a worker
    #[arg(long, value_name = "GIB", default_value_t = 6.0, value_parser = parse_positive)]
    worker_memory_gib: f64,
    /// The speed of a core, relative to a hyperthread of an AMD Zen 5. A Zen 4 has 0.6
    #[arg(long, value_name = "RATIO", default_value_t = 1.0, value_parser = parse_positive)]
    core_speed: f64,
    /// The price of a core with its memory for an hour
    #[arg(long, value_name = "PRICE", default_value_t = 0.04, value_parser = parse_non_negative)]
    core_hour_price: f64,
    /// The price of a gigabyte that leaves an operator's network
    #[arg(long, value_name = "PRICE", default_value_t = 0.05, value_parser = parse_non_negative)]
    egress_gb_price: f64,
    /// The price of a gigabyte of disk for a month
    #[arg(long, value_name = "PRICE", default_value_t = 0.08, value_parser = parse_non_negative)]
    disk_gb_month_price: f64,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let is_ranking = arguments.rule == Rule::Ranking;
    let refresh_count = arguments.refreshes.unwrap_or(if is_ranking { 1.0 } else { 0.0 });
    ensure!(
        is_ranking || refresh_count == 0.0 && !arguments.compact_keys,
        "--refreshes and --compact-keys need --rule ranking"
    );
    ensure!(arguments.peak_ratio >= 1.0, "--peak-ratio {} is below the mean, which is 1", arguments.peak_ratio);
    let mut parameters = Parameters::new(arguments.rows, arguments.round_size, arguments.round_size);
    parameters.learning.rule = arguments.rule;
    parameters.options.checks_every_row = arguments.checks_every_row;
    parameters.set_default_sections();
    parameters.validate()?;
    ensure!(
        u64::from(arguments.round_size) <= arguments.listeners,
        "--round-size {} exceeds --listeners {}, but a round has at most one upload of each listener",
        arguments.round_size,
        arguments.listeners
    );
    let inputs = Inputs {
        parameters,
        sessions_per_day: arguments.listeners as f64,
        refreshes_per_day: arguments.listeners as f64 * refresh_count,
        peak_ratio: arguments.peak_ratio,
        has_compact_keys: arguments.compact_keys,
        worker_core_count: arguments.worker_cores,
        worker_memory_bytes: (arguments.worker_memory_gib * GIB) as u64,
        core_speed: arguments.core_speed,
        core_hour_price: arguments.core_hour_price,
        egress_gb_price: arguments.egress_gb_price,
        disk_gb_month_price: arguments.disk_gb_month_price,
    };
    let plan = inputs.compute_plan()?;
    match arguments.json {
        true => println!("{}", serde_json::to_string(&plan)?),
        false => print_plan(&inputs, &plan),
    }
    Ok(())
}

fn print_plan(inputs: &Inputs, plan: &Plan) {
    let (cost, to_kb) = (&plan.daily_cost, |bytes: u64| bytes.div_ceil(1000));
    println!("Rounds           {:.1} a day", plan.rounds_per_day);
    println!(
        "  at the peak    {:.1} updates a second, and a round in {:.0} s",
        plan.peak_updates_per_second, plan.peak_round_seconds
    );
    println!("Each operator");
    println!(
        "  workers        {} with {} cores each; the peak saturates {:.0} cores",
        plan.worker_count, plan.worker_core_count, plan.saturated_core_count
    );
    println!("  ranges         {}", plan.range_count);
    println!("  coordinators   {} with {} cores each", plan.coordinator_count, plan.coordinator_core_count);
    println!("Each worker");
    println!("  memory         at least {:.1} GiB", (10.0 * plan.worker_memory_bytes as f64 / GIB).ceil() / 10.0);
    println!("  disk           {:.1} GB", (plan.worker_disk_bytes as f64 / 1e8).ceil() / 10.0);
    println!("  network        {} Mbit/s each way at the peak", plan.worker_bits_per_second.div_ceil(1_000_000));
    println!("Traffic");
    println!(
        "  a session      {} KB from the phone, {} KB within each operator, {} KB of egress",
        to_kb(plan.phone_sent_bytes_per_session),
        to_kb(plan.internal_bytes_per_update),
        to_kb(plan.egress_bytes_per_update)
    );
    if inputs.refreshes_per_day > 0.0 {
        println!(
            "  a refresh      {} KB of egress, of which a CDN can serve 1000",
            to_kb(plan.egress_bytes_per_refresh)
        );
    }
    println!("  a day          {:.1} GB of egress", plan.egress_bytes_per_day as f64 / 1e9);
    println!("Daily cost of both operators");
    println!("  machines       {:>10.2}  at {} a core-hour", cost.machines, inputs.core_hour_price);
    println!("  disks          {:>10.2}  at {} a GB-month", cost.disks, inputs.disk_gb_month_price);
    println!("  updates        {:>10.2}  at {} a GB of egress", cost.update_egress, inputs.egress_gb_price);
    println!("  refreshes      {:>10.2}  at the same price", cost.recommendation_egress);
    println!("  total          {:>10.2}", cost.total);
}

fn parse_non_negative(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite() && *number >= 0.0);
    number.ok_or("expected a finite number of at least 0".into())
}

fn parse_positive(text: &str) -> Result<f64, String> {
    parse_non_negative(text).ok().filter(|number| *number > 0.0).ok_or("expected a finite number above 0".into())
}
