//! The co-signed record of an index, and the fetch of its pages. `docs/reference/index.md` specifies both.

use borsh::{BorshDeserialize, BorshSerialize};
use duet_dpf::{FetchDecoder, SERVING_ROW_BYTES, ServingRow};
use duet_model::{Page, PublicIndex};
use serde::{Deserialize, Serialize};

use crate::codec::check_length;
use crate::{
    Deployment, Digest, Domain, Error, MaskSecret, MaskedAnswer, Party, RequestKind, Signable, Signature, Version,
    hash_bytes, hash_value,
};

/// A page is split into this many serving rows, each in a table of its own. One key fetches the same pages from all of them.
pub const PLANE_COUNT: usize = size_of::<Page>() / SERVING_ROW_BYTES;
/// The rows of one plane that one hash covers, and that workers copy at once: 1.3 MB.
pub const CHUNK_PAGE_COUNT: usize = 16_384;

/// A [`Page`] as its row in each plane.
pub type PageRows = [ServingRow; PLANE_COUNT];

/// Defines the index of one version.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct IndexRecord {
    /// The version of the model from which the index is derived, which is also the index's version. Each reissue adds 1.
    pub version: Version,
    /// The hash of that version's record, or zeros if the index is reissued.
    pub record_hash: Digest,
    /// The count of restores and parameter changes in the records of the rows that match the index.
    pub change_count: u64,
    /// The BLAKE3 hash of the Borsh encoding of the [`PublicIndex`].
    pub public_hash: Digest,
    /// See [`IndexRecord::compute_pages_hash`].
    pub pages_hash: Digest,
}

/// The record of an index that both operators have built.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedIndex {
    /// The signed record.
    pub record: IndexRecord,
    /// The signature of the leader's receipt key.
    pub leader_signature: Signature,
    /// The signature of the helper's receipt key.
    pub helper_signature: Signature,
}

impl Signable for IndexRecord {
    const DOMAIN: Domain = Domain::IndexSignature;
    const NAME: &'static str = "index record";
}

impl SignedIndex {
    /// Returns the record if both operators signed it.
    pub fn verify(&self, deployment: &Deployment) -> Result<&IndexRecord, Error> {
        for (party, signature) in [(Party::Leader, &self.leader_signature), (Party::Helper, &self.helper_signature)] {
            deployment.get_profile(party).keys.receipt.verify(deployment.get_id(), &self.record, signature)?;
        }
        Ok(&self.record)
    }
}

impl IndexRecord {
    /// Returns whether this index has the tracks of an earlier one.
    pub fn is_reissued(&self) -> bool {
        self.record_hash == Digest::default()
    }

    /// Returns whether this index replaces `other`. A version whose reissued index is lost can get a built one.
    pub fn supersedes(&self, other: &Self) -> bool {
        let get_rank = |record: &Self| (record.version, record.change_count, !record.is_reissued());
        get_rank(self) > get_rank(other)
    }

    /// Returns the BLAKE3 hash of each chunk of `pages`, plane by plane.
    pub fn compute_chunk_hashes(pages: &[Page]) -> Vec<Digest> {
        (0..).map_while(|chunk_index| Self::extract_chunk(pages, chunk_index)).map(|bytes| hash_bytes(&bytes)).collect()
    }

    /// Returns the bytes that the hash at `chunk_index` covers, which are one plane's rows of [`CHUNK_PAGE_COUNT`] pages.
    pub fn extract_chunk(pages: &[Page], chunk_index: usize) -> Option<Vec<u8>> {
        let chunk_count = pages.len().div_ceil(CHUNK_PAGE_COUNT);
        let plane = chunk_index.checked_div(chunk_count).filter(|plane| *plane < PLANE_COUNT)?;
        let pages = pages.chunks(CHUNK_PAGE_COUNT).nth(chunk_index % chunk_count)?;
        let rows = pages.iter().map(|page| bytemuck::bytes_of(page).as_chunks::<SERVING_ROW_BYTES>().0[plane]);
        Some(Vec::from_iter(rows).into_flattened())
    }

    /// Writes the `bytes` of the chunk at `position` in `plane` into `pages`, which may be more than the chunk's index has.
    pub fn insert_chunk(pages: &mut [Page], (plane, position): (usize, usize), bytes: &[u8]) {
        let rows = bytes.as_chunks::<SERVING_ROW_BYTES>().0;
        for (page, row) in pages.iter_mut().skip(position * CHUNK_PAGE_COUNT).zip(rows) {
            bytemuck::bytes_of_mut(page).as_chunks_mut().0[plane] = *row;
        }
    }

    /// Hashes the result of [`Self::compute_chunk_hashes`].
    pub fn compute_pages_hash(chunk_hashes: &[Digest]) -> Digest {
        hash_value(Domain::IndexPages, &chunk_hashes)
    }

    /// Returns what takes the place of a version's record hash in the Merkle trees of `plane`.
    pub fn compute_plane_hash(&self, plane: usize) -> Digest {
        hash_value(Domain::IndexPlane, &(self, plane as u8))
    }

    /// Returns the path of the public part, at a worker or at a CDN in front of it.
    pub fn get_public_path(&self) -> String {
        format!("{}/{}", crate::http::INDEX_PATH, self.public_hash)
    }

    /// Decodes `bytes` if they are the public part of this index.
    pub fn open_public_part(&self, bytes: &[u8]) -> Result<PublicIndex, Error> {
        if hash_bytes(bytes) != self.public_hash {
            return Err(Error::IndexMismatch(self.version));
        }
        Ok(PublicIndex::try_from_slice(bytes)?)
    }

    /// Returns the length of the encoded response to a page fetch: the version byte, the nonce, and the answer with its length.
    pub fn get_response_length(deployment: &Deployment) -> usize {
        1 + 16 + 4 + Self::get_answer_length(deployment)
    }

    /// Returns the length of the answers from all planes, one after the other.
    fn get_answer_length(deployment: &Deployment) -> usize {
        PLANE_COUNT * deployment.get_key_catalog(RequestKind::PageFetch).fetch_answer_bytes()
    }

    /// Verifies the combined answer to a page fetch, and returns the requested pages that had a slot in the key.
    ///
    /// It verifies every plane before it reports a failure.
    pub fn open_pages(
        &self,
        deployment: &Deployment,
        secret: &MaskSecret,
        decoder: &FetchDecoder,
        answer: &MaskedAnswer,
    ) -> Result<Vec<Page>, Error> {
        check_length("the answer to a page fetch", Self::get_answer_length(deployment), answer.bytes.len())?;
        let bytes = secret.unmask_page_answer(self, answer);
        let planes = bytes.chunks(bytes.len() / PLANE_COUNT).enumerate();
        let results =
            Vec::from_iter(planes.map(|(plane, bytes)| decoder.decode(&self.compute_plane_hash(plane).0, bytes)));
        let planes: Vec<_> = results.into_iter().collect::<Result<_, _>>().map_err(Error::Answer)?;
        let join_rows = |index: usize| {
            let rows: Vec<ServingRow> = planes.iter().map(|rows| rows[index]).collect::<Option<_>>()?;
            Some(bytemuck::pod_read_unaligned(bytemuck::cast_slice(&rows)))
        };
        Ok((0..planes[0].len()).filter_map(join_rows).collect())
    }
}
