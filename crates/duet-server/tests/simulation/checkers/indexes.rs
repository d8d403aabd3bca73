//! P3 for the index: each one is the index of the published version that its record names, and fetches return its pages. A
//! reissued one has the tracks of a version since which no restore has happened, and no catalog update up to its own.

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

fn build_index(settings: &Settings, version: Version, models: &ModelChecker) -> (IndexRecord, Vec<Page>) {
    let (served_rows, source) = (models.list_served_rows(version), &models.records[version.0 as usize]);
    let gram = GramSums::from_rows(settings, served_rows.iter().copied()).compute_gram();
    let Index { public, pages } = Index::build(settings, &gram, served_rows.iter().copied());
    let (public_hash, pages_hash) = (hash_bytes(&borsh::to_vec(&public).unwrap()), hash_pages(&pages));
    let (record_hash, change_count) = (source.compute_hash(), source.changes.change_count);
    (IndexRecord { version, record_hash, change_count, public_hash, pages_hash }, pages)
}

/// Returns the pages of the reissued `record`, if the index of some permitted version gives its hashes.
fn find_reissued_pages(settings: &Settings, record: &IndexRecord, models: &ModelChecker) -> Option<Vec<Page>> {
    let (records, end) = (&models.records, record.version.0 as usize);
    let change = records.iter().position(|change| change.changes.change_count == record.change_count)?;
    let page_count = IndexShape::new(models.list_served_rows(Version(change as u64)).len() as u32).page_count;
    let is_permitted = |&source: &usize| {
        source < change
            && (end - source) as u64 <= record.change_count - records[source].changes.change_count
            && records[source + 1..=change].iter().all(|later| later.changes.restore.is_none())
            && records[source + 1..=end].iter().all(|later| later.find_catalog_update().is_none())
    };
    (0..end).rev().filter(is_permitted).find_map(|source| {
        let (built, mut pages) = build_index(settings, Version(source as u64), models);
        pages.resize(page_count as usize, bytemuck::Zeroable::zeroed());
        ((built.public_hash, hash_pages(&pages)) == (record.public_hash, record.pages_hash)).then_some(pages)
    })
}

impl IndexChecker {
    pub fn observe_record(&mut self, settings: &Settings, record: &IndexRecord, models: &ModelChecker) {
        let derive_index = || {
            count_occurrence("index");
            if !record.is_reissued() {
                return build_index(settings, record.version, models);
            }
            let pages = find_reissued_pages(settings, record, models);
            (record.clone(), pages.expect("P3: a reissued index is that of no permitted version"))
        };
        let (expected, _) = self.indexes.entry(get_key(record)).or_insert_with(derive_index);
        assert_eq!(record, expected, "P3: index {} is not that of its version", record.version);
    }

    /// Returns the record of the built index of `version`, which replaces a reissued one that is lost.
    pub fn derive_built_record(&mut self, settings: &Settings, version: Version, models: &ModelChecker) -> IndexRecord {
        self.indexes.entry((version, None)).or_insert_with(|| build_index(settings, version, models)).0.clone()
    }

    pub fn observe_pages(&self, record: &IndexRecord, page_indices: &[u32], pages: &[Page]) {
        let expected = page_indices.iter().map(|&index| &self.indexes[&get_key(record)].1[index as usize]);
        assert!(expected.eq(pages), "P3: the fetched pages are not those of index {}", record.version);
        count_occurrence("page fetch");
    }
}
