//! Print macros that do not panic. `#[macro_use] extern crate duet_console;` replaces the standard ones in a whole crate.
//!
//! Text for a closed pipe is discarded and the command continues, so `duet train | head -1` still writes its model.
//! Any other failure of standard output, such as a full disk, loses a result, and [`flush_stdout`] returns it.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write};
use std::sync::OnceLock;

static STDOUT_ERROR: OnceLock<io::Error> = OnceLock::new();

/// Prints to standard output.
#[macro_export]
macro_rules! print {
    ($($argument:tt)+) => { $crate::write_stdout(format_args!($($argument)+)) };
}

/// Prints a line to standard output.
#[macro_export]
macro_rules! println {
    () => { $crate::write_stdout(format_args!("\n")) };
    ($($argument:tt)+) => { $crate::write_stdout(format_args!("{}\n", format_args!($($argument)+))) };
}

/// Prints to standard error.
#[macro_export]
macro_rules! eprint {
    ($($argument:tt)+) => { $crate::write_stderr(format_args!($($argument)+)) };
}

/// Prints a line to standard error.
#[macro_export]
macro_rules! eprintln {
    () => { $crate::write_stderr(format_args!("\n")) };
    ($($argument:tt)+) => { $crate::write_stderr(format_args!("{}\n", format_args!($($argument)+))) };
}

/// Writes to standard output, and keeps the first error for [`flush_stdout`].
pub fn write_stdout(text: Arguments) {
    record_error(io::stdout().write_fmt(text));
}

/// Writes to standard error. A failure is ignored, because no stream is left to report it on.
pub fn write_stderr(text: Arguments) {
    let _ = io::stderr().write_fmt(text);
}

/// Flushes standard output, and returns the first error of any write to it other than a closed pipe.
pub fn flush_stdout() -> Result<(), &'static io::Error> {
    record_error(io::stdout().flush());
    STDOUT_ERROR.get().map_or(Ok(()), Err)
}

fn record_error(result: io::Result<()>) {
    if let Err(error) = result
        && error.kind() != ErrorKind::BrokenPipe
    {
        STDOUT_ERROR.get_or_init(|| error);
    }
}
