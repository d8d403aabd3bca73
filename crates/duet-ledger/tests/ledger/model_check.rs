//! An exhaustive check of co-signing and publication on the real [`Ledger`].
//!
//! Whatever an operator could send from any state that it has ever been in may be delivered at any later time, any
//! number of times or never. That covers loss, delay, duplication, crashes and deposed primaries. In addition, a ledger
//! may be rolled back to any of its earlier states.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex};

use duet_ledger::{BlockBody, Command, CosignReply, Ledger, LedgerSnapshot, Policy, SegmentId};
use duet_protocol::{Party, Round, Version};
use stateright::{Checker, Model, Property};

use crate::fixture::{Keys, LedgerPair, PARTIES, create_digest, create_manifest, create_upload};

/// The block of version 0, and four more: enough to seal and publish two rounds.
const MAX_HEIGHT: u64 = 5;
const NO_FORK: &str = "one block is co-signed for each height";

/// An index into [`LedgerTable::ledgers`].
type LedgerId = usize;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    current: [LedgerId; 2],
    /// Every state that each operator has been in.
    history: [BTreeSet<LedgerId>; 2],
    remaining_rollbacks: [u8; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    /// The leader proposes one of two uploads, which fills a round.
    ProposeUpload(u64),
    /// The leader proposes the publication that the helper attested in this state.
    ProposePublication(LedgerId),
    /// The helper receives the block that was pending in this state of the leader.
    Append(LedgerId),
    /// The leader receives the signature on the head of this state of the helper.
    Commit(LedgerId),
    /// An operator receives the checkpoint of this state of the other.
    Adopt(Party, LedgerId),
    RollBack(Party, LedgerId),
}

/// Stores each distinct ledger and transition once, because signatures would otherwise dominate the search.
#[derive(Default)]
struct LedgerTable {
    ledgers: Vec<Arc<Ledger>>,
    ids: HashMap<(Party, LedgerSnapshot), LedgerId>,
    transitions: HashMap<(LedgerId, Action), Option<LedgerId>>,
}

impl LedgerTable {
    fn insert_ledger(&mut self, party: Party, ledger: Ledger) -> LedgerId {
        *self.ids.entry((party, ledger.take_snapshot())).or_insert_with(|| {
            self.ledgers.push(Arc::new(ledger));
            self.ledgers.len() - 1
        })
    }
}

struct TwoLedgers {
    keys: Keys,
    table: Mutex<LedgerTable>,
    initial_state: State,
}

impl TwoLedgers {
    fn new(rollback_counts: [u8; 2]) -> Self {
        let mut pair = LedgerPair::new(Keys::new(1, 2), Policy::new(1));
        pair.publish_version();
        let mut table = LedgerTable::default();
        let current =
            [table.insert_ledger(Party::Leader, pair.leader), table.insert_ledger(Party::Helper, pair.helper)];
        let history = current.map(|id| BTreeSet::from([id]));
        let initial_state = State { current, history, remaining_rollbacks: rollback_counts };
        Self { keys: pair.keys, table: Mutex::new(table), initial_state }
    }

    fn get_ledger(&self, id: LedgerId) -> Arc<Ledger> {
        self.table.lock().unwrap().ledgers[id].clone()
    }

    fn list_ledgers<'a>(&self, ids: impl IntoIterator<Item = &'a LedgerId>) -> Vec<Arc<Ledger>> {
        ids.into_iter().map(|id| self.get_ledger(*id)).collect()
    }

    fn create_command(&self, action: Action) -> Option<Command> {
        let body = BlockBody { round_size: 1, ..BlockBody::default() };
        Some(match action {
            Action::ProposeUpload(number) => {
                let segment = SegmentId { epoch: 0, hash: create_digest(number) };
                let submissions = vec![self.keys.sign_submission(segment, &[create_upload(number, 0)])];
                Command::Propose(BlockBody { submissions, ..body })
            }
            Action::ProposePublication(id) => {
                let helper = self.get_ledger(id);
                let manifest = create_manifest(helper.get_chain().get_next_version());
                let publication = Some(self.keys.sign_publication(helper.get_chain(), manifest)?);
                Command::Propose(BlockBody { publication, ..body })
            }
            Action::Append(id) => Command::Append(Box::new(self.get_ledger(id).get_pending()?.0.clone())),
            Action::Commit(id) => Command::Commit(Box::new(self.get_ledger(id).get_chain().get_head()?.clone())),
            Action::Adopt(_, id) => Command::Adopt(Box::new(self.get_ledger(id).get_chain().get_checkpoint().clone())),
            Action::RollBack(..) => return None,
        })
    }

    /// Returns the ledger that results from `action`, or `None` if `action` has no effect.
    fn apply_action(&self, party: Party, id: LedgerId, action: Action) -> Option<LedgerId> {
        if let Some(result) = self.table.lock().unwrap().transitions.get(&(id, action)) {
            return *result;
        }
        let mut ledger = (*self.get_ledger(id)).clone();
        let is_applied = self.create_command(action).is_some_and(|command| ledger.apply(command).is_ok());
        let mut table = self.table.lock().unwrap();
        let result = is_applied.then(|| table.insert_ledger(party, ledger));
        table.transitions.insert((id, action), result);
        result
    }

    /// Returns whether all states in the history agree on each value that `list_entries` reads from them.
    fn is_consistent<K: Ord, V: PartialEq + Clone>(
        &self,
        state: &State,
        list_entries: fn(&Ledger) -> Vec<(K, V)>,
    ) -> bool {
        let mut values = BTreeMap::new();
        let ledgers = self.list_ledgers(state.history.iter().flatten());
        let mut entries = ledgers.iter().flat_map(|ledger| list_entries(ledger));
        entries.all(|(key, value)| *values.entry(key).or_insert(value.clone()) == value)
    }

    fn was_each_block_proposed_and_appended(&self, state: &State) -> bool {
        let [leaders, helpers] = state.history.each_ref().map(|ids| self.list_ledgers(ids));
        let mut chains = leaders.iter().chain(&helpers).map(|ledger| ledger.get_chain());
        chains.all(|chain| {
            let head = chain.get_head().expect("version 0 is published");
            let is_proposed =
                |leader: &Arc<Ledger>| leader.get_pending().is_some_and(|pending| pending.1.header == head.header);
            (head.header.height == 1 || leaders.iter().any(is_proposed))
                && helpers.iter().any(|helper| helper.get_chain().get_head() == Some(head))
        })
    }

    /// Follows the helper's replies without faults, and returns whether the ledgers then agree on a chain that has
    /// every block that was ever co-signed.
    fn can_recover(&self, state: &State) -> bool {
        let [mut leader, mut helper] = state.current;
        let helpers = self.list_ledgers(&state.history[1]);
        let max_height = helpers.iter().map(|helper| helper.get_chain().get_height()).max();
        leader = self.apply_action(Party::Leader, leader, Action::ProposeUpload(0)).unwrap_or(leader);
        while let Some(pending) = self.get_ledger(leader).get_pending() {
            let (party, id, action) = match self.get_ledger(helper).get_cosign_reply(&pending.1.header) {
                None => (Party::Helper, helper, Action::Append(leader)),
                Some(CosignReply::Signed(_)) => (Party::Leader, leader, Action::Commit(helper)),
                Some(CosignReply::HelperIsBehind) => (Party::Helper, helper, Action::Adopt(Party::Helper, leader)),
                Some(CosignReply::LeaderIsBehind) => (Party::Leader, leader, Action::Adopt(Party::Leader, helper)),
            };
            let Some(next) = self.apply_action(party, id, action) else { return false };
            *(if party == Party::Leader { &mut leader } else { &mut helper }) = next;
        }
        let [leader, helper] = [leader, helper].map(|id| self.get_ledger(id));
        leader.get_chain().get_checkpoint() == helper.get_chain().get_checkpoint()
            && Some(leader.get_chain().get_height()) >= max_height
    }
}

impl Model for TwoLedgers {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.initial_state.clone()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let [leaders, helpers] = &state.history;
        if self.get_ledger(state.current[0]).get_chain().get_height() < MAX_HEIGHT {
            actions.extend([0, 1].map(Action::ProposeUpload));
            actions.extend(helpers.iter().copied().map(Action::ProposePublication));
        }
        actions.extend(leaders.iter().flat_map(|&id| [Action::Append(id), Action::Adopt(Party::Helper, id)]));
        actions.extend(helpers.iter().flat_map(|&id| [Action::Commit(id), Action::Adopt(Party::Leader, id)]));
        for party in PARTIES.into_iter().filter(|party| state.remaining_rollbacks[*party as usize] > 0) {
            actions.extend(state.history[party as usize].iter().map(|&id| Action::RollBack(party, id)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let party = match action {
            Action::Adopt(party, _) | Action::RollBack(party, _) => party,
            Action::Append(_) => Party::Helper,
            _ => Party::Leader,
        };
        let (index, is_rollback) = (party as usize, matches!(action, Action::RollBack(..)));
        let id = match action {
            Action::RollBack(_, id) => (id != state.current[index]).then_some(id)?,
            _ => self.apply_action(party, state.current[index], action)?,
        };
        let mut next = state.clone();
        next.remaining_rollbacks[index] -= u8::from(is_rollback);
        next.current[index] = id;
        next.history[index].insert(id);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |model: &Self, state| {
                model.is_consistent(state, |ledger| {
                    vec![(ledger.get_chain().get_height(), ledger.get_chain().get_head().cloned())]
                })
            }),
            Property::always("each version has one record", |model: &Self, state| {
                model.is_consistent(state, |ledger| {
                    let versions = (0..3).filter_map(|number| ledger.get_chain().get_version(Version(number)));
                    versions.map(|version| (version.record.version, version.record.clone())).collect()
                })
            }),
            Property::always("each upload has one round", |model: &Self, state| {
                model.is_consistent(state, |ledger| {
                    let lists = (0..3).filter_map(|round| Some((round, ledger.get_chain().get_list(Round(round))?)));
                    lists.flat_map(|(round, list)| list.iter().map(move |id| (*id, round))).collect()
                })
            }),
            Property::always("both operators committed each block", Self::was_each_block_proposed_and_appended),
            Property::always("the ledgers recover without losing a block", Self::can_recover),
            Property::sometimes("two rounds are published", |model: &Self, state: &State| {
                model.get_ledger(state.current[0]).get_chain().get_next_version() == Version(3)
            }),
        ]
    }
}

fn check_model(rollback_counts: [u8; 2]) {
    let checker = TwoLedgers::new(rollback_counts).checker().spawn_bfs().join();
    checker.assert_properties();
    println!("rollbacks {rollback_counts:?}: {} states", checker.unique_state_count());
}

#[test]
fn the_ledgers_agree_when_the_leader_is_rolled_back() {
    check_model([1, 0]);
}

#[test]
fn the_ledgers_agree_when_the_helper_is_rolled_back() {
    check_model([0, 2]);
}

/// The limit of the protocol, which also shows that the check can fail.
#[test]
fn the_chain_can_fork_when_both_ledgers_are_rolled_back() {
    let checker = TwoLedgers::new([1, 1]).checker().target_max_depth(8).spawn_bfs().join();
    let actions = checker.assert_any_discovery(NO_FORK).into_actions();
    assert_eq!(actions.iter().filter(|action| matches!(action, Action::RollBack(..))).count(), 2);
}
