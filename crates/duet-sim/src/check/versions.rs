//! P2: both operators publish the same lists, each version is the exact sum, and versions never roll back.

use std::collections::BTreeSet;

use duet_protocol::{ListSummary, Party};
use itertools::Itertools;

use super::{Download, Evidence};
use crate::fingerprint::Fingerprint;
use crate::history::Head;

pub(super) fn check_agreement(evidence: &Evidence) -> Vec<String> {
    let (leader, helper) = (&evidence.leader_versions, &evidence.helper_versions);
    let check = |version| {
        let get_list = |download: &Download| download.source.as_ref().map(|source| source.list.clone());
        let difference = match (leader.get(version), helper.get(version)) {
            (Some(leader), Some(helper)) if get_list(leader) != get_list(helper) => "has different lists",
            (Some(leader), Some(helper)) if leader.model_hash != helper.model_hash => "has different rows",
            (Some(leader), Some(helper)) if leader.record != helper.record => "has different records",
            (Some(_), Some(_)) => return None,
            _ => "is published by only one operator",
        };
        Some(format!("version {version} {difference}"))
    };
    leader.keys().chain(helper.keys()).collect::<BTreeSet<_>>().into_iter().filter_map(check).collect()
}

/// Each signed record describes the served rows and list, and extends the preceding record.
pub(super) fn check_records(evidence: &Evidence) -> Vec<String> {
    let check = |(&version, Download { record, model_hash, source }): (_, &Download)| {
        let previous =
            source.as_ref().and_then(|source| evidence.leader_versions.get(&source.round.get_input_version()));
        let mismatch = if record.version != version {
            "version"
        } else if record.model_hash != *model_hash {
            "model hash"
        } else if source.as_ref().is_some_and(|source| record.list != ListSummary::new(source.round, &source.list)) {
            "list hash"
        } else if previous.is_some_and(|previous| record.previous_hash != previous.record.compute_hash()) {
            "previous hash"
        } else {
            return None;
        };
        Some(format!("the record of version {version} has the wrong {mismatch}"))
    };
    evidence.leader_versions.iter().filter_map(check).collect()
}

/// Each reversal is listed in the round after its version and in no other, and each approved restore in one round.
pub(super) fn check_operator_updates(evidence: &Evidence) -> Vec<String> {
    let records = evidence.leader_versions.values().map(|download| &download.record);
    let mut cases: Vec<String> = (records.clone().tuple_windows())
        .filter(|(previous, record)| record.changes.reversal != previous.changes.next_reversal)
        .map(|(_, record)| format!("version {} does not list the reversal that its predecessor names", record.version))
        .collect();
    let listed_count = records.filter(|record| record.changes.restore.is_some()).count() as u64;
    let approved_count = evidence.restore_count.filter(|count| *count != listed_count);
    cases.extend(approved_count.map(|count| format!("{listed_count} restores are listed, but {count} were approved")));
    cases
}

pub(super) fn check_sums(evidence: &Evidence) -> Vec<String> {
    let indices = evidence.index_uploads();
    let get_fingerprint = |id| indices.get(id).map(|&index| evidence.history.uploads[index].fingerprint);
    evidence
        .list_rounds()
        .filter(|source| {
            source.list.iter().filter_map(get_fingerprint).chain([source.operator_sum]).sum::<Fingerprint>()
                != source.difference
        })
        .map(|source| format!("round {} did not add exactly its {} listed updates", source.round, source.list.len()))
        .collect()
}

/// No query returns a lower version than a query of the same operator that ended before it started.
pub(super) fn check_head_order(evidence: &Evidence) -> Vec<String> {
    let mut cases = Vec::new();
    for party in [Party::Leader, Party::Helper] {
        let mut by_start: Vec<&Head> = evidence.history.heads.iter().filter(|head| head.party == party).collect();
        let mut by_end = by_start.clone();
        by_start.sort_by_key(|head| head.interval.start_us);
        by_end.sort_by_key(|head| head.interval.end_us);
        let mut ended = by_end.into_iter().peekable();
        let mut highest = Default::default();
        for Head { version, interval, .. } in by_start {
            while let Some(earlier) = ended.next_if(|earlier| earlier.interval.end_us < interval.start_us) {
                highest = earlier.version.max(highest);
            }
            if *version < highest {
                cases.push(format!("{party:?} went from version {highest} to {version} at {} us", interval.start_us));
            }
        }
    }
    cases
}

pub(super) fn check_head_hashes(evidence: &Evidence) -> Vec<String> {
    let get_hash = |head: &Head| evidence.leader_versions.get(&head.version).map(|download| download.record.model_hash);
    let mismatches = evidence.history.heads.iter().filter(|head| get_hash(head) != Some(head.model_hash));
    mismatches
        .map(|Head { party, version, model_hash, .. }| {
            format!(
                "{party:?} reported the model {model_hash} as version {version}, which the final records do not hold"
            )
        })
        .collect()
}
