//! The deployment, the policy and the nodes that one seed draws.

use std::fmt;
use std::time::Duration;

use duet_ledger::{Policy, RetentionPolicy};
use duet_model::{NoiseSettings, Rule};
use duet_protocol::{Deployment, OperatorSecret, ParameterOptions, Parameters, Party, Profile, Secret, SigningKey};
use duet_transport::Role;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::admin::catalog::{PlannedUpdate, draw_catalog_updates};
use crate::changes::{PlannedChange, draw_changes};

pub const PARTIES: [Party; 2] = [Party::Leader, Party::Helper];

/// From this many workers on, an operator's calls to its primary go through gateways.
const GATEWAY_WORKER_COUNT: usize = 32;

/// Names a coordinator, a worker, or a client. The leader's client also stands for the phones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    party_index: usize,
    role_index: usize,
    index: usize,
}

impl NodeId {
    const ROLES: [Role; 3] = [Role::Coordinator, Role::Worker, Role::Admin];

    pub fn new(party: Party, role: Role, index: usize) -> Self {
        Self { party_index: party as usize, role_index: Self::ROLES.iter().position(|r| *r == role).unwrap(), index }
    }

    pub fn get_party(self) -> Party {
        PARTIES[self.party_index]
    }

    pub fn get_role(self) -> Role {
        Self::ROLES[self.role_index]
    }

    pub fn get_address(self) -> String {
        format!("{self:?}:1")
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (party, role) =
            (["leader", "helper"][self.party_index], ["coordinator", "worker", "admin"][self.role_index]);
        write!(formatter, "{party}-{role}-{}", self.index)
    }
}

pub struct Topology {
    pub deployment: Deployment,
    pub policy: Policy,
    /// Replaces that of `policy` for each operator.
    pub min_range_counts: [u16; 2],
    pub changes: Vec<PlannedChange>,
    pub catalog_updates: Vec<PlannedUpdate>,
    pub secrets: [OperatorSecret; 2],
    pub token_issuers: [SigningKey; 2],
    pub nodes: Vec<NodeId>,
    pub coordinator_count: usize,
    pub phone_count: usize,
    /// The longest time of a pass over stored uploads. In some runs it outlasts an election.
    pub pass_duration: Duration,
    /// Workers are assigned to this many zones in turn. With 0 they have none.
    pub zone_count: usize,
    /// Whether every worker has `--share-damaged-copies`.
    pub shares_damaged_copies: bool,
    pub lacks_memory_for_wide_rows: bool,
}

impl Topology {
    pub fn draw() -> Self {
        // The last of two or three shards is full or partial.
        let mut parameters = Parameters::new(choose(&[1100, 2048, 2300]), rand::random_range(1..=2), 100);
        parameters.learning.rule = choose(&[Rule::BuiltIn, Rule::AppSupplied, Rule::AppSupplied]);
        // The guard reverses unusual values in the rows that the range check leaves out.
        parameters.options.checks_every_row = choose(&[None, Some(false), Some(false), Some(false)]);
        parameters.options.max_device_listings = choose(&[None, Some(0), Some(2)]);
        parameters.options.max_device_failures = choose(&[None, Some(0), Some(0)]);
        parameters.seed = rand::random();
        parameters.max_staleness = rand::random_range(1..=3);
        if rand::random_bool(0.12) {
            let noise_multiplier = choose(&[1.0, 8.0]);
            parameters.learning.noise = Some(NoiseSettings { noise_multiplier, max_session_count: 100 });
            parameters.learning.unit = 64;
            parameters.catalog_rows = 1100;
        }
        if parameters.seed.is_multiple_of(14) {
            // The time to build an index grows with the square of a small catalog.
            (parameters.learning.rule, parameters.catalog_rows) = (Rule::Ranking, 1100);
        }
        // A third of the runs have 2 or 3 sections, and each operator then has its own number of ranges.
        let mut range_rng = StdRng::seed_from_u64(parameters.seed);
        if range_rng.random_ratio(1, 3) {
            let is_costly = parameters.catalog_rows == 1100;
            parameters.catalog_rows = if is_costly { 2048 } else { parameters.catalog_rows + 1024 };
            parameters.options.section_rows = Some(1024);
        }
        // The sections and the active workers limit that number, so growths and faults change it in the middle of a round.
        let min_range_counts = PARTIES.map(|_| range_rng.random_range(1..=3));
        // Only a crowd fills segments and passes, and has rounds that are larger than the uploads in flight.
        let is_crowded = rand::random_bool(0.08);
        let (phone_count, round_size) = match is_crowded {
            true => (rand::random_range(20..80), rand::random_range(5..100)),
            false => (rand::random_range(3..=7), rand::random_range(1..=5)),
        };
        let (coordinator_count, copy_count) = (choose(&[3, 3, 3, 3, 3, 5]), choose(&[2, 2, 2, 2, 2, 3]));
        let list_count = choose(&[u64::from(parameters.max_staleness) + 1, 100]);
        parameters.options =
            ParameterOptions::from(RetentionPolicy::from_counts(2, list_count)).merge(parameters.options);
        let catalog_updates = draw_catalog_updates(&mut parameters);
        let policy = Policy {
            copy_count,
            round_deadline: Duration::from_secs(rand::random_range(1..=4)),
            min_workers_for_roles: choose(&[2, 4, 32]),
            ..Policy::new(round_size)
        };
        let create_nodes = |party| {
            let spare_count = choose(&[0, 1, 1, 2, 2, 3, 4]);
            let worker_count =
                if rand::random_bool(0.015) { GATEWAY_WORKER_COUNT + spare_count } else { copy_count + spare_count };
            let coordinators = (0..coordinator_count).map(move |index| NodeId::new(party, Role::Coordinator, index));
            coordinators.chain((0..worker_count).map(move |index| NodeId::new(party, Role::Worker, index)))
        };
        let nodes: Vec<_> = PARTIES.into_iter().flat_map(create_nodes).collect();
        let secrets = PARTIES.map(|_| OperatorSecret::from_root(Secret(rand::random())));
        let token_issuers = PARTIES.map(|_| SigningKey::from_seed(&Secret(rand::random())));
        let [leader, helper] = PARTIES.map(|party| Profile {
            coordinators: (0..coordinator_count)
                .map(|index| NodeId::new(party, Role::Coordinator, index).get_address())
                .collect(),
            token_issuers: vec![token_issuers[party as usize].get_public_key().into()],
            ..Profile::new(secrets[party as usize].derive_public_keys(), parameters.clone())
        });
        let deployment = Deployment::new(leader, helper).unwrap();
        let pass_duration = Duration::from_millis(choose(&[40, 40, 600, 3000]));
        Self {
            deployment,
            policy,
            min_range_counts,
            changes: draw_changes(&parameters),
            catalog_updates,
            secrets,
            token_issuers,
            nodes,
            coordinator_count,
            phone_count,
            pass_duration,
            zone_count: choose(&[0, 2, 3]),
            shares_damaged_copies: false,
            lacks_memory_for_wide_rows: false,
        }
    }

    pub fn list_nodes(&self, party: Party, role: Role) -> Vec<NodeId> {
        self.nodes.iter().copied().filter(|node| (node.get_party(), node.get_role()) == (party, role)).collect()
    }

    pub fn get_zone(&self, worker: NodeId) -> String {
        worker.index.checked_rem(self.zone_count).map_or(String::new(), |zone| format!("zone-{zone}"))
    }
}

pub fn choose<T: Clone>(options: &[T]) -> T {
    options.choose(&mut rand::rng()).expect("there is an option").clone()
}

/// Returns a random duration in `range_ms`.
pub fn draw_duration(range_ms: std::ops::Range<u64>) -> Duration {
    Duration::from_millis(rand::random_range(range_ms))
}

pub fn get_other_party(party: Party) -> Party {
    PARTIES[1 - party as usize]
}
