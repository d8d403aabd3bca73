//! Finds the user, track and rating columns from the names in a header.

use std::str::FromStr;

use heck::ToSnakeCase;

pub(super) const ROLE_NAMES: [&str; 3] = ["user", "track", "rating"];

/// A column's name is a noun, with an optional suffix. Both are listed in groups of equal preference, best first.
struct Vocabulary {
    nouns: &'static [&'static [&'static str]],
    suffixes: &'static [&'static [&'static str]],
    /// Whether the given words may precede the noun of the given rank.
    allows_prefix: fn(&[String], usize) -> bool,
}

const ID_SUFFIXES: &[&[&str]] =
    &[&["id", "mbid"], &["msid", "uri", "uuid", "idx", "index", "key", "hash", "sha1"], &[""], &["name", "title"]];
/// Words that say where an ID comes from, unlike `previous` in `previous_track_id`.
const SOURCE_PREFIXES: [&str; 9] =
    ["spotify", "musicbrainz", "mb", "lastfm", "msd", "master", "metadata", "anon", "hashed"];
const USER: Vocabulary = Vocabulary {
    nouns: &[&["user", "uid"], &["listener", "customer", "reviewer"]],
    suffixes: ID_SUFFIXES,
    allows_prefix: |_, _| true,
};
const TRACK: Vocabulary = Vocabulary {
    nouns: &[
        &["track", "song", "recording", "item", "iid", "movie", "product", "book", "isbn", "asin"],
        &["album"],
        &["artist"],
    ],
    suffixes: ID_SUFFIXES,
    allows_prefix: |_, _| true,
};
/// Words that leave a rating one user's rating of one track, unlike `avg` in `avg_rating`.
const RATING_PREFIXES: [&str; 16] = [
    "user", "listener", "customer", "my", "review", "star", "overall", "num", "n", "total", "track", "song", "item",
    "movie", "product", "book",
];
/// The rank of `play` in [`RATING`]. The nouns before it name explicit ratings.
const PLAY_NOUN_RANK: usize = 2;
/// The rank of `count` in [`RATING`]. From there on the nouns are generic, and a prefix changes their meaning.
const GENERIC_NOUN_RANK: usize = 3;
const RATING: Vocabulary = Vocabulary {
    nouns: &[
        &["rating", "star"],
        &["score", "overall"],
        &["weight", "play", "playcount", "listen", "listencount", "stream", "streamcount", "scrobble", "scrobblecount"],
        &["count"],
        &["label", "value"],
    ],
    suffixes: &[&["", "value"]],
    allows_prefix: |words, noun_rank| {
        noun_rank < GENERIC_NOUN_RANK && words.iter().all(|word| RATING_PREFIXES.contains(&&**word))
    },
};
/// Words that mark a statistic over many users.
const AGGREGATE_WORDS: [&str; 5] = ["avg", "average", "mean", "median", "global"];
/// Words that start the name of a count, as in `num_plays`.
const COUNT_WORDS: [&str; 4] = ["n", "num", "number", "total"];
/// Names of the user, the track and the rating that apply only if no other column can take the role.
const SECONDARY_NAMES: [&str; 3] = [
    "account accountid member memberid person personid usercode usermboxsha1",
    "title isrc songcode trackcode",
    "y cnt liked preference userpreference scaledrating normalizedrating numberofplays playscount timesplayed",
];
/// Words that make a column a second rating, in addition to the nouns of [`RATING`].
const PREFERENCE_WORDS: [&str; 2] = ["liked", "preference"];
/// A name that has only these words and nouns of [`RATING`] describes one rating, and not its track.
const EVENT_WORDS: &str = "time timestamp ts date datetime unix unixtime utc uts local ms at on first last start end \
                           created updated modified added rated played listened event review comment text country count id";
const TIME_WORDS: [&str; 9] = ["time", "timestamp", "ts", "date", "datetime", "year", "at", "ms", "duration"];
/// What pandas and spreadsheets call a column of row numbers.
const ROW_NUMBER_NAMES: [&str; 5] = ["", "unnamed", "index", "row", "no"];

/// The zero-based indices of the user, track and rating columns. Parsed from one-based text, such as `2,1,3`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Columns(pub [usize; 3]);

/// The lowercase words of each name in a header.
pub(super) struct ColumnNames(Vec<Vec<String>>);

impl Columns {
    pub(super) const FIRST_THREE: Self = Self([0, 1, 2]);
}

impl FromStr for Columns {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let indices: Option<Vec<usize>> =
            text.split(',').map(|number| number.trim().parse::<usize>().ok()?.checked_sub(1)).collect();
        match indices.as_deref() {
            Some(&[user, track, rating]) if user != track && user != rating && track != rating => {
                Ok(Self([user, track, rating]))
            }
            _ => Err("expected three different column numbers counted from 1, such as 2,1,3"),
        }
    }
}

impl ColumnNames {
    /// Annotations, as in `Rating (1-5)` and `user_id:token`, are not part of a name.
    pub fn new<'a>(header: impl IntoIterator<Item = &'a str>) -> Self {
        let split_words = |name: &str| {
            let name = name.split(['(', '[', ':']).next().unwrap_or_default().to_snake_case();
            name.split('_').map(str::to_owned).collect()
        };
        Self(header.into_iter().map(split_words).collect())
    }

    /// Returns how many of the user, the track and the rating have a column with their name.
    pub fn count_named_roles(&self) -> usize {
        [USER, TRACK, RATING].iter().filter(|vocabulary| !self.find_columns(vocabulary).is_empty()).count()
    }

    /// Returns the named columns. A header that names none counts as absent, so the columns are the first three that
    /// hold neither row numbers nor times. `text_columns` are the columns that are known to hold no numbers.
    pub fn choose_columns(&self, text_columns: &[usize]) -> Result<Columns, String> {
        let matches = [USER, TRACK, RATING].map(|vocabulary| self.find_columns(&vocabulary));
        for (role, columns) in ROLE_NAMES.iter().zip(&matches) {
            if let [first, second, ..] = columns[..] {
                return Err(format!("the header names the {role} in columns {} and {}", first + 1, second + 1));
            }
        }
        let candidates = self.list_candidates();
        let named: [_; 3] = std::array::from_fn(|role| {
            let secondary = candidates.iter().find(|&&column| self.has_secondary_name(column, role));
            matches[role].first().or(secondary.filter(|_| candidates.len() == ROLE_NAMES.len())).copied()
        });
        self.check_alternatives(named, text_columns)?;
        let Some(missing_role) = named.iter().position(Option::is_none) else {
            return Ok(Columns(named.map(Option::unwrap_or_default)));
        };
        let has_no_names = self.count_named_roles() == 0 && named[..2] == [None; 2];
        let fits_role = |(role, &column): (usize, &usize)| self.list_possible_roles(column)[role];
        match candidates.first_chunk() {
            Some(columns) if has_no_names && columns.iter().enumerate().all(fits_role) => Ok(Columns(*columns)),
            _ => Err(format!("the header does not name a {} column", ROLE_NAMES[missing_role])),
        }
    }

    /// Returns the columns that hold neither row numbers nor times.
    fn list_candidates(&self) -> Vec<usize> {
        (0..self.0.len()).filter(|&column| !self.is_row_number_or_time(column)).collect()
    }

    fn has_secondary_name(&self, column: usize, role: usize) -> bool {
        contains_word(SECONDARY_NAMES[role], &self.0[column].concat())
    }

    /// Returns a column other than `columns` whose name does not rule out a rating.
    pub fn find_possible_rating(&self, columns: Columns) -> Option<usize> {
        self.list_candidates()
            .into_iter()
            .find(|column| !columns.0.contains(column) && self.list_possible_roles(*column)[2])
    }

    /// Returns whether the name of `column` allows it to hold the user, the track and the rating.
    fn list_possible_roles(&self, column: usize) -> [bool; 3] {
        let words = &self.0[column];
        let describes_user = USER.has_noun(words);
        let describes_track = TRACK.has_noun(words) || self.has_secondary_name(column, 1);
        let describes_rating = RATING.has_noun(words);
        [
            !(describes_track || describes_rating),
            !(describes_user || describes_rating),
            !(describes_user || describes_track || is_id_or_aggregate(words)),
        ]
    }

    fn is_row_number_or_time(&self, column: usize) -> bool {
        let words = &self.0[column];
        ROW_NUMBER_NAMES.contains(&&*words.concat()) || is_time_name(words)
    }

    /// Refuses a named column that can hold something else, if another column can take its role.
    fn check_alternatives(
        &self,
        [user, track, rating]: [Option<usize>; 3],
        text_columns: &[usize],
    ) -> Result<(), String> {
        let is_album_or_artist = |&column: &usize| matches!(TRACK.rank_name(&self.0[column]), Some((1.., _, _)));
        // Beside `artist`, a column of unknown meaning such as `isrc` can hold the tracks.
        let unknown_column = self.list_candidates().into_iter().find(|&column| {
            ![user, rating].contains(&Some(column))
                && [USER, TRACK, RATING].iter().all(|vocabulary| vocabulary.rank_name(&self.0[column]).is_none())
        });
        // Beside `listener_id`, `is_premium_user` is an attribute.
        let find_id_conflict = |vocabulary: &Vocabulary, column: usize| {
            let rank_column = |column: usize| {
                let words = &self.0[column];
                let source_count = words.iter().take_while(|word| SOURCE_PREFIXES.contains(&&***word)).count();
                vocabulary.rank_name(&words[source_count..])
            };
            let (_, suffix_rank, true) = rank_column(column)? else { return None };
            let has_suffix = !ID_SUFFIXES[suffix_rank].contains(&"");
            let can_hold_ids = |&other: &usize| match rank_column(other) {
                _ if [user, track, rating].contains(&Some(other)) => false,
                Some((_, _, has_prefix)) => !has_prefix,
                None => !self.is_row_number_or_time(other) && (other < column || !has_suffix),
            };
            Some((column, (0..self.0.len()).find(can_hold_ids)?))
        };
        let conflicts = [
            ("user", user.and_then(|column| find_id_conflict(&USER, column))),
            ("track", track.and_then(|column| find_id_conflict(&TRACK, column))),
            ("track", track.filter(is_album_or_artist).zip(unknown_column)),
            ("rating", rating.and_then(|column| Some((column, self.find_second_rating(column, text_columns)?)))),
        ];
        match conflicts.into_iter().find_map(|(role, columns)| Some((role, columns?))) {
            Some((role, (first, second))) => {
                Err(format!("the {role} can be in column {} or {}", first + 1, second + 1))
            }
            None => Ok(()),
        }
    }

    /// Returns another column that can hold the user's rating. Of `rating` and `user_rating`, or of `plays` and
    /// `track_rating`, either can describe the track. Only a plain `rating` is preferred, to a plain name such as `plays`.
    fn find_second_rating(&self, rating_column: usize, text_columns: &[usize]) -> Option<usize> {
        let is_plain_rating = matches!(RATING.rank_name(&self.0[rating_column]), Some((0, _, false)));
        (0..self.0.len()).filter(|&column| column != rating_column).find(|&column| {
            let words = &self.0[column];
            // Text in `user_rating` can be a rating such as `good`, unlike text in `rating_source`.
            let is_description = text_columns.contains(&column) && !RATING.has_noun(&words[words.len() - 1..]);
            match RATING.rank_name(words) {
                _ if is_description || is_id_or_aggregate(words) => false,
                Some((PLAY_NOUN_RANK.., _, false)) => !is_plain_rating,
                Some((PLAY_NOUN_RANK, _, _)) if words.len() == 2 && COUNT_WORDS.contains(&&*words[0]) => {
                    !is_plain_rating
                }
                Some(_) => true,
                None if PREFERENCE_WORDS.contains(&&*words[words.len() - 1]) => true,
                None => RATING.has_noun(words) && !self.is_row_number_or_time(column),
            }
        })
    }

    /// Returns the columns that can distinguish two tracks with the same title: all but those whose names are known to
    /// describe the user or one rating. There are none if the track column is named as an ID.
    pub fn list_track_attributes(&self, columns: Columns) -> Vec<usize> {
        let suffixes = TRACK.rank_name(&self.0[columns.0[1]]).map(|(_, rank, _)| ID_SUFFIXES[rank]);
        if !matches!(suffixes, None | Some([""] | ["name", ..])) {
            return Vec::new();
        }
        let is_attribute = |&column: &usize| {
            let words = &self.0[column];
            let is_event_word =
                |word: &String| contains_word(EVENT_WORDS, word) || RATING.has_noun(std::slice::from_ref(word));
            let describes_line = ROW_NUMBER_NAMES.contains(&&*words.concat())
                || USER.has_noun(words)
                || matches!(RATING.rank_name(words), Some((PLAY_NOUN_RANK, ..)))
                || words != &["id"] && words.iter().all(is_event_word);
            !columns.0.contains(&column) && (self.describes_track(column) || !describes_line)
        };
        (0..self.0.len()).filter(is_attribute).collect()
    }

    pub fn describes_track(&self, column: usize) -> bool {
        TRACK.has_noun(&self.0[column]) || self.0[column].concat().contains("artist")
    }

    /// Returns the columns whose names have the best rank.
    fn find_columns(&self, vocabulary: &Vocabulary) -> Vec<usize> {
        let ranks: Vec<_> = self.0.iter().map(|words| vocabulary.rank_name(words)).collect();
        let best_rank = ranks.iter().flatten().min().copied();
        (0..ranks.len()).filter(|&index| best_rank.is_some() && ranks[index] == best_rank).collect()
    }
}

impl Vocabulary {
    /// Returns whether any of `words` is a noun that is not generic, as in `artist_credit` and `userplaycount`.
    fn has_noun(&self, words: &[String]) -> bool {
        let is_noun = |word: &str| self.rank_name(&[word.into()]).is_some_and(|(rank, _, _)| rank < GENERIC_NOUN_RANK);
        words.iter().any(|word| {
            is_noun(word) || RATING_PREFIXES.iter().filter_map(|prefix| word.strip_prefix(prefix)).any(is_noun)
        })
    }

    /// Returns the rank of the noun, the rank of the suffix, and whether other words precede them. Lower is better. The
    /// noun and the suffix must end the name, so `user_rating` is a rating and `rating_date` is not.
    fn rank_name(&self, words: &[String]) -> Option<(usize, usize, bool)> {
        let rank_noun = |noun: &str| {
            let singular = noun.strip_suffix('s').unwrap_or(noun);
            self.nouns.iter().position(|group| group.contains(&singular))
        };
        let suffixes = || {
            self.suffixes.iter().enumerate().flat_map(|(rank, group)| group.iter().map(move |suffix| (rank, suffix)))
        };
        let ranks = (0..words.len()).flat_map(|start| {
            let ending = words[start..].concat();
            suffixes().filter_map(move |(suffix_rank, suffix)| {
                let noun_rank = rank_noun(ending.strip_suffix(suffix)?)?;
                (start == 0 || (self.allows_prefix)(&words[..start], noun_rank)).then_some((
                    noun_rank,
                    suffix_rank,
                    start > 0,
                ))
            })
        });
        ranks.min()
    }
}

fn contains_word(list: &str, word: &str) -> bool {
    list.split(' ').any(|entry| entry == word)
}

/// Returns whether a name is like `playlist_id`, `avg_rating` or `rating_count`, none of which is one user's rating.
fn is_id_or_aggregate(words: &[String]) -> bool {
    words.last().is_some_and(|word| ID_SUFFIXES.iter().any(|group| group.contains(&&**word)))
        || words.iter().any(|word| AGGREGATE_WORDS.contains(&&**word))
        || matches!(words, [.., noun, suffix] if noun.starts_with("rating") && suffix == "count")
        || matches!(words, [prefix, .., noun] if COUNT_WORDS.contains(&&**prefix) && noun == "ratings")
}

/// Returns whether a name is like `rating_date`, `last_played` or `rated_on`.
fn is_time_name(words: &[String]) -> bool {
    match Vec::from_iter(words.iter().map(String::as_str)).as_slice() {
        ["created" | "updated" | "unixtime"]
        | ["created" | "updated" | "added" | "rated" | "played", "on"]
        | ["first" | "last", "play" | "played" | "listen" | "listened"] => true,
        words => words.iter().any(|word| TIME_WORDS.contains(word)),
    }
}

/// Returns whether all of `field` is a name of the user or track column, unlike the IDs `test_user` and `user:7`.
pub(super) fn is_id_name(field: &str) -> bool {
    let words = [field.to_snake_case().replace('_', "")];
    [USER, TRACK].iter().any(|vocabulary| vocabulary.rank_name(&words).is_some())
}
