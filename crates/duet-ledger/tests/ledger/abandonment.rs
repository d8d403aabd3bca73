//! The abandonment of lost files and blocks.

use std::collections::{BTreeMap, BTreeSet};

use duet_ledger::{
    Abandonment, AckedBlock, Approval, BlobId, BlockBody, Chain, Command, CosignedChange, LostBlocks, LostFiles,
    Policy, RetentionPolicy, Rules, SignedModel, TermId, UploadStatus, Verdict,
};
use duet_protocol::{FileGroup, IndexSet, ListSummary, Loss, Party, Round, UpdateOrigin, UploadId, Version};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::changes::{commit_change, create_restore, create_size_change, sign_agreement};
use crate::fixture::{Keys, LedgerPair, create_digest, create_upload};
use crate::reference::generate_body;

/// Returns the abandonment of `blobs`, with a replacement for each shard that needs one.
pub fn create_abandonment(chain: &Chain, blobs: impl IntoIterator<Item = BlobId>) -> CosignedChange {
    let files = LostFiles::new(blobs, []);
    let indices = chain.list_replaced_shards(&files).into_iter();
    let replacement = indices.map(|index| (index, create_digest(index.into()))).collect();
    CosignedChange::Abandon(Abandonment::Files { files, replacement }.into())
}

fn abandon_blobs(pair: &mut LedgerPair, blobs: impl IntoIterator<Item = BlobId>) -> bool {
    commit_change(pair, create_abandonment(pair.get_chain(), blobs))
}

/// Returns the abandonment of what `lost` holds, as its workers would know it.
pub fn create_block_abandonment(lost: &Chain) -> CosignedChange {
    create_abandonment_up_to(lost, lost.get_acked_blocks().get_latest().unwrap())
}

/// Returns the abandonment of what `backup` lacks of `lost`.
pub fn create_backup_abandonment(lost: &Chain, backup: &Chain) -> CosignedChange {
    create_abandonment_up_to(lost, backup.find_missing_block(lost.get_acked_blocks()).unwrap())
}

fn create_abandonment_up_to(lost: &Chain, block: AckedBlock) -> CosignedChange {
    let latest = lost.get_latest_version().unwrap();
    let model = SignedModel::new(latest.clone(), lost.get_manifest(latest.record.version).unwrap().clone());
    let end_round = Round(latest.record.version.0 + 2);
    CosignedChange::Abandon(Abandonment::Blocks(LostBlocks { block, model, end_round }).into())
}

/// Submits each of the uploads with `numbers` in a segment of its own, and returns those segments.
fn submit_separately<const N: usize>(pair: &mut LedgerPair, numbers: [u64; N], base_version: u64) -> [BlobId; N] {
    numbers.map(|number| {
        let submission = pair.create_submission(&[create_upload(number, base_version)]);
        let segment = BlobId::Segment(submission.receipt.value.segment);
        assert!(matches!(pair.commit_submission(submission)[..], [Verdict::Included(_)]));
        segment
    })
}

fn summarize_uploads(round: u64, numbers: &[u64]) -> ListSummary {
    ListSummary::new(Round(round), &Vec::from_iter(numbers.iter().map(|number| create_upload(*number, 0).id)))
}

/// Publishes the next version, and returns its list and its losses.
fn publish_losses(pair: &mut LedgerPair) -> (ListSummary, Vec<Loss>) {
    pair.publish_version();
    let record = &pair.helper.get_chain().get_latest_version().unwrap().record;
    (record.list, record.losses.clone())
}

fn create_pair(round_size: u32) -> LedgerPair {
    let mut pair = LedgerPair::new(Keys::new(2, 4), Policy::new(round_size));
    pair.publish_version();
    pair
}

#[test]
fn the_oldest_sealed_round_is_void_and_a_later_one_loses_only_its_segment() {
    let mut pair = create_pair(3);
    let segments = submit_separately(&mut pair, [0, 1, 2, 3, 4, 5], 0);
    assert!(abandon_blobs(&mut pair, [segments[0], segments[4]]));
    assert!(segments[..3].iter().chain([&segments[4]]).all(|segment| pair.get_chain().is_garbage(segment)));
    let void_loss = Loss::Round(Some(summarize_uploads(0, &[0, 1, 2])));
    assert_eq!(publish_losses(&mut pair), (summarize_uploads(0, &[]), vec![void_loss]));
    assert!(
        !pair.get_chain().is_garbage(&BlobId::List { round: Round(0), hash: summarize_uploads(0, &[0, 1, 2]).hash })
    );
    // An operator may have seen the void round's sum, so its uploads enter no other, and get no signed expiry.
    let [void_upload, kept_upload] = [1, 3].map(|number| create_upload(number, 0));
    assert_eq!(
        pair.submit_uploads(&[void_upload.clone(), kept_upload]),
        [Verdict::Expired, Verdict::Included(Round(1))]
    );
    assert_eq!(
        pair.get_chain().get_upload_status(void_upload.id, void_upload.device, Version(0)),
        UploadStatus::Closed { end: Round(1) }
    );
    assert_eq!(
        publish_losses(&mut pair),
        (summarize_uploads(1, &[3, 5]), vec![Loss::Uploads(summarize_uploads(1, &[4]))])
    );
}

#[test]
fn a_later_sealed_round_loses_all_uploads_if_the_rest_lacks_the_minimum_size() {
    let mut pair = create_pair(2);
    let segments = submit_separately(&mut pair, [0, 1, 2, 3], 0);
    assert!(abandon_blobs(&mut pair, [segments[3]]));
    assert_eq!(publish_losses(&mut pair), (summarize_uploads(0, &[0, 1]), vec![]));
    assert_eq!(publish_losses(&mut pair).1, [Loss::Uploads(summarize_uploads(1, &[2, 3]))]);
}

#[test]
fn the_open_round_stays_open_and_takes_the_lost_upload_again() {
    let mut pair = create_pair(3);
    let [lost, _] = submit_separately(&mut pair, [0, 1], 0);
    assert!(abandon_blobs(&mut pair, [lost]) && !abandon_blobs(&mut pair, [lost]));
    assert_eq!((pair.get_chain().get_open_round(), pair.get_chain().get_open_upload_count()), (Round(0), 1));
    submit_separately(&mut pair, [0, 2], 0);
    assert_eq!(
        publish_losses(&mut pair),
        (summarize_uploads(0, &[1, 0, 2]), vec![Loss::Uploads(summarize_uploads(0, &[0]))])
    );
}

#[test]
fn a_lost_shard_is_replaced_ahead_of_the_round_that_needs_it() {
    for (open_numbers, is_too_small) in [(&[3_u64][..], true), (&[3, 4], false)] {
        let mut pair = create_pair(3);
        submit_separately(&mut pair, [0, 1, 2], 0);
        open_numbers.iter().for_each(|number| _ = submit_separately(&mut pair, [*number], 0));
        let shard = pair.get_chain().list_required_blobs().find(|blob| matches!(blob, BlobId::Shard { index: 1, .. }));
        let unreplaced = Abandonment::Files { files: LostFiles::new(shard, []), replacement: BTreeMap::new() };
        assert!(!commit_change(&mut pair, CosignedChange::Abandon(unreplaced.into())));
        assert!(abandon_blobs(&mut pair, shard) && !pair.get_chain().has_first_pass(Round(0)));
        let part = BlobId::UpdatePart { origin: UpdateOrigin::Restore(0), index: 1, hash: create_digest(1) };
        assert!(pair.get_chain().list_required_blobs().any(|blob| blob == part) && !pair.get_chain().is_garbage(&part));
        // A lost replacement needs another one.
        assert!(abandon_blobs(&mut pair, [part]) && pair.get_chain().get_replacement()[&1].0 == 1);
        let (list, losses) = publish_losses(&mut pair);
        let indices = IndexSet::from_iter([1]);
        assert_eq!((list.upload_count, &losses[0]), (3, &Loss::Files(FileGroup::Shards(Version(0)), indices.clone())));
        assert!(matches!(losses.last(), Some(Loss::ReplacedShards(replaced, _)) if *replaced == indices));
        assert!(pair.get_chain().has_first_pass(Round(1)) && pair.get_chain().is_garbage(&shard.unwrap()));
        assert_eq!(pair.submit_uploads(&[create_upload(9, 0)]), [Verdict::Expired]);
        let (list, losses) = publish_losses(&mut pair);
        assert_eq!((list.upload_count, losses.len()), if is_too_small { (0, 1) } else { (2, 0) });
    }
}

#[test]
fn an_abandoned_list_is_garbage_until_its_retention_would_have_ended() {
    let mut pair = LedgerPair::new(Keys::with_retention(RetentionPolicy::from_counts(2, 8)), Policy::new(2));
    pair.publish_version();
    pair.complete_rounds(4);
    let get_list = |pair: &LedgerPair, number| {
        let hash = pair.get_chain().get_version(Version(number + 1)).unwrap().record.list.hash;
        BlobId::List { round: Round(number), hash }
    };
    let [old, recent] = [1, 2].map(|number| get_list(&pair, number));
    assert!(!abandon_blobs(&mut pair, [recent]), "the ledger holds that list");
    assert!(abandon_blobs(&mut pair, [old]));
    assert_eq!(publish_losses(&mut pair).1, [Loss::Files(FileGroup::Lists, [1].into_iter().collect())]);
    for _ in 0..10 {
        assert!(pair.get_chain().is_garbage(&old) && pair.get_chain().list_required_blobs().all(|blob| blob != old));
        pair.complete_rounds(1);
    }
    assert!(!pair.get_chain().is_file_abandoned((FileGroup::Lists, 1)), "the state still grows");
}

#[test]
fn an_abandonment_needs_the_helper_the_latest_rules_and_a_block_of_its_own() {
    let mut pair = LedgerPair::new(Keys::new(2, 4), Policy::new(3));
    pair.rules = Rules::V3;
    pair.publish_version();
    let segments = submit_separately(&mut pair, [0], 0);
    assert!(!abandon_blobs(&mut pair, segments));

    let mut pair = create_pair(3);
    let segments = submit_separately(&mut pair, [0], 0);
    let change = create_abandonment(pair.get_chain(), segments);
    let submissions = vec![pair.create_submission(&[create_upload(0, 0)])];
    for (signer, submissions) in [(Party::Leader, Vec::new()), (Party::Helper, submissions)] {
        let agreement = Some(sign_agreement(&pair, change.clone(), signer));
        pair.commit_block(BlockBody { agreement, submissions, ..pair.create_body() });
        assert_eq!((pair.get_chain().get_change_count(), pair.get_chain().get_open_upload_count()), (0, 1));
    }
}

#[test]
fn an_abandonment_overtakes_a_restore_and_removes_its_lost_part() {
    let mut pair = create_pair(3);
    let [segment] = submit_separately(&mut pair, [0], 0);
    assert!(commit_change(&mut pair, create_restore()));
    let part = Approval { sequence_number: 0, change: create_restore() }.list_blobs()[0];
    assert!(abandon_blobs(&mut pair, [segment, part]));
    assert!(pair.get_chain().list_next_updates()[0].parts.is_empty());
    assert_eq!(publish_losses(&mut pair).1.len(), 2);
    assert!(pair.get_chain().get_latest_version().unwrap().record.changes.restore.is_some());
}

#[test]
fn an_old_or_empty_ledger_continues_from_the_latest_version_of_the_lost_blocks() {
    let mut lost = LedgerPair::new(Keys::new(2, 4), Policy::new(2));
    let mut copies = vec![lost.clone()];
    lost.publish_version();
    for round in 0..6 {
        submit_separately(&mut lost, [round], round);
        copies.push(lost.clone());
        lost.complete_rounds(1);
    }
    let change = create_size_change(&lost, 2, 50);
    assert!(commit_change(&mut lost, change));
    lost.publish_version();
    copies.push(lost.clone());
    submit_separately(&mut lost, [70, 71, 72], 7);
    let (change, lost_block) =
        (create_block_abandonment(lost.get_chain()), lost.get_chain().get_acked_blocks().get_latest());
    assert!(!commit_change(&mut lost.clone(), change.clone()), "that ledger lacks no block");
    for mut pair in copies {
        let agreement = Some(sign_agreement(&pair, change.clone(), Party::Helper));
        pair.commit_block(BlockBody { agreement, term_id: TermId(1), ..pair.create_body() });
        assert!(pair.get_chain().covers_block(lost_block.unwrap()) && !commit_change(&mut pair, change.clone()));
        assert_eq!(pair.get_chain().get_latest_version(), lost.get_chain().get_latest_version());
        assert_eq!(pair.get_chain().get_parameters().max_round_size, 50);
        assert!(matches!(publish_losses(&mut pair).1[..], [Loss::Blocks { .. }, Loss::Round(None)]));
        assert_eq!(publish_losses(&mut pair).1, [Loss::Round(None)]);
        assert!(pair.get_chain().get_height() > lost.get_chain().get_height());
        // The published lists answer for an earlier upload, and no upload of the lost blocks enters a round.
        let verdicts = pair.submit_uploads(&[create_upload(5, 5), create_upload(70, 7)]);
        assert!(matches!(verdicts[..], [Verdict::Archived { .. } | Verdict::Included(Round(5)), Verdict::Expired]));
        pair.complete_rounds(5);
        pair.helper = pair.keys.restore_ledger(Party::Helper, &pair.policy, &pair.helper);
        // A coordinator that returns with the lost blocks is merely behind.
        let mut returned = lost.helper.clone();
        returned.apply(Command::Adopt(Box::new(pair.get_chain().export_checkpoint()))).unwrap();
        pair.helper = pair.keys.restore_ledger(Party::Helper, &pair.policy, &returned);
        pair.complete_rounds(1);
    }
}

#[test]
fn a_change_that_the_old_ledger_holds_is_applied_once_after_lost_blocks() {
    for (has_open_upload, lost_version_count) in [(false, 0), (false, 1), (true, 0), (true, 1), (true, 2)] {
        let mut lost = create_pair(2);
        if has_open_upload {
            submit_separately(&mut lost, [0], 0);
        }
        let change = create_size_change(&lost, 2, 50);
        assert!(commit_change(&mut lost, change));
        let mut pair = lost.clone();
        if has_open_upload {
            submit_separately(&mut lost, [1], 0);
        }
        (0..lost_version_count).for_each(|_| lost.publish_version());
        let mut change = create_block_abandonment(lost.get_chain());
        if let CosignedChange::Abandon(abandonment) = &mut change
            && let Abandonment::Blocks(blocks) = &mut **abandonment
        {
            // A later block than all of `lost` has acked an upload.
            blocks.block.height = 1000;
        }
        assert!(commit_change(&mut pair, change));
        while pair.get_chain().get_open_round().0 >= pair.get_chain().get_next_version().0 {
            pair.publish_version();
        }
        let changes = &pair.get_chain().get_latest_version().unwrap().record.changes;
        assert_eq!((changes.change_count, changes.parameters.map(|changed| changed.max_round_size)), (1, Some(50)));
        assert_eq!(pair.get_chain().get_parameters().max_round_size, 50);
    }
}

/// Returns two ledgers with one upload in the open round. Only the second has agreed on a restore.
fn lose_agreement() -> (LedgerPair, LedgerPair) {
    let mut lost = create_pair(2);
    submit_separately(&mut lost, [0], 0);
    let backup = lost.clone();
    lost.commit_block(lost.create_body());
    assert!(commit_change(&mut lost, create_restore()));
    (backup, lost)
}

#[test]
fn a_ledger_from_before_an_agreed_change_lacks_an_acked_block() {
    let (backup, lost) = lose_agreement();
    let expected = AckedBlock::from_agreement(lost.get_chain().get_height());
    assert_eq!(backup.get_chain().find_missing_block(lost.get_chain().get_acked_blocks()), Some(expected));
}

#[test]
fn an_abandonment_of_only_an_agreement_names_it_and_keeps_the_open_round() {
    let (mut pair, lost) = lose_agreement();
    let (backup, lost) = (pair.get_chain().clone(), lost.get_chain());
    assert!(commit_change(&mut pair, create_backup_abandonment(lost, &backup)));
    assert_eq!(pair.get_chain().find_missing_block(lost.get_acked_blocks()), None);
    // The same backup can be restored again without the loss of a round.
    assert_eq!(pair.get_chain().get_acked_blocks().get_latest(), backup.get_acked_blocks().get_latest());
    let later_backup = pair.get_chain().clone();
    assert!(commit_change(&mut pair, create_restore()));
    assert!(later_backup.find_missing_block(pair.get_chain().get_acked_blocks()).is_some_and(AckedBlock::is_agreement));
    submit_separately(&mut pair, [1], 0);
    let loss = Loss::Blocks { height: backup.get_height(), next_version: Version(1), acked_height: lost.get_height() };
    assert_eq!(publish_losses(&mut pair), (summarize_uploads(0, &[0, 1]), vec![loss]));
}

#[test]
fn an_abandonment_of_only_an_agreement_does_not_cover_a_lost_upload() {
    let (mut pair, mut lost) = lose_agreement();
    let change = create_backup_abandonment(lost.get_chain(), pair.get_chain());
    submit_separately(&mut lost, [1], 0);
    let upload_block = lost.get_chain().get_acked_blocks().get_latest();
    let later_change = create_size_change(&lost, 2, 50);
    (0..2).for_each(|_| lost.publish_version());
    assert!(commit_change(&mut lost, later_change));
    let blocks = upload_block.into_iter().chain(lost.get_chain().get_acked_blocks().get_agreement()).collect();
    assert_eq!(pair.get_chain().find_missing_block(&blocks), upload_block);
    assert!(commit_change(&mut pair, change));
    assert_eq!(pair.get_chain().find_missing_block(&blocks), upload_block);
}

#[test]
fn a_lost_agreement_voids_the_open_round_if_a_worker_knows_its_total_or_its_version() {
    for is_published in [false, true] {
        let (mut pair, mut lost) = lose_agreement();
        let block = lost.get_chain().get_acked_blocks().get_agreement().unwrap();
        submit_separately(&mut lost, [1], 0);
        if is_published {
            lost.publish_version();
        }
        let latest = lost.get_chain().get_latest_version().unwrap();
        let manifest = lost.get_chain().get_manifest(latest.record.version).unwrap();
        let blocks =
            LostBlocks { block, model: SignedModel::new(latest.clone(), manifest.clone()), end_round: Round(3) };
        assert!(commit_change(&mut pair, CosignedChange::Abandon(Abandonment::Blocks(blocks).into())));
        assert!(matches!(publish_losses(&mut pair).1[..], [Loss::Blocks { .. }, Loss::Round(None)]));
    }
}

/// What the operators may have summed and the phones may have been told, on any branch.
#[derive(Default)]
struct Disclosures {
    summed_lists: BTreeMap<Round, Vec<UploadId>>,
    summed_rounds: BTreeMap<UploadId, Round>,
    acks: BTreeMap<Round, BTreeMap<UploadId, Version>>,
    previewed_losses: Vec<(Version, Loss)>,
    checked_version: Version,
    void_count: usize,
}

impl Disclosures {
    fn record_acks(&mut self, body: &BlockBody, verdicts: &[Vec<Verdict>]) {
        let uploads = body.submissions.iter().flat_map(|submission| submission.receipt.value.uploads.iter().flatten());
        for (upload, verdict) in uploads.zip(verdicts.iter().flatten()) {
            if let Verdict::Included(round) = verdict {
                self.acks.entry(*round).or_default().insert(upload.id, upload.base_version);
            }
        }
    }

    fn check_chain(&mut self, chain: &Chain) {
        let round = chain.get_next_version().get_source_round().unwrap_or_default();
        if let Some(sealed) = chain.get_sealed_round(round).filter(|sealed| !sealed.list.is_empty()) {
            assert_eq!(
                *self.summed_lists.entry(round).or_insert_with(|| sealed.list.to_vec()),
                *sealed.list,
                "two lists"
            );
            assert!(sealed.list.len() as u32 >= chain.get_deployment().get_parameters().min_round_size);
            assert!(sealed.list.iter().all(|id| *self.summed_rounds.entry(*id).or_insert(round) == round), "two sums");
        }
        for (round, acks) in &self.acks {
            for (id, base_version) in acks.iter().filter(|(id, _)| self.summed_rounds.get(id) == Some(round)) {
                let status = chain.get_upload_status(*id, duet_protocol::DeviceId(id.0), *base_version);
                assert!(
                    !matches!(status, UploadStatus::Closed { end } | UploadStatus::Superseded { end } if end <= *round),
                    "a summed upload would expire"
                );
            }
        }
        let Some(record) = chain.get_latest_version().map(|signed| &signed.record) else { return };
        if record.version > std::mem::replace(&mut self.checked_version, record.version) {
            let round = record.version.get_source_round().unwrap();
            let list = chain.get_list(round).unwrap();
            let acks = self.acks.get(&round).into_iter().flat_map(BTreeMap::keys);
            let count_lost = |loss: &Loss| match loss {
                Loss::Uploads(list) | Loss::Round(Some(list)) => list.upload_count as usize,
                Loss::Round(None) => u32::MAX as usize,
                _ => 0,
            };
            let named_count: usize = record.losses.iter().map(count_lost).sum();
            assert!(acks.filter(|id| !list.contains(id)).count() <= named_count, "an acked upload vanishes unnamed");
            for loss in record.losses.iter().filter(|loss| !matches!(loss, Loss::ReplacedShards(..))) {
                assert!(self.previewed_losses.contains(&(record.version, loss.clone())), "no preview names {loss}");
            }
            self.void_count += usize::from(record.losses.iter().any(Loss::voids_round));
        }
    }
}

#[test]
fn random_abandonments_sum_no_round_and_no_upload_twice_and_name_every_lost_ack() {
    let (mut void_count, mut restore_count) = (0, 0);
    for seed in 0..40 {
        println!("seed {seed}");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut pair = LedgerPair::new(Keys::with_retention(RetentionPolicy::from_counts(3, 6)), Policy::new(4));
        let (mut disclosures, mut backup, mut term_id) = (Disclosures::default(), pair.clone(), TermId(1));
        let (mut blobs, mut garbage) = (BTreeSet::new(), BTreeSet::new());
        for _ in 0..120 {
            let chain = pair.get_chain().clone();
            let is_backup_old = chain.get_acked_blocks().iter().any(|block| !backup.get_chain().covers_block(block));
            let change = match rng.random_range(0..40) {
                0..5 => Some(create_abandonment(
                    &chain,
                    chain.list_active_blobs().filter(|blob| matches!(blob, BlobId::Segment(_)) && rng.random_bool(0.3)),
                )),
                5..7 => Some(create_abandonment(&chain, chain.list_required_blobs().filter(|_| rng.random_bool(0.1)))),
                7 => Some(create_restore()),
                8 => Some(create_size_change(&pair, 2, rng.random_range(4..9))),
                9 if is_backup_old => {
                    (pair, term_id, restore_count) = (backup.clone(), TermId(term_id.0 + 1), restore_count + 1);
                    (blobs, garbage) = Default::default();
                    Some(create_backup_abandonment(&chain, backup.get_chain()))
                }
                10..13 => {
                    backup = pair.clone();
                    None
                }
                _ => None,
            };
            let preview = change.as_ref().and_then(|change| match change {
                CosignedChange::Abandon(abandonment) => pair.get_chain().preview_abandonment(abandonment).ok(),
                _ => None,
            });
            disclosures.previewed_losses.extend(preview.into_iter().flatten());
            let body = match change {
                Some(change) => {
                    BlockBody { agreement: Some(sign_agreement(&pair, change, Party::Helper)), ..pair.create_body() }
                }
                None => generate_body(&mut rng, &pair),
            };
            let body = BlockBody { term_id, ..body };
            disclosures.record_acks(&body, &pair.commit_block(body.clone()).verdicts);
            // Only the helper's indices are rebuilt, so the next block fails if they differ from the leader's.
            pair.helper = pair.keys.restore_ledger(Party::Helper, &pair.policy, &pair.helper);
            let chain = pair.helper.get_chain();
            assert_eq!(chain.get_checkpoint(), pair.get_chain().get_checkpoint());
            disclosures.check_chain(chain);
            blobs.extend(chain.list_required_blobs());
            let new_garbage = BTreeSet::from_iter(blobs.iter().filter(|blob| chain.is_garbage(blob)).copied());
            assert!(new_garbage.is_superset(&garbage), "{:?}", garbage.difference(&new_garbage));
            assert!(chain.list_required_blobs().all(|blob| !new_garbage.contains(&blob)));
            garbage = new_garbage;
        }
        void_count += disclosures.void_count;
    }
    assert!(void_count > 100 && restore_count > 40, "{void_count} void rounds and {restore_count} restores");
}
