//! P1: every acked update is applied exactly once, and no other that the phone was told is not.

use std::collections::{HashMap, HashSet};

use duet_protocol::http::ErrorCode;

use super::Evidence;
use crate::history::{AttemptResult, UploadKind};

/// Every ack, a repeated one too, names the round whose list holds the upload. No list holds one of the open round.
pub(super) fn check_acks(evidence: &Evidence) -> Vec<String> {
    let rounds: HashMap<_, _> = evidence.list_entries().collect();
    let open_round = evidence.open_round.map(|open| open.round);
    let acks = evidence.history.list_acks();
    acks.map(|(attempt, round)| (evidence.history.uploads[attempt.upload_index].id, round))
        .filter(|(id, round)| rounds.get(id).copied().or(open_round) != Some(*round))
        .map(|(id, round)| format!("upload {id} was acked for round {round}, but is listed in {:?}", rounds.get(&id)))
        .collect()
}

pub(super) fn check_uniqueness(evidence: &Evidence) -> Vec<String> {
    let mut listed = HashSet::new();
    let repeats = evidence.list_entries().filter(|(id, _)| !listed.insert(*id));
    repeats.map(|(id, round)| format!("upload {id} is listed again in round {round}")).collect()
}

/// A listed upload was sent whole and well formed, was never rejected, and had an attempt that was not refused.
pub(super) fn check_validity(evidence: &Evidence) -> Vec<String> {
    let history = &evidence.history;
    let mut may_be_committed = vec![false; history.uploads.len()];
    let mut is_rejected = may_be_committed.clone();
    for attempt in &history.attempts {
        match attempt.result {
            AttemptResult::Acked(_) | AttemptResult::Unknown => may_be_committed[attempt.upload_index] = true,
            AttemptResult::Rejected(_) => is_rejected[attempt.upload_index] = true,
            AttemptResult::Refused(_) => {}
        }
    }
    let indices = evidence.index_uploads();
    let check = |(id, round)| {
        let defect = match indices.get(&id).map(|&index| (index, history.uploads[index].kind)) {
            None => "no phone recorded it".into(),
            Some((_, kind)) if !kind.may_be_listed() => format!("it is {kind:?}"),
            Some((index, _)) if is_rejected[index] => "it was rejected".into(),
            Some((index, _)) if !may_be_committed[index] => "it was only ever refused".into(),
            Some(_) => return None,
        };
        Some(format!("upload {id} is listed in round {round}, but {defect}"))
    };
    evidence.list_entries().filter_map(check).collect()
}

/// Expiry is the only reason to reject a valid upload, and a rejection for values names that cause.
pub(super) fn check_rejections(evidence: &Evidence) -> Vec<String> {
    let check = |attempt: &crate::history::Attempt| {
        let upload = &evidence.history.uploads[attempt.upload_index];
        let AttemptResult::Rejected(code) = attempt.result else { return None };
        let description = match (upload.kind, code) {
            (_, Some(ErrorCode::Expired)) => return None,
            (UploadKind::Valid, _) => "valid",
            (UploadKind::OutOfRange | UploadKind::Forged, code) if code != Some(ErrorCode::OutOfRange) => {
                "out-of-range"
            }
            _ => return None,
        };
        Some(format!("the {description} upload {} was rejected with {code:?}", upload.id))
    };
    evidence.history.attempts.iter().filter_map(check).collect()
}

pub(super) fn check_error_codes(evidence: &Evidence) -> Vec<String> {
    let seen: HashSet<_> = evidence.history.attempts.iter().filter_map(|attempt| attempt.result.get_code()).collect();
    let missing = evidence.expectations.error_codes.iter().filter(|code| !seen.contains(code));
    missing.map(|code| format!("no attempt was answered with {code:?}")).collect()
}
