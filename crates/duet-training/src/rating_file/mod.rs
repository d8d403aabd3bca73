//! Parses rating files as data sets are published and as spreadsheets save them.
//!
//! A file with two plausible readings is refused, and the error names the option that selects one.

mod columns;
mod layout;
mod number;
mod quotes;
mod records;
mod separator;
mod text;
mod track_values;
mod unused_columns;

use std::collections::HashMap;
use std::fmt;
use std::path::{Path, PathBuf};

use csv::StringRecord;

pub use self::columns::Columns;
use self::layout::Layout;
pub use self::number::DecimalSeparator;
use self::number::NumberParser;
use self::records::{Record, Table};
pub use self::separator::Separator;
pub(crate) use self::unused_columns::UnusedColumns;

/// Dates such as 20240105 and Unix times are above this value. No file has only ratings or play counts that are.
const MIN_TIMESTAMP: f32 = 1e7;

/// How to interpret a rating file.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOptions {
    /// The columns to read. By default the header names them, or else they are the first three. Setting them also turns
    /// off the checks that look for a wrong choice of columns.
    pub columns: Option<Columns>,
    /// Whether the first line of three or more fields is a header. By default it is one if it holds no number.
    pub has_header: Option<bool>,
    /// The field separator. By default the leading lines decide it.
    pub separator: Option<Separator>,
    /// Whether a line that starts with `#` or `%` and has the fields of a rating is a comment. By default it is refused.
    pub has_comments: Option<bool>,
    /// Whether quotes enclose fields as in CSV. By default they do, but with a tab or `::` the whole file decides it.
    pub has_quoting: Option<bool>,
    /// The decimal separator. By default both are accepted, but no thousands separator.
    pub decimal_separator: Option<DecimalSeparator>,
    /// Whether the values are play counts, whose natural logarithm is the rating.
    pub log_transform: bool,
}

/// How one file was read.
#[derive(Clone, Debug)]
pub struct FileSummary {
    path: PathBuf,
    /// The description of the user, track and rating columns.
    column_labels: [String; 3],
    columns: Columns,
    header: Option<Record>,
    /// See [`Table::inferred_quoting`].
    inferred_quoting: Option<bool>,
    /// The smallest and the largest value, before the log transform.
    range: [f32; 2],
    pub(crate) rating_count: usize,
    /// Whether the first three of more than three columns were taken, with no name or option to confirm them.
    pub(crate) has_assumed_columns: bool,
}

/// A rating file that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// The file cannot be read.
    #[error("cannot read {path}")]
    Io {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        source: std::io::Error,
    },
    /// The file as a whole is invalid.
    #[error("{path} {reason}")]
    InvalidFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with the file.
        reason: String,
    },
    /// One line is invalid or ambiguous.
    #[error("{path}, line {line}: {reason}")]
    InvalidLine {
        /// The file.
        path: PathBuf,
        /// The one-based line number.
        line: usize,
        /// What is wrong with the line.
        reason: String,
    },
}

/// A [`ReadError`] without its path.
enum ParseError {
    File(String),
    Line(usize, String),
}

/// One data line.
pub(crate) struct RatingLine<'a> {
    /// The one-based line number.
    pub line: usize,
    pub user: &'a str,
    pub track: &'a str,
    pub value: f32,
    fields: &'a StringRecord,
    /// See [`Layout::list_unused_columns`].
    unused_columns: &'a [usize],
}

/// Calls `visit` for each data line of the file. The lines are valid only if the result is `Ok`.
/// `training` describes the training file if `path` is its test file.
pub(crate) fn read_ratings(
    path: &Path,
    options: ReadOptions,
    training: Option<&FileSummary>,
    visit: impl FnMut(RatingLine),
) -> Result<FileSummary, ReadError> {
    let bytes = std::fs::read(path).map_err(|source| ReadError::Io { path: path.into(), source })?;
    let result = text::decode_text(bytes)
        .and_then(|text| parse_table(path, &Table::new(text, options)?, options, training, visit));
    result.map_err(|error| match error {
        ParseError::File(reason) => ReadError::InvalidFile { path: path.into(), reason },
        ParseError::Line(line, reason) => ReadError::InvalidLine { path: path.into(), line, reason },
    })
}

fn parse_table(
    path: &Path,
    table: &Table,
    options: ReadOptions,
    training: Option<&FileSummary>,
    mut visit: impl FnMut(RatingLine),
) -> Result<FileSummary, ParseError> {
    let layout = Layout::detect(table, options, training.and_then(|file| file.header.as_ref()))?;
    let unused_columns = layout.list_unused_columns();
    let mut numbers = NumberParser::new(options.decimal_separator);
    let mut attributes_by_track = HashMap::new();
    let (mut rating_count, mut range) = (0, [f32::INFINITY, f32::NEG_INFINITY]);
    for record in table.split_records() {
        let record = record?;
        if !layout.is_data(&record) {
            continue;
        }
        let mut parse_record = || {
            let [user, track, rating] = layout.select_fields(&record)?;
            let value = numbers.parse_rating(rating, record.line)?;
            layout.check_record(&record)?;
            check_track_attributes(&mut attributes_by_track, track, &record, &layout.track_attributes)?;
            if options.log_transform && value <= 0.0 {
                return Err(format!("the play count {value} has no logarithm; remove the line or --log-transform"));
            }
            range = [range[0].min(value), range[1].max(value)];
            let value = if options.log_transform { value.ln() } else { value };
            Ok(RatingLine {
                line: record.line,
                user,
                track,
                value,
                fields: &record.fields,
                unused_columns: &unused_columns,
            })
        };
        visit(parse_record().map_err(|reason| ParseError::Line(record.line, reason))?);
        rating_count += 1;
    }
    layout.check_rating_count(rating_count)?;
    numbers.check_points(options.log_transform || table.dialect.delimiter == b';')?;
    let column_labels = layout.describe_columns();
    if options.columns.is_none() && range[0] >= MIN_TIMESTAMP {
        let reason = format!(
            "every rating in {} is at least {}, like a date or a timestamp; select the columns with --columns",
            column_labels[2], range[0]
        );
        return Err(ParseError::Line(layout.first_data_line, reason));
    }
    Ok(FileSummary {
        path: path.into(),
        column_labels,
        columns: layout.columns,
        inferred_quoting: table.inferred_quoting,
        range,
        rating_count,
        has_assumed_columns: layout.has_assumed_columns(),
        header: layout.header,
    })
}

/// Refuses a track that has two values in one of `columns`: it can be the title of two tracks, which would be merged.
fn check_track_attributes(
    attributes_by_track: &mut HashMap<String, Vec<String>>,
    track: &str,
    record: &Record,
    columns: &[usize],
) -> Result<(), String> {
    if columns.is_empty() {
        return Ok(());
    }
    let values = columns.iter().map(|&column| record.fields.get(column).unwrap_or_default());
    let first_values =
        attributes_by_track.entry(track.to_owned()).or_insert_with(|| values.clone().map(str::to_owned).collect());
    match values.zip(first_values.iter()).zip(columns).find(|((value, first_value), _)| value != first_value) {
        Some(((value, first_value), column)) => Err(format!(
            "the track {track:?} has {value:?} in column {} here and {first_value:?} above, so it can be the title of \
             two tracks; select a column of unique track IDs, or confirm this one, with --columns",
            column + 1
        )),
        None => Ok(()),
    }
}

impl FileSummary {
    /// Refuses this file if its quotes were read differently from those of `other`, so that equal fields give different IDs.
    pub(crate) fn check_quoting(&self, other: &Self) -> Result<(), ReadError> {
        if self.inferred_quoting.zip(other.inferred_quoting).is_none_or(|(left, right)| left == right) {
            return Ok(());
        }
        let reason =
            format!("seems to use quotes differently from {}; {}", other.path.display(), quotes::QUOTES_ADVICE);
        Err(ReadError::InvalidFile { path: self.path.clone(), reason })
    }

    /// Refuses this file if it has no header and also fits the different columns that the header of `other` names, as
    /// happens when one table is split in two.
    pub(crate) fn check_columns(&self, other: &Self, options: ReadOptions) -> Result<(), ReadError> {
        let other_options = ReadOptions { columns: Some(other.columns), ..options };
        if self.header.is_some()
            || self.columns == other.columns
            || read_ratings(&self.path, other_options, None, |_| {}).is_err()
        {
            return Ok(());
        }
        let [user, track, rating] = other.columns.0.map(|index| index + 1);
        let reason = format!(
            "has no header, so its columns can be 1,2,3, or {user},{track},{rating} as in {}; add a header, \
             or pass --columns {user},{track},{rating} if both files have that layout",
            other.path.display()
        );
        Err(ReadError::InvalidFile { path: self.path.clone(), reason })
    }
}

impl fmt::Display for FileSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { path, column_labels: [user, track, rating], range: [min, max], rating_count, .. } = self;
        let header =
            self.header.as_ref().map_or("no header".into(), |header| format!("header on line {}", header.line));
        writeln!(formatter, "{}: {rating_count} ratings from {min} to {max}; {header}", path.display())?;
        writeln!(formatter, "  user in {user}, track in {track}, rating in {rating}")
    }
}
