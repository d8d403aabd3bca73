//! The workers that a scenario expects to be cordoned, and those that it expects to stay in service.

use super::Evidence;
use crate::history::Cordon;
use crate::scenario::{Expectations, Target};

pub(super) fn check_required(evidence: &Evidence) -> Vec<String> {
    let Expectations { cordoned, cordon_reason, .. } = &evidence.expectations;
    let check = |target: &Target| {
        let cordons = evidence.history.cordons.iter().filter(|cordon| target.may_include(cordon.node));
        let reasons: Vec<&String> = cordons.map(|cordon| &cordon.reason).collect();
        match cordon_reason {
            _ if reasons.is_empty() => Some(format!("{target} was never cordoned")),
            Some(expected) if !reasons.contains(&expected) => {
                Some(format!("{target} was cordoned for {reasons:?}, expected {expected:?}"))
            }
            _ => None,
        }
    };
    cordoned.iter().filter_map(check).collect()
}

pub(super) fn check_forbidden(evidence: &Evidence) -> Vec<String> {
    let Expectations { cordoned, never_cordoned, .. } = &evidence.expectations;
    let is_named = |targets: &[Target], cordon: &Cordon| targets.iter().any(|target| target.may_include(cordon.node));
    let cordons = evidence.history.cordons.iter();
    cordons
        .filter(|cordon| is_named(never_cordoned, cordon) && !is_named(cordoned, cordon))
        .map(|Cordon { node, reason, start_us }| {
            format!("{node} was cordoned for {reason:?} at {:.2} s", *start_us as f64 / 1e6)
        })
        .collect()
}
