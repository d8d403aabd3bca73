//! The logs and snapshots of every release replay with the same hashes, and a replica that computes others stops.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{
    AckedBlocks, BlockBody, Change, CheckedUpload, Command, Format3Settings, Ledger, LedgerError, LogEntry, Policy,
    ProposalGuard, Rules, TermId, Verdict,
};
use duet_protocol::{CosignedHeader, Deployment, Parameters, Party, Round, Version};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::changes::{create_restore, create_size_change, sign_agreement};
use crate::fixture::{Keys, LedgerPair, PARTIES, create_manifest, create_upload};
use crate::reference::generate_body;

/// See `tests/recordings/README.md`.
#[derive(BorshSerialize, BorshDeserialize)]
struct Recording {
    /// The header of the leader's pending block, which commits to all earlier ones.
    last_header: CosignedHeader,
    logs: [Log; 2],
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Log {
    /// Each entry, and whether it succeeded.
    entries: Vec<(Vec<u8>, bool)>,
    /// Each snapshot, with the number of entries before it.
    snapshots: Vec<(u32, Vec<u8>)>,
}

fn get_recording_path(rules: Rules) -> String {
    format!("{}/tests/recordings/rules-{}.bin", env!("CARGO_MANIFEST_DIR"), rules as u8)
}

fn read_recording(rules: Rules) -> Recording {
    borsh::from_slice(&std::fs::read(get_recording_path(rules)).unwrap()).unwrap()
}

fn read_format_3_recording() -> Recording {
    borsh::from_slice(include_bytes!("../recordings/format-3.bin")).unwrap()
}

fn list_recordings() -> impl Iterator<Item = Recording> {
    let recordings = (1..=Rules::LATEST as u8).map(|number| read_recording(borsh::from_slice(&[number]).unwrap()));
    recordings.chain([read_format_3_recording()])
}

/// Returns parameters that do not depend on today's defaults.
pub fn read_recorded_parameters() -> Parameters {
    let deployment: Deployment = serde_json::from_str(include_str!("../recordings/deployment.json")).unwrap();
    deployment.get_parameters().clone()
}

fn create_empty_pair() -> LedgerPair {
    LedgerPair::new(Keys::with_parameters(read_recorded_parameters()), Policy::new(4))
}

/// Applies `entries` as a replica does, which stops at a divergence. Returns whether each entry succeeded.
fn replay_entries(ledger: &mut Ledger, entries: &[(Vec<u8>, bool)]) -> Result<Vec<bool>, LedgerError> {
    let apply = |(bytes, _): &(Vec<u8>, bool)| match ledger.apply(borsh::from_slice::<LogEntry>(bytes).unwrap()) {
        Err(error @ LedgerError::Diverged { .. }) => Err(error),
        result => Ok(result.is_ok()),
    };
    entries.iter().map(apply).collect()
}

/// Replays both logs, and completes the pending block.
fn replay_recording(recording: &Recording) -> LedgerPair {
    let mut pair = create_empty_pair();
    for (ledger, log) in [&mut pair.leader, &mut pair.helper].into_iter().zip(&recording.logs) {
        let expected: Vec<bool> = log.entries.iter().map(|(_, has_succeeded)| *has_succeeded).collect();
        assert_eq!(replay_entries(ledger, &log.entries).unwrap(), expected);
    }
    // The pending block keeps its rules through a snapshot in the latest format.
    pair.leader = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
    pair.cosign_pending_block();
    assert_eq!(pair.get_chain().get_head(), Some(&recording.last_header));
    pair
}

#[test]
fn recorded_logs_replay_with_the_same_hashes_and_continue_under_the_latest_rules() {
    for recording in list_recordings() {
        let mut pair = replay_recording(&recording);
        pair.advance_epoch();
        assert_eq!(pair.helper.get_chain().get_rules(), Rules::LATEST);
        pair.get_chain().get_checkpoint().verify(&pair.keys.deployment).unwrap();
    }
}

#[test]
fn the_first_block_after_an_upgrade_is_acked_for_the_earlier_uploads() {
    for rules in [Rules::V1, Rules::V2] {
        let mut pair = replay_recording(&read_recording(rules));
        let height = pair.commit_block(pair.create_body()).header.height;
        pair.commit_block(pair.create_body());
        assert_eq!(pair.get_chain().get_acked_blocks().get_latest().map(|block| block.height), Some(height));
    }
}

#[test]
fn recorded_snapshots_lead_to_the_same_state_as_the_logs() {
    let pair = create_empty_pair();
    for (party, log) in list_recordings().flat_map(|recording| PARTIES.into_iter().zip(recording.logs)) {
        let mut expected = pair.keys.create_ledger(party, &pair.policy);
        replay_entries(&mut expected, &log.entries).unwrap();
        assert!(!log.snapshots.is_empty());
        for (entry_count, snapshot) in &log.snapshots {
            let mut ledger = pair.keys.create_ledger(party, &pair.policy);
            ledger.restore_snapshot(borsh::from_slice(snapshot).unwrap()).unwrap();
            replay_entries(&mut ledger, &log.entries[*entry_count as usize..]).unwrap();
            assert_eq!(ledger.get_chain().get_head(), expected.get_chain().get_head());
            assert_eq!(ledger.get_settings(), expected.get_settings());
            assert_eq!(
                ledger.get_pending().map(|pending| &pending.0),
                expected.get_pending().map(|pending| &pending.0)
            );
            assert_eq!(ledger.get_settings(), expected.get_settings());
        }
    }
}

/// The log has approvals and a confirmed withdrawal between its other changes, whose revisions must stay the same.
#[test]
fn a_log_of_format_3_gives_the_settings_that_its_workers_have_recorded() {
    let mut bytes = &include_bytes!("../recordings/ledger-record-v1")[..];
    let (_, recorded) = <(AckedBlocks, Format3Settings)>::deserialize(&mut bytes).unwrap();
    let pair = replay_recording(&read_format_3_recording());
    let settings = pair.leader.get_settings();
    assert!(settings.is_paused && settings.draining_addresses.contains("a"), "{settings:?}");
    assert_eq!(*settings, recorded.into());
}

#[test]
fn a_replica_that_executes_blocks_differently_stops() {
    // Other parameters stand for changed rules. They also change the deployment ID, as a foreign directory does.
    let keys = Keys::with_parameters(Parameters { max_staleness: 1, ..read_recorded_parameters() });
    for (party, log) in list_recordings().flat_map(|recording| PARTIES.into_iter().zip(recording.logs)) {
        let mut ledger = keys.create_ledger(party, &Policy::new(4));
        assert!(replay_entries(&mut ledger, &log.entries).is_err(), "{party:?}");
        assert_eq!(ledger.get_chain().get_height(), 0);
        // The first entry of format-3.bin is no block, and a snapshot without a block holds no signature.
        for (_, snapshot) in log.snapshots.iter().filter(|(entry_count, _)| *entry_count > 1) {
            let result = ledger.restore_snapshot(borsh::from_slice(snapshot).unwrap());
            assert!(matches!(result, Err(LedgerError::Diverged { .. })), "{party:?}: {result:?}");
        }
    }
}

#[test]
fn a_signed_block_that_replays_with_another_header_stops_both_operators() {
    let mut pair = LedgerPair::with_initial_version(2);
    let (body, altered_body) = (pair.create_body(), BlockBody { advances_epoch: true, ..pair.create_body() });
    let mut replayed = pair.clone();
    pair.leader.apply(Command::Propose(body)).unwrap();
    let mut proposal = pair.leader.get_pending().unwrap().0.clone();
    let mut snapshot = borsh::to_vec(&pair.leader.take_snapshot()).unwrap();
    pair.cosign_pending_block();

    let body_bytes = borsh::to_vec(&proposal.body).unwrap();
    let offset = snapshot.windows(body_bytes.len()).rposition(|window| window == body_bytes).unwrap();
    snapshot[offset..][..body_bytes.len()].copy_from_slice(&borsh::to_vec(&altered_body).unwrap());
    proposal.body = altered_body.clone();
    replayed.leader.apply(Command::Propose(altered_body)).unwrap();
    let results = [
        replayed.leader.apply(Command::Commit(Box::new(pair.get_chain().get_head().unwrap().clone()))),
        replayed.helper.apply(Command::Append(Box::new(proposal))),
        replayed.leader.restore_snapshot(borsh::from_slice(&snapshot).unwrap()),
    ];
    for result in results {
        let error = result.unwrap_err();
        assert!(matches!(error, LedgerError::Diverged { .. }) && error.to_string().contains("block 2"), "{error}");
    }
}

#[test]
fn a_validated_command_that_another_got_ahead_of_stops_nothing() {
    let mut pair = LedgerPair::with_initial_version(2);
    let propose = Command::Propose(pair.create_body());
    pair.leader.apply(propose.clone()).unwrap();
    assert!(matches!(pair.leader.apply(propose), Err(LedgerError::BlockPending(2))));
    let append = Command::Append(Box::new(pair.leader.get_pending().unwrap().0.clone()));
    pair.cosign_pending_block();
    let commit = Command::Commit(Box::new(pair.get_chain().get_head().unwrap().clone()));
    let adopt = Command::Adopt(Box::new(pair.get_chain().export_checkpoint()));
    pair.advance_epoch();
    for result in [pair.helper.apply(append), pair.leader.apply(commit), pair.leader.apply(adopt)] {
        assert!(matches!(result, Err(LedgerError::Stale { current: 3, actual: 2 })), "{result:?}");
    }
}

#[test]
fn a_later_format_is_refused_by_its_version() {
    let mut bytes = borsh::to_vec(&LogEntry::from(Command::MergeSettings(Box::default()))).unwrap();
    bytes[1] += 1;
    let error = borsh::from_slice::<LogEntry>(&bytes).unwrap_err();
    assert_eq!(error.to_string(), "the ledger's format version is 6, expected 1 to 5");
}

#[test]
fn both_operators_know_which_rounds_hold_legacy_uploads() {
    let list_rounds = |ledger: &Ledger| -> Vec<u64> {
        (0..30).filter(|round| ledger.get_chain().holds_legacy_uploads(Round(*round))).collect()
    };
    // The recording ends with the sealed round 9, and one upload in round 10 from the pending block.
    let mut pair = replay_recording(&read_recording(Rules::V1));
    assert_eq!(list_rounds(&pair.leader), [9, 10]);
    for expected in [&[10][..], &[], &[]] {
        pair.advance_epoch();
        pair.publish_version();
        pair.fill_round();
        let mut adopter = pair.keys.create_ledger(Party::Helper, &pair.policy);
        adopter.apply(Command::Adopt(Box::new(pair.get_chain().export_checkpoint()))).unwrap();
        let restored = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
        for ledger in [&pair.leader, &pair.helper, &adopter, &restored] {
            assert_eq!(list_rounds(ledger), expected);
        }
    }
}

#[test]
fn both_operators_know_which_rounds_hold_unchecked_uploads() {
    let mut pair = LedgerPair::new(Keys::new(2, 4), Policy::new(2));
    pair.commit_block(BlockBody { rules: Rules::V3, publication: pair.create_publication(), ..pair.create_body() });
    // The earlier rules start round 0, which the first block of the upgrade seals.
    for (rules, numbers) in [(Rules::V3, 0..1), (Rules::LATEST, 1..3)] {
        let submissions = vec![pair.create_submission(&Vec::from_iter(numbers.map(|number| create_upload(number, 0))))];
        pair.commit_block(BlockBody { rules, submissions, ..pair.create_body() });
        for ledger in [&pair.helper, &pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader)] {
            assert_eq!([0, 1].map(|round| ledger.get_chain().holds_unchecked_uploads(Round(round))), [true, false]);
        }
    }
}

#[test]
fn only_rounds_that_were_sealed_before_the_upgrade_keep_their_earlier_noise() {
    for rules in [Rules::V1, Rules::V2] {
        let mut pair = LedgerPair::new(Keys::new(2, 4), Policy::new(2));
        pair.commit_block(BlockBody { rules, publication: pair.create_publication(), ..pair.create_body() });
        // The earlier rules seal round 0 and start round 1, which the first block of the upgrade seals.
        for (rules, numbers) in [(rules, 0..3), (Rules::LATEST, 3..4)] {
            let uploads = Vec::from_iter(numbers.map(|number| create_upload(number, 0)));
            let submissions = vec![pair.create_submission(&uploads)];
            pair.commit_block(BlockBody { rules, submissions, ..pair.create_body() });
            assert_eq!(pair.get_chain().get_noise_context(Round(0)).unwrap().list_hash, None);
        }
        let mut adopter = pair.keys.create_ledger(Party::Helper, &pair.policy);
        adopter.apply(Command::Adopt(Box::new(pair.get_chain().export_checkpoint()))).unwrap();
        let restored = pair.keys.restore_ledger(Party::Leader, &pair.policy, &pair.leader);
        let expected = [None, Some(pair.get_chain().get_sealed_round(Round(1)).unwrap().summary.hash)];
        for ledger in [&pair.leader, &pair.helper, &adopter, &restored] {
            let get_list_hash = |round| ledger.get_chain().get_noise_context(Round(round)).unwrap().list_hash;
            assert_eq!([0, 1].map(get_list_hash), expected, "{rules:?}");
        }
    }
}

#[test]
fn a_chain_never_returns_to_earlier_rules() {
    let mut pair = LedgerPair::with_initial_version(4);
    let uploads = [create_upload(0, 0), CheckedUpload { helper_share: [0; 8], ..create_upload(0, 0) }];
    let body =
        BlockBody { rules: Rules::V1, submissions: vec![pair.create_submission(&uploads)], ..pair.create_body() };
    assert_eq!(pair.commit_block(body).verdicts, [[Verdict::Included(Round(0)); 2]]);
    assert!(!pair.get_chain().holds_legacy_uploads(Round(0)));
}

#[test]
fn the_helper_accepts_only_one_block_with_earlier_rules() {
    let (mut pair, mut guard) = (create_empty_pair(), ProposalGuard::default());
    for (rules, expected) in [(Rules::V1, true), (Rules::V1, false), (Rules::LATEST, true)] {
        pair.leader.apply(Command::Propose(BlockBody { rules, ..pair.create_body() })).unwrap();
        for _ in 0..2 {
            let result = guard.check_proposal(Default::default(), &pair.leader.get_pending().unwrap().0);
            assert_eq!(result.is_ok(), expected, "{result:?}");
        }
        pair.cosign_pending_block();
    }
}

#[test]
#[ignore = "writes a recording"]
fn record_the_latest_rules() {
    let (mut pair, mut logs) = (create_empty_pair(), [Log::default(), Log::default()]);
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let mut record = |party: Party, ledger: &mut Ledger, command: Command, takes_snapshot: bool| {
        let log = &mut logs[party as usize];
        log.entries.push((borsh::to_vec(&LogEntry::from(command.clone())).unwrap(), ledger.apply(command).is_ok()));
        if takes_snapshot {
            log.snapshots.push((log.entries.len() as u32, borsh::to_vec(&ledger.take_snapshot()).unwrap()));
        }
    };
    let mut height = 0;
    let last_header = loop {
        height += 1;
        let mut body = generate_body(&mut rng, &pair);
        let shares = body.submissions.iter_mut().flat_map(|submission| &mut submission.leader_shares);
        shares.for_each(|share| share[0] ^= u8::from(rng.random_bool(0.2)));
        if let Some(mut manifest) = body.publication.clone().map(|publication| publication.manifest) {
            manifest.serving_shards = if rng.random() { create_manifest(Version(height)).shards } else { Vec::new() };
            manifest.reversal_parts.extend(manifest.serving_shards.first().map(|hash| (0, *hash)));
            body.publication = pair.keys.sign_publication(pair.get_chain(), manifest);
        }
        let change = if rng.random() { create_restore() } else { create_size_change(&pair, 2, rng.random_range(2..6)) };
        body.agreement = (height % 7 == 0).then(|| sign_agreement(&pair, change, Party::Helper));
        record(Party::Leader, &mut pair.leader, Command::Propose(body), height % 20 == 0);
        let proposal = pair.leader.get_pending().unwrap().0.clone();
        let helper_key = pair.keys.get_identity_key(Party::Helper);
        let head = proposal.attach_signature(helper_key.sign(pair.keys.deployment.get_id(), &proposal.header.value));
        if height == 40 {
            break head;
        }
        record(Party::Leader, &mut pair.leader, Command::Commit(Box::new(head)), false);
        let commands = match height {
            15 => vec![
                Command::Adopt(Box::new(pair.get_chain().export_checkpoint())),
                Command::Append(Box::new(proposal)),
                Command::Backfill(pair.get_chain().list_records(Version(0)..Version(2))),
                Command::ChangeSetting(Change::SetDraining { address: "a".into(), is_draining: true }, TermId(1)),
                Command::MergeSettings(Box::default()),
            ],
            _ => vec![Command::Append(Box::new(proposal))],
        };
        commands.into_iter().for_each(|command| record(Party::Helper, &mut pair.helper, command, height == 30));
    };
    std::fs::write(get_recording_path(Rules::LATEST), borsh::to_vec(&Recording { last_header, logs }).unwrap())
        .unwrap();
}

#[test]
fn an_upgrade_can_be_repeated_after_a_rollback_that_lost_no_ack() {
    let [first, second] = [1, 2].map(|number| {
        let mut pair = replay_recording(&read_recording(Rules::V2));
        pair.commit_block(BlockBody { term_id: TermId(number), ..pair.create_body() });
        pair.get_chain().get_acked_blocks().clone()
    });
    assert!(first.iter().all(|block| second.covers(block)), "the workers' record stops the second upgrade");
}

#[test]
fn a_chain_of_an_earlier_release_covers_the_upgrade_only_from_its_height_on() {
    let recording = read_recording(Rules::V2);
    let mut pair = replay_recording(&recording);
    let (latest_backup, mut old_backup) = (pair.leader.clone(), create_empty_pair().leader);
    let entries = &recording.logs[0].entries;
    replay_entries(&mut old_backup, &entries[..entries.len() / 2]).unwrap();
    pair.commit_block(BlockBody { term_id: TermId(1), ..pair.create_body() });
    let block = pair.get_chain().get_acked_blocks().get_latest().unwrap();
    assert!(latest_backup.get_chain().covers_block(block));
    assert!(!old_backup.get_chain().covers_block(block));
}

/// The first byte of a proposal in format 1.
const PROPOSE_TAG: u8 = 0;
/// The first byte of a commit in format 1.
const COMMIT_TAG: u8 = 2;

#[test]
fn a_commit_of_format_1_can_be_repeated_after_a_snapshot() {
    let [log, _] = read_recording(Rules::V1).logs;
    let mut expected = create_empty_pair().leader;
    replay_entries(&mut expected, &log.entries).unwrap();
    let (entry_count, snapshot) = log.snapshots.last().unwrap();
    let (earlier_entries, later_entries) = log.entries.split_at(*entry_count as usize);
    for commit in earlier_entries.iter().filter(|(bytes, has_succeeded)| *has_succeeded && bytes[0] == COMMIT_TAG) {
        for index in 0..=later_entries.len() {
            let mut ledger = create_empty_pair().leader;
            ledger.restore_snapshot(borsh::from_slice(snapshot).unwrap()).unwrap();
            let mut entries = later_entries.to_vec();
            entries.insert(index, commit.clone());
            assert!(replay_entries(&mut ledger, &entries).is_ok(), "a repeated commit stops the leader");
            assert_eq!(ledger.get_chain().get_head(), expected.get_chain().get_head());
            assert_eq!(ledger.get_pending().unwrap().0, expected.get_pending().unwrap().0);
        }
    }
}

#[test]
fn a_leader_stops_at_the_proposal_after_a_block_of_format_1_that_diverges() {
    let keys = Keys::with_parameters(Parameters { max_staleness: 1, ..read_recorded_parameters() });
    let [log, _] = read_recording(Rules::V1).logs;
    let mut proposals = log.entries.iter().enumerate().filter(|(_, entry)| entry.1 && entry.0[0] == PROPOSE_TAG);
    let (index, _) = proposals.nth(1).unwrap();
    let mut ledger = keys.create_ledger(Party::Leader, &Policy::new(4));
    assert!(replay_entries(&mut ledger, &log.entries[..=index]).is_err());
    assert_eq!(ledger.get_chain().get_height(), 0);
}

/// An entry that fails in the replay has the bytes of a proposal that 0.2.2 refused, so it must not stop the helper.
#[test]
fn a_helper_whose_log_of_format_1_ends_with_a_failed_entry_adopts_the_leaders_checkpoint() {
    let recording = read_recording(Rules::V1);
    let (pair, entries) = (replay_recording(&recording), &recording.logs[1].entries);
    let failed_indices = Vec::from_iter((0..entries.len()).filter(|index| !entries[*index].1));
    assert!(!failed_indices.is_empty());
    for index in failed_indices {
        let mut helper = create_empty_pair().helper;
        replay_entries(&mut helper, &entries[..=index]).unwrap();
        helper.apply(Command::Adopt(Box::new(pair.get_chain().export_checkpoint()))).unwrap();
        assert_eq!(helper.get_chain().get_head(), Some(&recording.last_header));
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the helper continues before a block that it signed")]
    fn a_helper_stops_if_only_its_last_block_of_format_1_diverges() {
        let keys = Keys::with_parameters(Parameters { max_staleness: 1, ..read_recorded_parameters() });
        let [_, log] = read_recording(Rules::V1).logs;
        assert!(log.entries[0].1);
        let result = replay_entries(&mut keys.create_ledger(Party::Helper, &Policy::new(4)), &log.entries[..1]);
        assert!(result.is_err(), "the helper continues before a block that it signed");
    }
}
