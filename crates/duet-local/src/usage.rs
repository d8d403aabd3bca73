//! The resources that the nodes use, as Linux reports them in `/proc`. Other systems report zero.

use std::fs;

/// The resources that a cluster has used since it was created.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    /// The user and system time of every node, including those that have ended.
    pub cpu_seconds: f64,
    /// The peak resident set size of the largest worker.
    pub peak_worker_rss_bytes: u64,
}

/// The resources of one node's process.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct NodeUsage {
    /// The user and system time since the process started.
    pub cpu_seconds: f64,
    /// The current resident set size.
    pub rss_bytes: u64,
}

impl NodeUsage {
    /// Returns `None` if there is no such process.
    pub fn read(process_id: u32) -> Option<Self> {
        Some(Self { cpu_seconds: read_cpu_seconds(process_id)?, rss_bytes: read_status_bytes(process_id, "VmRSS:")? })
    }
}

/// Returns the user and system time of all threads of a process, which may be a zombie.
pub(crate) fn read_cpu_seconds(process_id: u32) -> Option<f64> {
    let text = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    // The command name may hold spaces. `utime` and `stime` are the 12th and 13th field after it.
    let fields = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count: u64 = fields.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(tick_count as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// Returns the peak resident set size of a process that has not ended.
pub(crate) fn read_peak_rss_bytes(process_id: u32) -> Option<u64> {
    read_status_bytes(process_id, "VmHWM:")
}

fn read_status_bytes(process_id: u32, key: &str) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(key))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}
