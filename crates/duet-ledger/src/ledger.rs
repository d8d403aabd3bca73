//! The state that one operator replicates with Raft.
//!
//! A block takes three commits, and one block is in flight at a time:
//!
//! 1. The leader commits [`Command::Propose`] and signs the resulting header.
//! 2. The helper commits [`Command::Append`], executes the block itself, applies it and signs the same header.
//! 3. The leader commits [`Command::Commit`] with that signature and applies the block.
//!
//! Signatures are made while a committed command is applied, so an operator signs only what it has committed, and its
//! [`Chain`] only ever holds blocks that both operators have signed.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{BlockHeader, CosignedHeader, Deployment, Party, SealingKeyId, Signature, Signed, SigningKey};

use crate::{Block, BlockBody, Chain, Checkpoint, Policy};

/// An entry of the Raft log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Leader: makes this the pending block, unless there is one.
    Propose(BlockBody),
    /// Helper: applies the leader's pending block.
    Append(Box<Proposal>),
    /// Leader: applies the pending block, given the helper's signature on its header.
    Commit(Signature),
    /// Replaces the chain with a longer one from the other operator, and drops the pending block.
    Adopt(Box<Checkpoint>),
    /// Changes the operator's settings.
    Configure(Change),
}

/// A block that the leader has committed and signed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The entries.
    pub body: BlockBody,
    /// The header that the leader computed.
    pub header: Signed<BlockHeader>,
}

/// The helper's answer to a [`Proposal`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum CosignReply {
    /// The helper has committed the block.
    Signed(Signature),
    /// The helper lacks earlier blocks and must adopt the leader's checkpoint.
    HelperIsBehind,
    /// The helper has a co-signed block that the leader lacks. The leader must adopt the helper's checkpoint.
    LeaderIsBehind,
}

/// An administrator's change to [`Settings`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// Stops or resumes taking uploads and sealing rounds.
    SetPaused(bool),
    /// Advertises another HPKE key. Uploads that are sealed to earlier keys stay valid.
    RotateSealingKey(SealingKeyId),
    /// Starts or stops moving all work and data off a worker.
    SetDraining {
        /// The worker's advertised address.
        address: String,
        /// Whether the worker is drained.
        is_draining: bool,
    },
}

/// The settings that an administrator changes at run time. The other operator does not sign them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Settings {
    /// Whether uploads are refused and rounds stay open.
    pub is_paused: bool,
    /// The HPKE key that phones seal to.
    pub sealing_key_id: SealingKeyId,
    /// The addresses of the workers that are being drained.
    pub draining_addresses: BTreeSet<String>,
}

/// Why a command had no effect.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message documents it")]
pub enum LedgerError {
    #[error("the command is not for the {0:?}")]
    WrongParty(Party),
    #[error("block {0} still awaits the helper's signature")]
    BlockPending(u64),
    #[error("no block awaits the helper's signature")]
    NoBlockPending,
    #[error("the leader's header for block {actual} differs from the helper's header for block {expected}")]
    HeaderMismatch { expected: u64, actual: u64 },
    #[error("the checkpoint has height {actual}, expected more than {current}")]
    StaleCheckpoint { current: u64, actual: u64 },
    #[error("the checkpoint's {0} is not what the operators signed")]
    Checkpoint(&'static str),
    #[error(transparent)]
    Protocol(#[from] duet_protocol::Error),
}

/// The serializable form of a [`Ledger`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LedgerSnapshot {
    checkpoint: Checkpoint,
    pending: Option<BlockBody>,
    settings: Settings,
}

/// One replica of one operator's ledger.
#[derive(Clone)]
pub struct Ledger {
    party: Party,
    identity_key: SigningKey,
    chain: Chain,
    pending: Option<Arc<(Proposal, Block)>>,
    settings: Settings,
}

impl Ledger {
    /// Returns an empty ledger.
    pub fn new(deployment: Arc<Deployment>, party: Party, identity_key: SigningKey, policy: &Policy) -> Self {
        Self {
            party,
            identity_key,
            chain: Chain::new(deployment, policy),
            pending: None,
            settings: Settings::default(),
        }
    }

    /// Returns the co-signed state.
    pub fn get_chain(&self) -> &Chain {
        &self.chain
    }

    /// Returns the leader's block that awaits the helper's signature.
    pub fn get_pending(&self) -> Option<&Arc<(Proposal, Block)>> {
        self.pending.as_ref()
    }

    /// Returns the operator's settings.
    pub fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// Helper: returns the answer to a proposal with `header`, or `None` if it must first be appended.
    pub fn get_cosign_reply(&self, header: &BlockHeader) -> Option<CosignReply> {
        match self.chain.get_head() {
            Some(head) if head.header == *header => Some(CosignReply::Signed(head.helper_signature)),
            _ if header.height <= self.chain.get_height() => Some(CosignReply::LeaderIsBehind),
            _ if header.height > self.chain.get_height() + 1 => Some(CosignReply::HelperIsBehind),
            _ => None,
        }
    }

    /// Applies a command that Raft has committed. A command that fails changes nothing.
    pub fn apply(&mut self, command: Command) -> Result<(), LedgerError> {
        match (self.party, command) {
            (Party::Leader, Command::Propose(body)) => self.propose_block(body),
            (Party::Helper, Command::Append(proposal)) => self.append_block(&proposal),
            (Party::Leader, Command::Commit(helper_signature)) => self.commit_block(helper_signature),
            (_, Command::Adopt(checkpoint)) => self.adopt_checkpoint(*checkpoint),
            (_, Command::Configure(change)) => {
                self.change_settings(change);
                Ok(())
            }
            (party, _) => Err(LedgerError::WrongParty(party)),
        }
    }

    /// Returns the state without its lookup tables.
    pub fn take_snapshot(&self) -> LedgerSnapshot {
        LedgerSnapshot {
            checkpoint: self.chain.get_checkpoint().clone(),
            pending: self.pending.as_ref().map(|pending| pending.0.body.clone()),
            settings: self.settings.clone(),
        }
    }

    /// Replaces the state with one of this operator's snapshots.
    pub fn restore_snapshot(&mut self, snapshot: LedgerSnapshot) {
        self.chain.restore_checkpoint(snapshot.checkpoint);
        self.pending = snapshot.pending.map(|body| self.sign_block(body));
        self.settings = snapshot.settings;
    }

    fn propose_block(&mut self, body: BlockBody) -> Result<(), LedgerError> {
        if self.pending.is_some() {
            return Err(LedgerError::BlockPending(self.chain.get_height() + 1));
        }
        self.pending = Some(self.sign_block(body));
        Ok(())
    }

    fn sign_block(&self, body: BlockBody) -> Arc<(Proposal, Block)> {
        let block = self.chain.execute(&body);
        let header = Signed::new(&self.identity_key, self.chain.get_deployment().get_id(), block.header.clone());
        Arc::new((Proposal { body, header }, block))
    }

    fn append_block(&mut self, proposal: &Proposal) -> Result<(), LedgerError> {
        let deployment = self.chain.get_deployment();
        let header =
            proposal.header.verify(&deployment.get_profile(Party::Leader).keys.identity, deployment.get_id())?;
        let block = self.chain.execute(&proposal.body);
        if block.header != *header {
            return Err(LedgerError::HeaderMismatch { expected: block.header.height, actual: header.height });
        }
        let helper_signature = self.identity_key.sign(deployment.get_id(), header);
        self.chain.apply(&block, proposal.attach_signature(helper_signature));
        Ok(())
    }

    fn commit_block(&mut self, helper_signature: Signature) -> Result<(), LedgerError> {
        let pending = self.pending.clone().ok_or(LedgerError::NoBlockPending)?;
        let (proposal, block) = &*pending;
        let deployment = self.chain.get_deployment();
        let helper_key = deployment.get_profile(Party::Helper).keys.identity;
        helper_key.verify(deployment.get_id(), &block.header, &helper_signature)?;
        self.chain.apply(block, proposal.attach_signature(helper_signature));
        self.pending = None;
        Ok(())
    }

    fn adopt_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<(), LedgerError> {
        if checkpoint.get_height() <= self.chain.get_height() {
            return Err(LedgerError::StaleCheckpoint {
                current: self.chain.get_height(),
                actual: checkpoint.get_height(),
            });
        }
        checkpoint.verify(self.chain.get_deployment())?;
        self.chain.restore_checkpoint(checkpoint);
        self.pending = None;
        Ok(())
    }

    fn change_settings(&mut self, change: Change) {
        match change {
            Change::SetPaused(is_paused) => self.settings.is_paused = is_paused,
            Change::RotateSealingKey(id) => self.settings.sealing_key_id = id,
            Change::SetDraining { address, is_draining: true } => _ = self.settings.draining_addresses.insert(address),
            Change::SetDraining { address, is_draining: false } => {
                _ = self.settings.draining_addresses.remove(&address)
            }
        }
    }
}

impl Proposal {
    /// Returns the header with both signatures, without checking `helper_signature`.
    pub fn attach_signature(&self, helper_signature: Signature) -> CosignedHeader {
        CosignedHeader { header: self.header.value.clone(), leader_signature: self.header.signature, helper_signature }
    }
}
