//! The report as `duet simulate` and `duet check` print it.

use std::fmt;

use super::{Percentiles, Report, RoundReport, ServerUsage, SteadyState};
use crate::Violation;

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        /// Longer runs show their last rounds. `report.json` has all.
        const MAX_ROUND_COUNT: usize = 20;
        writeln!(
            output,
            "round  updates  open s  sealed s  published s  publishing s  fetch p50, p99 ms  upload p50, p99 ms"
        )?;
        let format_seconds = |seconds: Option<f64>| seconds.map_or("-".into(), |seconds| format!("{seconds:.2}"));
        for round in &self.rounds[self.rounds.len().saturating_sub(MAX_ROUND_COUNT)..] {
            let RoundReport { update_count, open_seconds, sealed_seconds, fetch_ms, upload_ms, .. } = round;
            write!(output, "{:>5} {update_count:>8} {open_seconds:>7.2} {sealed_seconds:>9.2}", round.round.0)?;
            let [published, publishing] = [round.published_seconds, round.seal_to_publish_seconds].map(format_seconds);
            write!(output, " {published:>12} {publishing:>13}")?;
            writeln!(
                output,
                " {:>10.0} {:>7.0} {:>11.0} {:>7.0}",
                fetch_ms.p50, fetch_ms.p99, upload_ms.p50, upload_ms.p99
            )?;
        }
        let (update_count, seconds) = (self.published_updates, self.wall_seconds);
        writeln!(
            output,
            "published        {update_count} updates in {seconds:.2} s, with {} faults",
            self.fault_count
        )?;
        if let Some(ServerUsage { server_cpu_seconds, peak_worker_rss_bytes }) = self.usage {
            let (rate, mebibytes) = (update_count as f64 / server_cpu_seconds, peak_worker_rss_bytes >> 20);
            writeln!(output, "server CPU       {server_cpu_seconds:.2} s, {rate:.1} updates/s/core")?;
            writeln!(output, "largest worker   {mebibytes} MiB")?;
        }
        if let Some(steady_state) = &self.steady_state {
            writeln!(output, "steady state     {steady_state}")?;
        }
        for (name, Percentiles { p50, p99, max }) in
            [("fetch", self.fetch_ms), ("upload", self.upload_ms), ("seal to publish", self.seal_to_publish_ms)]
        {
            writeln!(output, "{name:<16} p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms")?;
        }
        writeln!(output, "in flight        at most {} sessions", self.peak_session_count)?;
        writeln!(output, "phone bytes      {} sent, {} received", self.phone_sent_bytes, self.phone_received_bytes)?;
        let attempts: Vec<String> = self.attempts.iter().map(|(result, count)| format!("{count} {result}")).collect();
        writeln!(output, "attempts         {}", attempts.join(", "))?;
        for Violation { check, count, examples } in &self.violations {
            writeln!(output, "FAILED           {check}, {count} times\n  {}", examples.join("\n  "))?;
        }
        if self.violations.is_empty() { writeln!(output, "checks           all passed") } else { Ok(()) }
    }
}

impl fmt::Display for SteadyState {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "{} rounds, {:.1} updates/s", self.round_count, self.updates_per_second)?;
        if let Some((rate, simulator_ms)) = self.updates_per_server_cpu_second.zip(self.simulator_cpu_ms_per_update) {
            write!(output, ", {rate:.1} updates/s/core; the simulator used {simulator_ms:.2} ms an update")?;
        }
        Ok(())
    }
}
