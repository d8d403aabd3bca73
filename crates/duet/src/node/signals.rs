//! The signals whose default action would end a node without a word, although nobody meant to stop it.

use std::io;

use futures::future::select_all;
use tokio::signal::unix::{SignalKind, signal};

/// A closed terminal sends the first. Log rotation and reload commands send any of them.
const IGNORED_SIGNALS: [(&str, SignalKind); 3] = [
    ("SIGHUP", SignalKind::hangup()),
    ("SIGUSR1", SignalKind::user_defined1()),
    ("SIGUSR2", SignalKind::user_defined2()),
];

/// Replaces the default actions, and starts the task that logs each signal.
pub fn ignore_stray_signals() -> io::Result<()> {
    // A handler outlives its stream. A write beyond `ulimit -f` now fails instead, and logging that could repeat it.
    drop(signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?);
    let mut streams = IGNORED_SIGNALS.iter().map(|(_, kind)| signal(*kind)).collect::<io::Result<Vec<_>>>()?;
    tokio::spawn(async move {
        while let (Some(()), index, _) = select_all(streams.iter_mut().map(|stream| Box::pin(stream.recv()))).await {
            let signal = IGNORED_SIGNALS[index].0;
            tracing::warn!(signal, "ignoring a signal; SIGTERM stops a node, and credentials are reloaded without one");
        }
    });
    Ok(())
}
