//! An amount of memory that no single address can exhaust.

use std::collections::BTreeMap;
use std::sync::Arc;

use duet_protocol::http::ErrorCode;
use duet_transport::Source;
use parking_lot::Mutex;

use crate::Failure;

/// A source may hold this multiple of what remains free. A load balancer, which is the only source, thus gets 7/8 of the
/// budget, and `n` sources that take all they can leave `1 / (1 + 7n)` of it to the others.
const MAX_HELD_TO_FREE_RATIO: usize = 7;

pub(super) struct Budget {
    size_bytes: usize,
    state: Mutex<State>,
}

struct State {
    free_bytes: usize,
    held_bytes: BTreeMap<Option<Source>, usize>,
}

/// Returns its bytes to the budget when it is dropped.
pub(super) struct Reservation {
    budget: Arc<Budget>,
    source: Option<Source>,
    size_bytes: usize,
}

impl Budget {
    pub(super) fn new(size_bytes: usize) -> Arc<Self> {
        Arc::new(Self { size_bytes, state: Mutex::new(State { free_bytes: size_bytes, held_bytes: BTreeMap::new() }) })
    }

    pub(super) fn reserve_bytes(
        self: &Arc<Self>,
        source: Option<Source>,
        size_bytes: usize,
    ) -> Result<Reservation, Failure> {
        self.reserve_bytes_within(1.0, source, size_bytes)
    }

    /// Like [`Self::reserve_bytes`], as if the budget had only `fraction` of its size.
    pub(super) fn reserve_bytes_within(
        self: &Arc<Self>,
        fraction: f64,
        source: Option<Source>,
        size_bytes: usize,
    ) -> Result<Reservation, Failure> {
        let withheld_bytes = (self.size_bytes as f64 * (1.0 - fraction)) as usize;
        let mut state = self.state.lock();
        let held_bytes = state.held_bytes.get(&source).unwrap_or(&0) + size_bytes;
        let free_bytes = state.free_bytes.saturating_sub(size_bytes);
        if held_bytes > MAX_HELD_TO_FREE_RATIO * free_bytes.saturating_sub(withheld_bytes) {
            return Err(create_memory_failure());
        }
        state.free_bytes = free_bytes;
        state.held_bytes.insert(source, held_bytes);
        Ok(Reservation { budget: self.clone(), source, size_bytes })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.budget.state.lock();
        state.free_bytes += self.size_bytes;
        if let Some(held_bytes) = state.held_bytes.remove(&self.source).filter(|bytes| *bytes > self.size_bytes) {
            state.held_bytes.insert(self.source, held_bytes - self.size_bytes);
        }
    }
}

fn create_memory_failure() -> Failure {
    Failure::new(ErrorCode::Overloaded, "the worker has no more memory for this address")
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use super::*;

    #[test]
    fn one_source_gets_most_of_the_budget_and_leaves_room_for_others() {
        let budget = Budget::new(8000);
        let reserve = |number| budget.reserve_bytes(Some(IpAddr::from([192, 0, 2, number]).into()), 10).ok();
        let reservations = [1, 2].map(|number| Vec::from_iter(std::iter::from_fn(|| reserve(number))));
        assert_eq!(reservations.each_ref().map(Vec::len), [700, 87]);
        assert!(reserve(1).is_none() && reserve(3).is_some());
        drop(reservations);
        let state = budget.state.lock();
        assert_eq!((state.free_bytes, state.held_bytes.len()), (8000, 0));
    }
}
