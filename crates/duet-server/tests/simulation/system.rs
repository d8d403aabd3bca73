//! Replaces the C library's clocks, entropy and syncs on the thread that runs a simulation.
//!
//! `std`, `rand`, `tokio` and `openraft` all reach the system through these functions. So hash map orders, `select!`
//! orders, election timeouts and nonces follow from the seed, with no change to the code that uses them.

#![expect(unsafe_code, reason = "the functions replace those of the C library")]

use std::cell::Cell;
use std::time::Duration;

use libc::{c_int, c_uint, c_void, clockid_t, size_t, ssize_t, timespec};
use rand::rngs::ChaCha8Rng;
use rand::{Rng, SeedableRng};

/// The Unix time at the start of every run.
pub const START_UNIX_SECONDS: u64 = 1_800_000_000;

/// Leaves room for code that subtracts a duration from the current instant.
const START_MONOTONIC_SECONDS: u64 = 1_000_000;

/// A run that never advances its virtual time is stopped after this much processor time.
const CPU_LIMIT_SECONDS: u64 = 300;

#[derive(Clone, Copy)]
struct State {
    seed: u64,
    entropy_call_count: u64,
    time: Duration,
    clock_skew_seconds: i64,
    skipped_seconds: i64,
}

thread_local! {
    static STATE: Cell<Option<State>> = const { Cell::new(None) };
}

/// Makes the calling thread deterministic. It must not have drawn a random number or created a hash map yet.
pub fn take_over_thread(seed: u64) {
    STATE.set(Some(State {
        seed,
        entropy_call_count: 0,
        time: Duration::ZERO,
        clock_skew_seconds: 0,
        skipped_seconds: 0,
    }));
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().unwrap();
    let limit = rustix::process::Rlimit { current: Some(CPU_LIMIT_SECONDS), maximum: Some(CPU_LIMIT_SECONDS) };
    rustix::process::setrlimit(rustix::process::Resource::Cpu, limit).unwrap();
}

/// Returns the virtual time since the start of the run.
pub fn get_time() -> Duration {
    STATE.get().expect("the thread runs a simulation").time
}

pub fn set_time(time: Duration) {
    STATE.set(STATE.get().map(|state| State { time, ..state }));
}

/// Sets the error of the wall clock, which differs between nodes.
pub fn set_clock_skew(clock_skew_seconds: i64) {
    STATE.set(STATE.get().map(|state| State { clock_skew_seconds, ..state }));
}

/// Moves all wall clocks to `day_count` days after their usual time, unless they are further ahead.
pub fn skip_days(day_count: i64) {
    let skip = |state: State| State { skipped_seconds: state.skipped_seconds.max(day_count * 86_400), ..state };
    STATE.set(STATE.get().map(skip));
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, output: *mut timespec) -> c_int {
    let Some(State { time, clock_skew_seconds, skipped_seconds, .. }) = STATE.get() else {
        // SAFETY: the system call has the contract of the function.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, output) as c_int };
    };
    let (seconds, nanoseconds) = (time.as_secs() as i64, time.subsec_nanos().into());
    let (tv_sec, tv_nsec) = match clock {
        libc::CLOCK_REALTIME => {
            (START_UNIX_SECONDS as i64 + skipped_seconds + clock_skew_seconds + seconds, nanoseconds)
        }
        // Computation takes no virtual time.
        libc::CLOCK_PROCESS_CPUTIME_ID | libc::CLOCK_THREAD_CPUTIME_ID => (0, 0),
        _ => (START_MONOTONIC_SECONDS as i64 + seconds, nanoseconds),
    };
    // SAFETY: the caller passes a writable `timespec`.
    unsafe { output.write(timespec { tv_sec, tv_nsec }) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, length: size_t, flags: c_uint) -> ssize_t {
    let Some(state) = STATE.get().filter(|_| length > 0) else {
        // SAFETY: the system call has the contract of the function.
        return unsafe { libc::syscall(libc::SYS_getrandom, buffer, length, flags) as ssize_t };
    };
    STATE.set(Some(State { entropy_call_count: state.entropy_call_count + 1, ..state }));
    let (mut rng, mut bytes) = (ChaCha8Rng::seed_from_u64(state.seed), vec![0; length]);
    rng.set_stream(state.entropy_call_count + 1);
    rng.fill_bytes(&mut bytes);
    // SAFETY: the caller passes `length` writable bytes.
    unsafe { buffer.cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), length) };
    length as ssize_t
}

/// The files of a run do not outlast it, and `disk` gives each sync its virtual duration.
#[unsafe(no_mangle)]
extern "C" fn fsync(_: c_int) -> c_int {
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(_: c_int) -> c_int {
    0
}
