//! The log of a server, on standard error.

use std::io::{self, IsTerminal};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use super::log_queue::LogQueue;

/// A process that ends waits this long for the reader of its log.
pub const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// The logging options of a server.
#[derive(clap::Args)]
pub struct LogArguments {
    /// The format of the log on standard error
    #[arg(long, env = "DUET_LOG_FORMAT", value_enum, default_value_t = LogFormat::Json)]
    log_format: LogFormat,
    /// The log level, or a list of MODULE=LEVEL
    #[arg(long, env = "DUET_LOG", value_name = "FILTER", default_value = "info,openraft=off")]
    #[arg(value_parser = parse_filter)]
    log: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Json,
    Text,
}

impl LogArguments {
    /// Installs the global subscriber, and a panic hook that logs and stops the process.
    ///
    /// A panic is a violated invariant. Without the hook, a build that unwinds would lose one task and carry on.
    pub fn install(&self) -> Result<Arc<LogQueue>> {
        let filter = EnvFilter::try_new(&self.log).with_context(|| format!("--log={:?} is invalid", self.log))?;
        let queue = LogQueue::start(io::stderr()).context("cannot start the thread that writes the log")?;
        // The subscriber would write its own errors straight to standard error.
        let builder =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(queue.clone()).log_internal_errors(false);
        match self.log_format {
            LogFormat::Json => builder.json().flatten_event(true).init(),
            LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
        }
        let hook_queue = queue.clone();
        std::panic::set_hook(Box::new(move |panic| {
            tracing::error!(%panic, "panicked");
            hook_queue.wait_until_written(FLUSH_TIMEOUT);
            std::process::abort();
        }));
        Ok(queue)
    }
}

/// [`EnvFilter`] reads a misspelled level as the name of a module, and then logs nothing, not even errors.
fn parse_filter(filter: &str) -> Result<String> {
    for directive in filter.split(',').map(str::trim) {
        ensure!(
            // An empty level would parse as `error`.
            !directive.is_empty()
                && !directive.ends_with('=')
                && (directive.contains('=') || directive.parse::<LevelFilter>().is_ok()),
            "{directive:?} is not off, error, warn, info, debug, trace or MODULE=LEVEL"
        );
    }
    Ok(filter.to_owned())
}
