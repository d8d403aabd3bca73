//! One range's planes of one index in a worker's memory.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use duet_control::RangeId;
use duet_dpf::{Catalog, FetchEvaluator, FetchKey, MemoryPool, SERVING_ROW_BYTES, ServingTable};
use duet_protocol::{CHUNK_PAGE_COUNT, Digest, IndexRecord, PLANE_COUNT, Payload, SignedIndex, hash_bytes};

/// A co-signed index. It answers fetches once all chunks are written and [`Self::hash_planes`] has succeeded.
pub(crate) struct LoadedIndex {
    pub(super) signed: SignedIndex,
    pub(super) public_part: Payload,
    pub(super) chunk_hashes: Vec<Digest>,
    pub(super) range: RangeId,
    /// Those of `range`.
    planes: Vec<ServingTable>,
}

impl LoadedIndex {
    /// Verifies `public_part` and `chunk_hashes` against the record, and allocates the planes of `range`.
    pub(super) fn new(
        (catalog, range): (&Catalog, RangeId),
        signed: SignedIndex,
        public_part: Payload,
        chunk_hashes: Vec<Digest>,
    ) -> Result<Self> {
        let IndexRecord { version, public_hash, pages_hash, .. } = signed.record;
        ensure!(
            (hash_bytes(&public_part), IndexRecord::compute_pages_hash(&chunk_hashes)) == (public_hash, pages_hash),
            "the public part or the chunk hashes of index {version} differ from its record"
        );
        let allocate = |_| ServingTable::allocate(catalog, &MemoryPool::new(catalog));
        let planes = range.get_planes().map(allocate).collect::<Result<_, _>>();
        let planes = planes.with_context(|| format!("cannot allocate an index of {} pages", catalog.row_count()))?;
        Ok(Self { signed, public_part, chunk_hashes, range, planes })
    }

    /// Returns the indices of the chunks of this worker's planes.
    pub(super) fn list_chunks(&self) -> Range<usize> {
        let (planes, chunk_count) = (self.range.get_planes(), self.count_plane_chunks());
        planes.start * chunk_count..planes.end * chunk_count
    }

    /// Returns the plane of the chunk `chunk_index`.
    pub(super) fn get_plane(&self, chunk_index: usize) -> usize {
        chunk_index / self.count_plane_chunks()
    }

    /// Verifies and stores one of [`Self::list_chunks`].
    pub(super) fn write_chunk(&mut self, chunk_index: usize, bytes: &[u8]) -> Result<()> {
        self.check_chunk(chunk_index, bytes)?;
        let (offset, rows) = self.locate_chunk(chunk_index);
        let chunk = Vec::from_iter(bytes.chunks_exact(SERVING_ROW_BYTES).map(bytemuck::pod_read_unaligned));
        self.planes[offset].write_rows(rows.start, &chunk);
        Ok(())
    }

    /// Returns one of [`Self::list_chunks`], or an error if its memory is damaged.
    pub(super) fn read_chunk(&self, chunk_index: usize) -> Result<Vec<u8>> {
        let (offset, rows) = self.locate_chunk(chunk_index);
        let rows = self.planes[offset].read_rows(rows).map(bytemuck::cast::<_, [u8; SERVING_ROW_BYTES]>);
        let bytes = Vec::from_iter(rows).into_flattened();
        self.check_chunk(chunk_index, &bytes).map(|()| bytes)
    }

    /// Computes the Merkle trees and the checksums that scans test. It then verifies the pages again, so that no memory error
    /// from before the checksums remains.
    pub(super) fn hash_planes(&mut self) -> Result<()> {
        for (plane, table) in self.range.get_planes().zip(&mut self.planes) {
            let (hash, positions) = (self.signed.record.compute_plane_hash(plane), 0..table.row_count());
            table.hash_rows(&hash.0, positions.clone());
            ensure!(table.verify_hashes(&hash.0, positions), "the hashes of plane {plane} are damaged in memory");
        }
        self.list_chunks().try_for_each(|chunk_index| self.read_chunk(chunk_index).map(drop))
    }

    /// Returns this operator's answers to each key from this worker's planes, one after the other.
    pub(super) fn answer_fetches(&self, evaluator: &FetchEvaluator, keys: &[FetchKey]) -> Result<Vec<Vec<u8>>> {
        let mut answers = vec![Vec::new(); keys.len()];
        for table in &self.planes {
            for (answer, part) in answers.iter_mut().zip(evaluator.answer_fetches(keys, table)?) {
                answer.reserve_exact(self.planes.len() * part.len() - answer.len());
                answer.extend(part);
            }
        }
        Ok(answers)
    }

    fn count_plane_chunks(&self) -> usize {
        self.chunk_hashes.len() / PLANE_COUNT
    }

    /// Returns the offset in `planes` of the chunk's plane, and its rows there.
    fn locate_chunk(&self, chunk_index: usize) -> (usize, Range<u32>) {
        let offset = self.get_plane(chunk_index) - self.range.get_planes().start;
        let first_row = (chunk_index % self.count_plane_chunks() * CHUNK_PAGE_COUNT) as u32;
        (offset, first_row..self.planes[offset].row_count().min(first_row + CHUNK_PAGE_COUNT as u32))
    }

    fn check_chunk(&self, chunk_index: usize, bytes: &[u8]) -> Result<()> {
        ensure!(
            self.chunk_hashes.get(chunk_index) == Some(&hash_bytes(bytes)),
            "chunk {chunk_index} of index {} differs from its record",
            self.signed.record.version
        );
        Ok(())
    }
}
