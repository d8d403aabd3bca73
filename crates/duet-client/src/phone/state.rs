//! The contents of a phone's durable state, and their encoding.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::{LegacyParticipation, LegacyPendingUpdate, Participation, PendingUpdate, Settings, UpdateUndo};
use duet_protocol::{Digest, OutcomeQuery, Payload, Round, Secret, UploadId, Version};

/// The first byte of the stored state. The Borsh encoding of [`State`] and its padding follow it.
const STATE_FORMAT_VERSION: u8 = 6;
/// Zeros pad all but the sealed upload to a multiple of this, so that the time of a write shows only whether the phone has
/// trained on more than about 2,000 rows.
const PADDING_UNIT_BYTES: usize = 64 << 10;
/// Each costs a session one small request, until no round can hold it. Beyond it the oldest stays in the history for good.
const MAX_UNACKED_UPLOAD_COUNT: usize = 64;
/// A count ends at this age even if its round does not, because the round may be unable to fill without this phone.
const MAX_COUNT_AGE: Duration = Duration::from_hours(24);

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct State {
    pub deployment_id: Digest,
    pub device_seed: Secret,
    /// The highest version seen. No fetch accepts a lower one.
    pub min_version: Version,
    pub participation: Participation,
    pub outbox: Option<Outbox>,
    /// Where the next session starts. It stays on that worker, so this spreads the phones over all workers.
    pub next_worker_url: Option<String>,
    /// What failed sessions have sent since the last ack.
    pub sent_count: Option<SentCount>,
    /// What recommendations have sent in one round.
    pub recommendation_count: Option<SentCount>,
    /// The uploads that await a signed expiry, oldest first.
    pub unacked_uploads: Vec<UnackedUpload>,
    /// The latest uploads that have left the outbox without an ack, oldest first. A listing of one of them is no lost session.
    pub abandoned_uploads: Vec<OutcomeQuery>,
    /// The number of unsent ratings that the history records as sent, because a lost session may have sent them.
    pub withheld_rating_count: u32,
    /// Whether the phone has lost the history of some sessions, and has not had any rating since.
    pub awaits_ratings: bool,
    /// The highest version of the index seen. No refresh accepts a lower one.
    pub min_index_version: Version,
    /// While this holds, the outbox stays empty.
    pub is_opted_out: bool,
    /// The rounds before this one may hold an upload whose ID version 0.5.0 has forgotten. The next ack supersedes that upload.
    pub unknown_end_round: Round,
}

/// An upload that is sealed and not yet known to be acked.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Outbox {
    pub upload_id: UploadId,
    pub request: Payload,
    pub pending: PendingUpdate,
    /// `None` if the history does not record the update.
    pub undo: Option<UpdateUndo>,
    /// When a delivery first failed although the upload could no longer enter a round.
    pub stale_unix_seconds: Option<u64>,
}

/// An upload that has left the outbox without an ack, and that the history still records.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct UnackedUpload {
    pub query: OutcomeQuery,
    pub undo: UpdateUndo,
}

/// The bytes that sessions, or recommendations, have sent in one round.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct SentCount {
    pub sent_bytes: u64,
    pub start_unix_seconds: u64,
    /// The first version that the phone fetched or asked for during this count. A later one ends the count.
    pub version: Option<Version>,
}

/// Format 5, of version 0.5.0.
#[derive(BorshDeserialize)]
struct Format5State {
    deployment_id: Digest,
    device_seed: Secret,
    min_version: Version,
    participation: Participation,
    outbox: Option<Outbox>,
    next_worker_url: Option<String>,
    sent_count: Option<SentCount>,
    recommendation_count: Option<SentCount>,
    unacked_uploads: Vec<(OutcomeQuery, Round, UpdateUndo)>,
    unknown_end_round: Round,
    awaits_ratings: bool,
    min_index_version: Version,
    is_opted_out: bool,
}

/// Format 4, of version 0.4.0. Format 3 lacks `sent_count`, and formats 1 and 2 also lack `next_worker_url`.
#[derive(BorshDeserialize)]
struct LegacyState {
    deployment_id: Digest,
    device_seed: Secret,
    min_version: Version,
    participation: LegacyParticipation,
    outbox: Option<(UploadId, Payload, LegacyPendingUpdate)>,
    next_worker_url: Option<String>,
    sent_count: Option<SentCount>,
}

impl State {
    pub(super) fn new(deployment_id: Digest, device_seed: Secret) -> Self {
        Self {
            deployment_id,
            device_seed,
            min_version: Version::default(),
            participation: Participation::default(),
            outbox: None,
            next_worker_url: None,
            sent_count: None,
            recommendation_count: None,
            unacked_uploads: Vec::new(),
            abandoned_uploads: Vec::new(),
            withheld_rating_count: 0,
            awaits_ratings: false,
            min_index_version: Version::default(),
            is_opted_out: false,
            unknown_end_round: Round(0),
        }
    }

    /// Empties the outbox without an ack. The history keeps its upload.
    pub(super) fn abandon_outbox(&mut self, query: OutcomeQuery) {
        let Some(outbox) = self.outbox.take_if(|outbox| outbox.upload_id == query.upload_id) else { return };
        self.unacked_uploads.extend(outbox.undo.map(|undo| UnackedUpload { query: query.clone(), undo }));
        self.abandoned_uploads.push(query);
        self.unacked_uploads.drain(..self.unacked_uploads.len().saturating_sub(MAX_UNACKED_UPLOAD_COUNT));
        self.abandoned_uploads.drain(..self.abandoned_uploads.len().saturating_sub(MAX_UNACKED_UPLOAD_COUNT));
    }

    /// Takes an upload that has a signed expiry out of the history.
    pub(super) fn undo_upload(&mut self, upload: &UnackedUpload, settings: &Settings) {
        self.participation.undo_update(&upload.undo, settings);
        // A later version is published, but a worker may still serve this one, on which the next upload would expire too.
        self.min_version = self.min_version.max(Version(upload.query.base_version.0.saturating_add(1)));
    }

    pub(super) fn encode(&self) -> io::Result<Vec<u8>> {
        let contents = (STATE_FORMAT_VERSION, self);
        let request_size_bytes = self.outbox.as_ref().map_or(0, |outbox| outbox.request.len());
        let padded_size_bytes =
            (borsh::object_length(&contents)? - request_size_bytes).next_multiple_of(PADDING_UNIT_BYTES);
        let mut bytes = vec![0; request_size_bytes + padded_size_bytes];
        contents.serialize(&mut &mut bytes[..])?;
        Ok(bytes)
    }

    pub(super) fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        let missing_field_count = match u8::deserialize(&mut bytes)? {
            STATE_FORMAT_VERSION => return Self::deserialize(&mut bytes),
            5 => return Format5State::deserialize(&mut bytes).map(Self::from),
            4 => 0,
            3 => 1,
            1 | 2 => 2,
            version => {
                let message = format!("format version {version} is unsupported, expected 1 to {STATE_FORMAT_VERSION}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        };
        // A zero byte encodes `None`.
        Ok(LegacyState::try_from_slice(&[bytes, &[0; 2][..missing_field_count]].concat())?.into())
    }
}

impl Outbox {
    pub(super) fn get_query(&self) -> Result<OutcomeQuery, duet_protocol::Error> {
        OutcomeQuery::from_request(self.upload_id, &self.request)
    }
}

impl From<Format5State> for State {
    fn from(old: Format5State) -> Self {
        Self {
            min_version: old.min_version,
            participation: old.participation,
            outbox: old.outbox,
            next_worker_url: old.next_worker_url,
            sent_count: old.sent_count,
            recommendation_count: old.recommendation_count,
            abandoned_uploads: old.unacked_uploads.iter().map(|(query, ..)| query.clone()).collect(),
            unacked_uploads: old
                .unacked_uploads
                .into_iter()
                .map(|(query, _, undo)| UnackedUpload { query, undo })
                .collect(),
            awaits_ratings: old.awaits_ratings,
            min_index_version: old.min_index_version,
            is_opted_out: old.is_opted_out,
            unknown_end_round: old.unknown_end_round,
            ..Self::new(old.deployment_id, old.device_seed)
        }
    }
}

impl From<LegacyState> for State {
    fn from(legacy: LegacyState) -> Self {
        let LegacyState { deployment_id, device_seed, min_version, next_worker_url, sent_count, .. } = legacy;
        let mut participation = legacy.participation.into();
        let outbox = legacy.outbox.map(|(upload_id, request, pending)| {
            let (pending, undo) = pending.migrate(&mut participation);
            Outbox { upload_id, request, pending, undo, stale_unix_seconds: None }
        });
        Self {
            min_version,
            participation,
            outbox,
            next_worker_url,
            sent_count,
            ..Self::new(deployment_id, device_seed)
        }
    }
}

impl SentCount {
    pub(super) fn with_sent_bytes(self, sent_bytes: u64) -> Self {
        Self { sent_bytes, ..self }
    }

    pub(super) fn is_too_old(self, unix_time: Duration) -> bool {
        unix_time.as_secs().abs_diff(self.start_unix_seconds) >= MAX_COUNT_AGE.as_secs()
    }

    pub(super) fn write_to_state(self, state: &mut State) -> bool {
        state.sent_count = Some(self);
        true
    }
}
