//! What the machine allows this process.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use duet_server::Resources;
use procfs_core::process::MountInfos;
use procfs_core::{FromRead, Meminfo, ProcessCGroups};
use rlimit::Resource;

const PROCESS_DIRECTORY: &str = "/proc/self";
/// The program's code, and the stacks of the threads for disk operations.
const BASE_MAPPED_BYTES: u64 = 256 << 20;
/// A stack of 2 MiB in each of five pools, and at most one for an I/O thread.
const MAPPED_BYTES_PER_THREAD: u64 = 12 << 20;

/// Returns the limits on descriptors and processor time, and the limit on memory that leaves the least to a worker with `thread_count` threads.
pub fn measure_resources(thread_count: usize, configured_bytes: Option<u64>) -> Result<Resources> {
    let mapped_bytes = BASE_MAPPED_BYTES + MAPPED_BYTES_PER_THREAD * thread_count as u64;
    let memory_limits = [
        (configured_bytes, 0, "--memory-bytes"),
        (Meminfo::from_file("/proc/meminfo").ok().map(|memory| memory.mem_total), 0, "the machine's memory"),
        (read_cgroup_memory_limit(Path::new(PROCESS_DIRECTORY)), 0, "the cgroup's memory limit"),
        (Some(Resource::AS.get_soft()?), mapped_bytes, "the limit on the address space (ulimit -v)"),
        (Some(Resource::DATA.get_soft()?), mapped_bytes, "the limit on the data segment (ulimit -d)"),
    ];
    let (memory_bytes, overhead_bytes, memory_limit_name) = (memory_limits.into_iter())
        .filter_map(|(bytes, overhead_bytes, name)| Some((bytes?, overhead_bytes, name)))
        .min_by_key(|(bytes, overhead_bytes, _)| bytes.saturating_sub(*overhead_bytes))
        .context("no limit on memory is known")?;
    Ok(Resources {
        memory_bytes,
        overhead_bytes,
        memory_limit_name,
        cpu_quota_cores: read_cgroup_cpu_quota(Path::new(PROCESS_DIRECTORY)),
        descriptor_count: Resource::NOFILE.get_soft()?,
    })
}

fn read_cgroup_memory_limit(process_directory: &Path) -> Option<u64> {
    let read_limit = |directory: &PathBuf| {
        // Above `memory.high` the kernel throttles a process that has no swap until it has all but stopped.
        ["memory.max", "memory.high", "memory.limit_in_bytes"]
            .iter()
            .filter_map(|name| read_number(directory, name, 0))
            .min()
    };
    list_cgroup_directories(process_directory, "memory").iter().filter_map(read_limit).min()
}

fn read_cgroup_cpu_quota(process_directory: &Path) -> Option<f64> {
    let read_quota = |directory: &PathBuf| {
        let read = |name, index| read_number(directory, name, index);
        let quota = read("cpu.max", 0).or_else(|| read("cpu.cfs_quota_us", 0))?;
        let period = read("cpu.max", 1).or_else(|| read("cpu.cfs_period_us", 0))?;
        Some(quota as f64 / period as f64)
    };
    list_cgroup_directories(process_directory, "cpu").iter().filter_map(read_quota).reduce(f64::min)
}

/// Returns the word at `index` of a cgroup's file. A group without a limit has no such file, or `max` or `-1` in it.
fn read_number(directory: &Path, file_name: &str, index: usize) -> Option<u64> {
    fs::read_to_string(directory.join(file_name)).ok()?.split_whitespace().nth(index)?.parse().ok()
}

/// Returns the process's cgroups and their ancestors that may have `controller`, of version 1 or 2.
fn list_cgroup_directories(process_directory: &Path, controller: &str) -> Vec<PathBuf> {
    let groups = ProcessCGroups::from_file(process_directory.join("cgroup"));
    let (Ok(groups), Ok(mounts)) = (groups, MountInfos::from_file(process_directory.join("mountinfo"))) else {
        return Vec::new();
    };
    let mut directories = Vec::new();
    for (group, mount) in groups.0.iter().flat_map(|group| mounts.iter().map(move |mount| (group, mount))) {
        let has_controller = match mount.fs_type.as_str() {
            "cgroup2" => group.hierarchy == 0,
            "cgroup" => group.controllers.iter().any(|name| name == controller),
            _ => false,
        };
        if has_controller && let Ok(path) = Path::new(&group.pathname).strip_prefix(&mount.root) {
            directories.extend(path.ancestors().map(|ancestor| mount.mount_point.join(ancestor)));
        }
    }
    directories
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a directory that stands in for `/proc/self` and for the mount point of the cgroups.
    fn create_cgroups(groups: &str, mount_root: &str, file_system: &str, files: &[(&str, &str)]) -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        let mount_point = directory.path().display();
        let mounts = format!("30 20 0:25 {mount_root} {mount_point} rw - {file_system} cgroup rw\n");
        for (name, text) in [("cgroup", groups), ("mountinfo", &mounts)].iter().chain(files) {
            let path = directory.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        directory
    }

    #[test]
    fn the_lowest_cpu_quota_on_the_path_to_the_process_counts() {
        let service_quotas = [("slice/cpu.max", "75000 50000\n"), ("slice/duet/cpu.max", "200000 100000\n")];
        let period = ("cpu.cfs_period_us", "100000\n");
        for (groups, file_system, files, expected) in [
            ("0::/slice/duet", "cgroup2", &service_quotas[..], Some(1.5)),
            ("0::/", "cgroup2", &[("cpu.max", "max 100000\n")], None),
            ("1:cpu,cpuacct:/", "cgroup", &[("cpu.cfs_quota_us", "10000\n"), period], Some(0.1)),
            ("1:cpu,cpuacct:/", "cgroup", &[("cpu.cfs_quota_us", "-1\n"), period], None),
        ] {
            let directory = create_cgroups(groups, "/", file_system, files);
            assert_eq!(read_cgroup_cpu_quota(directory.path()), expected, "{files:?}");
        }
    }

    #[test]
    fn the_lowest_limit_on_the_path_to_the_process_counts() {
        let service_limits =
            [("slice/memory.max", "200\n"), ("slice/duet/memory.max", "max\n"), ("other/memory.max", "1\n")];
        for (groups, mount_root, file_system, limits, expected) in [
            ("0::/slice/duet", "/", "cgroup2", &service_limits[..], Some(200)),
            ("0::/", "/", "cgroup2", &[("memory.max", "300\n")], Some(300)),
            ("0::/", "/", "cgroup2", &[("memory.max", "300\n"), ("memory.high", "250\n")], Some(250)),
            ("0::/", "/", "cgroup2", &[("memory.max", "max\n")], None),
            ("4:memory:/pod/a\n1:cpu:/\n0::/", "/pod/a", "cgroup", &[("memory.limit_in_bytes", "400\n")], Some(400)),
        ] {
            let directory = create_cgroups(groups, mount_root, file_system, limits);
            assert_eq!(read_cgroup_memory_limit(directory.path()), expected, "{groups}");
        }
    }
}
