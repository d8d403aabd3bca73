//! The blocks that must not be lost, in a form that tells a chain from its forks.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::Round;

use crate::{Chain, Rules, TermId};

/// Each block hashes 16 bytes for each term.
const MAX_TERM_COUNT: usize = 256;
/// The IDs of real terms are random.
const AGREEMENT_TERM_ID: TermId = TermId(u64::MAX);

/// A block that has listed an upload, sealed a round or published one. The blocks of one term form one chain, and a fork
/// begins with a new term, so no two co-signed blocks have the same value. See also [`Self::from_agreement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct AckedBlock {
    /// The block's height.
    pub height: u64,
    /// The term in which the leader's primary proposed it.
    pub term_id: TermId,
}

impl AckedBlock {
    /// Returns the value of a block that has agreed on a change or a catalog update. Such blocks share a term of their own,
    /// so that a ledger can lack one of them and still be known to hold every round.
    pub fn from_agreement(height: u64) -> Self {
        Self { height, term_id: AGREEMENT_TERM_ID }
    }

    /// Returns whether this is a value of [`Self::from_agreement`].
    pub fn is_agreement(self) -> bool {
        self.term_id == AGREEMENT_TERM_ID
    }
}

/// The last [`AckedBlock`] of each of the latest terms that have one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AckedBlocks(BTreeMap<TermId, u64>);

impl AckedBlocks {
    /// Returns whether `block` is one of these, precedes the one of its term, or precedes all terms that there is room for.
    pub fn covers(&self, block: AckedBlock) -> bool {
        match self.0.get(&block.term_id) {
            Some(height) => *height >= block.height,
            None => self.0.len() >= MAX_TERM_COUNT && self.iter().all(|other| block < other),
        }
    }

    /// Returns the blocks, in no order.
    pub fn iter(&self) -> impl Iterator<Item = AckedBlock> {
        self.0.iter().map(|(&term_id, &height)| AckedBlock { height, term_id })
    }

    /// Returns the highest block that is not an agreement.
    pub fn get_latest(&self) -> Option<AckedBlock> {
        self.iter().filter(|block| !block.is_agreement()).max()
    }

    /// Returns the highest agreement.
    pub fn get_agreement(&self) -> Option<AckedBlock> {
        self.0.get(&AGREEMENT_TERM_ID).copied().map(AckedBlock::from_agreement)
    }
}

impl Chain {
    /// Returns the highest of `blocks` that this chain lacks. It is an agreement only if the chain lacks no other block.
    pub fn find_missing_block(&self, blocks: &AckedBlocks) -> Option<AckedBlock> {
        blocks.iter().filter(|block| !self.covers_block(*block)).max_by_key(|block| (!block.is_agreement(), *block))
    }

    /// Returns whether this chain holds the uploads and versions that `block` stands for, or has abandoned them.
    pub fn covers_block(&self, block: AckedBlock) -> bool {
        self.get_checkpoint().covers_block(block) || AckedBlocks::from_iter(self.get_upgrade_block()).covers(block)
    }

    /// Returns what the first block of [`Rules::V3`] records for the earlier uploads, if it is the next block. The value
    /// does not name the proposer's term, so an upgrade that is repeated after a rollback covers the first.
    pub(crate) fn get_upgrade_block(&self) -> Option<AckedBlock> {
        let has_uploads = self.get_open_round() > Round(0) || self.get_open_upload_count() > 0;
        (self.get_rules() < Rules::V3 && has_uploads)
            .then(|| AckedBlock { height: self.get_height() + 1, term_id: TermId::LEGACY })
    }
}

impl Extend<AckedBlock> for AckedBlocks {
    fn extend<I: IntoIterator<Item = AckedBlock>>(&mut self, blocks: I) {
        for block in blocks {
            let height = self.0.entry(block.term_id).or_default();
            *height = block.height.max(*height);
            if self.0.len() > MAX_TERM_COUNT {
                let oldest = self.iter().min().expect("the map is not empty");
                self.0.remove(&oldest.term_id);
            }
        }
    }
}

impl FromIterator<AckedBlock> for AckedBlocks {
    fn from_iter<I: IntoIterator<Item = AckedBlock>>(blocks: I) -> Self {
        let mut result = Self::default();
        result.extend(blocks);
        result
    }
}
