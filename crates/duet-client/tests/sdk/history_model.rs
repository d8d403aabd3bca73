//! Seeded sequences of interruptions, opt-outs, backups and reinstalls of one subject, against a model that forgets nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use duet_client::*;
use duet_model::{COUNT_LANE, NoiseSettings, Rule, Settings};
use duet_protocol::RequestKind;
use rand::rngs::ChaCha12Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::mock::*;

const DEFAULT_SEED_COUNT: u64 = 16;
const STEP_COUNT: usize = 30;
const MAX_RATING_COUNT: usize = 8;
const MAX_SESSION_COUNT: u32 = 2;

/// One copy of a phone's state, and what an ideal phone would know in its place.
#[derive(Default)]
struct Device {
    storage: MemoryStorage,
    /// The uploads that this state has sealed, or has learned of.
    known_uploads: BTreeSet<UploadId>,
    /// The rows that were rated when it learned of an upload that it had not sealed. Only these may remain unsent.
    doubtful_rows: BTreeSet<u32>,
}

struct Model {
    cluster: MockCluster,
    rng: ChaCha12Rng,
    ratings: Vec<Rating>,
    /// The first is in use. The others are backups, or phones that the listener has put aside.
    devices: Vec<Device>,
    /// The rows of uploads that the operators may not have seen.
    sealed_rows: BTreeSet<u32>,
    /// For the message of a failure.
    trace: Vec<&'static str>,
}

impl Model {
    fn open_phone(&self) -> Phone {
        let mut options = create_phone_options();
        options.retry.timeout = Duration::ZERO;
        open_phone_with(self.cluster.connect(), self.devices[0].storage.clone(), options)
    }

    /// Rates a row that has had no cover, so that its rater count is the number of times that the rating was summed.
    fn add_rating(&mut self) {
        let operators = self.cluster.lock();
        let mut used_rows = self.sealed_rows.clone();
        used_rows.extend(operators.changed_rows.values().flatten());
        used_rows.extend(self.ratings.iter().map(|rating| rating.row));
        let row = (0..CATALOG_ROWS).find(|row| !used_rows.contains(row)).unwrap();
        self.ratings.push(Rating { row, value: 5.0 });
    }

    /// Runs a session whose upload meets `fault`, or one that `is_cancelled` once its upload is sealed.
    async fn run_session(&mut self, fault: Option<Fault>, is_cancelled: bool) -> Result<(), Error> {
        let mut phone = self.open_phone();
        let (listed_uploads, query_count, request_count) = {
            let mut operators = self.cluster.lock();
            operators.upload_fault = fault;
            (operators.lists.concat(), operators.listing_queries.len(), operators.requests.len())
        };
        let device = &mut self.devices[0];
        let result = match is_cancelled {
            false => phone.run_session(&self.ratings).await.map(drop),
            true => {
                let seal_upload = async {
                    let mut rng = ChaCha12Rng::from_rng(&mut self.rng);
                    let input = phone.fetch_training_input(&self.ratings, &mut rng).await?;
                    let upload = phone.prepare_upload(input, rng).await?;
                    device.known_uploads.insert(upload.upload_id);
                    self.sealed_rows.extend(upload.rows.iter().map(|(row, _)| *row));
                    Ok(())
                };
                seal_upload.await
            }
        };
        let operators = self.cluster.lock();
        let uploads = operators.requests[request_count..]
            .iter()
            .filter(|request| request.get_header().kind == RequestKind::Upload);
        device.known_uploads.extend(uploads.map(|request| request.get_upload_id()));
        if operators.listing_queries.len() > query_count
            && !listed_uploads.iter().all(|id| device.known_uploads.contains(id))
        {
            device.known_uploads.extend(listed_uploads);
            device.doubtful_rows.extend(self.ratings.iter().map(|rating| rating.row));
        }
        result
    }

    async fn run_step(&mut self, loses_states: bool) {
        let steps = [
            ("rate", 4),
            ("session", 4),
            ("cancel", 4),
            ("lose the ack", 2),
            ("reject", 1),
            ("reject falsely", 1),
            ("opt out and in", 4),
            ("publish", 8),
            ("expire", 1),
            ("upgrade the operators", 1),
            ("deliver a discarded upload", 1),
            ("back up", 3 * u32::from(loses_states)),
            ("reinstall", u32::from(loses_states)),
            ("switch the device", 3 * u32::from(loses_states)),
        ];
        let (step, _) = *steps.choose_weighted(&mut self.rng, |(_, weight)| *weight).unwrap();
        self.trace.push(step);
        match step {
            "rate" if self.ratings.len() < MAX_RATING_COUNT => self.add_rating(),
            "rate" | "session" => _ = self.run_session(None, false).await,
            "cancel" => _ = self.run_session(None, true).await,
            "lose the ack" => _ = self.run_session(Some(Fault::LostResponse), false).await,
            "reject" => _ = self.run_session(Some(Fault::Error(ErrorCode::InvalidProof)), false).await,
            "reject falsely" => _ = self.run_session(Some(Fault::UnconditionalRejection), false).await,
            "opt out and in" => {
                let mut phone = self.open_phone();
                phone.opt_out().await.unwrap();
                phone.opt_in().await.unwrap();
            }
            "publish" => self.cluster.lock().publish_version(),
            "expire" => self.cluster.lock().publish_until_expiry(),
            "upgrade the operators" => {
                let mut operators = self.cluster.lock();
                operators.unnamed_listing_count = operators.lists.concat().len();
            }
            // A request can outlast its call in the network.
            "deliver a discarded upload" => {
                let mut operators = self.cluster.lock();
                let request = operators.list_requests(RequestKind::Upload).choose(&mut self.rng).copied().cloned();
                request.into_iter().for_each(|request| operators.deliver_upload(&request));
            }
            "back up" => {
                let (device, mut storage) = (&mut self.devices[0], MemoryStorage::default());
                device.storage.load().unwrap().into_iter().for_each(|bytes| storage.store(bytes).unwrap());
                let (known_uploads, doubtful_rows) = (device.known_uploads.clone(), device.doubtful_rows.clone());
                self.devices.push(Device { storage, known_uploads, doubtful_rows });
            }
            "reinstall" => self.devices.insert(0, Device::default()),
            _ => {
                let index = self.rng.random_range(0..self.devices.len());
                self.devices.swap(0, index);
            }
        }
    }

    /// Runs a random sequence, and then enough sessions without a fault to send every rating.
    async fn run(settings: Settings, seed: u64) -> Self {
        let cluster = MockCluster::start_with_settings(1, settings);
        cluster.lock().has_one_subject = true;
        let (rng, devices) = (ChaCha12Rng::seed_from_u64(seed), vec![Device::default()]);
        let mut model =
            Self { cluster, rng, ratings: Vec::new(), devices, sealed_rows: BTreeSet::new(), trace: Vec::new() };
        model.add_rating();
        for _ in 0..STEP_COUNT {
            model.run_step(!seed.is_multiple_of(4)).await;
        }
        model.cluster.lock().publish_until_expiry();
        for _ in 0..model.ratings.len() + 2 {
            let result = model.run_session(None, false).await;
            assert!(result.is_ok(), "seed {seed}: {result:?} after {:?}", model.trace);
            model.cluster.lock().publish_version();
        }
        model
    }
}

fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("DUET_HISTORY_SEEDS").map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap())
}

async fn check_rater_counts(rule: Rule) {
    for seed in list_seeds() {
        let Model { cluster, ratings, devices, trace, .. } =
            Model::run(Settings { rule, ..Settings::default() }, seed).await;
        for Rating { row, .. } in ratings {
            let count = cluster.lock().get_latest_rows()[row as usize][COUNT_LANE];
            let is_allowed = count == 1 || count == 0 && devices[0].doubtful_rows.contains(&row);
            assert!(is_allowed, "seed {seed}: row {row} is counted {count} times after {trace:?}");
        }
    }
}

#[tokio::test]
async fn the_ranking_rule_sums_each_rating_once_unless_a_lost_upload_may_hold_it() {
    check_rater_counts(Rule::Ranking).await;
}

#[tokio::test]
async fn the_rating_rule_counts_each_rating_once_unless_a_lost_upload_may_hold_it() {
    check_rater_counts(Rule::BuiltIn).await;
}

#[tokio::test]
async fn the_privacy_budget_is_spent_exactly_unless_an_upload_is_lost() {
    let noise = Some(NoiseSettings { noise_multiplier: 1.0, max_session_count: MAX_SESSION_COUNT });
    for seed in list_seeds() {
        // The mock has no Gram matrix, without which a repeat of the ranking rule is zero.
        let settings = Settings { rule: Rule::BuiltIn, noise: noise.clone(), ..Settings::default() };
        let Model { cluster, devices, trace, .. } = Model::run(settings, seed).await;
        let operators = cluster.lock();
        let count = operators.lists.concat().iter().filter(|id| !operators.changed_rows[id].is_empty()).count() as u32;
        let is_allowed =
            count == MAX_SESSION_COUNT || count < MAX_SESSION_COUNT && !devices[0].doubtful_rows.is_empty();
        assert!(is_allowed, "seed {seed}: {count} uploads with rows are summed after {trace:?}");
    }
}
