//! The leader's primary defers a device at its limit, and the ledger still answers its retries.

use duet_control::{CheckOutcome, DeviceLimiter, ScreenedUpload, Screening};
use duet_ledger::{
    Abandonment, BlobId, BlockBody, CheckedUpload, Command, CosignedChange, Decline, EPOCHS_PER_HOUR, LostFiles,
    OPEN_EPOCH_COUNT, Policy, Verdict,
};
use duet_model::Rule;
use duet_protocol::{DeviceId, Parameters, Round};

use crate::fixture::{Keys, LedgerPair, create_upload};
use crate::losses::commit_change;

const ROUND_SIZE: u32 = 3;
const ROUNDS_PER_EPOCH: u32 = 8;
const DEFERRED: Verdict = Verdict::Declined(Decline::DeviceLimit);

struct Leader {
    pair: LedgerPair,
    /// Observes every command, and decides.
    limiter: DeviceLimiter,
    /// Only observes.
    follower: DeviceLimiter,
    upload_count: u64,
}

impl Leader {
    fn new(rule: Rule) -> Self {
        let mut parameters = Parameters::new(2000, ROUND_SIZE, ROUND_SIZE);
        (parameters.learning.rule, parameters.learning.rounds_per_epoch) = (rule, ROUNDS_PER_EPOCH);
        let mut pair = LedgerPair::new(Keys::with_parameters(parameters), Policy::new(ROUND_SIZE));
        let limiter = DeviceLimiter::new(pair.get_chain());
        pair.publish_version();
        Self { pair, follower: limiter.clone(), limiter, upload_count: 0 }
    }

    /// Returns a new upload of the device under test.
    fn create_upload(&mut self) -> CheckedUpload {
        self.upload_count += 1;
        let base_version = self.pair.get_chain().get_next_version().0 - 1;
        CheckedUpload { device: DeviceId([1; 16]), ..create_upload(self.upload_count, base_version) }
    }

    fn submit_uploads(&mut self, uploads: &[CheckedUpload], outcome: CheckOutcome) -> Vec<Verdict> {
        let mut submission = self.pair.create_submission(uploads);
        submission.leader_shares = uploads.iter().map(|upload| outcome.create_leader_share(upload)).collect();
        let mut body = BlockBody { submissions: vec![submission], ..self.pair.create_body() };
        self.limiter.limit_block(self.pair.get_chain(), &mut body);
        self.pair.leader.apply(Command::Propose(body.clone())).unwrap();
        self.observe_ledger();
        let block = self.pair.cosign_pending_block();
        self.observe_ledger();
        let result = block.list_results(self.pair.get_chain().get_head().unwrap()).remove(0);
        DeviceLimiter::mark_deferrals(&body.submissions[0], result).verdicts
    }

    fn screen_upload(&mut self, &CheckedUpload { id, device, base_version, .. }: &CheckedUpload) -> Screening {
        self.limiter.screen_upload(self.pair.get_chain(), &ScreenedUpload { id, device, base_version })
    }

    fn submit_new_upload(&mut self, outcome: CheckOutcome) -> Verdict {
        let upload = self.create_upload();
        self.submit_uploads(&[upload], outcome)[0]
    }

    /// Fills the open round with new devices, and publishes it.
    fn complete_round(&mut self) {
        self.pair.fill_round();
        self.observe_ledger();
        self.pair.publish_version();
        self.observe_ledger();
    }

    fn list_in_rounds(&mut self, round_count: u64) {
        for round in (0..round_count).map(Round) {
            assert_eq!(self.submit_new_upload(CheckOutcome::Valid), Verdict::Included(round));
            self.complete_round();
        }
    }

    fn observe_ledger(&mut self) {
        self.limiter.observe_ledger(&self.pair.leader);
        self.follower.observe_ledger(&self.pair.leader);
    }

    fn fail_over(&mut self) {
        self.limiter = borsh::from_slice(&borsh::to_vec(&self.follower).unwrap()).unwrap();
    }
}

#[test]
fn a_fifth_upload_waits_for_the_next_epoch_and_a_retry_of_the_fourth_is_acked() {
    let mut leader = Leader::new(Rule::BuiltIn);
    leader.list_in_rounds(3);
    let fourth = [leader.create_upload()];
    assert_eq!(leader.submit_uploads(&fourth, CheckOutcome::Valid), [Verdict::Included(Round(3))]);
    leader.complete_round();
    leader.fail_over();
    let fifth = [leader.create_upload()];
    for _ in 4..ROUNDS_PER_EPOCH {
        assert_eq!(leader.submit_uploads(&fifth, CheckOutcome::Valid), [DEFERRED]);
        assert_eq!(leader.submit_new_upload(CheckOutcome::OutOfRange), DEFERRED);
        assert_eq!(leader.submit_uploads(&fourth, CheckOutcome::Valid), [Verdict::Included(Round(3))]);
        leader.complete_round();
    }
    assert_eq!(leader.submit_uploads(&fifth, CheckOutcome::Valid), [Verdict::Included(Round(8))]);
}

#[test]
fn one_block_cannot_list_a_device_beyond_its_limit_in_two_rounds() {
    let mut leader = Leader::new(Rule::BuiltIn);
    leader.list_in_rounds(3);
    let uploads = [create_upload(100, 3), create_upload(101, 3), leader.create_upload(), leader.create_upload()];
    let expected = [[Verdict::Included(Round(3)); 3].as_slice(), &[Verdict::Declined(Decline::DeviceBusy)]].concat();
    assert_eq!(leader.submit_uploads(&uploads, CheckOutcome::Valid), expected);
}

#[test]
fn only_two_uploads_of_a_device_learn_that_they_are_out_of_range() {
    let mut leader = Leader::new(Rule::BuiltIn);
    (0..3).for_each(|_| assert_eq!(leader.submit_new_upload(CheckOutcome::Malformed), Verdict::Invalid));
    let uploads = [(); 3].map(|()| leader.create_upload());
    for _ in 0..2 {
        let verdicts = leader.submit_uploads(&uploads, CheckOutcome::OutOfRange);
        assert_eq!(verdicts, [Verdict::Invalid, Verdict::Invalid, DEFERRED]);
        assert_eq!(leader.submit_new_upload(CheckOutcome::Valid), DEFERRED);
        leader.fail_over();
    }
}

#[test]
fn failed_uploads_count_separately_if_their_ids_differ_only_in_the_last_byte() {
    let mut leader = Leader::new(Rule::BuiltIn);
    let upload = leader.create_upload();
    for (last_byte, expected) in [(1, Verdict::Invalid), (2, Verdict::Invalid), (3, DEFERRED)] {
        let mut upload = upload.clone();
        upload.id.0[15] = last_byte;
        assert_eq!(leader.submit_uploads(&[upload], CheckOutcome::OutOfRange), [expected]);
    }
}

#[test]
fn an_hour_without_a_listing_ends_the_deferrals() {
    let mut leader = Leader::new(Rule::BuiltIn);
    leader.list_in_rounds(4);
    for (epoch_count, expected) in [(EPOCHS_PER_HOUR - 1, DEFERRED), (1, Verdict::Included(Round(4)))] {
        (0..epoch_count).for_each(|_| leader.pair.advance_epoch());
        leader.observe_ledger();
        assert_eq!(leader.submit_new_upload(CheckOutcome::Valid), expected);
    }
}

#[test]
fn an_app_supplied_rule_has_no_limit() {
    Leader::new(Rule::AppSupplied).list_in_rounds(7);
}

#[test]
fn a_device_gets_no_more_concurrent_checks_than_it_has_failures_left() {
    use Screening::{Check, DeviceLimit, TooManyChecks};
    let mut leader = Leader::new(Rule::BuiltIn);
    let uploads = [(); 3].map(|()| leader.create_upload());
    for failed_uploads in uploads[..2].chunks(1) {
        assert_eq!(uploads.each_ref().map(|upload| leader.screen_upload(upload)), [Check, Check, TooManyChecks]);
        leader.submit_uploads(failed_uploads, CheckOutcome::OutOfRange);
    }
    assert_eq!(uploads.each_ref().map(|upload| leader.screen_upload(upload)), [Check, Check, DeviceLimit]);
}

#[test]
fn a_pending_check_ends_with_its_block_or_with_its_segments_epochs() {
    use Screening::{Check, Listed, TooManyChecks};
    let mut leader = Leader::new(Rule::BuiltIn);
    let uploads = [(); 4].map(|()| leader.create_upload());
    let screen_uploads = |leader: &mut Leader| uploads.each_ref().map(|upload| leader.screen_upload(upload));
    assert_eq!(screen_uploads(&mut leader), [Check, Check, TooManyChecks, TooManyChecks]);
    leader.submit_uploads(&uploads[..1], CheckOutcome::Valid);
    assert_eq!(screen_uploads(&mut leader), [Listed, Check, Check, TooManyChecks]);
    for _ in 0..OPEN_EPOCH_COUNT {
        assert_eq!(leader.screen_upload(&uploads[3]), TooManyChecks);
        leader.pair.advance_epoch();
    }
    assert_eq!(leader.screen_upload(&uploads[3]), Check);
}

#[test]
fn permits_of_expired_uploads_count_only_against_other_expired_uploads() {
    use Screening::{Check, TooManyChecks};
    let mut leader = Leader::new(Rule::BuiltIn);
    let old_uploads = [(); 3].map(|()| leader.create_upload());
    assert_eq!(old_uploads.each_ref().map(|upload| leader.screen_upload(upload)), [Check, Check, TooManyChecks]);
    let epoch = leader.pair.get_chain().get_epoch();
    for _ in 0..leader.pair.get_chain().get_parameters().max_staleness {
        let new_upload = leader.create_upload();
        assert_eq!(leader.screen_upload(&new_upload), TooManyChecks);
        leader.complete_round();
    }
    assert_eq!(leader.pair.get_chain().get_epoch(), epoch);
    assert_eq!(leader.screen_upload(&old_uploads[2]), TooManyChecks);
    let new_uploads = [(); 3].map(|()| leader.create_upload());
    assert_eq!(new_uploads.each_ref().map(|upload| leader.screen_upload(upload)), [Check, Check, TooManyChecks]);
}

#[test]
fn uploads_that_the_helper_does_not_check_use_up_no_permit() {
    let mut leader = Leader::new(Rule::BuiltIn);
    for _ in 0..3 {
        let upload @ CheckedUpload { id, device, base_version, .. } = leader.create_upload();
        assert_eq!(leader.screen_upload(&upload), Screening::Check);
        leader.limiter.cancel_check(&ScreenedUpload { id, device, base_version });
    }
}

#[test]
fn an_upload_counts_after_an_abandonment_has_shortened_its_round() {
    let mut leader = Leader::new(Rule::BuiltIn);
    leader.list_in_rounds(3);
    leader.submit_uploads(&[create_upload(100, 3)], CheckOutcome::Valid);
    let segment = BlobId::Segment(leader.pair.get_chain().get_batches()[&Round(3)][0].segment);
    leader.submit_uploads(&[create_upload(101, 3)], CheckOutcome::Valid);
    let abandonment = Abandonment::Files { files: LostFiles::new([segment], []), replacement: Default::default() };
    commit_change(&mut leader.pair, CosignedChange::Abandon(abandonment.into()));
    leader.observe_ledger();
    assert_eq!(leader.submit_new_upload(CheckOutcome::Valid), Verdict::Included(Round(3)));
    leader.complete_round();
    assert_eq!(leader.submit_new_upload(CheckOutcome::Valid), DEFERRED);
}
