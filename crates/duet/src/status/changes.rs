//! The pending approvals and changes in words.

use duet_control::{ApprovalSummary, ChangeStatus};
use duet_server::api::LedgerStatus;

/// Returns a name and a description for each approval, change or reversal that is not yet published.
pub fn list_change_facts(ledger: &LedgerStatus) -> Vec<(&'static str, String)> {
    let ChangeStatus { own_approval, peer_approval, scheduled_change, scheduled_round, .. } = &ledger.changes;
    let mut facts = Vec::new();
    for (name, approval, other, other_name) in [
        ("Pending approval", own_approval, peer_approval, "the other operator"),
        ("Requested approval", peer_approval, own_approval, "this operator"),
    ] {
        facts.extend(approval.as_ref().map(|approval| (name, describe_approval(approval, other.as_ref(), other_name))));
    }
    facts.extend(ledger.changes.deferral_reason.clone().map(|reason| ("Deferred change", reason)));
    if ledger.changes.is_proposed {
        facts.push((
            "Proposed change",
            "it awaits the helper's signature or the leader's commit, and this operator cannot withdraw it".into(),
        ));
    }
    if let Some(change) = scheduled_change {
        let LedgerStatus { open_round, min_round_size, .. } = ledger;
        let state = match scheduled_round {
            Some(round) => format!("round {round} applies it"),
            None if ledger.open_upload_count == 0 => format!("round {open_round} applies it"),
            None => format!("it follows round {open_round}, which is sealed once it has {min_round_size} uploads"),
        };
        facts.push(("Agreed change", format!("{change}; {state}")));
        let later = ledger.changes.waiting_parameters.filter(|parameters| !change.ends_with(&parameters.to_string()));
        facts.extend(later.map(|parameters| ("Agreed since", format!("set {parameters}; the same round applies it"))));
    }
    if ledger.changes.is_reversal_pending {
        facts.push(("Marked rows", "the next round reverses their last change".into()));
    }
    facts
}

fn describe_approval(approval: &ApprovalSummary, other: Option<&ApprovalSummary>, other_name: &str) -> String {
    let state = match other {
        None => format!("{other_name} has not approved it yet"),
        Some(other) if other.hash != approval.hash => format!("{other_name} has approved a different change"),
        Some(other) if other.is_deferred => format!("{other_name} has approved it too, but defers it"),
        Some(_) if !approval.is_stored => "its rows still lack copies".into(),
        Some(_) => format!("{other_name} has approved it too"),
    };
    let description = approval.description.replace(char::is_control, "?");
    format!("{description} (change {:.12}); {state}", approval.hash.to_string())
}
