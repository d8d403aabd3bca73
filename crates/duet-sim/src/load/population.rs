//! Chooses between a new phone and one that returns.

use std::collections::BTreeMap;

use duet_client::MemoryStorage;
use duet_protocol::{Round, Version};
use rand::{Rng, RngExt};

use super::Shard;
use super::pregenerated::PregeneratedSession;
use crate::history::PhoneId;
use crate::scenario::Scenario;

/// A phone's state takes about 1 KB, so idle phones take at most about 64 MB.
const MAX_IDLE_COUNT: u64 = 65_536;
/// The probability that a session runs on a returning phone, if there is one whose last upload is published.
const RETURN_PROBABILITY: f64 = 0.5;
/// The same while pregenerated sessions remain, which only new phones can use.
const RETURN_PROBABILITY_WITH_KEYS: f64 = 0.02;

/// A phone between sessions.
pub(super) struct IdlePhone {
    pub id: PhoneId,
    pub storage: MemoryStorage,
    pub pregenerated_session: Option<Box<PregeneratedSession>>,
}

pub(super) struct Population {
    shard: Shard,
    next_id: u32,
    pregenerated_sessions: std::vec::IntoIter<PregeneratedSession>,
    /// Keyed by the first version that includes the phone's last upload.
    idle_phones: BTreeMap<(Version, PhoneId), MemoryStorage>,
    max_idle_count: usize,
    /// The number of sessions that are still kept for returning phones.
    reserved_count: u64,
}

impl Population {
    pub fn new(scenario: &Scenario, shard: Shard, pregenerated_sessions: Vec<PregeneratedSession>) -> Self {
        Self {
            shard,
            next_id: shard.index,
            pregenerated_sessions: pregenerated_sessions.into_iter(),
            idle_phones: BTreeMap::new(),
            max_idle_count: shard.get_part(scenario.phones_per_round.into()).min(MAX_IDLE_COUNT) as usize,
            reserved_count: count_reserved_sessions(scenario, shard),
        }
    }

    /// Returns whether a session may start when `version` is published and `unassigned_count` uploads have no session.
    pub fn has_phone(&self, version: Version, unassigned_count: u64) -> bool {
        unassigned_count > self.reserved_count || (unassigned_count > 0 && self.has_returning_phone(version))
    }

    pub fn take_phone(&mut self, version: Version, unassigned_count: u64, rng: &mut impl Rng) -> IdlePhone {
        let probability =
            if self.pregenerated_sessions.len() > 0 { RETURN_PROBABILITY_WITH_KEYS } else { RETURN_PROBABILITY };
        let prefers_return = rng.random_bool(probability) || unassigned_count <= self.reserved_count;
        if prefers_return
            && self.has_returning_phone(version)
            && let Some(((_, id), storage)) = self.idle_phones.pop_first()
        {
            self.reserved_count = self.reserved_count.saturating_sub(1);
            return IdlePhone { id, storage, pregenerated_session: None };
        }
        let id = PhoneId(self.next_id);
        self.next_id = self.next_id.wrapping_add(self.shard.count);
        IdlePhone {
            id,
            storage: MemoryStorage::default(),
            pregenerated_session: self.pregenerated_sessions.next().map(Box::new),
        }
    }

    /// Keeps a phone whose upload was acked for `round`, unless enough phones can return earlier.
    pub fn add_phone(&mut self, phone: IdlePhone, round: Round) {
        self.idle_phones.insert((round.get_output_version(), phone.id), phone.storage);
        if self.idle_phones.len() > self.max_idle_count {
            self.idle_phones.pop_last();
        }
    }

    fn has_returning_phone(&self, version: Version) -> bool {
        self.idle_phones.first_key_value().is_some_and(|((needed, _), _)| *needed <= version)
    }
}

/// Keeps a tenth of a round for returning phones, because in a short run every session could otherwise start before
/// the first publication. One shard of several may have no phone in an early round, so it keeps none.
pub(super) fn count_reserved_sessions(scenario: &Scenario, shard: Shard) -> u64 {
    if scenario.rounds > 1 && shard == Shard::WHOLE {
        u64::from(scenario.phones_per_round.div_ceil(10)).min(MAX_IDLE_COUNT)
    } else {
        0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::{Stream, create_rng};
    use crate::scenario::tests::parse_tables;

    #[test]
    fn the_last_sessions_wait_for_a_phone_whose_upload_is_published() {
        let mut rng = create_rng(1, Stream::Sessions, 0);
        let mut population = Population::new(&parse_tables("").unwrap(), Shard::WHOLE, Vec::new());
        let phone = population.take_phone(Version(0), 60, &mut rng);
        population.add_phone(phone, Round(0));
        assert_eq!(population.take_phone(Version(0), 3, &mut rng).id, PhoneId(1));
        assert!(!population.has_phone(Version(0), 2));
        assert!(population.has_phone(Version(1), 2));
        assert_eq!(population.take_phone(Version(1), 2, &mut rng).id, PhoneId(0));
    }
}
