//! The column names that a header can use.

use heck::ToSnakeCase;

const USER_NOUNS: [&str; 4] = ["user", "listener", "customer", "reviewer"];
const TRACK_NOUNS: [&str; 9] = ["track", "song", "recording", "item", "movie", "product", "book", "business", "anime"];
const ID_SUFFIXES: [&str; 8] = ["id", "mbid", "msid", "uri", "uuid", "idx", "hash", "sha1"];
const NAME_SUFFIXES: [&str; 3] = ["", "name", "title"];
const OTHER_TRACK_IDS: [&str; 4] = ["iid", "isbn", "asin", "parentasin"];
/// In the singular. An `s` may follow.
const RATING_NAMES: &str = "rating ratingvalue userrating bookrating score star overall weight play playcount listen \
                            listencount stream streamcount scrobble count label value like liked";
/// Words that can also mean a user's rating, in the singular.
const FEEDBACK_WORDS: [&str; 9] =
    ["vote", "thumb", "love", "loved", "preference", "favorite", "grade", "target", "userplaycount"];
/// The name of a time has one of these words, and otherwise only [`TIME_QUALIFIERS`].
const TIME_WORDS: [&str; 11] =
    ["time", "timestamp", "ts", "date", "datetime", "unixtime", "at", "on", "created", "updated", "last"];
const TIME_QUALIFIERS: [&str; 12] =
    ["unix", "utc", "stamp", "event", "added", "rated", "rating", "review", "played", "listened", "scrobbled", "liked"];
/// What pandas and R call a column of row numbers.
const INDEX_NAMES: [&str; 3] = ["", "unnamed", "index"];

/// Case and punctuation do not count, nor do annotations as in `Rating (1-5)` and `user_id:token`.
fn normalize_name(name: &str) -> String {
    name.split(['(', '[', ':']).next().unwrap_or_default().replace('#', " number").to_snake_case()
}

/// Returns whether `name` has a word for a rating, as in `last_rating`, which can also name a time.
pub(super) fn has_rating_word(name: &str) -> bool {
    normalize_name(name).split('_').any(is_rating_name)
}

/// What the name of a column says about its values.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Meaning {
    UserId,
    UserName,
    TrackId,
    /// A title, an artist, or a name such as `track` that does not promise one value for each track.
    TrackName,
    Rating,
    /// A name such as `avg_rating` or `vote`. It selects no column, but the user's rating can be in it.
    PossibleRating,
    /// A time or a row number.
    Ignored,
    Unknown,
}

impl Meaning {
    pub fn from_name(name: &str) -> Self {
        let name = normalize_name(name);
        let (joined, words) = (name.replace('_', ""), name.split('_'));
        let joined = joined.strip_prefix("spotify").unwrap_or(&joined);
        let matches = |nouns: &[&str], suffixes: &[&str]| {
            nouns.iter().filter_map(|noun| joined.strip_prefix(noun)).any(|suffix| suffixes.contains(&suffix))
        };
        let is_time = words.clone().any(|word| TIME_WORDS.contains(&word))
            && words.clone().all(|word| TIME_WORDS.contains(&word) || TIME_QUALIFIERS.contains(&word));
        if joined == "uid" || matches(&USER_NOUNS, &ID_SUFFIXES) {
            Self::UserId
        } else if matches(&USER_NOUNS, &["", "name"]) {
            Self::UserName
        } else if OTHER_TRACK_IDS.contains(&joined) || matches(&TRACK_NOUNS, &ID_SUFFIXES) {
            Self::TrackId
        } else if matches(&TRACK_NOUNS, &NAME_SUFFIXES) || matches(&["artist"], &["", "id", "mbid", "name"]) {
            Self::TrackName
        } else if is_rating_name(joined) {
            Self::Rating
        } else if is_time || INDEX_NAMES.contains(&joined) {
            Self::Ignored
        } else if words.clone().any(|word| is_rating_name(word) || FEEDBACK_WORDS.contains(&remove_plural(word))) {
            Self::PossibleRating
        } else {
            Self::Unknown
        }
    }

    pub fn is_user(self) -> bool {
        matches!(self, Self::UserId | Self::UserName)
    }

    pub fn is_track(self) -> bool {
        matches!(self, Self::TrackId | Self::TrackName)
    }

    /// Returns whether the name is that of a user, a track or a rating.
    pub fn is_role(self) -> bool {
        self.is_user() || self.is_track() || self == Self::Rating
    }
}

fn is_rating_name(name: &str) -> bool {
    RATING_NAMES.split(' ').any(|known_name| known_name == remove_plural(name))
}

fn remove_plural(word: &str) -> &str {
    word.strip_suffix('s').unwrap_or(word)
}
