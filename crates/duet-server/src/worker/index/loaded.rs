//! One index in a worker's memory.

use anyhow::{Context, Result, ensure};
use duet_dpf::{Catalog, FetchEvaluator, FetchKey, MemoryPool, ServingRow, ServingTable};
use duet_protocol::{CHUNK_PAGE_COUNT, Digest, IndexRecord, PLANE_COUNT, PageRows, Payload, SignedIndex, hash_bytes};

/// A co-signed index. It answers fetches once all chunks are written and [`Self::hash_planes`] has succeeded.
pub(super) struct LoadedIndex {
    pub(super) signed: SignedIndex,
    pub(super) public_part: Payload,
    pub(super) chunk_hashes: Vec<Digest>,
    planes: Vec<ServingTable>,
}

impl LoadedIndex {
    /// Verifies `public_part` and `chunk_hashes` against the record, and allocates the planes.
    pub(super) fn new(
        catalog: &Catalog,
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
        let planes = (0..PLANE_COUNT).map(allocate).collect::<Result<_, _>>();
        let planes = planes.with_context(|| format!("cannot allocate an index of {} pages", catalog.row_count()))?;
        Ok(Self { signed, public_part, chunk_hashes, planes })
    }

    /// Verifies and stores one chunk of the pages.
    pub(super) fn write_chunk(&mut self, chunk_index: usize, bytes: &[u8]) -> Result<()> {
        self.check_chunk(chunk_index, bytes)?;
        let pages: &[PageRows] = bytemuck::cast_slice(bytes);
        for (plane, table) in self.planes.iter_mut().enumerate() {
            let rows = Vec::from_iter(pages.iter().map(|page| page[plane]));
            table.write_rows((chunk_index * CHUNK_PAGE_COUNT) as u32, &rows);
        }
        Ok(())
    }

    /// Returns one chunk of the pages, or an error if its memory is damaged.
    pub(super) fn read_chunk(&self, chunk_index: usize) -> Result<Vec<u8>> {
        let get_bound = |index: usize| ((index * CHUNK_PAGE_COUNT) as u32).min(self.planes[0].row_count());
        let rows = get_bound(chunk_index)..get_bound(chunk_index + 1);
        let mut bytes = vec![0; rows.len() * size_of::<PageRows>()];
        for (plane, table) in self.planes.iter().enumerate() {
            let pages = bytemuck::cast_slice_mut::<_, [ServingRow; PLANE_COUNT]>(&mut bytes).iter_mut();
            pages.zip(table.read_rows(rows.clone())).for_each(|(page, row)| page[plane] = row);
        }
        self.check_chunk(chunk_index, &bytes).map(|()| bytes)
    }

    /// Computes the Merkle trees and the checksums that scans test. It then verifies the pages again, so that no memory error
    /// from before the checksums remains.
    pub(super) fn hash_planes(&mut self) -> Result<()> {
        for (plane, table) in self.planes.iter_mut().enumerate() {
            let (hash, positions) = (self.signed.record.compute_plane_hash(plane), 0..table.row_count());
            table.hash_rows(&hash.0, positions.clone());
            ensure!(table.verify_hashes(&hash.0, positions), "the hashes of plane {plane} are damaged in memory");
        }
        (0..self.chunk_hashes.len()).try_for_each(|chunk_index| self.read_chunk(chunk_index).map(drop))
    }

    /// Returns this operator's answers to each key from all planes, one after the other.
    pub(super) fn answer_fetches(&self, evaluator: &FetchEvaluator, keys: &[FetchKey]) -> Result<Vec<Vec<u8>>> {
        let mut answers = vec![Vec::new(); keys.len()];
        for table in &self.planes {
            for (answer, part) in answers.iter_mut().zip(evaluator.answer_fetches(keys, table)?) {
                answer.reserve_exact(PLANE_COUNT * part.len() - answer.len());
                answer.extend(part);
            }
        }
        Ok(answers)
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
