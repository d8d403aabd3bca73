//! One range's terms in both checks of a key, and their combination. Both checks are linear up to their first message.

use std::fmt;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::check::ProofTerms;
use crate::memory_checksum::sum_serialized;
use crate::range::{Comparison, ComparisonInputs, Projections};
use crate::{CheckState, Error};

/// What the leaves of one range add to both checks of one key. It is secret, and must not leave its operator.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct PartialCheck {
    terms: RangeTerms,
    /// Of `terms`, when they were computed.
    checksum: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct RangeTerms {
    pub(crate) rows: Range<u32>,
    pub(crate) catalog_row_count: u32,
    /// Identifies the party's key and both challenges.
    pub(crate) check_id: [u8; 16],
    /// The weighted sum of the leaves' states.
    pub(crate) leaf_sum: u64,
    pub(crate) projections: Projections,
    /// What depends on no leaf. Only the range with row 0 has it.
    pub(crate) key_terms: Option<(ProofTerms, ComparisonInputs)>,
}

impl PartialCheck {
    pub(crate) fn new(terms: RangeTerms) -> Self {
        Self { checksum: sum_serialized(&terms), terms }
    }

    /// Returns the rows of the range.
    pub fn rows(&self) -> Range<u32> {
        self.terms.rows.clone()
    }
}

impl fmt::Debug for PartialCheck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PartialCheck").field("rows", &self.terms.rows).finish_non_exhaustive()
    }
}

impl CheckState {
    /// Combines the `parts` of one key, in any order. The result does not depend on how the catalog was divided.
    ///
    /// # Errors
    /// [`Error::MismatchedParts`] unless `parts` cover every row once, for the same key and the same challenges.
    /// [`Error::DamagedMemory`] if one has changed since it was computed. Neither says anything about the upload.
    pub fn combine(parts: &[PartialCheck]) -> Result<Self, Error> {
        let state = sum_terms(Vec::from_iter(parts.iter().map(|part| &part.terms)));
        if parts.iter().any(|part| sum_serialized(&part.terms) != part.checksum) {
            return Err(Error::DamagedMemory("a partial check"));
        }
        state.ok_or(Error::MismatchedParts)
    }
}

fn sum_terms(mut parts: Vec<&RangeTerms>) -> Option<CheckState> {
    parts.sort_by_key(|part| part.rows.start);
    let (first, others) = parts.split_first()?;
    let (proof_terms, inputs) = first.key_terms.as_ref()?;
    let (mut end_row, mut leaf_sum, mut projections) = (first.rows.end, first.leaf_sum, first.projections.clone());
    for part in others {
        if (part.rows.start, part.check_id, part.catalog_row_count)
            != (end_row, first.check_id, first.catalog_row_count)
        {
            return None;
        }
        (end_row, leaf_sum) = (part.rows.end, leaf_sum ^ part.leaf_sum);
        projections.add_terms(&part.projections);
    }
    let comparison = Comparison::new(inputs, projections);
    (end_row == first.catalog_row_count).then(|| CheckState::new(proof_terms, leaf_sum, comparison))
}
