//! Decides which lines of a table hold data, and which of their fields to read.

use std::collections::HashSet;

use super::columns::{ColumnNames, ROLE_NAMES, is_column_name, is_id_name};
use super::records::{
    COMMENT_MARKERS, MIN_FIELD_COUNT, Record, SAMPLE_RECORD_COUNT, Table, is_missing_value, is_number,
};
use super::track_values::{find_distinguishing_columns, is_track_mean};
use super::{Columns, ParseError, ReadOptions};

/// What SQL, pandas and spreadsheets write for a missing ID.
const MISSING_IDS: [&str; 3] = ["\\N", "<NA>", "#N/A"];
/// With fewer lines than this, including the header, distinct values in the first column are no sign of a matrix.
const MIN_MATRIX_LINE_COUNT: usize = 3;
/// The end of the usual rating scales. A larger value in a narrow table can be a track ID or a time.
pub(super) const MAX_MATRIX_RATING: f32 = 10.0;
/// A line with this many numbers and no column names is more likely a row of a matrix than one rating.
const MIN_MATRIX_NUMBER_COUNT: usize = 10;
/// The same if the header seems to name all three columns, as tracks with the titles `Song` and `Stars` do.
const MIN_NAMED_MATRIX_NUMBER_COUNT: usize = 100;

/// The structure of a table.
pub(super) struct Layout {
    pub first_data_line: usize,
    /// The columns that must have one value for each track, because the track column may hold titles.
    pub track_attributes: Vec<usize>,
    pub header: Option<Record>,
    pub columns: Columns,
    /// The record whose number of fields every data line must have. `None` if the caller chose the columns.
    reference: Option<Record>,
    /// Whether the first track is a number, so that `NULL` is no title.
    has_numeric_tracks: bool,
    /// The number of entries that a Matrix Market file declares.
    declared_count: Option<usize>,
}

impl Layout {
    /// If the header equals `training_header`, the training file has shown that the rating is no track's mean.
    pub fn detect(table: &Table, options: ReadOptions, training_header: Option<&Record>) -> Result<Self, ParseError> {
        let sample: Vec<Record> = table.split_records().take(SAMPLE_RECORD_COUNT).collect::<Result<_, _>>()?;
        let (header, declared_count, preamble_end) = if table.is_matrix_market() {
            let (line, entry_count) = parse_matrix_preamble(&sample)?;
            (None, Some(entry_count), line)
        } else {
            let header = find_header(&sample, options.has_header, table.dialect.delimiter)?;
            check_commented_header(&sample, header.as_ref(), options, table.dialect.delimiter)?;
            let line = header.as_ref().map_or(0, |header| header.line);
            (header, None, line)
        };
        let is_row = |record: &Record| record.line > preamble_end && !record.is_comment && record.has_number();
        let list_rows = || table.split_records().flatten().filter(is_row);
        if options.columns.is_none() {
            check_list_format(&sample, header.as_ref(), list_rows())?;
        }
        let (columns, track_attributes) = match (options.columns, &header) {
            (None, Some(header)) => {
                let names = ColumnNames::new(&header.fields);
                let list_values =
                    |column| sample.iter().filter(|row| is_row(row)).filter_map(move |row| row.fields.get(column));
                let text_columns =
                    Vec::from_iter((0..header.fields.len()).filter(|&column| is_text(list_values(column))));
                let columns = names.choose_columns(&text_columns).map_err(|reason| {
                    ParseError::Line(header.line, format!("{reason}; select the user, track and rating with --columns"))
                })?;
                if let Some((other, is_preference)) = names.find_possible_rating(columns)
                    && training_header.is_none_or(|training_header| training_header.fields != header.fields)
                    && is_track_mean(list_rows(), columns, is_preference)
                {
                    let reason = format!(
                        "column {} has one value for each track, so the user's rating can be in column {}; \
                         select the user, track and rating with --columns",
                        columns.0[2] + 1,
                        other + 1
                    );
                    return Err(ParseError::Line(header.line, reason));
                }
                let has_spaces = list_values(columns.0[1]).any(|track| track.contains(' '));
                // Sorted track IDs can increase throughout the sample, so only the whole table identifies row IDs.
                let has_row_ids = || {
                    let ids = list_rows().map(|row| row.fields[0].parse::<u64>().ok());
                    !is_id_name(&header.fields[0]) && ids.is_sorted_by(|left, right| left.is_some() && left < right)
                };
                let mut attributes = names.list_track_attributes(columns, has_spaces, &text_columns);
                let mut candidates = names.list_attribute_candidates(columns);
                candidates.retain(|column| !attributes.contains(column));
                attributes.retain(|&column| column > 0 || !has_row_ids());
                attributes.extend(find_distinguishing_columns(list_rows(), &names, columns, &candidates));
                (columns, attributes)
            }
            (columns, _) => (columns.unwrap_or(Columns::FIRST_THREE), Vec::new()),
        };
        let first_data = sample.iter().find(|record| record.line > preamble_end && !record.is_comment);
        let first_data_line = first_data.map_or(preamble_end + 1, |record| record.line);
        let reference = header.as_ref().or(first_data).filter(|_| options.columns.is_none()).cloned();
        let has_numeric_tracks = first_data.and_then(|record| record.fields.get(columns.0[1])).is_some_and(is_number);
        Ok(Self { first_data_line, track_attributes, header, columns, reference, has_numeric_tracks, declared_count })
    }

    /// Concatenated files repeat the header.
    pub fn is_data(&self, record: &Record) -> bool {
        record.line >= self.first_data_line
            && !record.is_comment
            && self.header.as_ref().is_none_or(|header| header.fields != record.fields || header.has_number())
    }

    /// Returns the user, the track and the rating.
    pub fn select_fields<'a>(&self, record: &'a Record) -> Result<[&'a str; 3], String> {
        if record.count_used_fields() == 1 {
            return Err("found one field, but expected a user, a track and a rating; remove a title or a note".into());
        }
        let get_field = |role: usize| {
            let (name, column, field_count) = (ROLE_NAMES[role], self.columns.0[role] + 1, record.fields.len());
            match record.fields.get(column - 1) {
                None => Err(format!("expected the {name} in column {column}, but found {field_count} column(s)")),
                Some("") => Err(format!("the {name} in column {column} is empty")),
                Some(field) if field.contains('\n') => Err(format!("the {name} in column {column} has a line break")),
                Some(field) if role < 2 && MISSING_IDS.contains(&field) => Err(format!(
                    "the {name} in column {column} is {field}, which marks a missing value; remove the line"
                )),
                Some("NULL") if self.reference.is_some() && (role == 0 || role == 1 && self.has_numeric_tracks) => {
                    Err(format!(
                        "the {name} in column {column} is NULL; remove the line, or read it as an ID with --columns"
                    ))
                }
                Some(field) if role < 2 && is_rounded_id(field) => {
                    Err(format!("the {name} {field:?} was rounded when it was saved; export the column as text"))
                }
                Some(field) => Ok(field),
            }
        };
        Ok([get_field(0)?, get_field(1)?, get_field(2)?])
    }

    /// Refuses a record with a missing field or an unquoted separator, either of which shifts the later columns.
    pub fn check_record(&self, record: &Record) -> Result<(), String> {
        let Some(reference) = &self.reference else { return Ok(()) };
        // Without a header, no earlier line can show that stray quotes have joined the first lines.
        if record.line == reference.line && record.fields.as_slice().contains('\n') {
            return Err("a quoted field spans several lines; remove a stray quote, or confirm with --columns".into());
        }
        let (count, expected) = (record.count_used_fields(), reference.count_used_fields());
        if count <= reference.fields.len() && expected <= record.fields.len() {
            return Ok(());
        }
        Err(format!(
            "found {count} columns, but line {} has {expected}; quote any field that holds the separator, \
             or confirm the columns with --columns",
            reference.line
        ))
    }

    pub fn check_rating_count(&self, count: usize) -> Result<(), ParseError> {
        match self.declared_count {
            Some(expected) if expected != count => {
                Err(ParseError::File(format!("has {count} entries, but its size line declares {expected}")))
            }
            _ if count == 0 => Err(ParseError::File("has no ratings".into())),
            _ => Ok(()),
        }
    }

    /// Returns the columns that are neither read nor named as row numbers or times, unless the caller chose the columns.
    pub fn list_unused_columns(&self) -> Vec<usize> {
        let names = self.header.as_ref().map(|header| ColumnNames::new(&header.fields));
        let is_unused = |column: &usize| {
            !self.columns.0.contains(column) && names.as_ref().is_none_or(|names| !names.is_row_number_or_time(*column))
        };
        (0..self.reference.as_ref().map_or(0, |record| record.fields.len())).filter(is_unused).collect()
    }

    pub fn has_assumed_columns(&self) -> bool {
        self.reference.as_ref().is_some_and(|record| {
            record.count_used_fields() > ROLE_NAMES.len() && ColumnNames::new(&record.fields).count_named_roles() == 0
        })
    }

    /// Returns the number and the name of the user, track and rating columns.
    pub fn describe_columns(&self) -> [String; 3] {
        self.columns.0.map(|index| match self.header.as_ref().and_then(|header| header.fields.get(index)) {
            Some(name) => format!("column {} ({name})", index + 1),
            None => format!("column {}", index + 1),
        })
    }
}

/// Returns the header. Among the lines before the first that holds data, it is the last one that names the most columns.
fn find_header(sample: &[Record], has_header: Option<bool>, delimiter: u8) -> Result<Option<Record>, ParseError> {
    let is_table_row = |record: &Record| !record.is_comment && !record.has_few_fields();
    let first_row = sample.iter().find(|record| is_table_row(record));
    if let Some(has_header) = has_header {
        return Ok(first_row.filter(|_| has_header).cloned());
    }
    let count_named_roles = |record: &Record| ColumnNames::new(&record.fields).count_named_roles();
    let preamble = sample.iter().take_while(|record| !is_table_row(record) || !record.has_number());
    // With spaces, the label in `# Format: user track rating` would shift the columns.
    let has_label = |record: &Record| {
        let first_word = record.fields.iter().find(|field| field.contains(char::is_alphanumeric));
        let is_label = |word: &str| word.ends_with(':') && !is_column_name(word);
        delimiter == b' ' && (!first_word.is_some_and(is_column_name) || record.fields.iter().any(is_label))
    };
    // A comment or a short line is a header only if its names say so.
    let candidates = preamble.filter(|record| !record.has_number()).filter(|record| match record.is_comment {
        true => count_named_roles(record) == ROLE_NAMES.len() && !has_label(record),
        false => !record.has_few_fields() || count_named_roles(record) > 1,
    });
    let header = candidates.max_by_key(|record| count_named_roles(record));
    let refuse_line = |record: &Record, reason: &str| {
        Err(ParseError::Line(record.line, format!("{reason}; pass --header true if it is a header, or --header false")))
    };
    if let Some(header) = header.filter(|header| count_named_roles(header) < ROLE_NAMES.len())
        && let Some(row) = first_row.into_iter().chain([header]).find(|row| resembles_data(row, sample))
    {
        return refuse_line(row, "the line has no number, but resembles a data line with an invalid rating");
    }
    match (header, first_row) {
        (None, Some(row)) if has_numbered_columns(row) => {
            refuse_line(row, "the line can be a rating, or the column numbers that pandas writes as a header")
        }
        (Some(header), _) if header.is_comment && delimiter == b' ' => {
            // The comment marker is not a column.
            let fields = header.fields.iter().skip_while(|field| !field.contains(char::is_alphanumeric)).collect();
            Ok(Some(Record { fields, ..*header }))
        }
        _ => Ok(header.cloned()),
    }
}

/// Refuses a comment above the data that can be the header, if the table would then give other ratings.
fn check_commented_header(
    sample: &[Record],
    header: Option<&Record>,
    options: ReadOptions,
    delimiter: u8,
) -> Result<(), ParseError> {
    let first_row = sample.iter().find(|record| !record.is_comment && !record.has_few_fields());
    let Some(row) = first_row.filter(|row| row.has_number()) else { return Ok(()) };
    let assumes_columns = options.has_header.is_none() && options.columns.is_none();
    for comment in sample.iter().filter(|record| record.is_comment && record.line < row.line) {
        let Some(names) = parse_commented_names(comment, row, delimiter) else { continue };
        if options.has_header == Some(true) {
            let reason = format!(
                "the header can be this comment or line {0}; omit --header if line {0} is a rating, or remove the comment",
                row.line
            );
            return Err(ParseError::Line(comment.line, reason));
        }
        // Counts are skipped, unless they also have the form of annotated names, as in `tracks: 30`.
        let is_ambiguous = match has_counts(comment, delimiter) {
            true => header.is_some_and(|header| header.line == comment.line),
            false => header.is_none(),
        };
        if assumes_columns
            && is_ambiguous
            && names.count_named_roles() > 0
            && names.choose_columns(&[]) != Ok(Columns::FIRST_THREE)
        {
            let reason = "the comment can be a header, and does not name columns 1,2,3 as the user, track and rating; \
                          select them with --columns, or pass --header false if it is no header";
            return Err(ParseError::Line(comment.line, reason.into()));
        }
    }
    Ok(())
}

/// Returns the names in `comment`, if it has the form of a header for `row`. `numpy.savetxt` writes a header as it is
/// given, so its separator can differ from `delimiter`.
fn parse_commented_names(comment: &Record, row: &Record, delimiter: u8) -> Option<ColumnNames> {
    let delimiter = char::from(delimiter).to_string();
    let text = Vec::from_iter(&comment.fields).join(&delimiter);
    let text = text.trim_start_matches(COMMENT_MARKERS).trim_start();
    let is_label =
        |word: &str| word.chars().all(char::is_alphabetic) && ColumnNames::new([word]).count_named_roles() == 0;
    let text = text.split_once(": ").filter(|(word, _)| is_label(word)).map_or(text, |(_, names)| names);
    let names = [&*delimiter, ",", "\t", ";", "|", "::", " "].into_iter().find_map(|separator| {
        let fields = text.split(separator).map(str::trim);
        let fields = Vec::from_iter(fields.filter(|field| separator != " " || !field.is_empty()));
        if fields.len() < MIN_FIELD_COUNT || fields.iter().any(|field| is_number(field)) {
            return None;
        }
        let fits_row = (row.count_used_fields()..=row.fields.len()).contains(&fields.len());
        let names = ColumnNames::new(fields);
        let is_header = match names.count_named_roles() {
            0 | 1 => fits_row && separator == delimiter,
            // Spaces also split a sentence, such as `ratings by each user`.
            _ => fits_row || separator != " ",
        };
        is_header.then_some(names)
    });
    let words = ColumnNames::new(&comment.fields);
    let names_all_roles = delimiter == " " && !comment.has_number() && words.count_named_roles() == ROLE_NAMES.len();
    names.or(names_all_roles.then_some(words)).or_else(|| find_consecutive_names(text))
}

/// Returns three consecutive words of `text` that name the user, the track and the rating, in any order.
fn find_consecutive_names(text: &str) -> Option<ColumnNames> {
    let is_name = |word: &&str| word.matches(char::is_alphabetic).count() > 1 && !word.eq_ignore_ascii_case("id");
    let words = Vec::from_iter(text.split_whitespace().filter(is_name));
    let mut candidates = words.windows(ROLE_NAMES.len()).map(|words| ColumnNames::new(words.iter().copied()));
    candidates.find(|names| names.count_named_roles() == ROLE_NAMES.len())
}

/// Returns whether `comment` has two items such as `20 users` or `tracks: 30`. A single digit can be a column number.
fn has_counts(comment: &Record, delimiter: u8) -> bool {
    let is_count = |item: &&str| {
        let words = Vec::from_iter(item.split([' ', ':', '#', '%']).filter(|word| !word.is_empty()));
        words.len() == 2 && words.iter().any(|word| word.len() > 1 && word.parse::<u64>().is_ok())
    };
    let text = Vec::from_iter(&comment.fields).join(&char::from(delimiter).to_string());
    text.split([',', ';', '\t', '|']).filter(is_count).count() > 1
}

/// Returns whether `values` has a value that is not missing, and none that resembles a rating, as `4/5` does.
fn is_text<'a>(values: impl Iterator<Item = &'a str>) -> bool {
    let mut values = values.filter(|value| !value.is_empty() && !is_missing_value(value)).peekable();
    values.peek().is_some() && values.all(|value| !is_number(value) && !value.starts_with(char::is_numeric))
}

/// Refuses a matrix of users and tracks, whose first three columns would read as ratings.
fn check_list_format(
    sample: &[Record],
    header: Option<&Record>,
    all_rows: impl Iterator<Item = Record>,
) -> Result<(), ParseError> {
    let role_count = header.map_or(0, |header| ColumnNames::new(&header.fields).count_named_roles());
    let min_number_count =
        if role_count == ROLE_NAMES.len() { MIN_NAMED_MATRIX_NUMBER_COUNT } else { MIN_MATRIX_NUMBER_COUNT };
    let mut rows = sample.iter().filter(|record| !record.is_comment && record.has_number()).peekable();
    // A header of numeric IDs, as in `user_id,1,2,3`, has the form of a rating.
    let is_matrix_header = |row: &Record| row.count_used_fields() > ROLE_NAMES.len() && is_id_name(&row.fields[0]);
    let is_wide = |row: &&Record| row.fields.iter().filter(|field| is_number(field)).count() >= min_number_count;
    let reason = "the table resembles a matrix with one column for each track or user; \
                  write one rating on each line, or select the user, track and rating with --columns";
    let is_narrow = role_count == 0
        && count_matrix_rows(all_rows)
            .is_some_and(|count| count + usize::from(header.is_some()) >= MIN_MATRIX_LINE_COUNT);
    match rows.next_if(|row| is_narrow || header.is_none() && is_matrix_header(row)).or_else(|| rows.find(is_wide)) {
        Some(row) => Err(ParseError::Line(row.line, reason.into())),
        None => Ok(()),
    }
}

/// Returns the number of `rows` if each has a distinct first field and three or more others that can all be ratings.
fn count_matrix_rows(mut rows: impl Iterator<Item = Record>) -> Option<usize> {
    let is_cell = |field: &str| match field.replace(',', ".").parse::<f32>() {
        Ok(value) => value.is_nan() || value <= MAX_MATRIX_RATING,
        Err(_) => field.is_empty() || is_missing_value(field),
    };
    let (mut ids, mut column_count) = (HashSet::new(), 0);
    let is_matrix = rows.all(|row| {
        column_count = column_count.max(row.count_used_fields());
        row.fields.iter().skip(1).all(is_cell) && ids.insert(row.fields[0].to_owned())
    });
    (is_matrix && column_count > MIN_FIELD_COUNT).then_some(ids.len())
}

/// Returns whether the fields are 0, 1, 2 and so on, after the empty name of an index column.
fn has_numbered_columns(record: &Record) -> bool {
    record.fields.iter().filter(|field| !field.is_empty()).enumerate().all(|(index, field)| field == index.to_string())
}

/// Returns whether `row` has a missing value, or shares its user or its track with a line of ratings.
fn resembles_data(row: &Record, sample: &[Record]) -> bool {
    let shares_id = |record: &Record| record.fields.iter().zip(&row.fields).take(2).any(|(left, right)| left == right);
    row.fields.iter().any(is_missing_value) || sample.iter().any(|record| record.has_number() && shares_id(record))
}

/// Spreadsheets write a number of 12 or more digits as `9.78044E+12`, and `%g` one of 7 or more as `1.23456e+07`. Both merge
/// different IDs. R writes the exact `1e+05`, which has fewer digits than `%g` keeps.
fn is_rounded_id(field: &str) -> bool {
    const DEFAULT_PRECISION: usize = 6;
    let Some((mantissa, _)) = field.split_once("E+").or_else(|| field.split_once("e+")) else { return false };
    let Ok(number) = field.replace(',', ".").parse::<f64>() else { return false };
    let digit_count = mantissa.bytes().filter(u8::is_ascii_digit).count();
    field.contains('E') && number >= 1e11 || digit_count >= DEFAULT_PRECISION && number.log10() >= digit_count as f64
}

/// Returns the line number of the size line of a Matrix Market file, and the number of entries that it declares.
fn parse_matrix_preamble(sample: &[Record]) -> Result<(usize, usize), ParseError> {
    let banner: Vec<String> = sample[0].fields.iter().flat_map(str::split_whitespace).map(str::to_lowercase).collect();
    if !matches!(&*banner[1..].join(" "), "matrix coordinate real general" | "matrix coordinate integer general") {
        let reason = "expected a Matrix Market file of the type `matrix coordinate real general`, or `integer general`";
        return Err(ParseError::Line(1, reason.into()));
    }
    let size = sample.iter().find(|record| !record.is_comment).unwrap_or(&sample[0]);
    let entry_count = size.fields.get(2).and_then(|field| field.parse().ok());
    let reason = "expected the numbers of rows, columns and entries";
    Ok((size.line, entry_count.ok_or_else(|| ParseError::Line(size.line, reason.into()))?))
}
