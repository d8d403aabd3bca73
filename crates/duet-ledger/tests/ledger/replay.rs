//! The logs and snapshots of every release replay with the same hashes, and a replica that computes others stops.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::{
    BlockBody, Change, CheckedUpload, Command, Ledger, LedgerError, LogEntry, Policy, ProposalGuard, Rules, TermId,
    Verdict,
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

fn list_recordings() -> impl Iterator<Item = Recording> {
    (1..=Rules::LATEST as u8).map(|number| read_recording(borsh::from_slice(&[number]).unwrap()))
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

#[test]
fn a_replica_that_executes_blocks_differently_stops() {
    // Other parameters stand for changed rules. They also change the deployment ID, as a foreign directory does.
    let keys = Keys::with_parameters(Parameters { max_staleness: 1, ..read_recorded_parameters() });
    for (party, log) in list_recordings().flat_map(|recording| PARTIES.into_iter().zip(recording.logs)) {
        let mut ledger = keys.create_ledger(party, &Policy::new(4));
        assert!(replay_entries(&mut ledger, &log.entries).is_err(), "{party:?}");
        assert_eq!(ledger.get_chain().get_height(), 0);
        for (_, snapshot) in &log.snapshots {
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
    let mut bytes = borsh::to_vec(&LogEntry::from(Command::Configure(Change::SetPaused(true)))).unwrap();
    bytes[1] += 1;
    let error = borsh::from_slice::<LogEntry>(&bytes).unwrap_err();
    assert_eq!(error.to_string(), "the ledger's format version is 4, expected 1 to 3");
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

#[test]
#[ignore = "writes a recording"]
fn record_the_commands_of_format_3() {
    use duet_ledger::{Approval, Eviction, MissingVersions};
    use duet_protocol::{Day, SealingKeyId, hash_bytes};

    fn record(pair: &mut LedgerPair, logs: &mut [Log; 2], party: Party, command: Command) {
        let ledger = if party == Party::Leader { &mut pair.leader } else { &mut pair.helper };
        let (log, is_block) = (
            &mut logs[party as usize],
            matches!(
                command,
                Command::Propose(_)
                    | Command::Commit(_)
                    | Command::Append(_)
                    | Command::SetPeerKeptVersions(_)
                    | Command::ConfirmBlock(_)
            ),
        );
        log.entries.push((borsh::to_vec(&LogEntry::from(command.clone())).unwrap(), true));
        ledger.apply(command).unwrap();
        if !is_block && log.entries.len() % 2 == 0 || log.entries.len() == 1 {
            log.snapshots.push((log.entries.len() as u32, borsh::to_vec(&ledger.take_snapshot()).unwrap()));
        }
    }
    let (mut pair, mut logs) = (create_empty_pair(), [Log::default(), Log::default()]);
    for (party, count) in [(Party::Leader, 2), (Party::Helper, 12)] {
        let policy = Policy {
            retained_models: count,
            retained_lists: count,
            retained_list_days: 0,
            retained_hourly_models: 0,
            retained_daily_models: 0,
            ..Policy::new(4)
        };
        record(&mut pair, &mut logs, party, Command::SetRetention(policy.get_retention()));
    }
    let mut height = 0;
    let last_header = loop {
        height += 1;
        let mut body = BlockBody { publication: pair.create_publication(), term_id: TermId(1), ..pair.create_body() };
        if height > 1 {
            let base_version = pair.get_chain().get_next_version().0 - 1;
            let uploads = Vec::from_iter((0..4).map(|number| create_upload(4 * height + number, base_version)));
            body.submissions = vec![pair.create_submission(&uploads)];
        }
        body.agreement = (height == 9).then(|| sign_agreement(&pair, create_restore(), Party::Helper));
        record(&mut pair, &mut logs, Party::Leader, Command::Propose(body));
        let proposal = pair.leader.get_pending().unwrap().0.clone();
        let helper_key = pair.keys.get_identity_key(Party::Helper);
        let head = proposal.attach_signature(helper_key.sign(pair.keys.deployment.get_id(), &proposal.header.value));
        if height == 24 {
            break head;
        }
        record(&mut pair, &mut logs, Party::Leader, Command::Commit(Box::new(head)));
        if height == 13 {
            let checkpoint = pair.get_chain().export_checkpoint();
            record(&mut pair, &mut logs, Party::Helper, Command::Adopt(Box::new(checkpoint)));
            let next_version = pair.get_chain().get_next_version();
            let records = pair.get_chain().list_records(Version(0)..next_version);
            record(&mut pair, &mut logs, Party::Helper, Command::Backfill(records));
            let models = pair.get_chain().list_unknown_models(next_version, &Default::default());
            record(&mut pair, &mut logs, Party::Helper, Command::BackfillModels(models));
        } else if !(10..13).contains(&height) {
            record(&mut pair, &mut logs, Party::Helper, Command::Append(Box::new(proposal)));
        }
        if let Some(block) = pair.helper.get_chain().get_acked_blocks().get_latest() {
            record(&mut pair, &mut logs, Party::Helper, Command::ConfirmBlock(block));
        }
        for party in PARTIES {
            let (own, peer) =
                if party == Party::Leader { (&pair.leader, &pair.helper) } else { (&pair.helper, &pair.leader) };
            let (settings, chain) = (own.get_settings().clone(), own.get_chain());
            let set = |change| Command::ChangeSetting(change, TermId(1 + height / 16));
            let approval = Approval { sequence_number: chain.get_change_count(), change: create_restore() };
            let mut commands = vec![Command::SetPeerKeptVersions(peer.get_chain().get_kept_versions().clone())];
            commands.extend(match height {
                1 => vec![set(Change::SetDraining { address: "a".into(), is_draining: true })],
                2 | 7 | 19 => vec![set(Change::SetApproval(Some(approval.into())))],
                3 | 8 | 20 => {
                    let mut settings = settings;
                    settings.add_witnesses(height..height + 3, 2);
                    vec![Command::MergeSettings(Box::new(settings))]
                }
                4 => vec![set(Change::SetApproval(None))],
                5 => vec![Command::ConfirmWithdrawal(Box::new(settings))],
                6 => vec![set(Change::RotateSealingKey(SealingKeyId([1; 16]))), set(Change::DeleteSealingKeys(Day(7)))],
                14 if party == Party::Leader => vec![Command::SetRoundAge(
                    borsh::from_slice(&borsh::to_vec(&(chain.get_open_round(), 5000u64)).unwrap()).unwrap(),
                )],
                15 => {
                    let (lists, mut models) = chain.list_missing_candidates();
                    vec![Command::SetMissing(MissingVersions {
                        list_end: Version(lists.start.0 + 2),
                        models: models.next().into_iter().collect(),
                    })]
                }
                17 => vec![Command::ConfirmLists(Version(chain.get_listed_versions().start.0 + 1))],
                18 if party == Party::Leader => {
                    let end = Version(chain.find_evictable_versions().unwrap().start.0 + 3);
                    vec![Command::SetEviction(Eviction { end, worker_count: 3, is_suspended: false })]
                }
                21 => vec![set(Change::SetPaused(true))],
                22 => {
                    let models = chain.list_missing_candidates().1.take(1).collect();
                    vec![Command::SetMissing(MissingVersions { models, ..chain.get_missing_versions().clone() })]
                }
                _ => Vec::new(),
            });
            commands.into_iter().for_each(|command| record(&mut pair, &mut logs, party, command));
        }
    };
    for (ledger, log) in [&pair.leader, &pair.helper].into_iter().zip(&mut logs) {
        log.snapshots.push((log.entries.len() as u32, borsh::to_vec(&ledger.take_snapshot()).unwrap()));
        let chain = ledger.get_chain();
        println!(
            "{} snapshots; next {:?} listed {:?} models {:?} {:?} {:?} unconfirmed {:?}",
            log.snapshots.len(),
            chain.get_next_version(),
            chain.get_listed_versions(),
            Vec::from_iter(chain.list_retained_models().map(|model| model.version.0)),
            chain.get_missing_versions(),
            chain.get_eviction(),
            chain.get_unconfirmed_lists()
        );
    }
    let (directory, settings) =
        (format!("{}/tests/recordings", env!("CARGO_MANIFEST_DIR")), pair.leader.get_settings());
    std::fs::write(format!("{directory}/format-3.bin"), borsh::to_vec(&Recording { last_header, logs }).unwrap())
        .unwrap();
    let receipt = settings.derive_witness_receipt(20);
    assert!(receipt.is_some());
    let content = borsh::to_vec(&(pair.get_chain().get_acked_blocks(), settings, 20u64, receipt)).unwrap();
    std::fs::write(format!("{directory}/ledger-record-v1"), [&content[..], &hash_bytes(&content).0].concat()).unwrap();
}
