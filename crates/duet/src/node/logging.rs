//! The log of a server, on standard error.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result, ensure};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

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
    pub fn install(&self) -> Result<()> {
        let filter = EnvFilter::try_new(&self.log).with_context(|| format!("--log={:?} is invalid", self.log))?;
        // The subscriber would report a failed write on standard error, and panic when that fails too.
        let builder =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr).log_internal_errors(false);
        match self.log_format {
            LogFormat::Json => builder.json().flatten_event(true).init(),
            LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
        }
        std::panic::set_hook(Box::new(|panic| {
            tracing::error!(%panic, "panicked");
            std::process::abort();
        }));
        Ok(())
    }
}

/// [`EnvFilter`] reads a misspelled level as the name of a module, and then logs nothing, not even errors.
fn parse_filter(filter: &str) -> Result<String> {
    for directive in filter.split(',').map(str::trim) {
        ensure!(
            directive.contains('=') || directive.parse::<LevelFilter>().is_ok(),
            "{directive:?} is not off, error, warn, info, debug, trace or MODULE=LEVEL"
        );
    }
    Ok(filter.to_owned())
}
