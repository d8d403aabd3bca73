//! P3 for the index: each one is the index of the published version that its record names, and fetches return its pages. A
//! reissued one has the tracks of a version that precedes that by at most one for each change.

use std::collections::BTreeMap;

use duet_model::{GramSums, Index, IndexShape, Page, Settings};
use duet_protocol::{Digest, IndexRecord, Version, hash_bytes};

use super::models::ModelChecker;
use crate::trace::count_occurrence;

#[derive(Default)]
pub struct IndexChecker {
    /// By the version and, for a reissued index, its `change_count`.
    indexes: BTreeMap<(Version, Option<u64>), (IndexRecord, Vec<Page>)>,
}

fn get_key(record: &IndexRecord) -> (Version, Option<u64>) {
    (record.version, record.is_reissued().then_some(record.change_count))
}

fn hash_pages(pages: &[Page]) -> Digest {
    IndexRecord::compute_pages_hash(&IndexRecord::compute_chunk_hashes(pages))
}

impl IndexChecker {
    pub fn observe_record(&mut self, settings: &Settings, record: &IndexRecord, models: &ModelChecker) {
        let build_index = |version| {
            let served_rows = models.list_served_rows(version);
            let gram = GramSums::from_rows(settings, served_rows.iter().copied()).compute_gram();
            let Index { public, pages } = Index::build(settings, &gram, served_rows.iter().copied());
            (hash_bytes(&borsh::to_vec(&public).unwrap()), pages)
        };
        let reissue_index = |source: u64| {
            let (public_hash, pages) = build_index(Version(source));
            let pad_pages = |row_count| {
                let mut pages = pages.clone();
                pages.resize(IndexShape::new(row_count).page_count as usize, bytemuck::Zeroable::zeroed());
                (public_hash, pages)
            };
            let mut candidates = models.list_row_counts(record.version).into_iter().map(pad_pages);
            candidates.find(|(hash, pages)| (*hash, hash_pages(pages)) == (record.public_hash, record.pages_hash))
        };
        let derive_index = || {
            count_occurrence("index");
            let (public_hash, pages) = match record.is_reissued() {
                true => (record.version.0.saturating_sub(record.change_count)..record.version.0)
                    .rev()
                    .find_map(reissue_index)
                    .expect("P3: a reissued index is that of no earlier version"),
                false => build_index(record.version),
            };
            (IndexRecord { public_hash, pages_hash: hash_pages(&pages), ..record.clone() }, pages)
        };
        let (expected, _) = self.indexes.entry(get_key(record)).or_insert_with(derive_index);
        assert_eq!(record, expected, "P3: index {} is not that of its version", record.version);
    }

    pub fn observe_pages(&self, record: &IndexRecord, page_indices: &[u32], pages: &[Page]) {
        let expected = page_indices.iter().map(|&index| &self.indexes[&get_key(record)].1[index as usize]);
        assert!(expected.eq(pages), "P3: the fetched pages are not those of index {}", record.version);
        count_occurrence("page fetch");
    }
}
