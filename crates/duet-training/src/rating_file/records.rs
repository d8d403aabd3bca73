//! Splits text into records and fields.

use csv::StringRecord;

use super::ParseError;

/// Field separators, in order of preference. `::` is rewritten to the unit separator before parsing.
const DELIMITERS: [u8; 6] = [UNIT_SEPARATOR, b'\t', b';', b',', b'|', b' '];
const UNIT_SEPARATOR: u8 = 0x1f;
/// Number of leading records that decide the delimiter and the header.
pub(super) const SAMPLE_RECORD_COUNT: usize = 100;
/// A user, a track and a rating.
const MIN_FIELD_COUNT: usize = 3;
const COMMENT_MARKERS: [char; 2] = ['#', '%'];

/// Delimited text.
pub(super) struct Table {
    pub text: String,
    pub delimiter: u8,
}

/// A record that has a non-empty field.
#[derive(Clone)]
pub(super) struct Record {
    /// The one-based number of its first line.
    pub line: usize,
    pub fields: StringRecord,
}

/// The text that a record was parsed from.
struct Source<'a> {
    text: &'a str,
    /// Whether a field with a line break lacks its closing quote, which the parser tolerates.
    is_malformed: bool,
}

impl Table {
    /// Chooses the delimiter that splits the most leading lines into three or more fields, one of them a number. If
    /// there is none, the table is invalid, and the delimiter that splits the most lines gives the right error.
    pub fn new(text: String) -> Self {
        let lines: Vec<&str> = text.lines().filter(|line| !line.trim().is_empty()).take(SAMPLE_RECORD_COUNT).collect();
        let sample = lines.join("\n").replace("::", "\x1f");
        let score_delimiter = |&delimiter: &u8| {
            let records: Vec<Record> = split_text(&sample, delimiter).map(|(record, _)| record).collect();
            let filter_records = |width| records.iter().filter(move |record| record.fields.len() >= width);
            let data_count = filter_records(MIN_FIELD_COUNT).filter(|record| record.has_number()).count();
            (data_count, filter_records(MIN_FIELD_COUNT).count(), filter_records(2).count())
        };
        // `max_by_key` returns the last maximum.
        let delimiter = DELIMITERS.into_iter().rev().max_by_key(score_delimiter).unwrap_or(b',');
        Self { text: if delimiter == UNIT_SEPARATOR { text.replace("::", "\x1f") } else { text }, delimiter }
    }

    /// Returns the records, and an error for one in which a stray quote has joined several lines.
    pub fn split_records(&self) -> impl Iterator<Item = Result<Record, ParseError>> {
        split_text(&self.text, self.delimiter).map(|(record, source)| {
            if !source.is_malformed && !self.has_joined_records(&record, source.text) {
                return Ok(record);
            }
            let reason = "a quote opens a field and is not closed on this line, which would hide the next lines; \
                          close the quote or remove it";
            Err(ParseError::Line(record.line, reason.into()))
        })
    }

    /// Two stray quotes can form a valid field. Two or more of its lines are then whole records by themselves.
    fn has_joined_records(&self, record: &Record, source: &str) -> bool {
        let is_whole = |line: &Record| line.fields.len() == record.fields.len() && line.has_number();
        source.contains('\n')
            && split_text(&source.replace('"', ""), self.delimiter).filter(|(line, _)| is_whole(line)).count() > 1
    }
}

impl Record {
    /// Returns the number of fields up to the last one that is not empty.
    pub fn count_used_fields(&self) -> usize {
        self.fields.len() - self.fields.iter().rev().take_while(|field| field.is_empty()).count()
    }

    pub fn has_few_fields(&self) -> bool {
        self.fields.iter().filter(|field| !field.is_empty()).count() < MIN_FIELD_COUNT
    }

    pub fn has_number(&self) -> bool {
        self.fields.iter().any(|field| field.replace([',', '.'], "").parse::<f64>().is_ok())
    }

    /// A line such as `#1fan,7,4` is data.
    pub fn is_comment(&self) -> bool {
        self.fields[0]
            .strip_prefix(COMMENT_MARKERS)
            .is_some_and(|rest| !rest.starts_with(char::is_alphanumeric) || self.has_few_fields() || !self.has_number())
    }
}

/// Returns each record with its source text.
fn split_text(text: &str, delimiter: u8) -> impl Iterator<Item = (Record, Source<'_>)> {
    // Data sets that are separated by tab or `::` do not quote, and their titles may hold stray quotes. Spreadsheets do.
    let mut leading_fields = text.lines().take(SAMPLE_RECORD_COUNT).flat_map(|line| line.split(char::from(delimiter)));
    let is_quoted = |field: &str| field.len() > 1 && field.starts_with('"') && field.ends_with('"');
    let has_quoting = ![b'\t', UNIT_SEPARATOR].contains(&delimiter) || leading_fields.any(is_quoted);
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).quoting(has_quoting);
    let mut reader = builder.from_reader(text.as_bytes());
    let mut raw_fields = StringRecord::new();
    let records = std::iter::from_fn(move || {
        let start = reader.position().clone();
        // A flexible reader cannot fail on valid UTF-8 in memory.
        reader.read_record(&mut raw_fields).ok()?.then_some(())?;
        let source = &text[start.byte() as usize..reader.position().byte() as usize];
        let blank_line_count = source.len() - source.trim_start_matches('\n').len();
        let is_malformed = (raw_fields.iter().filter(|field| field.contains('\n')))
            .any(|field| !source.contains(&format!("\"{}\"", field.replace('"', "\"\""))));
        // A run of spaces is one delimiter.
        let mut fields = StringRecord::with_capacity(source.len(), raw_fields.len());
        fields.extend(raw_fields.iter().map(str::trim).filter(|field| delimiter != b' ' || !field.is_empty()));
        Some((
            Record { line: start.line() as usize + blank_line_count, fields },
            Source { text: source.trim_matches('\n'), is_malformed },
        ))
    });
    records.filter(|(record, _)| !record.fields.as_slice().is_empty())
}
