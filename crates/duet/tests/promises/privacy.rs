//! P0: what one operator receives, stores, computes and logs does not depend on the ratings.
//!
//! Two groups of phones with very different ratings run real sessions. Keys are drawn from the operating system, so the
//! samples are not seeded. Instead each comparison has a false-alarm probability below 2 exp(-50) by Hoeffding's
//! inequality, which is below 1e-14 for all of the fewer than 2e7 comparisons together.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use duet_client::{Attempt, Interceptor, MemoryStorage, Rating};
use duet_config::PARTIES;
use duet_dpf::{Backend, FetchEvaluator, ServingRow, ServingTable, TILE_ROWS};
use duet_protocol::{Party, Request, RequestKind, UploadId, Version};
use duet_server::Segment;
use futures::{StreamExt, stream};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::support::TestCluster;

/// At most 255, because [`count_ones`] has one byte for each counter.
const GROUP_SIZE: usize = 100;
const HOEFFDING_EXPONENT: usize = 50;
/// The numbers of adjacent bits that are compared together: a bit, an AES block, a row, and 64 KiB.
const WINDOW_BITS: [usize; 4] = [1, 128, 2176, 1 << 19];

/// The successful requests of one group, with the bytes that each sent and received.
#[derive(Default)]
struct Recorder(Mutex<Vec<(Request, u64, u64)>>);

impl Interceptor for Recorder {
    fn observe_attempt(&self, attempt: &Attempt<'_>) {
        if attempt.result.is_ok() {
            self.0.lock().unwrap().push((attempt.request.clone(), attempt.sent_bytes, attempt.received_bytes));
        }
    }
}

struct Group {
    fetches: Vec<Request>,
    uploads: Vec<Request>,
    transfer_sizes: BTreeSet<(u64, u64)>,
    tokens: Vec<String>,
    /// What each operator logged while the group ran.
    logs: [String; 2],
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operators_view_is_independent_of_the_ratings() {
    // The round stays open, so every segment stays on disk.
    let cluster = TestCluster::start(2 * GROUP_SIZE as u32 + 1, |_| {}).await;
    let many_ratings: Vec<_> = (1..=300).map(|row| Rating { row, value: 5.0 }).collect();
    let groups =
        [run_group(&cluster, &[Rating { row: 0, value: 1.0 }]).await, run_group(&cluster, &many_ratings).await];
    assert_eq!(groups[0].transfer_sizes.len(), 2, "one size for all fetches and one for all uploads");
    assert_eq!(groups[0].transfer_sizes, groups[1].transfer_sizes);

    let model = cluster.download_model(Party::Leader, Version(0)).await;
    let evaluator = FetchEvaluator::new(cluster.create_evaluator().catalog().clone(), Backend::detect());
    let rows: Vec<_> = model.iter().map(|row| ServingRow::new(row, [0; 3])).collect();
    let table = ServingTable::from_rows(evaluator.catalog(), &[0; 32], &rows).unwrap();
    for party in PARTIES {
        let stored = read_stored_uploads(&cluster, party);
        assert_eq!(stored.len(), 2 * GROUP_SIZE);
        let compare = |name, kind, window_bits: &[usize], observe: &dyn Fn(&Request) -> Vec<u8>| {
            let samples = groups.each_ref().map(|group| {
                let requests = if kind == RequestKind::Fetch { &group.fetches } else { &group.uploads };
                requests.iter().map(observe).collect()
            });
            assert_eq!(find_difference(&samples, window_bits), None, "the {party:?}'s {name}");
        };
        compare("received fetches", RequestKind::Fetch, &WINDOW_BITS, &|fetch| fetch.as_bytes().to_vec());
        compare("stored uploads", RequestKind::Upload, &WINDOW_BITS, &|upload| {
            assert!(stored[&upload.get_upload_id()] == upload.get_stored_bytes(), "an upload is stored as it was sent");
            upload.as_bytes().to_vec()
        });
        compare("shares of the rated rows", RequestKind::Upload, &WINDOW_BITS, &|upload| {
            bytemuck::pod_collect_to_vec(&cluster.evaluate_uploads(
                party,
                std::slice::from_ref(upload),
                TILE_ROWS as u32,
            ))
        });
        // An answer is an XOR of rows, whose bits are not independent, so the bound holds only for single bits.
        compare("fetch answers", RequestKind::Fetch, &[1], &|fetch| {
            let (key, _) =
                fetch.open_fetch(evaluator.catalog(), party, &cluster.derive_opening_key(party, fetch)).unwrap();
            evaluator.answer_fetches(&[key], &table).unwrap().remove(0)
        });
        check_logs(party, &groups);
    }
}

#[test]
fn the_comparison_detects_leaks() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut generate_group =
        || -> Vec<Vec<u8>> { (0..GROUP_SIZE).map(|_| rng.random_iter().take(1 << 16).collect()).collect() };
    let samples = [generate_group(), generate_group()];
    assert_eq!(find_difference(&samples, &WINDOW_BITS), None);
    type Leak = fn(bool, usize, &mut Vec<u8>);
    let leaks: [(&str, Leak); 4] = [
        ("the length", |is_second, _, bytes| bytes.truncate(bytes.len() - usize::from(is_second))),
        ("one bit", |is_second, _, bytes| bytes[999] = bytes[999] & !1 | u8::from(is_second)),
        ("one zero block in a fifth of the samples", |is_second, index, bytes| {
            bytes[160..176].iter_mut().filter(|_| is_second && index % 5 == 0).for_each(|byte| *byte = 0);
        }),
        ("one zero row at a varying offset", |is_second, index, bytes| {
            bytes[272 * index..][..272].iter_mut().filter(|_| is_second).for_each(|byte| *byte = 0);
        }),
    ];
    for (name, leak) in leaks {
        let mut samples = samples.clone();
        for (is_second, group) in [false, true].into_iter().zip(&mut samples) {
            group.iter_mut().enumerate().for_each(|(index, bytes)| leak(is_second, index, bytes));
        }
        assert!(find_difference(&samples, &WINDOW_BITS).is_some(), "{name} was not detected");
    }
}

async fn run_group(cluster: &TestCluster, ratings: &[Rating]) -> Group {
    let recorder = Arc::new(Recorder::default());
    let read_logs = |party| -> Vec<String> {
        let nodes = cluster.nodes.list_nodes().iter().filter(|node| node.id.party == party);
        nodes.map(|node| std::fs::read_to_string(&node.log_file).unwrap()).collect()
    };
    let earlier_logs = PARTIES.map(read_logs);
    let run_session = async |_| {
        let connection = cluster.connection.with_interceptor(recorder.clone());
        let mut phone = cluster.open_phone(connection, MemoryStorage::default()).unwrap();
        phone.run_session(ratings).await.unwrap();
        phone.get_token().unwrap().to_owned()
    };
    let tokens = stream::iter(0..GROUP_SIZE).map(run_session).buffer_unordered(10).collect().await;
    let logs = PARTIES.map(|party| {
        read_logs(party).iter().zip(&earlier_logs[party as usize]).map(|(log, earlier)| &log[earlier.len()..]).collect()
    });
    let attempts = recorder.0.lock().unwrap();
    let transfer_sizes =
        attempts.iter().map(|(_, sent_bytes, received_bytes)| (*sent_bytes, *received_bytes)).collect();
    let requests = attempts.iter().map(|(request, ..)| request.clone());
    let (fetches, uploads) = requests.partition(|request| request.get_header().kind == RequestKind::Fetch);
    Group { fetches, uploads, transfer_sizes, tokens, logs }
}

/// Returns the uploads on the disks of `party`. A segment must hold whole uploads and nothing else.
fn read_stored_uploads(cluster: &TestCluster, party: Party) -> BTreeMap<UploadId, Vec<u8>> {
    let deployment = cluster.nodes.get_deployment();
    let nodes = cluster.nodes.list_nodes().iter().filter(|node| node.id.party == party);
    let paths = nodes.flat_map(|node| list_files(&node.data_directory));
    let segment_paths = paths.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("segment-"));
    // The segment of a failed attempt may be deleted at any time.
    let segments = segment_paths.filter_map(|path| std::fs::read(path).ok());
    let uploads =
        segments.flat_map(|bytes| Segment::from_bytes(bytes.into()).unwrap().split_uploads(deployment).unwrap());
    let uploads = uploads.map(|bytes| Request::decode_stored(deployment, RequestKind::Upload, bytes).unwrap());
    uploads.map(|upload| (upload.get_upload_id(), upload.as_bytes().to_vec())).collect()
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}

/// A busy machine may log a few timeouts. Anything that is logged for each session would fill half a group's count.
fn check_logs(party: Party, groups: &[Group; 2]) {
    for group in groups {
        let log = &group.logs[party as usize];
        assert!(log.lines().count() < GROUP_SIZE / 2, "the {party:?} logs single sessions:\n{log}");
        assert!(group.tokens.iter().all(|token| !log.contains(token)), "the {party:?} logs a token");
    }
}

/// Describes the first way in which the two groups of samples differ: in length, or in the ones of a window of bits.
fn find_difference(samples: &[Vec<Vec<u8>>; 2], window_bits: &[usize]) -> Option<String> {
    assert!(samples.iter().all(|group| group.len() == GROUP_SIZE));
    let lengths: BTreeSet<usize> = samples.iter().flatten().map(Vec::len).collect();
    if lengths.len() > 1 {
        return Some(format!("the lengths are {lengths:?}"));
    }
    let [first, second] = samples.each_ref().map(|group| count_ones(group));
    window_bits.iter().find_map(|&width| {
        let add_counts = |counts: &[u8]| counts.iter().map(|count| usize::from(*count)).sum::<usize>();
        let index = first.chunks(width).zip(second.chunks(width)).position(|(first, second)| {
            add_counts(first).abs_diff(add_counts(second)).pow(2) >= HOEFFDING_EXPONENT * GROUP_SIZE * first.len()
        })?;
        Some(format!("the {width} bits from bit {} on differ", index * width))
    })
}

/// Returns, for each bit position, the number of samples in which that bit is set.
fn count_ones(samples: &[Vec<u8>]) -> Vec<u8> {
    let spread_bits: [u64; 256] =
        std::array::from_fn(|byte| u64::from_le_bytes(std::array::from_fn(|bit| (byte >> bit & 1) as u8)));
    let mut counters = vec![0_u64; samples[0].len()];
    for sample in samples {
        counters.iter_mut().zip(sample).for_each(|(counter, byte)| *counter += spread_bits[usize::from(*byte)]);
    }
    counters.into_iter().flat_map(u64::to_le_bytes).collect()
}
