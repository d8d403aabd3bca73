//! Child processes that cannot outlive their launcher.

use std::collections::{HashMap, HashSet};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};

use anyhow::{Context, Result, ensure};
use duet_config::spawn_watchdog;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::usage::{read_cpu_seconds, read_peak_rss_bytes};
use crate::{NodeId, NodeRole, Usage};

/// The running nodes. They share a process group with a watchdog, which kills them when this process ends.
pub(crate) struct ProcessGroup {
    watchdog: Child,
    children: HashMap<NodeId, Child>,
    /// The nodes that ended without a request and have not been started again.
    exits: Vec<(NodeId, ExitStatus)>,
    /// The nodes whose latest process may exit with an error code.
    allowed_exits: HashSet<NodeId>,
    /// Counts the CPU time of reaped processes only.
    usage: Usage,
}

impl ProcessGroup {
    pub(crate) fn new() -> Result<Self> {
        let watchdog = spawn_watchdog("kill -s KILL 0", &[])?;
        let (children, allowed_exits) = Default::default();
        Ok(Self { watchdog, children, exits: Vec::new(), allowed_exits, usage: Usage::default() })
    }

    pub(crate) fn spawn(&mut self, id: NodeId, command: &mut Command) -> Result<()> {
        ensure!(!self.children.contains_key(&id), "it is already running");
        self.children.insert(id, command.process_group(self.watchdog.id() as i32).spawn()?);
        self.exits.retain(|(exited_id, _)| *exited_id != id);
        self.allowed_exits.remove(&id);
        Ok(())
    }

    pub(crate) fn get_process_id(&self, id: NodeId) -> Option<u32> {
        self.children.get(&id).map(Child::id)
    }

    /// Returns when every thread of the node has stopped, or the node has ended.
    pub(crate) fn pause(&mut self, id: NodeId) -> Result<()> {
        let process_id = self.send_signal(id, Signal::STOP)?;
        wait_for_change(process_id, WaitIdOptions::STOPPED).map(drop)
    }

    pub(crate) fn resume(&mut self, id: NodeId) -> Result<()> {
        self.send_signal(id, Signal::CONT).map(drop)
    }

    /// Sends `signal` to those of `ids` that run, and waits for them to end.
    pub(crate) fn stop(&mut self, ids: &[NodeId], signal: Signal) -> Result<()> {
        // A node that has already ended by itself is recorded as such.
        self.collect_exits()?;
        self.record_peak_memory();
        let running_ids: Vec<NodeId> = ids.iter().copied().filter(|id| self.children.contains_key(id)).collect();
        for &id in &running_ids {
            self.send_signal(id, signal)?;
            self.send_signal(id, Signal::CONT)?;
        }
        running_ids.into_iter().try_for_each(|id| self.reap_process(id).map(drop))
    }

    pub(crate) fn collect_exits(&mut self) -> Result<&[(NodeId, ExitStatus)]> {
        let process_ids: Vec<_> = self.children.iter().map(|(id, child)| (*id, Pid::from_child(child))).collect();
        for (id, process_id) in process_ids {
            if wait_for_change(process_id, WaitIdOptions::NOHANG)? {
                let status = self.reap_process(id)?;
                self.exits.push((id, status));
            }
        }
        Ok(&self.exits)
    }

    pub(crate) fn allow_error_exit(&mut self, id: NodeId) {
        self.allowed_exits.insert(id);
    }

    /// A crash, which ends a process with a signal, is never allowed.
    pub(crate) fn find_unexpected_exit(&mut self) -> Result<Option<(NodeId, ExitStatus)>> {
        self.collect_exits()?;
        let is_allowed = |id, status: ExitStatus| self.allowed_exits.contains(&id) && status.code() > Some(0);
        Ok(self.exits.iter().copied().find(|&(id, status)| !is_allowed(id, status)))
    }

    pub(crate) fn get_usage(&mut self) -> Usage {
        self.record_peak_memory();
        let running_seconds: f64 = self.children.values().filter_map(|child| read_cpu_seconds(child.id())).sum();
        Usage { cpu_seconds: self.usage.cpu_seconds + running_seconds, ..self.usage }
    }

    fn send_signal(&self, id: NodeId, signal: Signal) -> Result<Pid> {
        let process_id = Pid::from_child(self.children.get(&id).with_context(|| format!("{id} is not running"))?);
        kill_process(process_id, signal)?;
        Ok(process_id)
    }

    fn record_peak_memory(&mut self) {
        let workers = self.children.iter().filter(|(id, _)| id.role == NodeRole::Worker);
        let peaks = workers.filter_map(|(_, child)| read_peak_rss_bytes(child.id()));
        self.usage.peak_worker_rss_bytes = peaks.fold(self.usage.peak_worker_rss_bytes, u64::max);
    }

    fn reap_process(&mut self, id: NodeId) -> Result<ExitStatus> {
        let mut child = self.children.remove(&id).with_context(|| format!("{id} is not running"))?;
        wait_for_change(Pid::from_child(&child), WaitIdOptions::empty())?;
        self.usage.cpu_seconds += read_cpu_seconds(child.id()).unwrap_or_default();
        Ok(child.wait()?)
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // Waiting closes the watchdog's standard input. The direct kill covers a watchdog that someone else has ended.
        let _ = self.watchdog.wait();
        for child in self.children.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Returns whether the process has ended or changed as in `options`. It stays a zombie, so its CPU time can be read.
fn wait_for_change(process_id: Pid, options: WaitIdOptions) -> Result<bool> {
    let options = options | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    Ok(rustix::io::retry_on_intr(|| waitid(WaitId::Pid(process_id), options))?.is_some())
}

#[cfg(test)]
mod tests {
    use duet_protocol::Party;

    use super::*;

    const WORKER: NodeId = NodeId { party: Party::Leader, role: NodeRole::Worker, index: 0 };

    fn spawn_script(script: &str) -> (ProcessGroup, Pid) {
        let mut group = ProcessGroup::new().unwrap();
        group.spawn(WORKER, Command::new("/bin/sh").args(["-c", script])).unwrap();
        let process_id = Pid::from_child(&group.children[&WORKER]);
        (group, process_id)
    }

    #[test]
    fn the_watchdog_kills_a_paused_child_when_its_pipe_closes() {
        let (mut group, process_id) = spawn_script("exec sleep 1000");
        group.pause(WORKER).unwrap();
        group.watchdog.stdin.take();
        wait_for_change(process_id, WaitIdOptions::empty()).unwrap();
        assert_eq!(group.collect_exits().unwrap()[0].1.to_string(), "signal: 9 (SIGKILL)");
    }

    #[test]
    fn a_stopped_child_is_not_reported_as_exited() {
        let (mut group, _) = spawn_script("exec sleep 1000");
        group.pause(WORKER).unwrap();
        group.stop(&[WORKER], Signal::TERM).unwrap();
        assert_eq!(group.get_process_id(WORKER), None);
        assert!(group.collect_exits().unwrap().is_empty());
    }

    #[test]
    fn only_an_error_code_is_an_allowed_exit() {
        for (script, is_allowed) in [("exit 1", true), ("exit 0", false), ("kill -s KILL $$", false)] {
            let (mut group, process_id) = spawn_script(script);
            wait_for_change(process_id, WaitIdOptions::empty()).unwrap();
            assert!(group.find_unexpected_exit().unwrap().is_some());
            group.allow_error_exit(WORKER);
            assert_eq!(group.find_unexpected_exit().unwrap().is_none(), is_allowed, "{script}");
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn usage_includes_children_that_have_ended() {
        // The child spins until the kernel has charged it 5 clock ticks.
        let (mut group, process_id) = spawn_script(
            "while read -r stat </proc/$$/stat; set -- $stat; [ $((${14} + ${15})) -lt 5 ]; do :; done; exit 3",
        );
        wait_for_change(process_id, WaitIdOptions::empty()).unwrap();
        assert_eq!(group.collect_exits().unwrap()[0].1.code(), Some(3));
        assert!(group.get_usage().cpu_seconds >= 5.0 / rustix::param::clock_ticks_per_second() as f64);
    }
}
