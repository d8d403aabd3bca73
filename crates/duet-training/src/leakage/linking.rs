//! Groups singleton updates by phone with a nearest-neighbor search.

use duet_model::{Rule, dot};
use rand::seq::IndexedRandom;
use rayon::prelude::*;

use super::transcript::{Change, Transcript};
use super::{Guess, Outcome};
use crate::plan::derive_rng;

/// Queries within rounds. A rate of 1% is then measured to about 0.05%.
const WITHIN_ROUND_QUERY_COUNT: usize = 40_000;
/// Queries across rounds, each of which scans every singleton update of the run.
const ACROSS_ROUND_QUERY_COUNT: usize = 5_000;

/// A query, and the guess about its nearest neighbor.
type Link<'a> = (&'a Change, Guess);
type Similarity = fn(&Change, &Change) -> f32;

/// The score of one method over all queries, and over those that are ratings.
pub(super) struct LinkOutcome {
    pub all: Outcome,
    pub rated: Outcome,
}

/// Links each sampled singleton update to the most similar one of its round.
pub(super) fn link_within_rounds(transcript: &Transcript) -> Vec<LinkOutcome> {
    let queries = sample_queries(transcript, WITHIN_ROUND_QUERY_COUNT);
    let similarities: [(&str, Similarity); 3] = [
        ("direction", get_direction_similarity(transcript)),
        ("length", |left, right| -(left.norm - right.norm).abs()),
        ("bias residual", |left, right| -(left.residual - right.residual).abs()),
    ];
    let outcomes = similarities.map(|(name, similarity)| {
        let links: Vec<Link> = (queries.par_iter())
            .filter_map(|&query| {
                let others =
                    transcript.singleton_updates[query.round].iter().filter(|other| !std::ptr::eq(query, *other));
                Some((query, find_neighbor(query, others, similarity)?.1))
            })
            .collect();
        score_links(&format!("same round, by {name}"), &links)
    });
    outcomes.into()
}

/// Links each sampled singleton update to the most similar one of any other round, and then names a device
/// that is in both lists. Returns the outcomes of the linking and of the naming.
pub(super) fn link_across_rounds(transcript: &Transcript) -> (LinkOutcome, Outcome) {
    let mut lists = transcript.plan.schedule.rounds.clone();
    lists.iter_mut().for_each(|list| list.sort_unstable());
    let (links, names): (Vec<Link>, Vec<Guess>) = (sample_queries(transcript, ACROSS_ROUND_QUERY_COUNT).par_iter())
        .filter_map(|&query| {
            let others = transcript.singleton_updates.iter().flatten().filter(|other| other.round != query.round);
            let (neighbor, link) = find_neighbor(query, others, get_direction_similarity(transcript))?;
            let list = &lists[query.round];
            let is_in_both = |device: &u32| lists[neighbor.round].binary_search(device).is_ok();
            let chance = query.contributors.len() as f64 / list.len() as f64;
            let success = match list.iter().filter(|device| is_in_both(device)).count() {
                0 => chance,
                count => query.contributors.iter().filter(|device| is_in_both(device)).count() as f64 / count as f64,
            };
            Some(((query, link), Guess { success, chance }))
        })
        .unzip();
    (
        score_links("other rounds, by direction", &links),
        Outcome::from_guesses("lists of linked singleton updates".into(), names.into_iter()),
    )
}

fn score_links(method: &str, links: &[Link]) -> LinkOutcome {
    let rated_links = links.iter().filter(|(query, _)| query.is_rated);
    LinkOutcome {
        all: Outcome::from_guesses(method.into(), links.iter().map(|link| link.1)),
        rated: Outcome::from_guesses(method.into(), rated_links.map(|link| link.1)),
    }
}

fn sample_queries<'a>(transcript: &'a Transcript, count: usize) -> Vec<&'a Change> {
    let updates: Vec<&Change> = transcript.singleton_updates.iter().flatten().collect();
    updates.sample(&mut derive_rng(transcript.plan.seed, "queries", [0, 0]), count).copied().collect()
}

/// Returns the candidate most similar to `query`, scored as a guess that both are from one phone.
fn find_neighbor<'a>(
    query: &Change,
    candidates: impl Iterator<Item = &'a Change>,
    similarity: Similarity,
) -> Option<(&'a Change, Guess)> {
    let (mut candidate_count, mut same_phone_count) = (0_u32, 0_u32);
    let is_same_phone = |other: &Change| query.contributors.len() == 1 && other.contributors == query.contributors;
    let scored = candidates.map(|candidate| {
        candidate_count += 1;
        same_phone_count += u32::from(is_same_phone(candidate));
        (candidate, similarity(query, candidate))
    });
    let (neighbor, _) = scored.max_by(|left, right| left.1.total_cmp(&right.1))?;
    let success = f64::from(is_same_phone(neighbor));
    Some((neighbor, Guess { success, chance: f64::from(same_phone_count) / f64::from(candidate_count) }))
}

/// Under the rating rule, a phone's gradients are multiples of its own vector, of either sign. Under the ranking rule they
/// all point toward its tracks.
fn get_direction_similarity(transcript: &Transcript) -> Similarity {
    match transcript.plan.settings.rule {
        Rule::Ranking => |left, right| dot(&left.direction, &right.direction),
        Rule::BuiltIn | Rule::AppSupplied => |left, right| dot(&left.direction, &right.direction).abs(),
    }
}
