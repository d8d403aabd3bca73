//! The interface by which each built-in rule predicts and ranks.

/// One of a listener's ratings, whose row is among a [`Scorer`]'s.
#[derive(Clone, Copy)]
pub(crate) struct RatedPosition {
    /// The position of the row in the scorer.
    pub position: usize,
    pub value: f32,
    /// The number of sessions by which the rating is older than the listener's newest.
    pub age: u32,
}

/// A listener's selected ratings.
pub(crate) struct RatedPositions {
    pub ratings: Vec<RatedPosition>,
    /// The number of ratings before the selection.
    pub total_rating_count: usize,
}

/// A sequence of rows of one version, decoded by one rule.
pub(crate) trait Scorer: Send + Sync {
    /// Returns the rating that the listener would give to the track at each of `positions`, on the rating scale.
    fn predict_ratings(&self, listener: &RatedPositions, positions: &[usize]) -> Vec<f32>;

    /// Returns at least the best `count` of `candidates`, in any order, each position with its score. Higher is better.
    fn score_candidates(&self, listener: &RatedPositions, candidates: Vec<usize>, count: usize) -> Vec<(usize, f32)>;
}

/// Keeps the `count` highest scores, best first. The lower position wins a tie.
pub(crate) fn retain_best(scored: &mut Vec<(usize, f32)>, count: usize) {
    let compare = |left: &(usize, f32), right: &(usize, f32)| right.1.total_cmp(&left.1).then(left.0.cmp(&right.0));
    if count < scored.len() {
        scored.select_nth_unstable_by(count, compare);
        scored.truncate(count);
    }
    scored.sort_unstable_by(compare);
}
