//! What the machine allows this process.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use duet_server::Resources;
use procfs_core::process::{MountInfo, MountInfos};
use procfs_core::{FromRead, Meminfo, ProcessCGroup, ProcessCGroups};
use rlimit::Resource;

/// The program's code, and the stacks of the threads for disk operations.
const BASE_MAPPED_BYTES: u64 = 256 << 20;
/// A stack of 2 MiB in each of five pools, and at most one for an I/O thread.
const MAPPED_BYTES_PER_THREAD: u64 = 12 << 20;

/// Returns the limit on descriptors, and the limit on memory that leaves the least to a worker with `thread_count` threads.
pub fn measure_resources(thread_count: usize) -> Result<Resources> {
    let mapped_bytes = BASE_MAPPED_BYTES + MAPPED_BYTES_PER_THREAD * thread_count as u64;
    let memory_limits = [
        (Meminfo::from_file("/proc/meminfo").ok().map(|memory| memory.mem_total), 0, "the machine's memory"),
        (read_cgroup_limit(Path::new("/proc/self")), 0, "the cgroup's memory limit"),
        (Some(Resource::AS.get_soft()?), mapped_bytes, "the limit on the address space (ulimit -v)"),
        (Some(Resource::DATA.get_soft()?), mapped_bytes, "the limit on the data segment (ulimit -d)"),
    ];
    let (memory_bytes, overhead_bytes, memory_limit_name) = (memory_limits.into_iter())
        .filter_map(|(bytes, overhead_bytes, name)| Some((bytes?, overhead_bytes, name)))
        .min_by_key(|(bytes, overhead_bytes, _)| bytes.saturating_sub(*overhead_bytes))
        .context("no limit on memory is known")?;
    Ok(Resources { memory_bytes, overhead_bytes, memory_limit_name, descriptor_count: Resource::NOFILE.get_soft()? })
}

/// Returns the lowest memory limit of the process's cgroups and their ancestors, of version 1 or 2.
fn read_cgroup_limit(process_directory: &Path) -> Option<u64> {
    let groups = ProcessCGroups::from_file(process_directory.join("cgroup")).ok()?;
    let mounts = MountInfos::from_file(process_directory.join("mountinfo")).ok()?;
    groups.0.iter().flat_map(|group| mounts.iter().filter_map(|mount| read_mounted_limit(group, mount))).min()
}

fn read_mounted_limit(group: &ProcessCGroup, mount: &MountInfo) -> Option<u64> {
    let file_name = match mount.fs_type.as_str() {
        "cgroup2" if group.hierarchy == 0 => "memory.max",
        "cgroup" if group.controllers.iter().any(|name| name == "memory") => "memory.limit_in_bytes",
        _ => return None,
    };
    // A group without a limit has no such file, or `max` in it.
    let read_limit =
        |path: &Path| fs::read_to_string(mount.mount_point.join(path).join(file_name)).ok()?.trim().parse().ok();
    Path::new(&group.pathname).strip_prefix(&mount.root).ok()?.ancestors().filter_map(read_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_on_the_path_to_the_process_counts() {
        let service_limits =
            [("slice/memory.max", "200\n"), ("slice/duet/memory.max", "max\n"), ("other/memory.max", "1\n")];
        for (groups, mount_root, file_system, limits, expected) in [
            ("0::/slice/duet", "/", "cgroup2", &service_limits[..], Some(200)),
            ("0::/", "/", "cgroup2", &[("memory.max", "300\n")], Some(300)),
            ("0::/", "/", "cgroup2", &[("memory.max", "max\n")], None),
            ("4:memory:/pod/a\n1:cpu:/\n0::/", "/pod/a", "cgroup", &[("memory.limit_in_bytes", "400\n")], Some(400)),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let mount_point = directory.path().display();
            let mounts = format!("30 20 0:25 {mount_root} {mount_point} rw - {file_system} cgroup rw\n");
            for (name, text) in [("cgroup", groups), ("mountinfo", &mounts)].iter().chain(limits) {
                let path = directory.path().join(name);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, text).unwrap();
            }
            assert_eq!(read_cgroup_limit(directory.path()), expected, "{groups}");
        }
    }
}
