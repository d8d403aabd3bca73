//! A round with a library is sealed only if libraries are half of its list, and no round waits for them for ever.

use std::collections::BTreeMap;

use duet_ledger::{
    BlobId, BlockBody, CheckedUpload, CosignedChange, Decline, Policy, Receipt, Rules, SegmentId, Verdict,
};
use duet_model::{LibraryPhase, UploadClass};
use duet_protocol::{DeviceId, MutableParameters, Parameters, Party, Round, Version};
use rand::rngs::ChaCha12Rng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::abandonment::{create_abandonment, create_block_abandonment};
use crate::changes::commit_change;
use crate::fixture::{Keys, LedgerPair, create_digest, create_upload};
use crate::time::{EPOCHS_PER_DAY, skip_epochs};

const MIN_ROUND_SIZE: u32 = 1000;
const NO_DEVICES: [u32; 0] = [];

/// Phones that choose their classes as the SDK does. It checks the guarantee at every publication.
struct Population {
    pair: LedgerPair,
    /// Whether each device with a listed upload has sent its library.
    devices: BTreeMap<u32, bool>,
    /// The libraries and all uploads of each round.
    counts: BTreeMap<Round, (u32, u32)>,
    upload_count: u64,
}

impl Population {
    fn new(round_size: u32, rules: Rules) -> Self {
        let keys = Keys::with_parameters(Parameters::new(2000, MIN_ROUND_SIZE, round_size));
        let mut pair = LedgerPair::new(keys, Policy::new(round_size));
        pair.rules = rules;
        pair.publish_version();
        Self { pair, devices: BTreeMap::new(), counts: BTreeMap::new(), upload_count: 0 }
    }

    /// Returns a population whose open round takes libraries, with devices 1,000 to 2,999 in its reserve.
    fn with_reserve() -> Self {
        let mut population = Self::new(MIN_ROUND_SIZE, Rules::LATEST);
        assert_eq!(population.run_sessions(0..4_000), NO_DEVICES);
        assert_eq!(
            (population.pair.get_chain().get_open_round(), population.get_phase()),
            (Round(4), LibraryPhase::Open)
        );
        population
    }

    fn get_phase(&self) -> LibraryPhase {
        self.pair.get_chain().get_library_phase()
    }

    fn choose_class(&self, device: u32, phase: LibraryPhase) -> UploadClass {
        match (self.devices.get(&device), phase) {
            (None, LibraryPhase::Closed) => UploadClass::FirstDeferral,
            (Some(false), LibraryPhase::Closed) => UploadClass::LaterDeferral,
            (Some(false), _) => UploadClass::DeferredLibrary,
            (None, _) | (Some(true), LibraryPhase::Required) => UploadClass::Library,
            (Some(true), _) => UploadClass::Ordinary,
        }
    }

    fn create_upload(&mut self, device: u32, class: UploadClass) -> CheckedUpload {
        self.upload_count += 1;
        let upload = create_upload(self.upload_count, self.pair.get_chain().get_next_version().0 - 1);
        CheckedUpload { device: DeviceId(u128::from(device).to_le_bytes()), class, ..upload }
    }

    /// Submits up to 64 uploads, and publishes the rounds that they seal.
    fn submit_uploads(&mut self, uploads: &[CheckedUpload]) -> Vec<Verdict> {
        let verdicts = self.pair.submit_uploads(uploads);
        for (upload, verdict) in uploads.iter().zip(&verdicts) {
            let Verdict::Included(round) = verdict else { continue };
            *self.devices.entry(u128::from_le_bytes(upload.device.0) as u32).or_default() |= upload.class.is_library();
            let (library_count, upload_count) = self.counts.entry(*round).or_default();
            (*library_count, *upload_count) =
                (*library_count + u32::from(upload.class.is_library()), *upload_count + 1);
        }
        self.publish_rounds();
        verdicts
    }

    fn publish_rounds(&mut self) {
        while self.pair.create_publication().is_some() {
            let round = self.pair.get_chain().get_next_version().get_source_round().unwrap();
            let (library_count, upload_count) = self.counts.get(&round).copied().unwrap_or_default();
            assert!(
                library_count == 0 || 2 * library_count >= upload_count.max(MIN_ROUND_SIZE),
                "round {round} has {library_count} libraries in {upload_count} uploads"
            );
            self.pair.publish_version();
        }
    }

    /// Runs sessions in batches that share the advice, and returns the devices that got no ack.
    fn run_sessions(&mut self, devices: impl IntoIterator<Item = u32>) -> Vec<u32> {
        let mut waiting_devices = Vec::new();
        for batch in Vec::from_iter(devices).chunks(50) {
            let mut sessions = Vec::from_iter(batch.iter().map(|&device| (device, self.get_phase())));
            while !sessions.is_empty() {
                let uploads = Vec::from_iter(
                    sessions
                        .iter()
                        .map(|&(device, phase)| self.create_upload(device, self.choose_class(device, phase))),
                );
                let find_retry = |((device, _), verdict)| match verdict {
                    Verdict::Included(_) => None,
                    Verdict::Declined(Decline::LibraryRefused) => Some((device, LibraryPhase::Closed)),
                    Verdict::Declined(Decline::LibraryRequired) => Some((device, LibraryPhase::Required)),
                    _ => {
                        waiting_devices.push(device);
                        None
                    }
                };
                sessions = sessions.into_iter().zip(self.submit_uploads(&uploads)).filter_map(find_retry).collect();
            }
        }
        waiting_devices
    }

    fn get_record_parameters(&self) -> Option<MutableParameters> {
        self.pair.get_chain().get_latest_version().unwrap().record.changes.parameters
    }
}

#[test]
fn a_late_library_and_a_newcomer_to_a_pilot_do_not_enter_a_round_of_returning_phones() {
    let mut population = Population::new(MIN_ROUND_SIZE, Rules::LATEST);
    let late_upload = population.create_upload(5_000, UploadClass::Library);
    assert_eq!(population.run_sessions(0..1_000), NO_DEVICES);
    assert_eq!(population.submit_uploads(&[late_upload]), [Verdict::Declined(Decline::LibraryRefused)]);
    for newcomer in 1_000..1_003 {
        assert_eq!(population.run_sessions([newcomer].into_iter().chain(1..1_000)), NO_DEVICES);
    }
    assert_eq!(Vec::from_iter(population.counts.into_values()), [(1_000, 1_000), (0, 1_000), (0, 1_000), (0, 1_000)]);
}

#[test]
fn the_reserve_completes_a_round_that_fills_with_returning_phones() {
    let mut population = Population::with_reserve();
    assert_eq!(population.run_sessions([9_000].into_iter().chain(0..600)), Vec::from_iter(500..600));
    let body = BlockBody { seal: Some(Round(4)), round_size: 0, ..population.pair.create_body() };
    population.pair.commit_block(body);
    assert_eq!(population.pair.get_chain().get_open_round(), Round(4));
    assert!(population.pair.get_chain().awaits_libraries());
    assert_eq!(population.run_sessions(1_000..1_499), NO_DEVICES);
    assert_eq!((population.counts[&Round(4)], population.get_phase()), ((500, 1_000), LibraryPhase::Closed));
}

#[test]
fn any_phones_complete_a_round_whose_reserve_has_not_returned_in_a_day() {
    let mut population = Population::with_reserve();
    let waiting_devices = population.run_sessions([9_000].into_iter().chain(0..999));
    skip_epochs(&mut population.pair, EPOCHS_PER_DAY - 1);
    assert_eq!(population.get_phase(), LibraryPhase::Open);
    skip_epochs(&mut population.pair, 1);
    assert_eq!(population.run_sessions(waiting_devices), NO_DEVICES);
    assert_eq!(population.pair.get_chain().get_next_version(), Version(6));
}

#[test]
fn a_change_of_parameters_does_not_end_the_rounds_with_libraries() {
    // After a change, a first round opens only once its first batch has deferred its libraries.
    for (mut population, first_device, library_count) in
        [(Population::new(1_000, Rules::LATEST), 0, 950), (Population::with_reserve(), 4_000, 1_000)]
    {
        let parameters =
            MutableParameters { rounds_per_epoch: 1, ..(&population.pair.get_chain().get_parameters()).into() };
        assert!(commit_change(&mut population.pair, CosignedChange::SetParameters(parameters)));
        population.publish_rounds();
        assert_eq!(population.run_sessions(first_device..first_device + 1_000), NO_DEVICES);
        assert_eq!(population.counts.into_values().next_back(), Some((library_count, 1_000)));
    }
}

#[test]
fn one_new_phone_does_not_stall_a_first_round_in_which_phones_of_0_5_0_send_no_library() {
    let mut population = Population::new(MIN_ROUND_SIZE, Rules::LATEST);
    let parameters =
        MutableParameters { rounds_per_epoch: 100, ..(&population.pair.get_chain().get_parameters()).into() };
    assert!(commit_change(&mut population.pair, CosignedChange::SetParameters(parameters)));
    population.publish_rounds();
    assert_eq!(population.run_sessions([0]), NO_DEVICES);
    for devices in Vec::from_iter(1..1_000).chunks(50) {
        let uploads =
            Vec::from_iter(devices.iter().map(|&device| population.create_upload(device, UploadClass::Undeclared)));
        population.submit_uploads(&uploads);
    }
    assert_eq!(population.counts[&Round(1)], (0, 1_000));
}

#[test]
fn the_round_after_lost_blocks_is_not_taken_for_the_first() {
    let mut population = Population::new(MIN_ROUND_SIZE, Rules::LATEST);
    let backup = population.pair.clone();
    assert_eq!(population.run_sessions(0..10), NO_DEVICES);
    let change = create_block_abandonment(population.pair.get_chain());
    (population.pair, population.counts) = (backup, BTreeMap::new());
    assert!(commit_change(&mut population.pair, change));
    population.publish_rounds();
    assert_eq!(population.run_sessions(0..1_000), NO_DEVICES);
    assert_eq!(population.counts.into_values().next_back(), Some((0, 1_000)));
}

#[test]
fn a_staged_rollout_sends_nearly_every_library() {
    let (mut population, mut rng) = (Population::new(MIN_ROUND_SIZE, Rules::LATEST), ChaCha12Rng::seed_from_u64(1));
    for device_count in [1_000, 1_000, 6_000, 6_000, 40_000] {
        let mut devices = Vec::from_iter(0..device_count);
        devices.shuffle(&mut rng);
        population.run_sessions(devices);
    }
    let library_count = population.devices.values().filter(|has_sent| **has_sent).count();
    assert!(library_count >= 37_000, "library_count={library_count}");
}

#[test]
fn no_order_of_classes_seals_a_round_with_too_few_libraries() {
    for seed in 0..4 {
        let (mut population, mut rng) =
            (Population::new(1_001 + 500 * seed, Rules::LATEST), ChaCha12Rng::seed_from_u64(seed.into()));
        let mut device = 0;
        for _ in 0..30 {
            let classes = [(); 2].map(|()| UploadClass::from_discriminant(rng.random_range(0..6)).unwrap());
            // The first round also counts these two classes as libraries.
            let is_ambiguous = |class| matches!(class, UploadClass::Undeclared | UploadClass::Ordinary);
            let is_first_round = population.pair.get_chain().get_open_round() == Round(0);
            let classes =
                classes.map(|class| if is_first_round && is_ambiguous(class) { UploadClass::Library } else { class });
            let classes = [classes[0], classes[1], UploadClass::FirstDeferral];
            for _ in 0..rng.random_range(1..20) {
                let devices = device..device + 64;
                device = devices.end;
                let uploads = Vec::from_iter(
                    devices.map(|device| population.create_upload(device, classes[rng.random_range(0..3)])),
                );
                population.pair.policy.round_size = if rng.random_bool(0.2) { 0 } else { u32::MAX };
                population.submit_uploads(&uploads);
            }
        }
        let library_round_count = population.counts.values().filter(|(library_count, _)| *library_count > 0).count();
        assert!(library_round_count > 1, "seed={seed}: {:?}", population.counts);
    }
}

#[test]
fn an_abandonment_leaves_no_round_with_too_few_libraries() {
    let mut population = Population::new(4_000, Rules::LATEST);
    let mut submit_uploads = |devices: std::ops::Range<u32>, class| {
        let uploads = Vec::from_iter(devices.map(|device| population.create_upload(device, class)));
        let submissions = Vec::from_iter(uploads.chunks(50).map(|uploads| population.pair.create_submission(uploads)));
        let segments =
            Vec::from_iter(submissions.iter().map(|submission| BlobId::Segment(submission.receipt.value.segment)));
        population.pair.commit_block(BlockBody { submissions, ..population.pair.create_body() });
        segments
    };
    let segments = submit_uploads(0..1_000, UploadClass::Library);
    submit_uploads(1_000..1_900, UploadClass::FirstDeferral);
    let pair = &mut population.pair;
    let change = create_abandonment(pair.get_chain(), segments.into_iter().take(16));
    assert!(commit_change(pair, change));
    pair.commit_block(BlockBody { seal: Some(Round(0)), ..pair.create_body() });
    let chain = pair.get_chain();
    assert_eq!(
        (chain.get_open_round(), chain.get_open_upload_count(), chain.get_min_round_size()),
        (Round(0), 1_100, 1_800)
    );
}

#[test]
fn phones_of_0_5_0_send_libraries_only_in_the_round_of_the_upgrade() {
    for earlier_round_count in [0, 2] {
        let first_rules = if earlier_round_count == 0 { Rules::LATEST } else { Rules::V4 };
        let mut population = Population::new(MIN_ROUND_SIZE, first_rules);
        let fill_round = |population: &mut Population| {
            let round = population.pair.get_chain().get_open_round();
            for devices in Vec::from_iter(0..1_000).chunks(50) {
                let uploads = Vec::from_iter(
                    devices.iter().map(|&device| population.create_upload(device, UploadClass::Undeclared)),
                );
                assert_eq!(population.submit_uploads(&uploads), [Verdict::Included(round); 50]);
            }
        };
        (0..earlier_round_count).for_each(|_| fill_round(&mut population));
        assert_eq!(population.get_record_parameters(), None);
        population.pair.rules = Rules::LATEST;
        let late_upload = population.create_upload(5_000, UploadClass::Undeclared);
        fill_round(&mut population);
        assert_eq!(population.submit_uploads(&[late_upload]), [Verdict::LateLibrary]);
        fill_round(&mut population);
        // Those phones take parameters in a record for the end of the first epoch.
        assert_eq!(population.get_record_parameters(), Some(population.pair.keys.deployment.get_parameters().into()));
    }
}

#[test]
fn a_snapshot_and_a_receipt_keep_the_classes() {
    let Population { pair, .. } = Population::with_reserve();
    let restored = pair.keys.restore_ledger(Party::Helper, &pair.policy, &pair.helper);
    assert_eq!(restored.get_chain().get_library_phase(), LibraryPhase::Open);
    let create_entry = |tag| Some(CheckedUpload { class: UploadClass::from_discriminant(tag)?, ..create_upload(1, 2) });
    let receipt = Receipt {
        segment: SegmentId { epoch: 0, hash: create_digest(0) },
        uploads: (0..7).map(create_entry).collect(),
    };
    assert_eq!(borsh::from_slice::<Receipt>(&borsh::to_vec(&receipt).unwrap()).unwrap(), receipt);
}

mod known_issues {
    use super::*;

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the round waits for libraries")]
    fn phones_of_0_5_0_complete_a_first_round_that_a_few_new_phones_have_opened() {
        let mut population = Population::new(MIN_ROUND_SIZE, Rules::LATEST);
        let parameters =
            MutableParameters { rounds_per_epoch: 100, ..(&population.pair.get_chain().get_parameters()).into() };
        assert!(commit_change(&mut population.pair, CosignedChange::SetParameters(parameters)));
        population.publish_rounds();
        assert_eq!(population.run_sessions(0..100), NO_DEVICES);
        for devices in Vec::from_iter(100..1_000).chunks(50) {
            let uploads =
                Vec::from_iter(devices.iter().map(|&device| population.create_upload(device, UploadClass::Undeclared)));
            population.submit_uploads(&uploads);
        }
        assert_eq!(population.counts[&Round(1)].1, 1_000, "the round waits for libraries");
    }

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the new half sends no library")]
    fn a_rollout_that_doubles_the_listeners_sends_their_libraries() {
        let (mut population, mut rng) = (Population::new(MIN_ROUND_SIZE, Rules::LATEST), ChaCha12Rng::seed_from_u64(1));
        for device_count in [20_000, 40_000] {
            let mut devices = Vec::from_iter(0..device_count);
            devices.shuffle(&mut rng);
            population.run_sessions(devices);
        }
        let library_count = population.devices.values().filter(|has_sent| **has_sent).count();
        assert!(library_count >= 36_000, "the new half sends no library: library_count={library_count}");
    }
}
