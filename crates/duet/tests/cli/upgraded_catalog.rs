//! This version continues from a large catalog of 0.5.0, and earlier releases refuse the directories afterwards. See
//! `tests/releases/README.md`.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::path::Path;

use duet_client::{ErrorCode, MemoryStorage, Rating};
use duet_config::PARTIES;
use duet_local::{Node, NodeRole};
use duet_model::TrackStatus::{self, Active, Removed, Seeded, SeededAndRemoved, Unassigned};
use duet_model::{COUNT_LANE, LANE_COUNT};
use duet_protocol::{Round, Version};

use crate::compatibility::open_archive;
use crate::support::phones::Phones;
use crate::support::run_duet;

const ROW_COUNT: u32 = 131_072;
const OPEN_ROUND: Round = Round(5);

/// Repeats what each earlier release does first with the directory of `node`, which must fail.
fn assert_earlier_releases_exit(node: &Node) {
    let list_entries = |path: &Path| Vec::from_iter(fs::read_dir(path).unwrap().map(Result::unwrap));
    let find_entries = |path: &Path, prefix| {
        Vec::from_iter(
            list_entries(path).into_iter().filter(|entry| entry.file_name().to_str().unwrap().starts_with(prefix)),
        )
    };
    let directory = &node.data_directory;
    // Releases 0.3.0 to 0.5.0 refuse an owner file that is not of version 1.
    assert!(find_entries(directory, "owner-v1-").is_empty() && !find_entries(directory, "owner-").is_empty());
    match node.id.role {
        NodeRole::Coordinator => assert!(File::create(directory.join("lock")).is_err()),
        NodeRole::Worker => {
            let temporary_files = find_entries(&find_entries(directory, "blobs-v1-")[0].path(), ".tmp");
            assert!(temporary_files.iter().try_for_each(|entry| fs::remove_file(entry.path())).is_err());
        }
    }
}

#[tokio::test]
async fn the_deltas_ranges_statuses_and_listings_of_version_0_5_0_are_usable() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.5.0-catalog.tar.gz");
    let (directory, cluster, _address_lock) = open_archive(&path).await;
    cluster.start_all().unwrap();
    crate::old_ledgers::confirm_ledgers(&cluster).await;
    cluster.wait_until_ready().await.unwrap();
    for party in PARTIES {
        for (version, row_count) in (0..).zip([16, 16, ROW_COUNT, ROW_COUNT, ROW_COUNT, ROW_COUNT]) {
            // A download verifies each shard against the co-signed record.
            let rows = cluster.get_admin(party).unwrap().download_model(Version(version)).await.unwrap();
            assert_eq!(rows.len(), row_count as usize);
        }
    }
    let phones = Phones::open(directory.path()).remove_send_limit();
    let mut phone = phones.open_phone(MemoryStorage::default());
    let rows = phone.fetch_rows(&[1, 5, 16, 17, 19, ROW_COUNT - 1]).await.unwrap().rows;
    let statuses = Vec::from_iter(rows.iter().map(|row| TrackStatus::from_fetched_row(&row.unwrap())));
    assert_eq!(statuses, [Active, Removed, Seeded, SeededAndRemoved, Unassigned, Unassigned]);
    assert_eq!(rows[0].unwrap()[COUNT_LANE], 2);

    // The listings know this subject, so its new installation does not send the rating again.
    phone.set_token(cluster.issue_token("listener-0", &phone.get_public_key()));
    assert_eq!(phone.run_session(&[Rating { row: 1, value: 5.0 }]).await.unwrap().ack.get_round(), OPEN_ROUND);
    phone.wait_for_publication().await.unwrap();
    let rows = phone.fetch_rows(&[1]).await.unwrap();
    assert_eq!((rows.version, rows.rows[0].unwrap()[COUNT_LANE]), (OPEN_ROUND.get_output_version(), 2));

    // From this version on, the range check covers every row.
    for row in [40_000, 100_000] {
        let mut forger = phones.open_phone(MemoryStorage::default());
        forger.raise_min_version(rows.version).await.unwrap();
        forger.fetch_rows(&[row]).await.unwrap();
        let mut lanes = [0; LANE_COUNT];
        lanes[0] = 1 << 20;
        forger.prepare_rows(rows.version, vec![(row, lanes)]).await.unwrap();
        assert_eq!(forger.flush_outbox().await.unwrap_err().get_code(), Some(ErrorCode::OutOfRange));
    }
    assert!(run_duet(directory.path(), "audit deployment.json").await.contains("no violation"));
    cluster.stop_all().unwrap();
    cluster.list_nodes().iter().for_each(assert_earlier_releases_exit);
}
