//! Selects the user, track and rating columns, by the names in a header or by the contract of a file without one.

use std::fmt;
use std::str::FromStr;

use super::names::Meaning;
use super::records::Record;

/// Dates such as 20240105 and Unix times are above this value. No file has only ratings or play counts that are.
pub(super) const MIN_TIMESTAMP: f32 = 1e7;
/// The column in which a file without a header may have a time.
pub(super) const TIME_COLUMN: usize = 3;

/// The zero-based indices of the columns to read. Parsed from one-based text, such as `2,1,3`, or `2,1` for a log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Columns {
    /// The column of the user's ID.
    pub user: usize,
    /// The column of the track's ID.
    pub track: usize,
    /// The column of the rating. Without one, the rating is the number of lines with that user and track.
    pub rating: Option<usize>,
}

impl FromStr for Columns {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let indices: Option<Vec<usize>> =
            text.split(',').map(|number| number.trim().parse::<usize>().ok()?.checked_sub(1)).collect();
        match indices.as_deref() {
            Some(&[user, track]) if user != track => Ok(Self { user, track, rating: None }),
            Some(&[user, track, rating]) if user != track && user != rating && track != rating => {
                Ok(Self { user, track, rating: Some(rating) })
            }
            _ => {
                Err("expected three different column numbers counted from 1, such as 2,1,3, or two for a listening log")
            }
        }
    }
}

impl fmt::Display for Columns {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.list_indices().map(|index| (index + 1).to_string())).join(","))
    }
}

impl Columns {
    pub(super) const FIRST_THREE: Self = Self { user: 0, track: 1, rating: Some(2) };

    /// Returns the columns of the user, the track and any rating.
    pub(super) fn list_indices(self) -> impl Iterator<Item = usize> {
        [self.user, self.track].into_iter().chain(self.rating)
    }

    /// Returns the columns that `header` names, or the reason why it does not settle them.
    pub(super) fn from_header(header: &Record, is_rating_optional: bool) -> Result<Self, String> {
        // These are the default names of pandas, after any index, and say as little as a file without a header.
        if let Some(offset) =
            [["0", "1", "2"].as_slice(), &["", "0", "1", "2"]].iter().position(|names| header.fields == **names)
        {
            return Ok(Self { user: offset, track: offset + 1, rating: Some(offset + 2) });
        }
        let meanings = Vec::from_iter(header.fields.iter().map(Meaning::from_name));
        let list_columns = |meaning| Vec::from_iter((0..meanings.len()).filter(|&column| meanings[column] == meaning));
        let find_column = |role: &str, preferences: &[Meaning]| {
            let columns = preferences.iter().map(|&meaning| list_columns(meaning)).find(|columns| !columns.is_empty());
            match columns.unwrap_or_default()[..] {
                [] => Err(format!("the header does not name a {role} column")),
                [column] => Ok(column),
                [first, second, ..] => {
                    Err(format!("the header names the {role} in columns {} and {}", first + 1, second + 1))
                }
            }
        };
        let user = find_column("user", &[Meaning::UserId, Meaning::UserName])?;
        let track = find_column("track", &[Meaning::TrackId, Meaning::TrackName])?;
        let is_log = is_rating_optional && meanings.iter().filter(|&&meaning| meaning != Meaning::Ignored).count() == 2;
        let rating = (!is_log).then(|| find_column("rating", &[Meaning::Rating])).transpose()?;
        if let Some((rating, other)) = rating.zip(list_columns(Meaning::PossibleRating).first()) {
            return Err(format!("the rating can be in column {} or {}", rating + 1, other + 1));
        }
        let columns = Self { user, track, rating };
        let is_unused =
            |&column: &usize| meanings[column] != Meaning::Ignored && columns.list_indices().all(|used| used != column);
        match (0..meanings.len()).find(is_unused) {
            Some(other) if meanings[track] != Meaning::TrackId => Err(format!(
                "column {} is not named as a track ID, such as track_id, so column {} may distinguish its tracks",
                track + 1,
                other + 1
            )),
            _ => Ok(columns),
        }
    }

    /// Returns the columns of a file without a header that has the line `row`, or the reason why it has no contract.
    pub(super) fn from_contract(row: &Record, is_rating_optional: bool) -> Result<Self, String> {
        match row.count_used_fields() {
            2 if is_rating_optional && row.fields.len() == 2 => Ok(Self { user: 0, track: 1, rating: None }),
            count if count <= TIME_COLUMN || count == TIME_COLUMN + 1 && is_time(&row.fields[TIME_COLUMN]) => {
                Ok(Self::FIRST_THREE)
            }
            count => Err(format!(
                "found {count} columns, but a file without a header has a user, a track, a rating and at most a time"
            )),
        }
    }
}

/// Returns whether `field` is a Unix time, or has the digits of a date: three groups, or a year and another group.
pub(super) fn is_time(field: &str) -> bool {
    if let Ok(number) = field.replace(',', ".").parse::<f32>() {
        return number >= MIN_TIMESTAMP;
    }
    let groups = field.split(|character: char| !character.is_ascii_digit()).filter(|group| !group.is_empty());
    let lengths = Vec::from_iter(groups.map(str::len));
    lengths.len() > 2 || lengths.len() == 2 && lengths.contains(&4)
}

/// Appends the fields of `record` and an example of `--columns` to `reason`.
pub(super) fn advise_columns(reason: &str, record: &Record) -> String {
    const MAX_FIELD_COUNT: usize = 20;
    const MAX_CHARACTER_COUNT: usize = 40;
    let fields = (1..).zip(&record.fields).take(MAX_FIELD_COUNT);
    let fields = fields
        .map(|(number, field)| format!("{number} {:?}", String::from_iter(field.chars().take(MAX_CHARACTER_COUNT))));
    format!(
        "{reason}. The columns are {}{}. Select the user, track and rating by number, such as --columns 1,2,3, \
         or only the user and track of a listening log, such as --columns 1,2",
        Vec::from_iter(fields).join(", "),
        if record.fields.len() > MAX_FIELD_COUNT { " and more" } else { "" }
    )
}
