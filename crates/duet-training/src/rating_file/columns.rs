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
        &["rating"],
        &["score", "star", "overall"],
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
/// Names that describe a track, but do not select its column.
const TRACK_ATTRIBUTE_NAMES: [&str; 4] = ["title", "isrc", "genre", "singer"];
/// Words that usually describe a track, although `duration` and `year` can describe one play.
const TRACK_ATTRIBUTE_WORDS: [&str; 6] = ["singer", "isrc", "duration", "length", "release", "year"];
/// Words that do not select a rating column, but allow the column in the rating's position to be one.
const FEEDBACK_WORDS: &str = "r y w cnt val target label value rate rated grade vote like liked love loved favorite \
                              favourite thumb pref preference feedback relevance affinity interest confidence strength \
                              freq frequency played listened playtime playcnt interaction click clicked view purchase \
                              quantity hour minute count n num total size time qty amount point recommended";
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

    /// Returns the named columns. Otherwise it returns the first three that hold neither row numbers nor times, if no
    /// name contradicts that order. `text_columns` are the columns that are known to hold no numbers.
    pub fn choose_columns(&self, text_columns: &[usize]) -> Result<Columns, String> {
        let matches = [USER, TRACK, RATING].map(|vocabulary| self.find_columns(&vocabulary));
        for (role, columns) in ROLE_NAMES.iter().zip(&matches) {
            if let [first, second, ..] = columns[..] {
                return Err(format!("the header names the {role} in columns {} and {}", first + 1, second + 1));
            }
        }
        let named = matches.map(|columns| columns.first().copied());
        self.check_alternatives(named, text_columns)?;
        let Some(missing_role) = named.iter().position(Option::is_none) else {
            return Ok(Columns(named.map(Option::unwrap_or_default)));
        };
        let candidates: Vec<usize> = (0..self.0.len()).filter(|&column| !self.is_row_number_or_time(column)).collect();
        let fits_role = |(role, &column): (usize, &usize)| {
            let is_plausible = role < 2 || named == [None; 3] || is_feedback_name(&self.0[column]);
            named[role].map_or_else(|| is_plausible && self.list_possible_roles(column)[role], |named| named == column)
        };
        match candidates.first_chunk() {
            Some(columns)
                if (candidates.len() == 3 || named == [None; 3]) && columns.iter().enumerate().all(fits_role) =>
            {
                Ok(Columns(*columns))
            }
            _ => Err(format!("the header does not name a {} column", ROLE_NAMES[missing_role])),
        }
    }

    /// Returns a column other than `columns` that can hold a rating, and whether it is named like `liked`.
    pub fn find_possible_rating(&self, columns: Columns) -> Option<(usize, bool)> {
        let is_possible = |&column: &usize| {
            let words = &self.0[column];
            !(columns.0.contains(&column)
                || self.is_row_number_or_time(column)
                || is_id_or_aggregate(words)
                || is_id_name(&words.concat())
                || TRACK_ATTRIBUTE_NAMES.contains(&&*words.concat()))
        };
        let candidates = (0..self.0.len()).filter(is_possible);
        candidates.map(|column| (column, is_preference_name(&self.0[column]))).min_by_key(|&(_, is_named)| !is_named)
    }

    /// Returns whether the name of `column` allows it to be taken by position for the user, the track and the rating.
    fn list_possible_roles(&self, column: usize) -> [bool; 3] {
        let words = &self.0[column];
        let describes_user = USER.has_noun(words);
        let describes_track = TRACK.has_noun(words) || TRACK_ATTRIBUTE_NAMES.contains(&&*words.concat());
        let describes_rating = RATING.has_noun(words);
        [
            !(describes_track || describes_rating),
            !(describes_user || describes_rating),
            is_preference_name(words) || !(describes_user || describes_track || is_id_or_aggregate(words)),
        ]
    }

    pub fn is_row_number_or_time(&self, column: usize) -> bool {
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
        // Beside `artist`, a column of unknown meaning such as `isrc` can hold the tracks, unless it has the noun of a
        // role that needs it.
        let unknown_column = (0..self.0.len()).find(|&column| {
            !self.is_row_number_or_time(column)
                && [USER, TRACK, RATING].iter().all(|vocabulary| vocabulary.rank_name(&self.0[column]).is_none())
                && (user.is_some() || !USER.has_noun(&self.0[column]))
                && (rating.is_some() || !(RATING.has_noun(&self.0[column]) || self.0[column] == ["cnt"]))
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
                None => RATING.has_noun(words) && !self.is_row_number_or_time(column),
            }
        })
    }

    /// Returns the columns that can distinguish two tracks with the same title. There are none if the track column is
    /// named as an ID. If it is named as a title or its values have spaces, they are all columns that can describe a
    /// track, and otherwise those that describe the artist.
    pub fn list_track_attributes(
        &self,
        columns: Columns,
        track_has_spaces: bool,
        text_columns: &[usize],
    ) -> Vec<usize> {
        let Some(is_title) = self.classify_track_name(columns) else { return Vec::new() };
        let has_titles = is_title || track_has_spaces;
        let is_attribute = |&column: &usize| {
            let words = &self.0[column];
            let can_describe_track = self.list_possible_roles(column)[1]
                || text_columns.contains(&column) && !USER.has_noun(words) && !is_id_or_aggregate(words);
            !columns.0.contains(&column)
                && (TRACK.rank_name(words).is_some() || can_describe_track && !self.is_row_number_or_time(column))
                && (has_titles || words.concat().contains("artist"))
        };
        (0..self.0.len()).filter(is_attribute).collect()
    }

    /// Returns the columns whose values can show that they distinguish two tracks with the same title.
    pub fn list_attribute_candidates(&self, columns: Columns) -> Vec<usize> {
        let can_have_titles = self.classify_track_name(columns).is_some();
        let is_candidate = |column: &usize| !columns.0.contains(column) && !USER.has_noun(&self.0[*column]);
        (0..self.0.len()).filter(|column| can_have_titles && is_candidate(column)).collect()
    }

    pub fn suggests_track_attribute(&self, column: usize) -> bool {
        let words = &self.0[column];
        !RATING.has_noun(words)
            && (TRACK.has_noun(words) || words.iter().any(|word| TRACK_ATTRIBUTE_WORDS.contains(&&**word)))
    }

    /// Returns whether the name of the track column ends in `id` or `mbid`. An `index` or a `key` can be an attribute.
    pub fn has_track_id(&self, columns: Columns) -> bool {
        self.0.get(columns.0[1]).and_then(|words| TRACK.rank_name(words)).is_some_and(|(_, rank, _)| rank == 0)
    }

    /// Returns whether the track column is named as a title, or `None` if it is named as an ID.
    fn classify_track_name(&self, columns: Columns) -> Option<bool> {
        match TRACK.rank_name(&self.0[columns.0[1]]).map(|(_, rank, _)| ID_SUFFIXES[rank]) {
            None | Some([""]) => Some(false),
            Some(suffixes) => suffixes.contains(&"title").then_some(true),
        }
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

/// Returns whether a name is like `vote` or `scaled_rating`, and unlike `age`, `skip_count` or `play_rank`.
fn is_feedback_name(words: &[String]) -> bool {
    let singulars = Vec::from_iter(words.iter().map(|word| word.strip_suffix('s').unwrap_or(word)));
    (RATING.has_noun(words) || FEEDBACK_WORDS.split(' ').any(|word| singulars.contains(&word)))
        && !singulars.iter().any(|word| matches!(*word, "rank" | "position" | "order" | "skip"))
}

/// Returns whether a name is like `liked` or `user_preference`, and unlike `last_liked`.
fn is_preference_name(words: &[String]) -> bool {
    matches!(words.concat().trim_start_matches("user"), "liked" | "preference")
}

/// Returns whether `word` is like `user`, `timestamp` or `session_id`, and unlike the label `Format:`.
pub(super) fn is_column_name(word: &str) -> bool {
    let names = ColumnNames::new([word]);
    names.count_named_roles() > 0
        || !word.ends_with(':') && (names.is_row_number_or_time(0) || is_id_or_aggregate(&names.0[0]))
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
