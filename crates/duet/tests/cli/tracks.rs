//! `duet catalog add` and `duet catalog remove` on a running cluster.

use std::collections::BTreeSet;
use std::path::Path;

use duet_client::{MemoryStorage, Rating};
use duet_local::{LocalCluster, NodeRole};
use duet_model::TrackStatus::{Active, Removed, Seeded, SeededAndRemoved, Unassigned};
use duet_model::{ACTIVITY_LANE, COUNT_LANE, DIMENSION, LANE_COUNT, Row, Rule, Settings, TrackStatus};
use duet_protocol::{OperatorUpdate, Party, SignedRemoval, UpdatePart, Version, hash_bytes};
use duet_server::{Approval, CosignedChange};
use duet_training::model_file::export_embeddings;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use crate::support::phones::Phones;
use crate::support::{assert_failure, build_command, collect_output, run_duet, start_cluster_with, wait_until};

const ASSIGNED_ROW_COUNT: u32 = 1000;

async fn start_cluster(rule: Rule) -> (TempDir, LocalCluster) {
    start_cluster_with(|options| {
        options.parameters.learning.rule = rule;
        options.parameters.options.assigned_rows = Some(ASSIGNED_ROW_COUNT);
        options.parameters.options.retained_models = Some(20);
    })
    .await
}

fn format_command(cluster: &LocalCluster, party: Party, arguments: &str) -> String {
    format!("{arguments} --config {}", cluster.get_config_path(party).display())
}

/// Writes the embeddings of `row_count` random tracks.
pub fn write_tracks(directory: &Path, name: &str, row_count: usize, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let draw_row = |_| std::array::from_fn(|lane| if lane < DIMENSION { rng.random_range(-99..100) } else { 0 });
    let rows: Vec<Row> = (0..row_count).map(draw_row).collect();
    export_embeddings(&directory.join(name), &Settings::default(), None, &rows).unwrap();
}

fn format_rows(rows: std::ops::Range<u32>) -> String {
    rows.map(|row| format!("{row}\n")).collect()
}

fn list_statuses(rows: &[Option<Row>]) -> Vec<TrackStatus> {
    rows.iter().map(|row| TrackStatus::from_fetched_row(&row.unwrap())).collect()
}

fn collect_rows(tracks: &[Rating]) -> BTreeSet<u32> {
    tracks.iter().map(|track| track.row).collect()
}

#[tokio::test]
async fn added_tracks_are_recommended_removed_ones_are_not_and_no_session_expires() {
    let (directory, cluster) = start_cluster(Rule::Ranking).await;
    let (path, admin) = (directory.path(), cluster.get_admin(Party::Leader).unwrap());
    let run = async |arguments: &str| run_duet(path, &format_command(&cluster, Party::Leader, arguments)).await;
    let phones = Phones::open(path).remove_send_limit();
    let (mut phone, ratings) = (phones.open_phone(MemoryStorage::default()), [Rating { row: 1001, value: 5.0 }]);
    let mut list_recommended_rows = async |min_index_version| {
        let has_index = async || phone.refresh_cache(&ratings, None).await.unwrap().index_version >= min_index_version;
        wait_until("the index is built", has_index).await;
        let cached = collect_rows(&phone.get_home_screen().recommend_tracks(&[], &[], 2000).unwrap());
        let fetched = phone.recommend(&[], &Vec::from_iter(900..1200), 2000).await.unwrap();
        assert!(collect_rows(&fetched).range(1000..).eq(cached.range(1000..)));
        cached
    };
    assert_eq!(list_recommended_rows(Version(0)).await, (0..ASSIGNED_ROW_COUNT).collect());

    let mut earlier_phone = phones.prepare_upload().await;
    write_tracks(path, "new.npy", 100, 1);
    assert_eq!(run("catalog add new.npy").await, format_rows(1000..1100));
    assert_eq!(run("catalog add new.npy").await, format_rows(1000..1100));
    assert!(run("status").await.contains("2000 rows, 900 unassigned"));
    let mut expected = BTreeSet::from_iter(0..1100);
    // The pages omit a track that has neither a rater nor a seed, so only the seeded ones must all be there.
    let recommended = list_recommended_rows(Version(1)).await;
    assert!(recommended.is_subset(&expected) && recommended.range(1000..).count() == 100);

    assert_eq!(run("catalog remove --rows 5,1001,1020-1029").await, "");
    expected.retain(|row| ![5, 1001].contains(row) && !(1020..1030).contains(row));
    let recommended = list_recommended_rows(Version(1)).await;
    assert!(recommended.is_subset(&expected) && recommended.range(1000..).count() == 89);
    assert_eq!(admin.get_head().await.unwrap().unwrap().record.version, Version(2));

    let ack = earlier_phone.flush_outbox().await.unwrap().unwrap();
    assert_eq!(phones.count_updates(ack.get_round().get_output_version()).await, 1);
    let mut rater = phones.open_phone(MemoryStorage::default());
    rater.run_session(&[5, 1002].map(|row| Rating { row, value: 5.0 })).await.unwrap();
    rater.wait_for_publication().await.unwrap();
    let rows = rater.fetch_rows(&[5, 6, 1001, 1002, 1100]).await.unwrap().rows;
    assert_eq!(list_statuses(&rows), [Removed, Active, SeededAndRemoved, Seeded, Unassigned]);
    assert_eq!(rows[3].unwrap()[COUNT_LANE..=ACTIVITY_LANE], [1, 1]);

    let [first, added, removed] = [0, 1, 2].map(|version| admin.download_model(Version(version)));
    let (first, added, removed) = tokio::try_join!(first, added, removed).unwrap();
    assert!((0..2000).filter(|&row| first[row] != added[row]).eq(1000..1100) && added == removed);
    assert!(added.iter().all(|row| row[COUNT_LANE..LANE_COUNT] == [0; 3]));
    let report = run_duet(path, &format_command(&cluster, Party::Helper, "audit deployment.json")).await;
    for line in ["version 1, add 100 tracks from row 1000 on", "version 2, remove 12 tracks", "their rows: 112 "] {
        assert!(report.contains(line), "expected {line:?} in {report}");
    }
}

#[tokio::test]
async fn an_index_from_before_catalog_updates_serves_refreshes_without_the_removed_tracks() {
    let (directory, cluster) = start_cluster(Rule::Ranking).await;
    let path = directory.path();
    let run = async |arguments: &str| run_duet(path, &format_command(&cluster, Party::Leader, arguments)).await;
    let phones = Phones::open(path).remove_send_limit();
    let mut phone = phones.open_phone(MemoryStorage::default());
    write_tracks(path, "new.npy", 200, 1);
    for command in ["catalog remove --rows 998-999", "catalog add new.npy", "catalog remove --rows 997,1199"] {
        run(command).await;
    }
    let (connection, worker) = (&phones.connection, phones.connection.choose_worker(None).await.unwrap());
    for (index_version, expected) in [(0, &[997, 998, 999, 1199][..]), (1, &[997, 1199]), (2, &[997, 1199]), (3, &[])] {
        assert_eq!(
            connection.get_removed_rows(&worker, Version(index_version), Version(3)).await.unwrap().rows,
            expected
        );
    }
    // A worker that is behind the phone's rows does not claim that nothing else was removed.
    let error = connection.get_removed_rows(&worker, Version(3), Version(4)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(duet_client::ErrorCode::UnknownVersion));
    let admin = cluster.get_admin(Party::Leader).unwrap();
    let (update, parts) = admin.download_operator_updates(Version(1)).await.unwrap().remove(0);
    let other_part = UpdatePart { removed_rows: vec![7], ..UpdatePart::default() };
    let other_update = OperatorUpdate { parts: [(0, hash_bytes(&other_part.encode()))].into(), ..update.clone() };
    for (version, update, part, is_valid) in [
        (1, &update, &parts[0], true),
        (1, &update, &other_part, false),
        (1, &other_update, &other_part, false),
        (3, &update, &parts[0], false),
    ] {
        let version = admin.get_version(Version(version)).await.unwrap();
        let removal = SignedRemoval { version, update: update.clone(), parts: vec![part.encode().into()] };
        assert_eq!(
            SignedRemoval::open_all(cluster.get_deployment(), &borsh::to_vec(&removal).unwrap()).is_ok(),
            is_valid
        );
    }
    let has_seeds = async || phone.refresh_cache(&[], None).await.unwrap().index_version >= Version(2);
    wait_until("the index has the added tracks", has_seeds).await;

    // A refresh races with the build, so the removals continue until one gets the earlier index.
    let (mut removed_row, mut version) = (999, Version(3));
    wait_until("a refresh precedes the build", async || {
        (removed_row, version) = (removed_row + 1, Version(version.0 + 1));
        run(&format!("catalog remove --rows {removed_row}")).await;
        let info = phone.refresh_cache(&[Rating { row: removed_row, value: 5.0 }], None).await.unwrap();
        let cached = collect_rows(&phone.get_home_screen().recommend_tracks(&[], &[], 2000).unwrap());
        assert_eq!(Vec::from_iter(cached.range(997..).copied()), Vec::from_iter(removed_row + 1..1199));
        assert_eq!(phone.get_min_version().await.unwrap(), version);
        info.index_version < version
    })
    .await;
}

#[tokio::test]
async fn a_restore_of_an_earlier_version_or_export_keeps_the_later_seeds() {
    let (directory, cluster) = start_cluster(Rule::Ranking).await;
    let (path, admin) = (directory.path(), cluster.get_admin(Party::Helper).unwrap());
    let run = async |party, arguments: &str| run_duet(path, &format_command(&cluster, party, arguments)).await;
    run(Party::Leader, "model export first.safetensors").await;
    let first = admin.download_model(Version(0)).await.unwrap();
    for (index, source) in (0..).zip(["--model-version 0", "first.safetensors"]) {
        // The addition lies between the two approvals.
        run(Party::Helper, &format!("model restore {source}")).await;
        write_tracks(path, "new.npy", 10, index);
        run(Party::Leader, "catalog add new.npy").await;
        let arguments = format_command(&cluster, Party::Leader, &format!("model restore {source} --rows 999-1000"));
        assert_failure(path, &arguments, "row 1000 got its track later").await;
        assert!(run(Party::Leader, &format!("model restore {source}")).await.contains("rows from 1000 on"));
        let version = Version(2 * index + 2);
        wait_until("the restore is published", async || admin.open_model(version).await.is_ok()).await;
        let restored = admin.download_model(version).await.unwrap();
        assert!((0..2000).filter(|&row| first[row] != restored[row]).eq(1000..1010 + 10 * index as usize), "{source}");
    }
}

#[tokio::test]
async fn batches_with_equal_files_get_distinct_rows() {
    let (directory, cluster) = start_cluster(Rule::BuiltIn).await;
    let path = directory.path();
    let add_tracks = async |arguments: &str| {
        run_duet(path, &format_command(&cluster, Party::Leader, &format!("catalog add {arguments}"))).await
    };
    export_embeddings(&path.join("zeros.npy"), &Settings::default(), None, &[[0; LANE_COUNT]; 10]).unwrap();
    assert_eq!(add_tracks("zeros.npy").await, format_rows(1000..1010));
    assert_eq!(add_tracks("zeros.npy").await, format_rows(1010..1020));
    let mut outputs = futures::future::join_all(["zeros.npy"; 2].map(add_tracks)).await;
    outputs.sort();
    assert_eq!(outputs.concat(), format_rows(1020..1040));

    // A placeholder can stand for other tracks, so its repetition needs a batch ID.
    let seeded_row = std::array::from_fn(|lane| i32::from(lane < DIMENSION));
    export_embeddings(&path.join("mixed.npy"), &Settings::default(), None, &[seeded_row; 2]).unwrap();
    assert_eq!(add_tracks("mixed.npy").await, format_rows(1040..1042));
    let arguments = format_command(&cluster, Party::Leader, "catalog add mixed.npy");
    assert_failure(path, &arguments, "got the rows 1040 to 1041").await;
    for (arguments, expected_rows) in [
        ("mixed.npy --batch-id a", 1042..1044),
        ("mixed.npy --batch-id a", 1042..1044),
        ("zeros.npy --batch-id a", 1044..1054),
        ("zeros.npy --batch-id b", 1054..1064),
        ("zeros.npy --batch-id a", 1044..1054),
    ] {
        assert_eq!(add_tracks(arguments).await, format_rows(expected_rows), "{arguments}");
    }
}

/// Publishes 9 contributions to `row`, which is one more than a row that takes a seed may have.
async fn contribute_to_row(phones: &Phones, row: u32) {
    let upload = async |_| {
        let mut phone = phones.open_phone(MemoryStorage::default());
        let version = phone.fetch_rows(&[row]).await.unwrap().version;
        phone
            .prepare_rows(version, vec![(row, std::array::from_fn(|lane| (lane <= ACTIVITY_LANE).into()))])
            .await
            .unwrap();
        phone.flush_outbox().await.unwrap();
        phone.wait_for_publication().await.unwrap();
    };
    futures::future::join_all((0..9).map(upload)).await;
}

async fn set_assigned_rows(path: &Path, cluster: &LocalCluster, row_count: u32) -> String {
    let (mut output, admin) = (String::new(), cluster.get_admin(Party::Leader).unwrap());
    for party in [Party::Helper, Party::Leader] {
        output =
            run_duet(path, &format_command(cluster, party, &format!("parameters --assigned-rows {row_count}"))).await;
    }
    let is_published = async || admin.get_catalog_status().await.unwrap().unassigned_rows.start == row_count;
    wait_until("the boundary has moved", is_published).await;
    output
}

#[tokio::test]
async fn a_lower_boundary_clears_its_rows_and_a_row_in_use_fails_an_addition() {
    let (directory, cluster) = start_cluster(Rule::BuiltIn).await;
    let (path, admin) = (directory.path(), cluster.get_admin(Party::Leader).unwrap());
    let (phones, add_command) =
        (Phones::open(path).remove_send_limit(), format_command(&cluster, Party::Leader, "catalog add new.npy"));
    let download_rows =
        async || admin.download_model(admin.get_head().await.unwrap().unwrap().record.version).await.unwrap();
    write_tracks(path, "new.npy", 10, 1);
    contribute_to_row(&phones, 995).await;
    contribute_to_row(&phones, 1005).await;
    assert_failure(path, &add_command, "row 1005 takes no seed, because it has 9 contributions").await;

    let mut expected = download_rows().await;
    expected[990..1000].fill([0; LANE_COUNT]);
    let output = set_assigned_rows(path, &cluster, 990).await;
    assert!(output.contains("clears the rows 990 to 999") && output.contains(" 9 counted"), "{output}");
    assert!(download_rows().await == expected);
    assert_eq!(run_duet(path, &add_command).await, format_rows(990..1000));
    assert_eq!(admin.download_statuses(990..1000).await.unwrap(), [Seeded; 10]);
}

#[tokio::test]
async fn no_boundary_gives_a_removed_row_to_another_track() {
    let (directory, cluster) = start_cluster(Rule::BuiltIn).await;
    let (path, admin) = (directory.path(), cluster.get_admin(Party::Leader).unwrap());
    let format_leader_command = |arguments| format_command(&cluster, Party::Leader, arguments);
    write_tracks(path, "new.npy", 10, 1);
    run_duet(path, &format_leader_command("catalog remove --rows 995")).await;
    assert_failure(path, &format_leader_command("parameters --assigned-rows 990"), "at least 996").await;

    // A removal can also be agreed after both commands have read the rows.
    let status = admin.get_catalog_status().await.unwrap();
    let mut parameters = status.parameters;
    parameters.options.assigned_rows = Some(990);
    for party in [Party::Helper, Party::Leader] {
        let approval =
            Approval { sequence_number: status.change_count, change: CosignedChange::SetParameters(parameters) };
        cluster.get_admin(party).unwrap().approve_change(approval).await.unwrap();
    }
    let is_published = async || admin.get_catalog_status().await.unwrap().unassigned_rows.start == 990;
    wait_until("the boundary has moved", is_published).await;
    assert_failure(path, &format_leader_command("catalog add new.npy"), "row 995 holds a removed track").await;
    set_assigned_rows(path, &cluster, 996).await;
    assert_eq!(run_duet(path, &format_leader_command("catalog add new.npy")).await, format_rows(996..1006));
    assert_eq!(admin.download_statuses(994..997).await.unwrap(), [Active, Removed, Seeded]);
}

#[tokio::test]
async fn bad_input_names_its_cause_and_changes_nothing() {
    let (directory, cluster) = start_cluster(Rule::BuiltIn).await;
    let path = directory.path();
    write_tracks(path, "one.npy", 1, 1);
    write_tracks(path, "many.npy", 1001, 1);
    let long_row = std::array::from_fn(|lane| if lane < DIMENSION { 1024 } else { 0 });
    export_embeddings(&path.join("long.npy"), &Settings::default(), None, &[long_row]).unwrap();
    let header = format!("{:117}\n", "{'descr': '<f4', 'fortran_order': False, 'shape': (64, 3), }");
    std::fs::write(
        path.join("columns.npy"),
        [&b"\x93NUMPY\x01\x00\x76\x00"[..], header.as_bytes(), &[0; 768]].concat(),
    )
    .unwrap();
    std::fs::write(path.join("indexed.csv"), "0,160\n1,161\n").unwrap();
    for (party, arguments, expected) in [
        (Party::Leader, "add columns.npy", "the shape is (64, 3)"),
        (Party::Leader, "remove --rows-file indexed.csv", "line 1 has 2 values"),
        (Party::Helper, "add one.npy", "only the leader"),
        (Party::Leader, "add missing.npy", "missing.npy"),
        (Party::Leader, "add one.npy --prior 16385", "1..=16384"),
        (Party::Leader, "add many.npy", "has 1000 unassigned rows; both operators can run `duet catalog grow 2001`"),
        (Party::Leader, "add long.npy", "row 0 has the norm 8, expected at most 4"),
        (Party::Leader, "remove", "--rows"),
        (Party::Leader, "remove --rows 7,x", "neither a row index"),
        (Party::Leader, "remove --rows 2000", "row 2000 does not exist"),
        (Party::Leader, "remove --rows 7,1000", "row 1000 has no track"),
        (Party::Leader, "remove --rows 0-250", "removes 251 tracks after 0 in the last 24 hours, but a day allows 250"),
    ] {
        assert_failure(path, &format_command(&cluster, party, &format!("catalog {arguments}")), expected).await;
    }
    run_duet(path, &format_command(&cluster, Party::Helper, "pause")).await;
    assert_failure(path, &format_command(&cluster, Party::Leader, "catalog add one.npy"), "while it pauses").await;
    assert_eq!(cluster.get_admin(Party::Leader).unwrap().get_catalog_status().await.unwrap().update_count, 0);
}

#[tokio::test]
async fn concurrent_and_interrupted_additions_get_distinct_rows_across_failovers() {
    let (directory, cluster) = start_cluster(Rule::BuiltIn).await;
    let (path, admin) = (directory.path(), cluster.get_admin(Party::Leader).unwrap());
    let commands = [0, 1, 2].map(|index| {
        write_tracks(path, &format!("{index}.npy"), 300, index);
        format_command(&cluster, Party::Leader, &format!("catalog add {index}.npy"))
    });
    let mut interrupted = build_command(path, &commands[0]).stdout(std::process::Stdio::null()).spawn().unwrap();
    let is_agreed = async || admin.get_catalog_status().await.unwrap().update_count == 1;
    wait_until("the first addition is agreed", is_agreed).await;
    interrupted.kill().await.unwrap();
    let restart_coordinators = async {
        for node in cluster.list_nodes().iter().filter(|node| node.id.role == NodeRole::Coordinator) {
            cluster.kill(node.id).unwrap();
            cluster.start(node.id).unwrap();
            tokio::task::yield_now().await;
        }
    };
    // A command that starts during an election can fail, and its user then repeats it.
    let repeat_command = async |command: &String| {
        let mut rows = None;
        let succeeds = async || {
            let output = collect_output(path, command).await;
            rows = output.status.success().then_some(output.stdout);
            rows.is_some()
        };
        wait_until("the command succeeds", succeeds).await;
        String::from_utf8(rows.unwrap()).unwrap()
    };
    let additions = futures::future::join_all(commands.iter().map(repeat_command));
    let (mut outputs, ()) = tokio::join!(additions, restart_coordinators);
    outputs[1..].sort();
    assert_eq!(outputs.concat(), format_rows(1000..1900));
    let status = admin.get_catalog_status().await.unwrap();
    assert_eq!((status.update_count, status.unassigned_rows), (3, 1900..2000));
}

#[tokio::test]
async fn a_growth_keeps_the_statuses_and_its_rows_are_unassigned() {
    let (directory, cluster) = start_cluster_with(|options| options.parameters.learning.rule = Rule::Ranking).await;
    let path = directory.path();
    let run = async |party, arguments: &str| run_duet(path, &format_command(&cluster, party, arguments)).await;
    let grow_catalog = async |row_count: u32| {
        let arguments = format!("catalog grow {row_count}");
        run(Party::Leader, &arguments).await;
        run(Party::Helper, &arguments).await;
        let admin = cluster.get_admin(Party::Leader).unwrap();
        let has_grown = async || admin.get_catalog_status().await.unwrap().unassigned_rows.end == row_count;
        wait_until("the growth is published", has_grown).await;
    };
    write_tracks(path, "new.npy", 100, 1);
    assert_failure(path, &format_command(&cluster, Party::Leader, "catalog add new.npy"), "catalog grow 2100").await;
    grow_catalog(2200).await;
    assert_eq!(run(Party::Leader, "catalog add new.npy").await, format_rows(2000..2100));
    run(Party::Leader, "catalog remove --rows 1999-2000").await;
    grow_catalog(5000).await;

    let mut phone = Phones::open(path).remove_send_limit().open_phone(MemoryStorage::default());
    phone.raise_min_version(Version(4)).await.unwrap();
    let rows = phone.fetch_rows(&[0, 1999, 2000, 2099, 2100, 4999]).await.unwrap().rows;
    assert_eq!(list_statuses(&rows), [Active, Removed, SeededAndRemoved, Seeded, Unassigned, Unassigned]);
}
