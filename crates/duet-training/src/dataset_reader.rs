//! Builds a [`Dataset`] from a training file and a test file, and describes what was read.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::path::Path;

use duet_model::Rating;
use indexmap::IndexSet;

use crate::rating_file::{FileSummary, ReadError, ReadOptions, read_ratings};
use crate::{Dataset, TestRating};

/// The columns, counts and ranges of the files behind a [`Dataset`]. It displays as several lines.
#[derive(Clone, Debug)]
pub struct ReadSummary {
    training: FileSummary,
    user_count: usize,
    track_count: usize,
    /// Training ratings that a later line for the same user and track replaced.
    replaced_count: usize,
    /// The test file, with its users and its tracks.
    test: Option<(FileSummary, [Overlap; 2])>,
}

/// The numbers of distinct test IDs that the training file has and lacks.
#[derive(Clone, Copy, Debug)]
struct Overlap {
    seen_count: usize,
    unseen_count: usize,
}

/// Looks up the users or the tracks of a test file among those of the training file.
struct IdMatcher<'a> {
    training_ids: &'a IndexSet<String>,
    seen_indices: HashSet<usize>,
    /// Each unseen ID with its first line.
    unseen_lines: BTreeMap<String, usize>,
}

impl Dataset {
    /// Reads a training file and an optional test file. Users and tracks are numbered in order of first
    /// appearance. Of repeated training ratings the last one counts; every test line counts. In a log, the rating
    /// is the number of lines with its user and track.
    pub fn read(
        training_path: &Path,
        test_path: Option<&Path>,
        options: ReadOptions,
    ) -> Result<(Self, ReadSummary), ReadError> {
        let (mut users, mut tracks) = (IndexSet::new(), IndexSet::new());
        let mut values_by_user: Vec<BTreeMap<u32, f32>> = Vec::new();
        let training = read_ratings(training_path, options, |rating| {
            let (user, track) = (intern_id(&mut users, rating.user), intern_id(&mut tracks, rating.track) as u32);
            values_by_user.resize_with(users.len(), BTreeMap::new);
            let value = values_by_user[user].entry(track).or_default();
            *value = rating.value.unwrap_or(*value + 1.0);
        })?;
        training.check_user_count(users.len())?;
        let convert_count = |count: f32| if options.log_transform { count.ln() } else { count };
        if training.is_log() {
            values_by_user.iter_mut().flat_map(BTreeMap::values_mut).for_each(|value| *value = convert_count(*value));
        }

        let mut test_ratings = BTreeMap::<_, Vec<_>>::new();
        let read_test_file = |path| {
            let (mut user_matcher, mut track_matcher) = (IdMatcher::new(&users), IdMatcher::new(&tracks));
            let mut log_counts = BTreeMap::<_, f32>::new();
            let summary = read_ratings(path, options, |rating| {
                let user = user_matcher.find_index(rating.user, rating.line);
                let row = track_matcher.find_index(rating.track, rating.line);
                let unseen_track_id = track_matcher.unseen_lines.get(rating.track).map(|&line| line as u32);
                let unseen_user_id = user_matcher.unseen_lines.get(rating.user).copied();
                match rating.value {
                    Some(value) => {
                        test_ratings.entry(user).or_default().push(TestRating { row, unseen_track_id, value })
                    }
                    None => *log_counts.entry((user, unseen_user_id, row, unseen_track_id)).or_default() += 1.0,
                }
            })?;
            for ((user, _, row, unseen_track_id), count) in log_counts {
                test_ratings.entry(user).or_default().push(TestRating {
                    row,
                    unseen_track_id,
                    value: convert_count(count),
                });
            }
            summary.check_quoting(&training)?;
            summary.check_columns(&training, options)?;
            training.check_columns(&summary, options)?;
            Ok((summary, [user_matcher.check_overlap(path, "user")?, track_matcher.check_overlap(path, "track")?]))
        };
        let test = test_path.map(read_test_file).transpose()?;

        let (user_count, track_count) = (users.len(), tracks.len());
        let collect_ratings =
            |values: BTreeMap<u32, f32>| values.into_iter().map(|(row, value)| Rating { row, value }).collect();
        let dataset = Self {
            user_ids: users.into_iter().collect(),
            track_ids: tracks.into_iter().collect(),
            ratings: values_by_user.into_iter().map(collect_ratings).collect(),
            test_ratings,
        };
        let replaced_count = training.rating_count - dataset.count_ratings();
        Ok((dataset, ReadSummary { training, user_count, track_count, replaced_count, test }))
    }
}

impl<'a> IdMatcher<'a> {
    fn new(training_ids: &'a IndexSet<String>) -> Self {
        Self { training_ids, seen_indices: HashSet::new(), unseen_lines: BTreeMap::new() }
    }

    fn find_index(&mut self, id: &str, line: usize) -> Option<u32> {
        let Some(index) = self.training_ids.get_index_of(id) else {
            self.unseen_lines.entry(id.to_owned()).or_insert(line);
            return None;
        };
        self.seen_indices.insert(index);
        Some(index as u32)
    }

    /// Refuses a test file in which most of the IDs that match a training ID do so only in another notation.
    fn check_overlap(self, path: &Path, role: &str) -> Result<Overlap, ReadError> {
        let overlap = Overlap { seen_count: self.seen_indices.len(), unseen_count: self.unseen_lines.len() };
        let ids_by_notation: BTreeMap<_, _> = self.training_ids.iter().map(|id| (normalize_id(id), id)).collect();
        let near_matches: Vec<_> = (self.unseen_lines.iter())
            .filter_map(|(id, &line)| Some((line, id, ids_by_notation.get(normalize_id(id))?)))
            .collect();
        match near_matches.iter().min() {
            Some(&(line, id, training_id)) if near_matches.len() > overlap.seen_count => {
                let reason = format!(
                    "the {role} {id:?} is written as {training_id:?} in the training file; \
                     IDs are compared as text, so write them in the same way in both files"
                );
                Err(ReadError::InvalidLine { path: path.into(), line, reason })
            }
            _ => Ok(overlap),
        }
    }
}

/// Removes what a conversion to a number and back changes: leading zeros and a fraction of zero.
fn normalize_id(id: &str) -> &str {
    let whole = id.split_once(['.', ',']).filter(|(_, fraction)| fraction.bytes().all(|digit| digit == b'0'));
    whole.map_or(id, |(whole, _)| whole).trim_start_matches('0')
}

/// Returns the index of `id`, inserting it if it is new.
fn intern_id(ids: &mut IndexSet<String>, id: &str) -> usize {
    ids.get_index_of(id).unwrap_or_else(|| ids.insert_full(id.to_owned()).0)
}

impl fmt::Display for ReadSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { training, user_count, track_count, replaced_count, test } = self;
        let repeats =
            if training.is_log() { "lines repeat an earlier one" } else { "ratings are replaced by a later line" };
        writeln!(formatter, "{training}  {user_count} users and {track_count} tracks; {replaced_count} {repeats}")?;
        let Some((test, overlaps)) = test else { return Ok(()) };
        let [users, tracks] = overlaps
            .map(|Overlap { seen_count, unseen_count }| format!("{unseen_count} of {}", seen_count + unseen_count));
        writeln!(formatter, "{test}  unseen in training: {users} users and {tracks} tracks")
    }
}
