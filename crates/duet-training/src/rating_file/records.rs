//! Splits text into records and fields.

use csv::StringRecord;

use super::error::ParseError;
use super::quotes::{QuoteEvidence, is_quoting_optional};

/// Stands for `::`.
pub(super) const UNIT_SEPARATOR: u8 = 0x1f;
/// Number of leading records that decide the delimiter and the header.
pub(super) const SAMPLE_RECORD_COUNT: usize = 100;
/// A user, a track and a rating.
pub(super) const MIN_FIELD_COUNT: usize = 3;
pub(super) const COMMENT_MARKERS: [char; 2] = ['#', '%'];
/// What R, SQL, pandas and spreadsheets write for a missing value, in lowercase.
const MISSING_VALUES: [&str; 9] = ["na", "<na>", "n/a", "#n/a", "null", "none", "\\n", "-", "?"];
pub(super) const AMBIGUOUS_COMMENT: &str = "the line starts like a comment, but has the fields of a rating; \
                                            pass --comments true to skip such lines, or --comments false to read them";
const MATRIX_MARKET_BANNER: &str = "%%MatrixMarket";

/// Delimited text.
pub(super) struct Table {
    text: String,
    pub dialect: Dialect,
    /// Whether quotes enclose fields, if the text decided that.
    pub inferred_quoting: Option<bool>,
    /// Whether a line that starts like a comment and has the fields of a rating is a comment.
    has_comments: Option<bool>,
}

/// How a line splits into fields.
#[derive(Clone, Copy)]
pub(super) struct Dialect {
    pub delimiter: u8,
    has_quoting: bool,
}

/// A record that has a non-empty field.
#[derive(Clone, Debug)]
pub(super) struct Record {
    /// The one-based number of its first line.
    pub line: usize,
    pub fields: StringRecord,
    /// Set by [`Table::split_records`].
    pub is_comment: bool,
}

/// The text that a record was parsed from.
pub(super) struct Source<'a> {
    text: &'a str,
    /// Whether a field with a line break lacks its closing quote, which the parser tolerates.
    is_malformed: bool,
}

impl Table {
    pub fn new(
        text: String,
        delimiter: u8,
        has_quoting: Option<bool>,
        has_comments: Option<bool>,
    ) -> Result<Self, ParseError> {
        let text = if delimiter == UNIT_SEPARATOR { text.replace("::", "\x1f") } else { text };
        let inferred_quoting = match has_quoting {
            Some(_) => None,
            None => QuoteEvidence::collect(&text, delimiter).decide_quoting()?,
        };
        let dialect = Dialect::new(delimiter, has_quoting.or(inferred_quoting));
        Ok(Self { dialect, inferred_quoting, text, has_comments })
    }

    pub fn is_matrix_market(&self) -> bool {
        self.text.starts_with(MATRIX_MARKET_BANNER)
    }

    /// Returns the records, and an error for one in which a stray quote has joined several lines, or that can be either
    /// a comment or a rating.
    pub fn split_records(&self) -> impl Iterator<Item = Result<Record, ParseError>> {
        let mut is_preamble = true;
        self.dialect.split_text(&self.text).map(move |(record, source)| {
            is_preamble &= record.fields[0].starts_with(COMMENT_MARKERS);
            let refuse_line = |reason: &str| Err(ParseError::Line(record.line, reason.into()));
            if source.is_malformed || self.has_joined_records(&record, source.text) {
                return refuse_line(
                    "a quote opens a field and is not closed on this line, which would hide the next lines; \
                     close the quote or remove it",
                );
            }
            match self.is_comment(&record, source.text, is_preamble) {
                Some(is_comment) => Ok(Record { is_comment, ..record }),
                None => refuse_line(AMBIGUOUS_COMMENT),
            }
        })
    }

    /// Returns `None` for a line such as `#1fan,7,4`, unless an option or the format decides it.
    fn is_comment(&self, record: &Record, source: &str, is_preamble: bool) -> Option<bool> {
        if !record.fields[0].starts_with(COMMENT_MARKERS) {
            return Some(false);
        }
        let has_rating = !record.has_few_fields() && record.has_number();
        // As in `#1fan,7,` and `#1fan,Home,NA`.
        let has_missing_rating = !is_preamble
            && self.dialect.delimiter != b' '
            && !record.fields[0].contains(' ')
            && record.fields.len() >= MIN_FIELD_COUNT
            && record.count_used_fields() > 1
            && (record.has_few_fields() || record.fields.iter().any(is_missing_value));
        if !(has_rating || has_missing_rating) || self.is_matrix_market() {
            return Some(true);
        }
        if source.trim_start().starts_with('"') {
            return Some(false);
        }
        let has_bare_marker = record.fields[0].trim_start_matches(COMMENT_MARKERS).is_empty();
        if has_bare_marker && self.dialect.delimiter == b' ' { Some(true) } else { self.has_comments }
    }

    /// Two stray quotes can form a valid field. Two or more of its lines are then whole records by themselves.
    fn has_joined_records(&self, record: &Record, source: &str) -> bool {
        let is_whole =
            |line: &Record| line.fields.len() == record.fields.len() && line.has_number() == record.has_number();
        source.contains('\n')
            && self.dialect.split_text(&source.replace('"', "")).filter(|(line, _)| is_whole(line)).count() > 1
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
        self.fields.iter().any(is_number)
    }
}

/// Returns whether `field` is a number with any separators.
pub(super) fn is_number(field: &str) -> bool {
    field.replace([',', '.'], "").parse::<f64>().is_ok()
}

pub(super) fn is_missing_value(field: &str) -> bool {
    MISSING_VALUES.iter().any(|value| field.eq_ignore_ascii_case(value))
}

impl Dialect {
    /// `has_quoting` overrides the default, which is to follow CSV unless `delimiter` is a tab or `::`.
    pub fn new(delimiter: u8, has_quoting: Option<bool>) -> Self {
        Self { delimiter, has_quoting: has_quoting.unwrap_or(!is_quoting_optional(delimiter)) }
    }

    /// Returns each record with its source text.
    pub fn split_text(self, text: &str) -> impl Iterator<Item = (Record, Source<'_>)> {
        let Self { delimiter, has_quoting } = self;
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
                Record { line: start.line() as usize + blank_line_count, fields, is_comment: false },
                Source { text: source.trim_matches('\n'), is_malformed },
            ))
        });
        records.filter(|(record, _)| !record.fields.as_slice().is_empty())
    }
}
