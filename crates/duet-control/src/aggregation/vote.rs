//! Decides a deterministic computation by running it on several workers.

use crate::WorkerId;

/// The results that workers have computed from the same inputs. A worker's later result replaces its earlier one.
#[derive(Clone, Debug)]
pub struct Vote<T> {
    results: Vec<(WorkerId, T)>,
    worker_count: usize,
}

impl<T: PartialEq> Vote<T> {
    /// Starts a vote that two workers decide. An operator with a `worker_count` of 1 has only one worker's word.
    pub fn new(worker_count: usize) -> Self {
        Self { results: Vec::new(), worker_count }
    }

    /// Changes the `worker_count` of [`Self::new`].
    pub fn set_worker_count(&mut self, worker_count: usize) {
        self.worker_count = worker_count;
    }

    /// Records the `result` of `worker`, and returns whether it contradicts that worker's own earlier result.
    pub fn record_result(&mut self, worker: WorkerId, result: T) -> bool {
        let earlier = self.remove_result(worker).filter(|earlier| *earlier != result);
        self.results.push((worker, result));
        earlier.is_some()
    }

    /// Removes and returns the result of `worker`.
    pub fn remove_result(&mut self, worker: WorkerId) -> Option<T> {
        self.results.extract_if(.., |(voter, _)| *voter == worker).next().map(|(_, result)| result)
    }

    /// Returns the result that enough workers agree on.
    pub fn find_winner(&self) -> Option<&T> {
        self.results.iter().map(|(_, result)| result).find(|result| self.count_votes(result) >= self.get_quorum())
    }

    /// Returns how many more results could decide the vote.
    pub fn count_missing_results(&self) -> usize {
        let most_votes = self.results.iter().map(|(_, result)| self.count_votes(result)).max().unwrap_or(0);
        self.get_quorum().saturating_sub(most_votes)
    }

    /// Returns each worker's result, oldest first.
    pub fn list_results(&self) -> &[(WorkerId, T)] {
        &self.results
    }

    /// Returns the results that differ from the winner, which are none before there is one.
    pub fn list_wrong_results(&self) -> impl Iterator<Item = &(WorkerId, T)> {
        let winner = self.find_winner();
        self.results.iter().filter(move |(_, result)| winner.is_some_and(|winner| winner != result))
    }

    fn get_quorum(&self) -> usize {
        self.worker_count.clamp(1, 2)
    }

    fn count_votes(&self, result: &T) -> usize {
        self.results.iter().filter(|(_, other)| other == result).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_third_worker_breaks_a_tie_and_identifies_the_wrong_one() {
        let mut vote = Vote::new(3);
        for (worker, result, expected_missing_count) in [(1, 'x', 1), (2, 'a', 1), (3, 'a', 0)] {
            assert_eq!(vote.list_wrong_results().count(), 0);
            assert!(!vote.record_result(WorkerId(worker), result));
            assert_eq!(vote.count_missing_results(), expected_missing_count);
        }
        assert_eq!(vote.find_winner(), Some(&'a'));
        assert!(vote.list_wrong_results().eq([&(WorkerId(1), 'x')]));
    }

    #[test]
    fn a_worker_cannot_confirm_its_own_result_but_can_contradict_it() {
        let mut vote = Vote::new(2);
        let contradictions =
            [(1, 'x'), (1, 'x'), (2, 'a')].map(|(id, result)| vote.record_result(WorkerId(id), result));
        assert_eq!((contradictions, vote.find_winner()), ([false; 3], None));
        assert!(vote.record_result(WorkerId(1), 'a'));
        assert_eq!(vote.find_winner(), Some(&'a'));
    }
}
