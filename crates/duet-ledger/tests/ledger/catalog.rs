//! Catalog updates.

use std::sync::Arc;

use duet_ledger::{BlockBody, CatalogAgreement, CatalogUpdate, CosignedChange, Endorsement, Verdict};
use duet_protocol::{CatalogChange, MutableParameters, Party, Round, Signed, Version};

use crate::changes::{commit_change, create_restore, sign_agreement};
use crate::fixture::{LedgerPair, create_digest, create_upload};
use crate::time::{EPOCHS_PER_DAY, skip_epochs};

const ADDITION: CatalogChange = CatalogChange::Add { first_row: 1000, row_count: 600 };
const REMOVAL: CatalogChange = CatalogChange::Remove { row_count: 1 };

/// Returns ledgers whose version 1 has 1,000 unassigned rows.
fn create_pair() -> LedgerPair {
    let mut pair = LedgerPair::with_initial_version(3);
    assign_rows(&mut pair, 1000);
    pair
}

fn assign_rows(pair: &mut LedgerPair, row_count: u32) {
    let mut parameters = MutableParameters::from(&pair.get_chain().get_parameters());
    parameters.options.assigned_rows = Some(row_count);
    assert!(commit_change(pair, CosignedChange::SetParameters(parameters)));
    pair.publish_version();
}

fn sign_update(pair: &LedgerPair, change: CatalogChange, signer: Party) -> CatalogAgreement {
    let chain = pair.get_chain();
    let update = Arc::new(CatalogUpdate {
        sequence_number: chain.get_catalog_update_count(),
        change_count: chain.get_change_count(),
        input_hash: create_digest(1),
        change,
        parts: [(0, create_digest(2))].into(),
    });
    let endorsement = Endorsement { approval_hash: update.compute_hash(), epoch: chain.get_epoch() };
    let endorsement = Signed::new(pair.keys.get_identity_key(signer), pair.keys.deployment.get_id(), endorsement);
    CatalogAgreement { update, endorsement }
}

/// Returns whether the agreement took effect.
fn commit_agreement(pair: &mut LedgerPair, agreement: CatalogAgreement) -> bool {
    let update_count = pair.get_chain().get_catalog_update_count();
    pair.commit_block(BlockBody { catalog_agreement: Some(agreement.into()), ..pair.create_body() });
    pair.helper.get_chain().get_catalog_update_count() > update_count
}

fn commit_update(pair: &mut LedgerPair, change: CatalogChange) -> bool {
    commit_agreement(pair, sign_update(pair, change, Party::Helper))
}

#[test]
fn an_update_shares_the_open_round_and_expires_no_upload() {
    let mut pair = create_pair();
    pair.submit_uploads(&[create_upload(1, 1)]);
    let (agreement, backup) = (sign_update(&pair, ADDITION, Party::Helper), pair.get_chain().clone());
    let blob = agreement.update.list_blobs()[0];
    assert!(commit_agreement(&mut pair, agreement.clone()));
    let expected = duet_ledger::AckedBlock::from_agreement(pair.get_chain().get_height());
    assert_eq!(backup.find_missing_block(pair.get_chain().get_acked_blocks()), Some(expected));
    assert!(pair.get_chain().list_active_blobs().any(|active| active == blob));
    pair.fill_round();
    assert_eq!(pair.get_chain().derive_next_assignment().assigned_row_count, 1600);
    pair.publish_version();
    assert_eq!(pair.submit_uploads(&[create_upload(2, 1)]), [Verdict::Included(Round(2))]);

    let restored = pair.keys.restore_ledger(Party::Helper, &pair.policy, &pair.helper);
    let (chain, record) = (restored.get_chain(), &restored.get_chain().get_version(Version(2)).unwrap().record);
    assert!(record.lists_updates(&[agreement.update.get_update()]) && !chain.is_garbage(&blob));
    assert_eq!((record.list.upload_count, record.changes.change_count), (3, 1));
    assert_eq!(record.fold_optional_fields().compute_hash(), record.compute_hash());
    assert_eq!(chain.get_unassigned_rows(), 1600..2000);
}

#[test]
fn the_leader_cannot_make_alter_repeat_or_delay_an_update() {
    let mut pair = create_pair();
    let (agreement, forged) = (sign_update(&pair, REMOVAL, Party::Helper), sign_update(&pair, REMOVAL, Party::Leader));
    let mut altered = agreement.clone();
    Arc::make_mut(&mut altered.update).parts.insert(1, create_digest(3));
    assert!(!commit_agreement(&mut pair, forged) && !commit_agreement(&mut pair, altered));

    let mut delayed = pair.clone();
    (0..3).for_each(|_| delayed.advance_epoch());
    assert!(!commit_agreement(&mut delayed, agreement.clone()));
    let mut changed = pair.clone();
    assign_rows(&mut changed, 900);
    assert!(!commit_agreement(&mut changed, agreement.clone()));

    assert!(commit_agreement(&mut pair, agreement.clone()));
    pair.publish_version();
    assert!(!commit_agreement(&mut pair, agreement));
}

#[test]
fn an_addition_takes_only_the_next_unassigned_rows() {
    let mut pair = create_pair();
    for (first_row, row_count) in [(999, 1), (1001, 1), (1000, 0), (1000, 1001), (1000, u32::MAX)] {
        assert!(!commit_update(&mut pair, CatalogChange::Add { first_row, row_count }), "{first_row}, {row_count}");
    }
    assert!(commit_update(&mut pair, ADDITION));
    pair.publish_version();
    assign_rows(&mut pair, 500);
    assert_eq!(pair.get_chain().get_unassigned_rows(), 1600..2000);
    assert!(LedgerPair::with_initial_version(3).get_chain().get_unassigned_rows().is_empty());
}

#[test]
fn any_24_hours_allow_240_updates_that_remove_a_quarter_of_the_assigned_rows() {
    let mut pair = create_pair();
    skip_epochs(&mut pair, EPOCHS_PER_DAY - 1);
    let mut remove_rows = |row_count| {
        let is_agreed = commit_update(&mut pair, CatalogChange::Remove { row_count });
        is_agreed.then(|| pair.publish_version()).is_some()
    };
    assert!(!remove_rows(251) && remove_rows(5) && !remove_rows(246));
    assert_eq!((0..250).filter(|_| remove_rows(1)).count(), 239);
    skip_epochs(&mut pair, EPOCHS_PER_DAY - 1);
    assert!(!commit_update(&mut pair, REMOVAL));
    pair.advance_epoch();
    assert!(commit_update(&mut pair, CatalogChange::Remove { row_count: 250 }));
}

#[test]
fn an_update_and_a_cosigned_change_never_share_a_round() {
    let mut pair = create_pair();
    let agreement = Some(sign_agreement(&pair, create_restore(), Party::Helper));
    let catalog_agreement = Some(sign_update(&pair, REMOVAL, Party::Helper).into());
    pair.commit_block(BlockBody { agreement, catalog_agreement, ..pair.create_body() });
    assert!(!commit_update(&mut pair, REMOVAL) && pair.get_chain().get_catalog_update_count() == 0);
    pair.publish_version();

    // Two sealed rounds keep the update's round open until the change is agreed too.
    (0..2).for_each(|_| pair.fill_round());
    assert!(commit_update(&mut pair, REMOVAL) && commit_change(&mut pair, create_restore()));
    (0..4).for_each(|_| pair.publish_version());
    let [first, second] = [5, 6].map(|version| &pair.get_chain().get_version(Version(version)).unwrap().record);
    assert!(first.find_catalog_update().is_some() && first.changes.restore.is_none());
    assert!(second.find_catalog_update().is_none() && second.changes.restore.is_some());
}

#[test]
fn an_addition_between_the_approvals_does_not_make_a_track_the_quality_row() {
    let mut pair = create_pair();
    let create_change = |pair: &LedgerPair, quality_row: u32| {
        let mut parameters = MutableParameters::from(&pair.get_chain().get_parameters());
        (parameters.options.quality_row, parameters.options.assigned_rows) = (Some(quality_row), Some(quality_row + 1));
        CosignedChange::SetParameters(parameters)
    };
    let change = create_change(&pair, 1000);
    pair.get_chain().check_change(&change).unwrap();
    assert!(commit_update(&mut pair, ADDITION));
    for is_published in [false, true] {
        if is_published {
            pair.publish_version();
        }
        assert!(!commit_change(&mut pair, change.clone()), "is_published={is_published}");
        let error = pair.get_chain().check_change(&change).unwrap_err().to_string();
        assert!(error.contains("quality_row=1000 must be at least 1600"), "{error}");
    }

    let change = create_change(&pair, 1600);
    assert!(commit_change(&mut pair, change.clone()));
    pair.publish_version();
    // Later additions do not prevent a change that keeps the row.
    assert!(commit_update(&mut pair, CatalogChange::Add { first_row: 1601, row_count: 5 }));
    pair.publish_version();
    assert!(commit_change(&mut pair, change));
}

#[test]
fn an_update_that_the_old_ledger_holds_is_applied_once_after_lost_blocks() {
    for is_published in [false, true] {
        let mut lost = create_pair();
        lost.submit_uploads(&[create_upload(1, 1)]);
        assert!(commit_update(&mut lost, REMOVAL));
        let mut pair = lost.clone();
        lost.fill_round();
        if is_published {
            lost.publish_version();
        }
        assert!(commit_change(&mut pair, crate::abandonment::create_block_abandonment(lost.get_chain())));
        (0..2).for_each(|_| pair.publish_version());
        let chain = pair.get_chain();
        assert_eq!(chain.get_latest_version().unwrap().record.catalog.map(|catalog| catalog.update_count), Some(1));
        assert_eq!((chain.get_recent_catalog_updates().len(), chain.get_scheduled_catalog_update()), (1, None));
    }
}

mod known_issues {
    use super::*;

    /// Returns a ledger from before an addition, after the abandonment of the blocks that agreed on it.
    fn lose_addition(is_published: bool) -> LedgerPair {
        let mut pair = create_pair();
        let mut lost = pair.clone();
        assert!(commit_update(&mut lost, ADDITION));
        if is_published {
            lost.publish_version();
        }
        assert!(commit_change(&mut pair, crate::abandonment::create_block_abandonment(lost.get_chain())));
        (0..2).for_each(|_| pair.publish_version());
        pair
    }

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the rows are unassigned again")]
    fn the_rows_of_an_addition_in_lost_blocks_stay_assigned() {
        assert_eq!(lose_addition(false).get_chain().get_unassigned_rows(), 1600..2000, "the rows are unassigned again");
    }

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the input is forgotten")]
    fn the_input_of_an_addition_that_lost_blocks_have_published_is_remembered() {
        assert_eq!(lose_addition(true).get_chain().get_recent_catalog_updates().len(), 1, "the input is forgotten");
    }
}
