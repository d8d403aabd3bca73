//! `duet train`.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use duet_config::files::write_json;
use duet_model::{DEFAULT_MIN_ROUND_SIZE, QualityTrend, Row, Rule, Settings};
use duet_training::{
    CurvePoint, InjectedUpdate, PlaintextBackend, Plan, PlanOptions, RankingQuality, measure_ranking, measure_rmse,
    model_file, render_learning_curve, run_training,
};
use serde::Serialize;

use crate::runtime;
use crate::training::{
    ClusterBackend, PlanArguments, ProgressDisplay, REPORT_FILE_NAME, ROWS_FILE_NAME, TRACKS_FILE_NAME, print_plan,
};

const CURVE_FILE_NAME: &str = "learning-curve.svg";
/// The delta at which epsilon is reported.
const DELTA: f64 = 1e-8;
/// The outputs that epsilon covers, and the inputs that it assumes to be public.
const EPSILON_SCOPE: &str = "Epsilon covers model.npy and embeddings.safetensors, provided that the set of tracks, the \
    number of listeners, and the mean, deviation and range of the ratings are public. It does not cover tracks.json, \
    report.json, learning-curve.svg or this output, which are computed from the ratings without noise.";

/// Train on a rating file through the private protocol, with one simulated phone for each user
///
/// Writes report.json, learning-curve.svg, embeddings.safetensors, the rows in model.npy, and the track ID of each row
/// in tracks.json.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  duet train ratings.csv --test held-out.csv\n  \
    duet train plays.tsv --log-transform --plaintext --output-dir run")]
pub struct Arguments {
    /// User, track and rating columns, or a log of user and track, separated by comma, tab, semicolon, space or `::`
    ratings: PathBuf,
    #[command(flatten)]
    plan: PlanArguments,
    /// The most phones in a round [default: for ranking, enough for up to 200 rounds an epoch, or 10 with --noise-multiplier; for rating, 200000]
    #[arg(long, value_name = "PHONES", value_parser = clap::value_parser!(u32).range(1..))]
    round_size: Option<u32>,
    /// Receives the report and the model
    #[arg(long, value_name = "DIR", default_value = "duet-output")]
    output_dir: PathBuf,
    /// Sum the same updates in memory, with no cluster. The model is the same, apart from the operators' noise
    #[arg(long)]
    plaintext: bool,
    /// Add one faulty phone's upload, given as JSON: {"round": 40, "rows": {"TRACK_ID": [68 integers]}}. The report's
    /// rejected_upload_count says whether the range check stopped it
    #[arg(long, value_name = "FILE")]
    inject_update: Option<PathBuf>,
    /// Let the phones report the hit rate that `duet status` shows, and add its trend to the report
    #[arg(long, conflicts_with = "noise_multiplier")]
    quality_signal: bool,
}

#[derive(Serialize)]
struct Report<'a> {
    format_version: u32,
    test_rmse: Option<f64>,
    #[serde(flatten)]
    ranking: Option<RankingQuality>,
    epsilon: Option<f64>,
    delta: Option<f64>,
    epsilon_scope: Option<&'static str>,
    is_plaintext: bool,
    log_transform: bool,
    seed: u64,
    user_count: usize,
    track_count: usize,
    rating_count: usize,
    test_rating_count: usize,
    round_count: usize,
    round_size: u32,
    rejected_upload_count: u64,
    wall_seconds: f64,
    settings: &'a Settings,
    learning_curve: Vec<CurvePoint>,
    #[serde(skip_serializing_if = "Option::is_none")]
    quality_trend: Option<QualityTrend>,
}

struct TrainingResult {
    learning_curve: Vec<CurvePoint>,
    /// The last version without the changes that the guard has marked in it.
    rows: Vec<Row>,
    quality_trend: QualityTrend,
    rejected_upload_count: u64,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let started_at = Instant::now();
    let (dataset, summary) = arguments.plan.read_dataset(&arguments.ratings)?;
    print!("{summary}");
    let defaults = PlanOptions::from_rule(arguments.plan.get_rule(), arguments.plan.has_noise(), &dataset);
    let max_round_size = arguments.round_size.unwrap_or(defaults.max_round_size);
    let mut plan = arguments.plan.create_plan(dataset, PlanOptions { max_round_size, ..defaults })?;
    if let Some(path) = &arguments.inject_update {
        let read_update = || InjectedUpdate::parse(&fs::read_to_string(path)?, &plan);
        plan.injected_update = Some(read_update().with_context(|| format!("cannot inject {}", path.display()))?);
    }
    if arguments.quality_signal {
        ensure!(plan.settings.rule == Rule::Ranking, "--quality-signal needs --objective ranking");
        plan = plan.with_quality_row();
    }
    let plan = Arc::new(plan);
    let directory = &arguments.output_dir;
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    print_plan(&plan);
    print_warnings(&plan);

    let TrainingResult { learning_curve, mut rows, quality_trend, rejected_upload_count } =
        train_model(&plan, arguments.plaintext)?;
    let Plan { dataset, settings, schedule, seed, .. } = &*plan;
    rows.truncate(dataset.track_ids.len());
    let epsilon = settings.noise.as_ref().map(|noise| noise.compute_epsilon(DELTA));
    let report = Report {
        format_version: 1,
        test_rmse: measure_rmse(dataset, settings, &rows),
        ranking: measure_ranking(dataset, settings, &rows),
        epsilon,
        delta: epsilon.map(|_| DELTA),
        epsilon_scope: epsilon.map(|_| EPSILON_SCOPE),
        is_plaintext: arguments.plaintext,
        log_transform: arguments.plan.file.log_transform,
        seed: *seed,
        user_count: dataset.user_ids.len(),
        track_count: dataset.track_ids.len(),
        rating_count: dataset.count_ratings(),
        test_rating_count: dataset.count_test_ratings(),
        round_count: schedule.rounds.len(),
        round_size: schedule.round_size,
        rejected_upload_count,
        wall_seconds: started_at.elapsed().as_secs_f64(),
        settings,
        learning_curve,
        quality_trend: arguments.quality_signal.then_some(quality_trend),
    };
    write_outputs(directory, &plan, &rows, &report)?;
    if plan.injected_update.is_some() {
        let outcome = if rejected_upload_count > 0 { "rejected" } else { "admitted" };
        println!("The range check {outcome} the injected update.");
    }
    if let Some(RankingQuality { ndcg_at_10, popularity_ndcg_at_10 }) = report.ranking {
        println!("NDCG@10 {ndcg_at_10:.4}, against {popularity_ndcg_at_10:.4} for the most popular tracks");
    }
    if let Some(trend) = &report.quality_trend {
        println!("Hit rate {}", crate::status::describe_hit_rate(trend));
    }
    if let Some(epsilon) = epsilon {
        println!("Each listener has epsilon {epsilon:.2} at delta {DELTA:e}.");
        println!("{EPSILON_SCOPE}");
    }
    println!("Trained in {:.1} s. The report and the model are in {}.", report.wall_seconds, directory.display());
    Ok(())
}

fn print_warnings(Plan { settings, schedule, initial_rows, .. }: &Plan) {
    /// No star scale has a rating this many standard deviations above its mean.
    const OUTLIER_DEVIATIONS: f64 = 10.0;
    /// The ranking rule learns from the order of its first epoch's rounds (`journal/ranking-rule.md`).
    const MIN_RANKING_ROUNDS_PER_EPOCH: u32 = 10;
    if settings.rule == Rule::Ranking {
        if schedule.rounds_per_epoch < MIN_RANKING_ROUNDS_PER_EPOCH && initial_rows.is_none() {
            eprintln!(
                "warning: the ranking rule learns little in fewer than {MIN_RANKING_ROUNDS_PER_EPOCH} rounds an epoch; \
                 lower --round-size"
            );
        }
    } else if schedule.round_size < DEFAULT_MIN_ROUND_SIZE && schedule.rounds_per_epoch > 1 {
        eprintln!("warning: rounds of fewer than {DEFAULT_MIN_ROUND_SIZE} phones lower both privacy and quality");
    }
    if settings.max_rating > settings.rating_mean + OUTLIER_DEVIATIONS * settings.rating_deviation {
        eprintln!("warning: the ratings reach {}; if they are play counts, add --log-transform", settings.max_rating);
    }
}

fn train_model(plan: &Arc<Plan>, is_plaintext: bool) -> Result<TrainingResult> {
    let display = ProgressDisplay::new(plan);
    let show_progress = |progress| display.show_progress(progress);
    if is_plaintext {
        let mut backend = PlaintextBackend::new(plan);
        return Ok(TrainingResult {
            learning_curve: backend.run_plan(show_progress),
            rows: backend.compute_corrected_rows(),
            quality_trend: QualityTrend::from_rounds(backend.get_quality_counts()),
            rejected_upload_count: backend.get_unlisted_counts().rejected_count,
        });
    }
    runtime::block_on(async {
        let mut backend = ClusterBackend::start(plan.clone(), display.clone()).await?;
        Ok(TrainingResult {
            learning_curve: run_training(plan, &mut backend, show_progress).await?,
            rows: backend.download_corrected_rows().await?,
            quality_trend: backend.get_quality_trend().await?,
            rejected_upload_count: backend.get_rejected_upload_count(),
        })
    })
}

fn write_outputs(directory: &Path, plan: &Plan, rows: &[Row], report: &Report) -> Result<()> {
    // An earlier run's report and curve must not describe this run's model, even after a failure below.
    for path in [REPORT_FILE_NAME, CURVE_FILE_NAME].map(|name| directory.join(name)) {
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != ErrorKind::NotFound
        {
            return Err(error).with_context(|| format!("cannot remove {}", path.display()));
        }
    }
    model_file::write_rows(
        &directory.join(ROWS_FILE_NAME),
        &Vec::from_iter(rows.iter().map(|row| duet_model::convert_to_max_unit(&plan.settings, row))),
    )?;
    model_file::export_embeddings(&directory.join("embeddings.safetensors"), &plan.settings, None, rows)?;
    write_json(&directory.join(TRACKS_FILE_NAME), &plan.dataset.track_ids)?;
    if !report.learning_curve.is_empty() {
        let path = directory.join(CURVE_FILE_NAME);
        let svg = render_learning_curve(&report.learning_curve)?;
        fs::write(&path, svg).with_context(|| format!("cannot write {}", path.display()))?;
    }
    write_json(&directory.join(REPORT_FILE_NAME), report)
}
