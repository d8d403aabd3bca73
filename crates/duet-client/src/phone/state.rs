//! The contents of a phone's durable state, and their encoding.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::{LegacyParticipation, LegacyPendingUpdate, Participation, PendingUpdate, UpdateUndo};
use duet_protocol::{Digest, OutcomeQuery, Payload, Round, Secret, UploadId, Version};

/// The first byte of the stored state. The Borsh encoding of [`State`] and its padding follow it.
const STATE_FORMAT_VERSION: u8 = 5;
/// Zeros pad all but the sealed upload to a multiple of this, so that the time of a write shows only whether the phone has
/// trained on more than about 2,000 rows.
const PADDING_UNIT_BYTES: usize = 64 << 10;
/// Each costs a session one small request, and the state up to 7 KB. Beyond it the oldest stays in the history for good.
const MAX_UNACKED_UPLOAD_COUNT: usize = 4;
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
    /// The history allows for uploads that have neither an ack nor a signed expiry, in the rounds before this one.
    pub unknown_end_round: Round,
    /// Whether the phone has lost the history of some sessions, and has not had any rating since.
    pub awaits_ratings: bool,
    /// The highest version of the index seen. No refresh accepts a lower one.
    pub min_index_version: Version,
    /// While this holds, the outbox stays empty.
    pub is_opted_out: bool,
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
    /// The round after the last one that can hold the upload.
    pub end_round: Round,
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
            unknown_end_round: Round::default(),
            awaits_ratings: false,
            min_index_version: Version::default(),
            is_opted_out: false,
        }
    }

    /// Empties the outbox without an ack. The history keeps its upload, which only rounds before `end_round` can hold.
    pub(super) fn abandon_outbox(&mut self, query: OutcomeQuery, end_round: Round) {
        let Some(outbox) = self.outbox.take_if(|outbox| outbox.upload_id == query.upload_id) else { return };
        match outbox.undo {
            Some(undo) => self.unacked_uploads.push(UnackedUpload { query, end_round, undo }),
            None => self.unknown_end_round = self.unknown_end_round.max(end_round),
        }
        if self.unacked_uploads.len() > MAX_UNACKED_UPLOAD_COUNT {
            self.remove_unacked_upload(0, false);
        }
    }

    /// Removes an unacked upload. It stays in the history for good unless it `has_signed_expiry`.
    pub(super) fn remove_unacked_upload(&mut self, index: usize, has_signed_expiry: bool) {
        let upload = self.unacked_uploads.remove(index);
        if has_signed_expiry {
            self.participation.undo_update(&upload.undo);
            // A later version is published, but a worker may still serve this one, on which the next upload would expire too.
            self.min_version = self.min_version.max(Version(upload.query.base_version.0.saturating_add(1)));
        } else {
            self.unknown_end_round = self.unknown_end_round.max(upload.end_round);
        }
    }

    /// Returns the round after the last one that can hold an upload that the history allows for. The outbox must be empty.
    pub(super) fn find_end_round(&self) -> Round {
        let end_round = self.unknown_end_round.max(Round(self.participation.get_min_version()));
        self.unacked_uploads.iter().map(|upload| upload.end_round).fold(end_round, Round::max)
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
