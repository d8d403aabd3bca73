//! What the machine allows this process.

use anyhow::{Context, Result};
use duet_server::Resources;
use rlimit::Resource;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// Returns the limit on descriptors, and the lowest of the limits on memory.
pub fn measure_resources() -> Result<Resources> {
    let (mut system, process_id) =
        (System::new().context("cannot read the size of the memory")?, sysinfo::Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[process_id]), false, ProcessRefreshKind::nothing());
    let cgroup_limits = system.process(process_id).and_then(|process| process.cgroup_limits());
    let memory_limits = [
        // The library reports 0 if it cannot read the figure.
        (Some(system.total_memory()).filter(|bytes| *bytes > 0), "the machine's memory"),
        (cgroup_limits.map(|limits| limits.total_memory), "the cgroup's memory limit"),
        (Some(Resource::AS.get_soft()?), "the limit on the address space (ulimit -v)"),
        (Some(Resource::DATA.get_soft()?), "the limit on the data segment (ulimit -d)"),
    ];
    let (memory_bytes, memory_limit_name) = (memory_limits.into_iter())
        .filter_map(|(bytes, name)| Some((bytes?, name)))
        .min_by_key(|(bytes, _)| *bytes)
        .context("no limit on memory is known")?;
    Ok(Resources { memory_bytes, memory_limit_name, descriptor_count: Resource::NOFILE.get_soft()? })
}
