//! P3 for the index: each one is the index of the published version that its record names, and fetches return its pages.

use std::collections::BTreeMap;

use duet_dpf::Row;
use duet_model::{GramSums, Index, Page, Settings};
use duet_protocol::{IndexRecord, Version, hash_bytes};

use crate::trace::count_occurrence;

#[derive(Default)]
pub struct IndexChecker {
    indexes: BTreeMap<Version, (IndexRecord, Vec<Page>)>,
}

impl IndexChecker {
    /// `served_rows` are those of the record's version.
    pub fn observe_record(&mut self, settings: &Settings, record: &IndexRecord, served_rows: &[Row]) {
        let build_index = || {
            let gram = GramSums::from_rows(settings, served_rows.iter().copied()).compute_gram();
            let Index { public, pages } = Index::build(settings, &gram, served_rows.iter().copied());
            let pages_hash = IndexRecord::compute_pages_hash(&IndexRecord::compute_chunk_hashes(&pages));
            count_occurrence("index");
            (
                IndexRecord { public_hash: hash_bytes(&borsh::to_vec(&public).unwrap()), pages_hash, ..record.clone() },
                pages,
            )
        };
        let (expected, _) = self.indexes.entry(record.version).or_insert_with(build_index);
        assert_eq!(record, expected, "P3: index {} is not that of its version", record.version);
    }

    pub fn observe_pages(&self, version: Version, page_indices: &[u32], pages: &[Page]) {
        let expected = page_indices.iter().map(|&index| &self.indexes[&version].1[index as usize]);
        assert!(expected.eq(pages), "P3: the fetched pages are not those of index {version}");
        count_occurrence("page fetch");
    }
}
