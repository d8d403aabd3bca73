//! `duet recommend`.

use std::collections::HashMap;
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use duet_config::files::read_json;
use duet_model::Rating;
use duet_training::ServedModel;
use duet_training::model_file::read_rows;
use rayon::prelude::*;

use crate::training::{FileArguments, REPORT_FILE_NAME, ROWS_FILE_NAME, TRACKS_FILE_NAME, TrainedSettings};

/// The listeners whose lists are held in memory at once.
const BATCH_USER_COUNT: usize = 1_024;

/// Print each listener's best unrated tracks under a model from `duet train`, as the SDK would rank them
///
/// The output is CSV with the header user,track,score, best first. Only the scores of one listener are comparable.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  duet recommend ratings.csv --model-dir duet-output --count 10")]
pub struct Arguments {
    /// A rating file, as for `duet train`. Its listeners may be new, and tracks that the model lacks are ignored
    ratings: PathBuf,
    /// The --output-dir of `duet train`
    #[arg(long, value_name = "DIR", default_value = "duet-output")]
    model_dir: PathBuf,
    /// The number of tracks for each listener
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    #[command(flatten)]
    file: FileArguments,
}

pub fn run(mut arguments: Arguments) -> Result<()> {
    let directory = &arguments.model_dir;
    let TrainedSettings { settings, log_transform } = TrainedSettings::read_report(&directory.join(REPORT_FILE_NAME))?;
    arguments.file.log_transform |= log_transform;
    let rows = read_rows(&directory.join(ROWS_FILE_NAME))?;
    let track_ids: Vec<String> = read_json(&directory.join(TRACKS_FILE_NAME))?;
    ensure!(
        track_ids.len() == rows.len(),
        "{TRACKS_FILE_NAME} has {} tracks, but {ROWS_FILE_NAME} in {} has {} rows",
        track_ids.len(),
        directory.display(),
        rows.len()
    );
    let (dataset, summary) = arguments.file.read_dataset(&arguments.ratings, None, settings.rule)?;
    eprint!("{summary}");
    let rows_by_id: HashMap<&String, u32> = track_ids.iter().zip(0..).collect();
    let model_rows = Vec::from_iter(dataset.track_ids.iter().map(|id| rows_by_id.get(id).copied()));
    let unknown_count = model_rows.iter().filter(|row| row.is_none()).count();
    ensure!(
        unknown_count < model_rows.len(),
        "the model in {} has none of the {unknown_count} tracks of {}",
        directory.display(),
        arguments.ratings.display()
    );
    if unknown_count > 0 {
        eprintln!("warning: the model lacks {unknown_count} of these tracks, whose ratings are ignored");
    }

    let model = ServedModel::new(&settings, &rows);
    let format_list = |(user_id, ratings): (&String, &Vec<Rating>)| {
        let convert = |rating: &Rating| Some(Rating { row: model_rows[rating.row as usize]?, value: rating.value });
        let mut ratings = Vec::from_iter(ratings.iter().filter_map(convert));
        ratings.sort_unstable_by_key(|rating| rating.row);
        let tracks = model.recommend_tracks(&ratings, arguments.count as usize).into_iter();
        String::from_iter(tracks.map(|track| {
            format!("{},{},{}\n", quote_field(user_id), quote_field(&track_ids[track.row as usize]), track.score)
        }))
    };
    let write_lists = || -> io::Result<()> {
        let mut output = BufWriter::new(io::stdout().lock());
        writeln!(output, "user,track,score")?;
        for batch in dataset.user_ids.chunks(BATCH_USER_COUNT).zip(dataset.ratings.chunks(BATCH_USER_COUNT)) {
            output.write_all(batch.into_par_iter().map(format_list).collect::<String>().as_bytes())?;
        }
        output.flush()
    };
    match write_lists() {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Returns `text` as a CSV field.
fn quote_field(text: &str) -> String {
    if text.contains([',', '"', '\r', '\n']) { format!("\"{}\"", text.replace('"', "\"\"")) } else { text.into() }
}
