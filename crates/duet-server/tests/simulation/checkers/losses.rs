//! The promises that hold across an abandonment: no second list of a round is summed, no upload is summed twice, and a
//! record names every acked upload that is not applied.
//!
//! It replaces the checkers of the chain, the changes, the answers and the files, which assume that nothing is lost.

use std::collections::{BTreeMap, BTreeSet};

use duet_dpf::Row;
use duet_ledger::Chain;
use duet_protocol::http::Outcome;
use duet_protocol::{Digest, Loss, Round, UploadId, VersionRecord};

use super::models::ModelChecker;
use super::{Answer, Upload};
use crate::trace::count_occurrence;

#[derive(Default)]
pub struct LossChecker {
    /// The rows of each part that an administrator has approved, by its hash.
    pub parts: BTreeMap<Digest, Vec<(u32, Row)>>,
    /// The record and the list of each version that the leader has committed.
    pub versions: Vec<(VersionRecord, Vec<UploadId>)>,
    /// The hashes of the parts that replace shards in the next version.
    replacement: Vec<Digest>,
    /// The latest list of each sealed round.
    sealed_lists: BTreeMap<Round, Vec<UploadId>>,
    /// The list of each round of which an operator has released a total.
    summed_lists: BTreeMap<Round, Vec<UploadId>>,
    acks: BTreeSet<(Round, UploadId)>,
    rejections: BTreeSet<UploadId>,
}

impl LossChecker {
    /// Takes the chain of a coordinator of the leader, which may be behind.
    pub fn observe_chain(&mut self, chain: &Chain, uploads: &BTreeMap<UploadId, Upload>, models: &mut ModelChecker) {
        let Some(record) = chain.get_latest_version().map(|signed| &signed.record) else { return };
        let (index, round) = (record.version.0 as usize, record.version.get_source_round());
        // A version whose block is lost before any worker has learned of it is void.
        if record.losses.contains(&Loss::Round(None))
            && self.versions.get(index).is_some_and(|known| known.0 != *record)
        {
            assert!(models.fetched_version < record.version, "P3: version {} is served and then void", record.version);
            self.versions.drain(index..).for_each(|_| models.discard_latest_version());
        }
        if let Some((known, _)) = self.versions.get(index) {
            assert_eq!(known, record, "P2: a version has two records");
        } else {
            let list = round.map(|round| chain.get_list(round).expect("the list is new").to_vec()).unwrap_or_default();
            let is_replaced = record.losses.iter().any(|loss| matches!(loss, Loss::ReplacedShards(..)));
            let replaced_rows = self.replacement.iter().filter(|_| is_replaced).flat_map(|hash| &self.parts[hash]);
            let changes =
                Vec::from_iter(replaced_rows.map(|(index, row)| (*index, models.subtract_latest_row(*index, row))));
            let additions = changes.iter().chain(list.iter().flat_map(|id| &uploads[id].rows));
            models.observe_publication(record, &[], additions, None, Vec::new());
            record.losses.iter().for_each(|loss| count_occurrence(describe_loss(loss)));
            self.versions.push((record.clone(), list));
        }
        if index + 1 == self.versions.len() && !chain.get_replacement().is_empty() {
            self.replacement = chain.get_replacement().values().map(|(_, hash)| *hash).collect();
        }
        let next_round = Round(record.version.0);
        if let Some(sealed) = chain.get_sealed_round(next_round).filter(|sealed| !sealed.list.is_empty()) {
            let list = self.sealed_lists.entry(next_round).or_default();
            sealed.list[..].clone_into(list);
        }
    }

    /// Records that an operator has released a total of `round`.
    pub fn observe_total(&mut self, round: Round) {
        let list = &self.sealed_lists[&round];
        assert_eq!(
            self.summed_lists.entry(round).or_insert_with(|| list.clone()),
            list,
            "P0: round {round} has two lists"
        );
    }

    pub fn observe_answer(&mut self, (id, acked_round): (UploadId, Option<Round>), answer: &Answer) {
        self.acks.extend(acked_round.map(|round| (round, id)));
        if matches!(answer, Answer::Failed(code) if code.get_outcome() == Outcome::Rejected) {
            self.rejections.insert(id);
        }
    }

    /// Checks all sums and answers so far.
    pub fn check_history(&self) {
        let mut summed_ids = BTreeSet::new();
        for id in self.summed_lists.values().flatten() {
            assert!(summed_ids.insert(id), "P0: {id} is in two sums");
        }
        let applied_ids = self.versions.iter().flat_map(|(_, list)| list);
        assert!(applied_ids.into_iter().all(|id| !self.rejections.contains(id)), "P1: a rejected upload is applied");
        for (record, list) in &self.versions {
            let acks = self.acks.iter().filter(|(round, _)| round.get_output_version() == record.version);
            let count_named = |loss: &Loss| match loss {
                Loss::Uploads(list) | Loss::Round(Some(list)) => list.upload_count as usize,
                Loss::Round(None) => self.acks.len(),
                _ => 0,
            };
            let lost_count = acks.filter(|(_, id)| !list.contains(id)).count();
            let named_count: usize = record.losses.iter().map(count_named).sum();
            assert!(
                lost_count <= named_count,
                "P1: version {} omits {lost_count} acks, and names {named_count}",
                record.version
            );
        }
    }
}

fn describe_loss(loss: &Loss) -> &'static str {
    match loss {
        Loss::Round(_) => "void round",
        Loss::Uploads(_) => "removed uploads",
        Loss::Files(..) => "abandoned files",
        Loss::ReplacedShards(..) => "replaced shards",
        Loss::Blocks { .. } => "abandoned blocks",
    }
}
