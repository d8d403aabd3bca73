//! The caller's choices of how to read a file.

use std::str::FromStr;

use super::columns::Columns;
use super::number::DecimalSeparator;
use super::records::UNIT_SEPARATOR;

/// The separators with their names, in order of preference. `::` is rewritten to the unit separator before parsing.
pub(super) const SEPARATORS: [(u8, &str); 6] = [
    (UNIT_SEPARATOR, "double-colon"),
    (b'\t', "tab"),
    (b';', "semicolon"),
    (b',', "comma"),
    (b'|', "pipe"),
    (b' ', "space"),
];

/// How to interpret a rating file.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOptions {
    /// The columns to read. By default the header must name them, and a file without one has the user, the track,
    /// the rating and at most a time. Setting them also turns off the checks that look for a wrong choice of columns.
    pub columns: Option<Columns>,
    /// Whether the first line of the table is a header. By default it is one if it holds no number.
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
    /// Whether a file that has only users, tracks and times is read, as a log of plays or likes. A rating is then the
    /// number of lines with its user and track.
    pub is_rating_optional: bool,
}

/// A field separator. Parsed from `comma`, `tab`, `semicolon`, `double-colon`, `pipe` or `space`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Separator(pub(super) u8);

impl FromStr for Separator {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let entry = SEPARATORS.iter().find(|(_, name)| *name == text);
        entry
            .map(|&(delimiter, _)| Self(delimiter))
            .ok_or("expected comma, tab, semicolon, double-colon, pipe or space")
    }
}
