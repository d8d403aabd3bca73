//! Times the server kernels over fresh random keys, and checks their results.

mod fetch;
mod update;

use std::cell::RefCell;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::RngExt;
use serde::Serialize;

use self::update::{LIMITS, choose_sparse_width, choose_typical_checked_rows, choose_typical_width};
use crate::kernels::EncryptBlocks;
use crate::{
    Backend, Catalog, CheckedRows, Error, Evaluator, FetchDecoder, KeyShares, LANE_COUNT, MAX_ROWS, Party, Row, Width,
    generate_fetch, generate_update, get_default_section_rows,
};

/// A busy server's typical batches. They are below the kernels' limits, because it evaluates requests as they arrive.
const UPDATE_KEY_COUNT: usize = 16;
const FETCH_KEY_COUNT: usize = 32;
/// A batch runs up to this often for each party, and the report has the medians.
const MAX_REPETITION_COUNT: usize = 7;
/// No further repetition of a batch starts after this time.
const REPETITION_TIMEOUT: Duration = Duration::from_secs(3);
/// About 0.2 ms of AES on a 512-bit back end: long against the clock's resolution, short against a time slice.
const FLOOR_ITERATION_COUNT: usize = 10_000;
const PARTIES: [Party; 2] = [Party::Leader, Party::Helper];

/// The result of [`run_benchmark`]. A figure per row is for one phone and one operator, includes decoding,
/// and is the median over all threads.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The first pass of a round, which includes both checks. 6.5% of the rows have 16 bits, 0.1% have 32, and the others
    /// have 8. Every row is checked in all lanes. Every pass has batches of `batch_size` keys.
    pub update_ns_per_row: f64,
    /// The same without a range check, as under an app's own rule.
    pub update_unchecked_ns_per_row: f64,
    /// The same with `checks_every_row = false`: one row in 64 is checked publicly, beside the secret sample. The passes at
    /// one width have this check too.
    pub update_sampled_ns_per_row: f64,
    /// The first pass, with every row at 4 bits, which most rows have under the ranking rule.
    pub update_4_bit_ns_per_row: f64,
    /// The first pass, with every row at 8 bits.
    pub update_8_bit_ns_per_row: f64,
    /// The first pass, with every row at 16 bits.
    pub update_16_bit_ns_per_row: f64,
    /// The first pass, with every row at 32 bits.
    pub update_32_bit_ns_per_row: f64,
    /// A further pass over 1% of the rows at 32 bits, for each row of the catalog.
    pub sparse_pass_ns_per_row: f64,
    /// The checks alone, which a server runs only if it cannot evaluate an upload on arrival.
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
    let catalog = Catalog::with_sections(row_count, get_default_section_rows(row_count), rand::random())?;
    let evaluator = Evaluator::new(catalog, backend);
    let create_benchmark =
        |_| Benchmark { evaluator: &evaluator, phones: Vec::new(), block_samples_ns: RefCell::default() };
    let mut benchmarks: Vec<_> = (0..thread_count.get()).map(create_benchmark).collect();
    let keygen_ns = measure_median(&mut benchmarks, Benchmark::generate_phones)?;
    let checked_rows = choose_typical_checked_rows(row_count);
    let checked_rows = Some(&checked_rows);
    let mut measure_pass = |choose_width: &dyn Fn(usize) -> Option<Width>, checked_rows: Option<&CheckedRows>| {
        let layout = Arc::new(evaluator.create_layout((0..row_count as usize).map(choose_width).collect()));
        measure_median(&mut benchmarks, |benchmark| benchmark.measure_pass(&layout, checked_rows))
    };
    let update_sampled_ns_per_row = measure_pass(&choose_typical_width, checked_rows)?;
    let update_ns_per_row = measure_pass(&choose_typical_width, Some(&CheckedRows::AllInCells))?;
    let update_unchecked_ns_per_row = measure_pass(&choose_typical_width, None)?;
    let update_4_bit_ns_per_row = measure_pass(&|_| Some(Width::Bits4), checked_rows)?;
    let update_8_bit_ns_per_row = measure_pass(&|_| Some(Width::Bits8), checked_rows)?;
    let update_16_bit_ns_per_row = measure_pass(&|_| Some(Width::Bits16), checked_rows)?;
    let update_32_bit_ns_per_row = measure_pass(&|_| Some(Width::Bits32), checked_rows)?;
    let sparse_pass_ns_per_row = measure_pass(&choose_sparse_width, checked_rows)?;
    let verify_ns_per_row =
        measure_median(&mut benchmarks, |benchmark| benchmark.measure_checks(Some(&CheckedRows::AllInCells)))?;
    let fetch_ns_per_row = measure_median(&mut benchmarks, Benchmark::measure_fetches)?;
    let aes_block_ns =
        find_median(benchmarks.into_iter().flat_map(|benchmark| benchmark.block_samples_ns.into_inner()).collect());
    Ok(Report {
        update_ns_per_row,
        update_unchecked_ns_per_row,
        update_sampled_ns_per_row,
        update_4_bit_ns_per_row,
        update_8_bit_ns_per_row,
        update_16_bit_ns_per_row,
        update_32_bit_ns_per_row,
        sparse_pass_ns_per_row,
        verify_ns_per_row,
        fetch_ns_per_row,
        keygen_ms: keygen_ns / 1e6,
        batch_size: UPDATE_KEY_COUNT,
        fetch_batch_size: FETCH_KEY_COUNT,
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
        for _ in 0..UPDATE_KEY_COUNT.max(FETCH_KEY_COUNT) {
            let sample = rand::seq::index::sample(rng, row_count, row_count.min(MAX_ROWS));
            let indices: Vec<u32> = sample.iter().map(|index| index as u32).collect();
            let mut sample_lane =
                |lane| if lane + 1 < LANE_COUNT { rng.random_range(0..=LIMITS.bias as i32) } else { 0 };
            let rows: Vec<(u32, Row)> =
                indices.iter().map(|&row| (row, std::array::from_fn(&mut sample_lane))).collect();
            let start = Instant::now();
            let (fetch, decoder) = generate_fetch(catalog, &indices, rng)?;
            let (update, _) = generate_update(catalog, &rows, rng)?;
            samples.push(start.elapsed().as_nanos() as f64);
            self.phones.push(Phone { rows, update, fetch, decoder });
        }
        Ok(samples)
    }

    /// Appends the time of `operation` for each (key, row) to `samples`, and samples the block time.
    fn time_per_row<T>(&self, key_count: usize, samples: &mut Vec<f64>, operation: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = operation();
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
    measure: impl Fn(&mut Benchmark<'a>) -> Samples + Sync,
) -> Result<f64, Error> {
    // The kernels use the current thread pool, so each benchmark gets its own with one thread.
    let measure_in_pool = &|benchmark: &mut Benchmark<'a>| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("the system can start a thread");
        pool.install(|| measure(benchmark))
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            benchmarks.iter_mut().map(|benchmark| scope.spawn(|| measure_in_pool(benchmark))).collect();
        let samples = threads.into_iter().map(|thread| thread.join().expect("a benchmark thread panicked"));
        Ok(find_median(samples.collect::<Result<Vec<_>, _>>()?.concat()))
    })
}

fn list_repetitions() -> impl Iterator<Item = usize> {
    let start = Instant::now();
    (0..MAX_REPETITION_COUNT).take_while(move |&repetition| repetition == 0 || start.elapsed() < REPETITION_TIMEOUT)
}

fn verify_result(kernel: &'static str, is_correct: bool) -> Result<(), Error> {
    if is_correct { Ok(()) } else { Err(Error::IncorrectResult(kernel)) }
}

fn find_median(mut samples: Vec<f64>) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}
