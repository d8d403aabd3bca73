//! The entries of the ledger, and the results of executing them.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use duet_model::UploadClass;
use duet_protocol::{
    BlockHeader, CosignedHeader, DeviceId, Digest, Domain, InclusionProof, Request, Round, Signable, Signed, UploadId,
    UploadTree, Version, hash_value,
};

use crate::chain::Delta;
use crate::format::v1;
use crate::{
    Abandonment, AckedBlock, Agreement, CatalogAgreement, InheritedRetention, Manifest, Rules, SegmentId, TermId,
};

/// The width of [`Batch::mask`].
pub const MAX_SEGMENT_UPLOADS: usize = u64::BITS as usize;

/// One operator's output of the sparsity check. An upload is valid if both outputs are equal.
pub type CheckShare = [u8; 8];

/// What a helper worker established about one upload.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CheckedUpload {
    /// The upload.
    pub id: UploadId,
    /// The device that the upload's token names.
    pub device: DeviceId,
    /// The version that the upload was trained on.
    pub base_version: Version,
    /// The helper's output of the sparsity check.
    pub helper_share: CheckShare,
    /// What the upload declares. It has no effect before [`Rules::V5`].
    pub class: UploadClass,
}

impl CheckedUpload {
    /// Returns whether this names `request` and its `device`. The ledger counts the devices in the helper's receipts, so
    /// the leader submits no receipt that differs from what its own issuer certified.
    pub fn describes_request(&self, request: &Request, device: DeviceId) -> bool {
        let header = request.get_header();
        (self.id, self.device, self.base_version, self.class)
            == (request.get_upload_id(), device, header.version, header.class)
    }
}

/// A helper worker's statement that it has checked a segment and stored it durably.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The stored segment.
    pub segment: SegmentId,
    /// One element for each upload in the segment, or `None` where the helper could not open or authorize it.
    #[borsh(serialize_with = "write_uploads", deserialize_with = "read_uploads")]
    pub uploads: Vec<Option<CheckedUpload>>,
}

/// The tag of each `Some` is 1 plus the upload's class, so receipts from before the classes keep their signatures.
fn write_uploads<W: Write>(uploads: &[Option<CheckedUpload>], writer: &mut W) -> io::Result<()> {
    u32::try_from(uploads.len()).map_err(io::Error::other)?.serialize(writer)?;
    uploads.iter().try_for_each(|upload| match upload {
        Some(CheckedUpload { id, device, base_version, helper_share, class }) => {
            (1 + *class as u8, id, device, base_version, helper_share).serialize(writer)
        }
        None => 0_u8.serialize(writer),
    })
}

fn read_uploads<R: Read>(reader: &mut R) -> io::Result<Vec<Option<CheckedUpload>>> {
    let upload_count = u32::deserialize_reader(reader)?;
    let read_upload = |_| {
        let Some(discriminant) = u8::deserialize_reader(reader)?.checked_sub(1) else { return Ok(None) };
        let class = UploadClass::from_discriminant(discriminant).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, format!("an upload has the unknown class={discriminant}"))
        })?;
        let (id, device, base_version, helper_share) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Some(CheckedUpload { id, device, base_version, helper_share, class }))
    };
    (0..upload_count).map(read_upload).collect()
}

impl Signable for Receipt {
    const DOMAIN: Domain = Domain::ReceiptSignature;
    const NAME: &'static str = "receipt";
}

/// A segment that both operators have stored durably.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    /// Signed with the helper's receipt key.
    pub receipt: Signed<Receipt>,
    /// The leader's output of the sparsity check for each upload in the segment.
    pub leader_shares: Vec<CheckShare>,
}

/// The helper's statement that it has durably stored the version with this record hash.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Attestation(pub Digest);

impl Signable for Attestation {
    const DOMAIN: Domain = Domain::AttestationSignature;
    const NAME: &'static str = "attestation";
}

/// A version that both operators have computed and stored durably.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Publication {
    /// The hashes from which the chain derives the record.
    pub manifest: Manifest,
    /// Signed with the helper's identity key.
    pub attestation: Signed<Attestation>,
}

/// The entries of one block, which are executed in the order of the fields. An invalid entry has no effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct BlockBody {
    /// The rules that execute the block, unless the chain has later ones.
    pub rules: Rules,
    /// Publishes the next version.
    pub publication: Option<Publication>,
    /// Schedules a co-signed change, unless an earlier one is still unpublished.
    pub agreement: Option<Box<Agreement>>,
    /// A round is sealed when it reaches this size, clamped to the chain's minimum and the deployment's maximum.
    pub round_size: u32,
    /// Adds uploads to the open round.
    pub submissions: Vec<Submission>,
    /// Seals this round if it is open, and has either the minimum size or nothing but a reversal.
    pub seal: Option<Round>,
    /// Starts the next epoch and closes the oldest one.
    pub advances_epoch: bool,
    /// The term of the primary that proposes the block. Before [`Rules::V3`] it is neither stored nor hashed.
    pub term_id: TermId,
    /// Sets the retention of an upgraded chain that has none, before the other entries. It needs [`Rules::V4`].
    pub inherited_retention: Option<Box<InheritedRetention>>,
    /// Gives a catalog update the open round, before the submissions. It needs [`Rules::V4`], and no `agreement`.
    pub catalog_agreement: Option<Box<CatalogAgreement>>,
}

impl BorshSerialize for BlockBody {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            rules,
            publication,
            agreement,
            round_size,
            submissions,
            seal,
            advances_epoch,
            term_id,
            inherited_retention,
            catalog_agreement,
        } = self;
        (rules, publication, agreement, round_size, submissions, seal, advances_epoch).serialize(writer)?;
        if *rules >= Rules::V3 {
            term_id.serialize(writer)?;
        }
        if *rules >= Rules::V4 { (inherited_retention, catalog_agreement).serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for BlockBody {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (rules, publication, agreement, round_size, submissions, seal, advances_epoch) =
            BorshDeserialize::deserialize_reader(reader)?;
        let term_id = if rules >= Rules::V3 { TermId::deserialize_reader(reader)? } else { TermId::default() };
        let (inherited_retention, catalog_agreement) =
            if rules >= Rules::V4 { <_>::deserialize_reader(reader)? } else { (None, None) };
        Ok(Self {
            rules,
            publication,
            agreement,
            round_size,
            submissions,
            seal,
            advances_epoch,
            term_id,
            inherited_retention,
            catalog_agreement,
        })
    }
}

impl BlockBody {
    /// Returns the change of the agreement, if that is an abandonment.
    pub fn get_abandonment(&self) -> Option<&Abandonment> {
        self.agreement.as_ref()?.approval.get_abandonment()
    }

    /// Returns the header's `body_hash`.
    pub(crate) fn compute_hash(&self) -> Digest {
        match self.rules {
            Rules::V1 => hash_value(Domain::BlockBody, &v1::BlockBody::from(self.clone())),
            _ => hash_value(Domain::VersionedBlockBody, self),
        }
    }
}

/// The ledger's answer for one submitted upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// The upload is in this round, by this submission or an earlier one.
    Included(Round),
    /// The upload failed the helper's checks, or failed the sparsity check and is in no round.
    Invalid,
    /// This submission has no effect, and a later one may succeed.
    Declined(Decline),
    /// The upload is in no round and can never enter one.
    Expired,
    /// The upload can never enter a round, and is in none that the ledger remembers. It may be in the published list of
    /// a round from its base version up to `end`, exclusive.
    Archived {
        /// The first round that need not be searched.
        end: Round,
    },
    /// The upload may hold an undeclared library. It is in no round and can never enter one.
    LateLibrary,
}

/// Why the ledger declined an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Decline {
    /// The receipt is invalid, or its segment is closed or was submitted before.
    VoidSegment,
    /// The base version is not published.
    UnknownVersion,
    /// The device has another upload in the open round.
    DeviceBusy,
    /// Two sealed rounds await publication.
    RoundsFull,
    /// The leader's primary has withheld the upload, because its device has reached a limit. No block has this verdict.
    DeviceLimit,
    /// The device has another upload in a sealed round, whose publication expires this one.
    DeviceSealed,
    /// The upload has a library, and the open round takes none.
    LibraryRefused,
    /// The open round lacks libraries, and the device should send one in place of this upload.
    LibraryRequired,
    /// The open round takes no other upload until it has more libraries.
    AwaitsLibraries,
}

/// What the worker that made a submission needs to answer its phones.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubmissionResult {
    /// The block that holds the submission.
    pub header: CosignedHeader,
    /// The latest [`AckedBlock`] as of `header`. Workers record it before they send an ack.
    pub acked_block: Option<AckedBlock>,
    /// One verdict for each upload in the segment.
    pub verdicts: Vec<Verdict>,
    /// The leaves that hold the included uploads.
    pub proofs: Vec<InclusionProof>,
}

/// The uploads that one segment adds to one round. This is the unit of evaluation.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The segment that holds the uploads.
    pub segment: SegmentId,
    /// Bit `i` is set if upload `i` of the segment belongs to the batch.
    pub mask: u64,
    /// The uploads and their devices, in order.
    pub uploads: Vec<(UploadId, DeviceId)>,
}

/// An executed block that has not been applied to its chain.
#[derive(Clone, Debug)]
pub struct Block {
    /// The header that the operators sign.
    pub header: BlockHeader,
    /// The verdicts of each submission.
    pub verdicts: Vec<Vec<Verdict>>,
    pub(crate) ack_tree: UploadTree,
    pub(crate) delta: Delta,
}

impl Block {
    /// Returns the result of each submission, given the block's co-signed `header`.
    pub fn list_results(&self, header: &CosignedHeader) -> Vec<SubmissionResult> {
        let proofs: Vec<InclusionProof> = self.ack_tree.list_proofs().collect();
        // The tree holds the included uploads in the order of the verdicts.
        let mut leaf_indices =
            proofs.iter().enumerate().flat_map(|(index, proof)| std::iter::repeat_n(index, proof.uploads.len()));
        let acked_block = self.delta.get_acked_block();
        let get_result = |verdicts: &Vec<Verdict>| {
            let included_count = verdicts.iter().filter(|verdict| matches!(verdict, Verdict::Included(_))).count();
            let mut indices: Vec<usize> = leaf_indices.by_ref().take(included_count).collect();
            indices.dedup();
            let proofs = indices.into_iter().map(|index| proofs[index].clone()).collect();
            SubmissionResult { header: header.clone(), acked_block, verdicts: verdicts.clone(), proofs }
        };
        self.verdicts.iter().map(get_result).collect()
    }
}
