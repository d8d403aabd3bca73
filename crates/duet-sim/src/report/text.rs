//! The report as `duet simulate` and `duet check` print it.

use std::fmt;

use itertools::Itertools;

use super::{LoadUsage, Percentiles, Report, RoundReport, ServerUsage, SteadyState};
use crate::Violation;

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        /// Longer runs show their last rounds. `report.json` has all.
        const MAX_ROUND_COUNT: usize = 20;
        writeln!(
            output,
            "round  updates  open s  sealed s  published s  publishing s  fetch p50, p99 ms  upload p50, p99 ms  \
             refused fetches, uploads"
        )?;
        let format_seconds = |seconds: Option<f64>| seconds.map_or("-".into(), |seconds| format!("{seconds:.2}"));
        for round in &self.rounds[self.rounds.len().saturating_sub(MAX_ROUND_COUNT)..] {
            let RoundReport { update_count, open_seconds, sealed_seconds, fetch_ms, upload_ms, .. } = round;
            write!(output, "{:>5} {update_count:>8} {open_seconds:>7.2} {sealed_seconds:>9.2}", round.round.0)?;
            let [published, publishing] = [round.published_seconds, round.seal_to_publish_seconds].map(format_seconds);
            write!(output, " {published:>12} {publishing:>13}")?;
            write!(
                output,
                " {:>10.0} {:>7.0} {:>11.0} {:>7.0}",
                fetch_ms.p50, fetch_ms.p99, upload_ms.p50, upload_ms.p99
            )?;
            writeln!(output, " {:>16} {:>8}", round.refused_fetch_count, round.refused_upload_count)?;
        }
        let (update_count, seconds) = (self.published_updates, self.wall_seconds);
        writeln!(
            output,
            "published        {update_count} updates in {seconds:.2} s, with {} faults",
            self.fault_count
        )?;
        if let Some(ServerUsage { server_cpu_seconds, peak_worker_rss_bytes, egress_bytes_per_update, .. }) = self.usage
        {
            let (rate, mebibytes) = (update_count as f64 / server_cpu_seconds, peak_worker_rss_bytes >> 20);
            writeln!(output, "server CPU       {server_cpu_seconds:.2} s, {rate:.1} updates/s/core")?;
            writeln!(output, "largest worker   {mebibytes} MiB")?;
            writeln!(output, "egress           {egress_bytes_per_update} bytes an update")?;
        }
        if let Some(LoadUsage { cpu_ms_per_session, max_utilization }) = self.load {
            let percentage = 100.0 * max_utilization;
            writeln!(
                output,
                "load CPU         {cpu_ms_per_session:.2} ms a session, {percentage:.0}% of the busiest machine"
            )?;
        }
        if let Some(steady_state) = &self.steady_state {
            write!(output, "{steady_state}")?;
        }
        write_waits(output, "", [self.fetch_ms, self.upload_ms, self.seal_to_publish_ms])?;
        for seconds in &self.growth_pause_seconds {
            writeln!(output, "growth           no ack for {seconds:.2} s")?;
        }
        writeln!(output, "in flight        at most {} sessions", self.peak_session_count)?;
        writeln!(output, "phone bytes      {} sent, {} received", self.phone_sent_bytes, self.phone_received_bytes)?;
        for (name, counts) in [("attempts", &self.attempts), ("failed fetches", &self.failed_fetches)] {
            if !counts.is_empty() {
                let text = counts.iter().map(|(result, count)| format!("{count} {result}")).join(", ");
                writeln!(output, "{name:<16} {text}")?;
            }
        }
        for Violation { check, count, examples } in &self.violations {
            writeln!(output, "FAILED           {check}, {count} times\n  {}", examples.join("\n  "))?;
        }
        match self.open_round {
            Some(open_round) => writeln!(output, "UNCHECKED        {open_round}"),
            None if self.violations.is_empty() => writeln!(output, "checks           all passed"),
            None => Ok(()),
        }
    }
}

impl fmt::Display for SteadyState {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { round_count, round_seconds, updates_per_second, .. } = self;
        write!(
            output,
            "steady state     {round_count} rounds of {round_seconds:.2} s, {updates_per_second:.1} updates/s"
        )?;
        if let Some((rate, simulator_ms)) = self.updates_per_server_cpu_second.zip(self.simulator_cpu_ms_per_update) {
            write!(output, ", {rate:.1} updates/s/core; the simulator used {simulator_ms:.2} ms an update")?;
        }
        writeln!(output)?;
        write_waits(output, " ", [self.fetch_ms, self.upload_ms, self.seal_to_publish_ms])?;
        writeln!(output, " refused         {} fetches, {} uploads", self.refused_fetch_count, self.refused_upload_count)
    }
}

fn write_waits(output: &mut fmt::Formatter<'_>, indentation: &str, waits: [Percentiles; 3]) -> fmt::Result {
    for (name, Percentiles { p50, p99, max }) in ["fetch", "upload", "seal to publish"].into_iter().zip(waits) {
        writeln!(output, "{:<16} p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms", format!("{indentation}{name}"))?;
    }
    Ok(())
}
