//! Workers under the lowest limit on memory that they accept.
#![cfg(target_os = "linux")]

use std::fs;
use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;

use crate::support::phones::Phones;
use crate::support::{PROGRAM, start_cluster_with, wait_until};
use crate::worker_faults::publish_uploads;

/// Publishes uploads while `ulimit OPTION` of each worker is the minimum that it names when it refuses a lower one.
async fn publish_at_minimum(option: &str, catalog_rows: u32) {
    let wrapper_directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let wrapper = wrapper_directory.path().join("duet");
    let script = format!(
        r#"#!/bin/sh
case " $* " in *" worker "*)
    minimum_mib=$( (ulimit {option} 262144; exec '{PROGRAM}' "$@") 2>&1 | sed -n 's/.*needs at least \([0-9]*\) MiB.*/\1/p' | tail -n 1)
    ulimit {option} $((${{minimum_mib:?}} * 1024)) || exit 1
esac
exec '{PROGRAM}' "$@"
"#
    );
    fs::write(&wrapper, script).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    let (directory, cluster) = start_cluster_with(|options| {
        (options.program, options.parameters.catalog_rows) = (wrapper, catalog_rows);
        (options.coordinators_per_operator, options.workers_per_operator) = (1, 1);
    })
    .await;
    let phones = Phones::open(directory.path());
    tokio::select! {
        () = publish_uploads(&phones, 8) => {}
        () = wait_until("a node exits", async || cluster.check_nodes().is_err()) => {
            panic!("a worker exited within the memory that it accepted")
        }
    }
}

#[tokio::test]
async fn a_worker_runs_within_its_minimum_memory() {
    publish_at_minimum("-d", 2_000_000).await;
}

#[tokio::test]
async fn a_worker_runs_within_its_minimum_address_space() {
    publish_at_minimum("-v", 1_000_000).await;
}
