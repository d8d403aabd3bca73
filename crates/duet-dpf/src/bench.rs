//! Times the server kernels over fresh random keys, and checks their results.

use std::cell::RefCell;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use bytemuck::Zeroable;
use memmap2::MmapMut;
use rand::{Rng, RngExt};
use serde::Serialize;

use crate::huge_pages::map_huge_pages;
use crate::kernels::EncryptBlocks;
use crate::{
    Backend, Catalog, Error, Evaluator, FETCH_BATCH_SIZE, FetchDecoder, FetchEvaluator, FetchKey, KeyShares, MAX_ROWS,
    Party, ROW_BYTES, Row, ServingRow, ServingTable, UPDATE_BATCH_SIZE, UpdateKey, add_answer, generate_fetch,
    generate_update,
};

/// A batch runs up to this often for each party, and the report has the medians.
const MAX_REPETITION_COUNT: usize = 7;
/// No further repetition of a batch starts after this time.
const REPETITION_TIMEOUT: Duration = Duration::from_secs(6);
/// About 0.2 ms of AES on a 512-bit back end: long against the clock's resolution, short against a time slice.
const FLOOR_ITERATION_COUNT: usize = 10_000;
const PARTIES: [Party; 2] = [Party::Leader, Party::Helper];

/// The result of [`run_benchmark`]. A figure per row is for one phone and one operator, includes decoding,
/// and is the median over all threads.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Update evaluation, in batches of `batch_size` keys.
    pub update_ns_per_row: f64,
    /// Sparsity check, one key at a time.
    pub verify_ns_per_row: f64,
    /// Fetch answer, in batches of `fetch_batch_size` keys.
    pub fetch_ns_per_row: f64,
    /// Generation of both keys and the proof.
    pub keygen_ms: f64,
    /// Update keys in one call.
    pub batch_size: usize,
    /// Fetch keys in one call.
    pub fetch_batch_size: usize,
    /// Name of the back end.
    pub backend: String,
    /// Rows in the catalog.
    pub row_count: u32,
    /// Threads that ran the same kernel at once.
    pub thread_count: usize,
    /// The block time: one AES-128 block on this back end, from registers, measured between the other timings.
    pub aes_block_ns: f64,
    /// `update_ns_per_row` in block times.
    pub update_blocks_per_row: f64,
    /// `verify_ns_per_row` in block times.
    pub verify_blocks_per_row: f64,
    /// `fetch_ns_per_row` in block times.
    pub fetch_blocks_per_row: f64,
}

/// Measures `backend` on a catalog of `row_count` rows, on `thread_count` threads at once.
///
/// Each thread has keys and tables of its own, which take about 600 bytes of memory a row.
pub fn run_benchmark(row_count: u32, backend: Backend, thread_count: NonZeroUsize) -> Result<Report, Error> {
    if !backend.is_supported() {
        return Err(Error::UnsupportedBackend(backend.to_string()));
    }
    let evaluator = Evaluator::new(Catalog::new(row_count, rand::random())?, backend);
    let create_benchmark =
        |_| Benchmark { evaluator: &evaluator, phones: Vec::new(), block_samples_ns: RefCell::default() };
    let mut benchmarks: Vec<_> = (0..thread_count.get()).map(create_benchmark).collect();
    let keygen_ns = measure_median(&mut benchmarks, Benchmark::generate_phones)?;
    let update_ns_per_row = measure_median(&mut benchmarks, Benchmark::measure_updates)?;
    let verify_ns_per_row = measure_median(&mut benchmarks, Benchmark::measure_checks)?;
    let fetch_ns_per_row = measure_median(&mut benchmarks, Benchmark::measure_fetches)?;
    let aes_block_ns =
        find_median(benchmarks.into_iter().flat_map(|benchmark| benchmark.block_samples_ns.into_inner()).collect());
    Ok(Report {
        update_ns_per_row,
        verify_ns_per_row,
        fetch_ns_per_row,
        keygen_ms: keygen_ns / 1e6,
        batch_size: UPDATE_BATCH_SIZE,
        fetch_batch_size: FETCH_BATCH_SIZE,
        backend: backend.to_string(),
        row_count,
        thread_count: thread_count.get(),
        aes_block_ns,
        update_blocks_per_row: update_ns_per_row / aes_block_ns,
        verify_blocks_per_row: verify_ns_per_row / aes_block_ns,
        fetch_blocks_per_row: fetch_ns_per_row / aes_block_ns,
    })
}

/// Returns one sample of the time in nanoseconds that `backend` takes for an AES-128 block, from registers.
fn measure_block_time(backend: Backend) -> f64 {
    let start = Instant::now();
    let block_count = backend.run_kernel(EncryptBlocks { iteration_count: FLOOR_ITERATION_COUNT });
    start.elapsed().as_nanos() as f64 / block_count as f64
}

struct Phone {
    rows: Vec<(u32, Row)>,
    update: KeyShares,
    fetch: KeyShares,
    decoder: FetchDecoder,
}

/// One thread's state.
struct Benchmark<'a> {
    evaluator: &'a Evaluator,
    phones: Vec<Phone>,
    block_samples_ns: RefCell<Vec<f64>>,
}

/// Times in nanoseconds.
type Samples = Result<Vec<f64>, Error>;

impl Benchmark<'_> {
    fn generate_phones(&mut self) -> Samples {
        let (row_count, catalog, rng) = (self.row_count(), self.evaluator.catalog(), &mut rand::rng());
        let mut samples = Vec::new();
        for _ in 0..UPDATE_BATCH_SIZE.max(FETCH_BATCH_SIZE) {
            let sample = rand::seq::index::sample(rng, row_count, row_count.min(MAX_ROWS));
            let indices: Vec<u32> = sample.iter().map(|index| index as u32).collect();
            let rows: Vec<(u32, Row)> = indices.iter().map(|&row| (row, rng.random())).collect();
            let start = Instant::now();
            let (fetch, decoder) = generate_fetch(catalog, &indices, rng)?;
            let (update, _) = generate_update(catalog, &rows, rng)?;
            samples.push(start.elapsed().as_nanos() as f64);
            self.phones.push(Phone { rows, update, fetch, decoder });
        }
        Ok(samples)
    }

    fn measure_updates(&mut self) -> Samples {
        let phones = &self.phones[..UPDATE_BATCH_SIZE];
        let mut tables = [allocate_table(self.row_count())?, allocate_table(self.row_count())?];
        let mut sums: [&mut [Row]; 2] =
            tables.each_mut().map(|table| bytemuck::cast_slice_mut(&mut table[..self.row_count() * ROW_BYTES]));
        let mut samples = Vec::new();
        for _ in list_repetitions() {
            for (party, sum) in PARTIES.into_iter().zip(&mut sums) {
                self.time_per_row(phones.len(), &mut samples, |evaluator| {
                    let keys: Result<Vec<_>, _> =
                        phones.iter().map(|phone| decode_update(evaluator, party, phone)).collect();
                    keys.map(|keys| evaluator.accumulate_updates(&keys, 0, sum))
                })?;
            }
            for (row, value) in phones.iter().flat_map(|phone| &phone.rows) {
                sums[1][*row as usize]
                    .iter_mut()
                    .zip(value)
                    .for_each(|(lane, value)| *lane = lane.wrapping_add(*value));
            }
            verify_result("update", sums[0] == sums[1])?;
        }
        Ok(samples)
    }

    fn measure_checks(&mut self) -> Samples {
        let challenge = self.evaluator.prepare_challenge(&rand::random());
        let mut samples = Vec::new();
        for phone in &self.phones {
            let [leader, helper] = PARTIES.map(|party| {
                self.time_per_row(1, &mut samples, |evaluator| {
                    decode_update(evaluator, party, phone)
                        .map(|key| evaluator.start_checks(&challenge, &[key]).remove(0))
                })
            });
            let (leader, helper) = (leader?, helper?);
            verify_result("sparsity check", leader.finish(&helper.opening()) == helper.finish(&leader.opening()))?;
        }
        Ok(samples)
    }

    fn measure_fetches(&mut self) -> Samples {
        let phones = &self.phones[..FETCH_BATCH_SIZE];
        let (catalog, record_hash) = (self.evaluator.catalog(), rand::random());
        let mut rows = vec![ServingRow::zeroed(); self.row_count()];
        rand::rng().fill_bytes(bytemuck::cast_slice_mut(&mut rows));
        let table = ServingTable::from_rows(catalog, &record_hash, &rows)
            .map_err(|_| Error::OutOfMemory { row_count: rows.len() })?;
        let evaluator = FetchEvaluator::new(catalog.clone(), self.evaluator.backend());
        let mut samples = Vec::new();
        for _ in list_repetitions() {
            let [leader, helper] = PARTIES.map(|party| {
                self.time_per_row(phones.len(), &mut samples, |_| {
                    let decode_fetch = |Phone { fetch, .. }: &Phone| {
                        FetchKey::decode(catalog, party, &fetch.public_share, fetch.secret_share(party))
                    };
                    let keys: Result<Vec<_>, _> = phones.iter().map(decode_fetch).collect();
                    evaluator.answer_fetches(&keys?, &table)
                })
            });
            for ((phone, mut answer), helper) in phones.iter().zip(leader?).zip(helper?) {
                add_answer(&mut answer, &helper);
                let expected = phone.rows.iter().map(|&(row, _)| Some(rows[row as usize]));
                verify_result("fetch", phone.decoder.decode(&record_hash, &answer)?.into_iter().eq(expected))?;
            }
        }
        Ok(samples)
    }

    /// Appends the time of `operation` for each (key, row) to `samples`, and samples the block time.
    fn time_per_row<T>(&self, key_count: usize, samples: &mut Vec<f64>, operation: impl FnOnce(&Evaluator) -> T) -> T {
        let start = Instant::now();
        let result = operation(self.evaluator);
        samples.push(start.elapsed().as_nanos() as f64 / (key_count * self.row_count()) as f64);
        self.block_samples_ns.borrow_mut().push(measure_block_time(self.evaluator.backend()));
        result
    }

    fn row_count(&self) -> usize {
        self.evaluator.catalog().row_count() as usize
    }
}

/// Runs `measure` on a thread for each of `benchmarks`, and returns the median of all samples.
fn measure_median<'a>(
    benchmarks: &mut [Benchmark<'a>],
    measure: fn(&mut Benchmark<'a>) -> Samples,
) -> Result<f64, Error> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = benchmarks.iter_mut().map(|benchmark| scope.spawn(move || measure(benchmark))).collect();
        let samples = threads.into_iter().map(|thread| thread.join().expect("a benchmark thread panicked"));
        Ok(find_median(samples.collect::<Result<Vec<_>, _>>()?.concat()))
    })
}

/// Returns at least `row_count` rows on huge pages, like a worker's, with every page mapped.
fn allocate_table(row_count: usize) -> Result<MmapMut, Error> {
    let mut table = map_huge_pages(row_count * ROW_BYTES).map_err(|_| Error::OutOfMemory { row_count })?;
    table.fill(1);
    Ok(table)
}

fn list_repetitions() -> impl Iterator<Item = usize> {
    let start = Instant::now();
    (0..MAX_REPETITION_COUNT).take_while(move |&repetition| repetition == 0 || start.elapsed() < REPETITION_TIMEOUT)
}

fn decode_update(evaluator: &Evaluator, party: Party, phone: &Phone) -> Result<UpdateKey, Error> {
    UpdateKey::decode(evaluator.catalog(), party, &phone.update.public_share, phone.update.secret_share(party))
}

fn verify_result(kernel: &'static str, is_correct: bool) -> Result<(), Error> {
    if is_correct { Ok(()) } else { Err(Error::IncorrectResult(kernel)) }
}

fn find_median(mut samples: Vec<f64>) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}
