//! Compares the chain, on seeded random blocks, with a reference that forgets nothing and has no indices.

use std::collections::{BTreeSet, HashSet};

use duet_ledger::{BlobId, BlockBody, CheckedUpload, Decline, Policy, Rules, SegmentId, Submission, Verdict};
use duet_protocol::{DeviceId, Parameters, Party, Round};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Keys, LedgerPair, MAX_ROUND_SIZE, create_digest, create_upload};

#[derive(Default)]
struct Reference {
    min_round_size: usize,
    max_staleness: u64,
    sealed_rounds: Vec<Vec<CheckedUpload>>,
    open_round: Vec<CheckedUpload>,
    version_count: u64,
    epoch: u64,
    submitted_segments: HashSet<SegmentId>,
}

impl Reference {
    fn execute_block(&mut self, body: &BlockBody) -> Vec<Vec<Verdict>> {
        let published_round_count = self.version_count.saturating_sub(1);
        self.version_count += u64::from(body.publication.is_some());
        let mut execute_submission = |Submission { receipt, .. }: &Submission| {
            let segment = receipt.value.segment;
            let is_open =
                (segment.epoch..segment.epoch + 3).contains(&self.epoch) && self.submitted_segments.insert(segment);
            let uploads = receipt.value.uploads.iter().flatten();
            uploads.map(|upload| self.add_upload(upload, is_open, published_round_count, body.round_size)).collect()
        };
        let verdicts = body.submissions.iter().map(&mut execute_submission).collect();
        if body.seal == Some(Round(self.sealed_rounds.len() as u64)) {
            self.seal_at_size(0);
        }
        self.epoch += u64::from(body.advances_epoch);
        verdicts
    }

    fn add_upload(
        &mut self,
        upload: &CheckedUpload,
        is_open: bool,
        published_round_count: u64,
        round_size: u32,
    ) -> Verdict {
        let (base, open_round) = (upload.base_version.0, self.sealed_rounds.len() as u64);
        let oldest_listed_round = published_round_count.saturating_sub(self.max_staleness);
        let has_device =
            |round: u64| self.sealed_rounds[round as usize].iter().any(|other| other.device == upload.device);
        let listed_round = self.sealed_rounds.iter().chain([&self.open_round]).position(|list| list.contains(upload));
        match listed_round.map(|round| round as u64) {
            Some(round) if round >= oldest_listed_round => Verdict::Included(Round(round)),
            _ if base < oldest_listed_round => {
                Verdict::Archived { end: Round(oldest_listed_round.min(base + self.max_staleness)) }
            }
            _ if open_round >= base + self.max_staleness || (base..published_round_count).any(has_device) => {
                Verdict::Expired
            }
            _ if !is_open => Verdict::Declined(Decline::VoidSegment),
            _ if base >= self.version_count => Verdict::Declined(Decline::UnknownVersion),
            _ if open_round > self.version_count => Verdict::Declined(Decline::RoundsFull),
            _ if self.open_round.iter().any(|other| other.device == upload.device) => {
                Verdict::Declined(Decline::DeviceBusy)
            }
            _ if (base..open_round).any(has_device) => Verdict::Declined(Decline::DeviceSealed),
            _ => {
                self.open_round.push(upload.clone());
                self.seal_at_size(round_size as usize);
                Verdict::Included(Round(open_round))
            }
        }
    }

    fn seal_at_size(&mut self, round_size: usize) {
        if self.open_round.len() >= round_size.max(self.min_round_size) {
            self.sealed_rounds.push(std::mem::take(&mut self.open_round));
        }
    }
}

/// Draws from small sets of segments, uploads and devices, so that repetitions are frequent.
pub fn generate_body(rng: &mut ChaCha8Rng, pair: &LedgerPair) -> BlockBody {
    let chain = pair.get_chain();
    let generate_submission = |rng: &mut ChaCha8Rng| {
        let epoch = (chain.get_epoch() + 1).saturating_sub(rng.random_range(0..5));
        let segment = SegmentId { epoch, hash: create_digest(rng.random_range(0..16)) };
        let uploads: Vec<_> = (0..rng.random_range(0..12))
            .map(|_| {
                let max_age = rng.random_range(1..8);
                let base_version = chain.get_next_version().0.saturating_sub(rng.random_range(0..=max_age));
                let device = rng.random_range(0..8);
                let upload = create_upload(8 * base_version + u64::from(device), base_version);
                CheckedUpload { device: DeviceId([device; 16]), ..upload }
            })
            .collect();
        pair.keys.sign_submission(segment, &uploads)
    };
    BlockBody {
        term_id: duet_ledger::TermId(pair.get_chain().get_height() / 8),
        agreement: None,
        rules: Rules::LATEST,
        publication: pair.create_publication().filter(|_| rng.random_bool(0.4)),
        round_size: rng.random_range(0..7),
        submissions: (0..rng.random_range(0..4)).map(|_| generate_submission(rng)).collect(),
        seal: rng.random_bool(0.2).then(|| Round(chain.get_open_round().0.saturating_sub(rng.random_range(0..2)))),
        advances_epoch: rng.random_bool(0.2),
        inherited_retention: None,
        catalog_agreement: None,
    }
}

#[test]
fn random_blocks_match_the_reference_and_garbage_stays_garbage() {
    for seed in 0..60 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (min_round_size, max_staleness) = (rng.random_range(1..4), rng.random_range(1..4));
        let mut parameters = Parameters { max_staleness, ..Parameters::new(2000, min_round_size, MAX_ROUND_SIZE) };
        parameters.options.retained_lists = Some(rng.random_range(0..8).max(u64::from(max_staleness) + 1));
        parameters.options.retained_list_days = Some(0);
        let mut pair = LedgerPair::new(Keys::with_parameters(parameters), Policy::new(4));
        let mut reference = Reference {
            min_round_size: min_round_size as usize,
            max_staleness: max_staleness.into(),
            ..Reference::default()
        };
        let (mut blobs, mut garbage) = (BTreeSet::new(), BTreeSet::new());
        for height in 1..=80 {
            let body = generate_body(&mut rng, &pair);
            blobs.extend(body.submissions.iter().map(|submission| BlobId::Segment(submission.receipt.value.segment)));
            let expected = reference.execute_block(&body);
            assert_eq!(pair.commit_block(body).verdicts, expected, "seed {seed}, block {height}");
            // Only the helper's indices are rebuilt, so the next block fails if they differ from the leader's.
            pair.helper = pair.keys.restore_ledger(Party::Helper, &pair.policy, &pair.helper);

            let chain = pair.helper.get_chain();
            assert_eq!(chain.get_checkpoint(), pair.get_chain().get_checkpoint(), "seed {seed}");
            if let Some(uploads) = reference.sealed_rounds.last() {
                let list = chain.get_list(Round(chain.get_open_round().0 - 1)).unwrap();
                assert!(list.iter().eq(uploads.iter().map(|upload| &upload.id)), "seed {seed}, block {height}");
            }
            blobs.extend(chain.list_required_blobs());
            let new_garbage: BTreeSet<BlobId> = blobs.iter().filter(|blob| chain.is_garbage(blob)).copied().collect();
            assert!(new_garbage.is_superset(&garbage), "seed {seed}, block {height}");
            assert!(
                chain.list_required_blobs().all(|blob| !new_garbage.contains(&blob)),
                "seed {seed}, block {height}"
            );
            garbage = new_garbage;
        }
        pair.get_chain().get_checkpoint().verify(&pair.keys.deployment).unwrap();
    }
}
