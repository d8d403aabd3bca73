//! A load machine's history in columns, which compress to about 20 bytes a session.
//!
//! Three things are reduced. Times are whole milliseconds. An upload ID is [shortened](shorten_id) to 64 bits. And the
//! fingerprints of all uploads that were acked for one round are added to that of the first. That leaves the round's sum
//! unchanged unless an acked upload is not in its list, which is a violation by itself.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use duet_protocol::{Round, UploadId, Version};
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};

use crate::fingerprint::Fingerprint;
use crate::history::{
    Attempt, AttemptResult, FailedFetch, Fetch, History, Interval, PhoneId, Traffic, Upload, UploadKind,
};
use crate::load::Shard;

type ShortId = [u8; 8];

/// The parts of a [`History`] that a load machine records.
#[derive(Serialize, Deserialize)]
pub(super) struct CompactHistory {
    fetch_phones: Deltas,
    fetch_intervals: Intervals,
    fetch_versions: Vec<(Version, Option<Round>)>,
    fetch_crc32s: Vec<[u8; 4]>,
    failed_fetch_ends_ms: Deltas,
    failed_fetch_results: Vec<AttemptResult>,
    upload_phones: Deltas,
    upload_ids: Vec<ShortId>,
    upload_kinds: Vec<UploadKind>,
    /// By the upload's index. All others are zero.
    fingerprints: BTreeMap<usize, Fingerprint>,
    attempt_upload_indices: Deltas,
    attempt_intervals: Intervals,
    attempt_results: Vec<AttemptResult>,
    publications_us: BTreeMap<Version, u64>,
    traffic: Traffic,
}

/// Integers, each as its difference from the preceding one.
#[derive(Serialize, Deserialize)]
struct Deltas(Vec<i64>);

#[derive(Serialize, Deserialize)]
struct Intervals {
    starts_ms: Deltas,
    durations_ms: Deltas,
}

impl CompactHistory {
    pub fn new(mut history: History, shard: Shard) -> Self {
        // These orders give the smallest differences.
        history.fetches.sort_by_key(|fetch| fetch.interval.start_us);
        history.attempts.sort_by_key(|attempt| attempt.upload_index);
        let fingerprints = sum_fingerprints(&history);
        let History { fetches, failed_fetches, uploads, attempts, publications_us, traffic, .. } = history;
        let get_local_index = |phone: PhoneId| u64::from(phone.0 / shard.count);
        Self {
            fetch_phones: Deltas::new(fetches.iter().map(|fetch| get_local_index(fetch.phone))),
            fetch_intervals: Intervals::new(fetches.iter().map(|fetch| fetch.interval)),
            fetch_versions: fetches.iter().map(|fetch| (fetch.version, fetch.hit_round)).collect(),
            fetch_crc32s: fetches.iter().map(|fetch| fetch.crc32.to_le_bytes()).collect(),
            failed_fetch_ends_ms: Deltas::new(failed_fetches.iter().map(|fetch| fetch.end_us / 1000)),
            failed_fetch_results: failed_fetches.iter().map(|fetch| fetch.result).collect(),
            upload_phones: Deltas::new(uploads.iter().map(|upload| get_local_index(upload.phone))),
            upload_ids: uploads.iter().map(|upload| shorten_id(upload.id)).collect(),
            upload_kinds: uploads.iter().map(|upload| upload.kind).collect(),
            fingerprints,
            attempt_upload_indices: Deltas::new(attempts.iter().map(|attempt| attempt.upload_index as u64)),
            attempt_intervals: Intervals::new(attempts.iter().map(|attempt| attempt.interval)),
            attempt_results: attempts.iter().map(|attempt| attempt.result).collect(),
            publications_us,
            traffic,
        }
    }

    /// Returns the history. Each upload has an ID with the same [`shorten_id`] as its own, until [`restore_ids`].
    pub fn expand(self, shard: Shard) -> Result<History> {
        let get_phone = |index: u64| PhoneId((index as u32).wrapping_mul(shard.count).wrapping_add(shard.index));
        let fetches =
            izip!(self.fetch_phones.expand(), self.fetch_intervals.expand(), self.fetch_versions, self.fetch_crc32s);
        let fetches = fetches.map(|(phone, interval, (version, hit_round), crc32)| {
            let (phone, crc32) = (get_phone(phone), u32::from_le_bytes(crc32));
            Fetch { phone, interval, hit_round, growth_count: 0, version, crc32 }
        });
        let failed_fetches = izip!(self.failed_fetch_ends_ms.expand(), self.failed_fetch_results)
            .map(|(end_ms, result)| FailedFetch { end_us: end_ms * 1000, result });
        let uploads = izip!(0.., self.upload_phones.expand(), self.upload_ids, self.upload_kinds);
        let uploads = uploads.map(|(index, phone, id, kind)| {
            let fingerprint = self.fingerprints.get(&index).copied().unwrap_or_default();
            Upload { phone: get_phone(phone), id: UploadId(bytemuck::cast([id, [0; 8]])), fingerprint, kind }
        });
        let attempts =
            izip!(self.attempt_upload_indices.expand(), self.attempt_intervals.expand(), self.attempt_results)
                .map(|(index, interval, result)| Attempt { upload_index: index as usize, interval, result });
        let history = History {
            fetches: fetches.collect(),
            failed_fetches: failed_fetches.collect(),
            uploads: uploads.collect(),
            attempts: attempts.collect(),
            publications_us: self.publications_us,
            traffic: self.traffic,
            ..History::default()
        };
        let has_upload = |attempt: &Attempt| attempt.upload_index < history.uploads.len();
        ensure!(history.attempts.iter().all(has_upload), "an attempt has no upload");
        Ok(history)
    }
}

/// Returns the XOR of the two halves of `id`. Among 2,000,000 IDs, two are equal with probability 10^-7, and the check
/// then reports a violation that is none.
pub(crate) fn shorten_id(id: UploadId) -> ShortId {
    std::array::from_fn(|index| id.0[index] ^ id.0[index + size_of::<ShortId>()])
}

/// Gives each of `uploads` that is among `listed_ids` its whole ID.
pub(super) fn restore_ids(uploads: &mut [Upload], listed_ids: &[UploadId]) {
    let ids: HashMap<_, _> = listed_ids.iter().map(|id| (shorten_id(*id), *id)).collect();
    for upload in uploads {
        upload.id = ids.get(&shorten_id(upload.id)).copied().unwrap_or(upload.id);
    }
}

/// An upload that must be in no list needs no fingerprint.
fn sum_fingerprints(history: &History) -> BTreeMap<usize, Fingerprint> {
    let rounds: HashMap<_, _> = history.list_acks().map(|(attempt, round)| (attempt.upload_index, round)).collect();
    let (mut first_indices, mut sums) = (HashMap::new(), BTreeMap::new());
    for (index, upload) in history.uploads.iter().enumerate().filter(|(_, upload)| upload.kind.may_be_listed()) {
        let sum_index = rounds.get(&index).map_or(index, |round| *first_indices.entry(round).or_insert(index));
        let sum: &mut Fingerprint = sums.entry(sum_index).or_default();
        *sum = [*sum, upload.fingerprint].into_iter().sum();
    }
    sums
}

impl Deltas {
    fn new(values: impl Iterator<Item = u64>) -> Self {
        let pairs = std::iter::once(0).chain(values).tuple_windows();
        Self(pairs.map(|(previous, value): (u64, u64)| value.wrapping_sub(previous).cast_signed()).collect())
    }

    fn expand(self) -> impl Iterator<Item = u64> {
        self.0.into_iter().scan(0, |value: &mut u64, delta| {
            *value = value.wrapping_add_signed(delta);
            Some(*value)
        })
    }
}

impl Intervals {
    fn new(intervals: impl Iterator<Item = Interval> + Clone) -> Self {
        Self {
            starts_ms: Deltas::new(intervals.clone().map(|interval| interval.start_us / 1000)),
            durations_ms: Deltas::new(intervals.map(|interval| interval.get_duration_us().div_ceil(1000))),
        }
    }

    fn expand(self) -> impl Iterator<Item = Interval> {
        let bounds_ms = self.starts_ms.expand().zip(self.durations_ms.expand());
        bounds_ms.map(|(start, duration)| Interval { start_us: start * 1000, end_us: (start + duration) * 1000 })
    }
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;
    use crate::fingerprint::FingerprintKey;
    use crate::random::{Stream, create_rng};

    const SHARD: Shard = Shard { index: 2, count: 7 };

    fn generate_history(seed: u64) -> History {
        let (mut history, mut rng) = (History::default(), create_rng(seed, Stream::Sessions, 0));
        for upload_index in 0..200 {
            let phone = PhoneId(rng.random_range(0..500) * SHARD.count + SHARD.index);
            let start_us = 1_800_000_000_000_000 + upload_index as u64 * 3000;
            let interval = Interval { start_us, end_us: start_us + rng.random_range(0..9000) * 1000 };
            let (version, round) = (Version(rng.random_range(0..3)), Round(rng.random_range(0..3)));
            history.fetches.push(Fetch {
                phone,
                interval,
                hit_round: Some(round),
                growth_count: 0,
                version,
                crc32: rng.random(),
            });
            history.failed_fetches.push(FailedFetch { end_us: interval.end_us, result: AttemptResult::Refused(None) });
            let fingerprint = FingerprintKey::new(seed).hash_update(&[rng.random()]);
            history.uploads.push(Upload { phone, id: UploadId(rng.random()), fingerprint, kind: UploadKind::Valid });
            let result = if rng.random_bool(0.9) { AttemptResult::Acked(round) } else { AttemptResult::Unknown };
            history.attempts.push(Attempt { upload_index, interval, result });
        }
        history
    }

    #[test]
    fn an_expanded_history_has_the_same_events_and_the_same_sum_for_each_round() {
        for seed in 0..20 {
            let history = generate_history(seed);
            let mut expanded = CompactHistory::new(history.clone(), SHARD).expand(SHARD).unwrap();
            restore_ids(&mut expanded.uploads, &history.uploads.iter().map(|upload| upload.id).collect_vec());
            assert_eq!(expanded.fetches, history.fetches);
            assert_eq!(expanded.failed_fetches, history.failed_fetches);
            assert_eq!(expanded.attempts, history.attempts);
            for (attempt, upload, expected) in izip!(&history.attempts, &expanded.uploads, &history.uploads) {
                assert_eq!((upload.phone, upload.id, upload.kind), (expected.phone, expected.id, expected.kind));
                // An upload without an ack may be in any list or in none, so it keeps its own fingerprint.
                assert!(attempt.result != AttemptResult::Unknown || upload.fingerprint == expected.fingerprint);
            }
            for round in (0..3).map(Round) {
                let sum_round = |history: &History| {
                    let acks = history.list_acks().filter(|(_, acked_round)| *acked_round == round);
                    acks.map(|(attempt, _)| history.uploads[attempt.upload_index].fingerprint).sum::<Fingerprint>()
                };
                assert_eq!(sum_round(&expanded), sum_round(&history));
            }
        }
    }

    #[test]
    fn every_bit_of_an_id_changes_its_short_form() {
        assert!((0..128).all(|bit| shorten_id(UploadId((1u128 << bit).to_le_bytes())) != [0; 8]));
    }
}
