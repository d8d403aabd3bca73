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
//!
//! The primary logs only commands that [`Ledger::validate`] accepts. Such a command can fail later only because another
//! one got ahead of it. Any other failure shows that this replica no longer computes what was signed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_protocol::{BlockHeader, CosignedHeader, Deployment, Party, Signed, SigningKey};
use parking_lot::Mutex;

use crate::format::{Format1State, Snapshot, Stored};
use crate::{
    AckedBlock, Approval, Block, BlockBody, Chain, Checkpoint, Command, CosignReply, LedgerError, LedgerSnapshot,
    LogEntry, Policy, Proposal, RetentionPolicy, RoundAge, Rules, Settings,
};

/// The helper's last block agrees on a change. If the helper lost its ledger before the leader's commit, an empty block would
/// replace that one. The next block proves the commit, and the leader proposes it at once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VoidableAgreement {
    /// The change.
    pub approval: Arc<Approval>,
    /// The co-signed retention before the block.
    pub previous_retention: Option<RetentionPolicy>,
}

/// One replica of one operator's ledger.
#[derive(Clone)]
pub struct Ledger {
    party: Party,
    identity_key: SigningKey,
    pub(crate) chain: Chain,
    pending: Option<Arc<(Proposal, Block)>>,
    pub(crate) settings: Settings,
    round_age: RoundAge,
    confirmed_block: Option<AckedBlock>,
    voidable_agreement: Option<VoidableAgreement>,
    /// The block that [`Ledger::validate`] executed last, so that a primary executes each block once, and without
    /// excluding readers.
    validated_block: Arc<Mutex<Option<Block>>>,
    pub(crate) format_1: Format1State,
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
            round_age: RoundAge::default(),
            confirmed_block: None,
            voidable_agreement: None,
            validated_block: Arc::default(),
            format_1: Format1State::default(),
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

    /// Returns the latest value of [`Command::SetRoundAge`].
    pub fn get_round_age(&self) -> RoundAge {
        self.round_age
    }

    /// Returns the latest value of [`Command::ConfirmBlock`].
    pub fn get_confirmed_block(&self) -> Option<AckedBlock> {
        self.confirmed_block
    }

    /// Helper: returns the agreement of the last block, if it has one.
    pub fn get_voidable_agreement(&self) -> Option<&VoidableAgreement> {
        self.voidable_agreement.as_ref()
    }

    /// Helper: returns the answer to a proposal with `header`, or `None` if it must first be appended.
    pub fn get_cosign_reply(&self, header: &BlockHeader) -> Option<CosignReply> {
        match self.chain.get_head() {
            Some(head) if head.header == *header => Some(CosignReply::Signed(head.helper_signature)),
            _ if header.height < self.chain.get_next_height() => Some(CosignReply::LeaderIsBehind),
            _ if header.height > self.chain.get_next_height() => Some(CosignReply::HelperIsBehind),
            _ if self.extends_other_block(header) => Some(CosignReply::HelperIsBehind),
            _ => None,
        }
    }

    /// Returns the error that `command` would have now. A command must pass this check before it is logged.
    pub fn validate(&self, command: &Command) -> Result<(), LedgerError> {
        match command {
            Command::Propose(_) | Command::Commit(_) if self.party == Party::Helper => {
                Err(LedgerError::WrongParty(self.party))
            }
            Command::Append(_) if self.party == Party::Leader => Err(LedgerError::WrongParty(self.party)),
            Command::Propose(body) => {
                self.check_no_pending()?;
                *self.validated_block.lock() = Some(self.chain.execute(body));
                Ok(())
            }
            Command::Append(proposal) => {
                let block = self.execute_proposal(proposal)?;
                *self.validated_block.lock() = Some(block);
                Ok(())
            }
            Command::Commit(head) => self.match_pending(head).map(drop),
            Command::Adopt(checkpoint) => self.check_checkpoint(checkpoint),
            Command::ChangeSetting(..) | Command::MergeSettings(_) => Ok(()),
            Command::Backfill(versions) => self.chain.check_records(versions),
            Command::BackfillModels(models) => self.chain.check_models(models),
            Command::ConfirmBlock(_) | Command::SetRoundAge(_) => Ok(()),
        }
    }

    /// Applies an entry that Raft has committed. An entry that fails changes nothing.
    pub fn apply(&mut self, entry: impl Into<LogEntry>) -> Result<(), LedgerError> {
        let (entry, height) = (entry.into(), self.chain.get_next_height());
        let is_legacy = matches!(entry.0, Stored::Format1(_) | Stored::Format2(_));
        let (result, is_divergence) = match entry.0 {
            _ if entry.get_author().is_some_and(|author| author != self.party) => {
                (Err(LedgerError::WrongParty(self.party)), true)
            }
            Stored::Format1(command) => self.apply_format_1(command),
            Stored::Format2(command) | Stored::Format3(command) => (self.apply_format_3(command), true),
            Stored::Format4(command) | Stored::Current(command) => (self.apply_command(command), true),
        };
        if is_legacy {
            self.settings.set_legacy_revisions(self.chain.get_height());
        }
        result.map_err(|error| match is_divergence && !error.is_superseded() {
            true => LedgerError::Diverged { height, cause: Box::new(error) },
            false => error,
        })
    }

    /// Returns the state without its lookup tables.
    pub fn take_snapshot(&self) -> LedgerSnapshot {
        let pending = self.pending.as_ref().map(|pending| (pending.0.body.clone(), Some(pending.1.header.clone())));
        let (checkpoint, settings) = (self.chain.get_checkpoint().clone(), self.settings.clone());
        let retention = self.chain.get_retention_record().clone();
        LedgerSnapshot(Stored::Current(Snapshot {
            checkpoint,
            pending,
            settings,
            round_age: self.round_age,
            retention,
            confirmed_block: self.confirmed_block,
            voidable_agreement: self.voidable_agreement.clone(),
        }))
    }

    /// Replaces the state with one of this operator's snapshots, if that matches its signed headers.
    pub fn restore_snapshot(&mut self, snapshot: LedgerSnapshot) -> Result<(), LedgerError> {
        let Snapshot { checkpoint, pending, settings, round_age, retention, confirmed_block, voidable_agreement } =
            snapshot.into_current();
        let height = checkpoint.get_height();
        let diverge = |cause| LedgerError::Diverged { height, cause: Box::new(cause) };
        checkpoint.verify_stored(self.chain.get_deployment()).map_err(diverge)?;
        let chain = self.chain.restore_checkpoint(checkpoint, retention);
        let pending = pending.map(|(body, header)| {
            let pending = self.sign_block(chain.execute(&body), body);
            header.map_or(Ok(()), |header| check_header(&pending.1, &header)).map(|()| pending)
        });
        (self.pending, self.chain, self.settings) = (pending.transpose().map_err(diverge)?, chain, settings);
        (self.round_age, self.confirmed_block, self.format_1.unmatched_commit) = (round_age, confirmed_block, None);
        self.voidable_agreement = voidable_agreement;
        Ok(())
    }

    pub(crate) fn apply_command(&mut self, command: Command) -> Result<(), LedgerError> {
        match command {
            Command::Propose(body) => {
                self.check_no_pending()?;
                let validated =
                    self.validated_block.lock().take().filter(|block| self.chain.is_next_block(block, &body));
                let block = validated.unwrap_or_else(|| self.chain.execute(&body));
                self.pending = Some(self.sign_block(block, body));
            }
            Command::Append(proposal) => {
                self.check_position(&proposal.header.value)?;
                let validated =
                    self.validated_block.lock().take().filter(|block| block.header == proposal.header.value);
                let block = validated.map_or_else(|| self.execute_proposal(&proposal), Ok)?;
                let helper_signature = self.identity_key.sign(self.chain.get_deployment().get_id(), &block.header);
                let (change_count, previous_retention) =
                    (self.chain.get_change_count(), self.chain.get_retention_policy());
                self.chain.apply(&block, proposal.attach_signature(helper_signature));
                let has_agreement = proposal.body.rules >= Rules::V4 && self.chain.get_change_count() > change_count;
                let approval = proposal.body.agreement.filter(|_| has_agreement).map(|agreement| agreement.approval);
                self.voidable_agreement = approval.map(|approval| VoidableAgreement { approval, previous_retention });
            }
            Command::Commit(head) => {
                let pending = self.match_pending(&head)?;
                self.chain.apply(&pending.1, *head);
                self.pending = None;
            }
            Command::Adopt(checkpoint) => {
                self.check_checkpoint(&checkpoint)?;
                self.chain.adopt_checkpoint(*checkpoint);
                (self.pending, self.voidable_agreement) = (None, None);
            }
            Command::ConfirmBlock(block) => self.confirmed_block = Some(block),
            Command::ChangeSetting(change, term_id) => self.settings.apply_change(change, term_id),
            Command::MergeSettings(settings) => self.settings.merge(&settings),
            Command::Backfill(versions) => {
                self.chain.check_records(&versions)?;
                self.chain.add_records(versions);
            }
            Command::BackfillModels(models) => {
                self.chain.check_models(&models)?;
                self.chain.add_models(models);
            }
            Command::SetRoundAge(age) => self.round_age = self.round_age.max(age),
        }
        Ok(())
    }

    fn sign_block(&self, block: Block, body: BlockBody) -> Arc<(Proposal, Block)> {
        let header = Signed::new(&self.identity_key, self.chain.get_deployment().get_id(), block.header.clone());
        Arc::new((Proposal { body, header }, block))
    }

    /// Returns the next block, if the leader signed the header that it has here.
    fn execute_proposal(&self, proposal: &Proposal) -> Result<Block, LedgerError> {
        let deployment = self.chain.get_deployment();
        let header =
            proposal.header.verify(&deployment.get_profile(Party::Leader).keys.identity, deployment.get_id())?;
        self.check_position(header)?;
        let block = self.chain.execute(&proposal.body);
        check_header(&block, header).map(|()| block)
    }

    /// Returns the pending block, if both operators signed it in `head`.
    fn match_pending(&self, head: &CosignedHeader) -> Result<Arc<(Proposal, Block)>, LedgerError> {
        self.check_position(&head.header)?;
        let pending = self.pending.clone().ok_or(LedgerError::NoBlockPending)?;
        check_header(&pending.1, head.verify(self.chain.get_deployment())?).map(|()| pending)
    }

    /// A restored helper can have signed both a block and its replacement, so `checkpoint` may also replace the last block.
    /// No block was replaced under earlier rules.
    fn check_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), LedgerError> {
        let heads = self.chain.get_head().zip(checkpoint.head.as_ref());
        let replaces_head = self.chain.get_rules() >= Rules::V3
            && heads.is_some_and(|(own, other)| own.header.height == other.header.height && own.header != other.header);
        if !replaces_head {
            self.check_height(checkpoint.get_height())?;
        }
        checkpoint.verify(self.chain.get_deployment())
    }

    fn check_no_pending(&self) -> Result<(), LedgerError> {
        self.pending.as_ref().map_or(Ok(()), |pending| Err(LedgerError::BlockPending(pending.1.header.height)))
    }

    /// Fails if the chain has a block at the height of `header`, or another one than its predecessor before it.
    fn check_position(&self, header: &BlockHeader) -> Result<(), LedgerError> {
        self.check_height(header.height)?;
        if self.extends_other_block(header) { Err(LedgerError::WrongPredecessor(header.height)) } else { Ok(()) }
    }

    /// Returns whether `header` has the next height, and follows another block than the last.
    fn extends_other_block(&self, header: &BlockHeader) -> bool {
        self.chain.get_head().is_some_and(|head| {
            header.height == self.chain.get_next_height() && header.previous_hash != head.header.compute_hash()
        })
    }

    fn check_height(&self, actual: u64) -> Result<(), LedgerError> {
        let current = self.chain.get_height();
        if actual > current { Ok(()) } else { Err(LedgerError::Stale { current, actual }) }
    }
}

fn check_header(block: &Block, signed: &BlockHeader) -> Result<(), LedgerError> {
    let error = LedgerError::HeaderMismatch { expected: block.header.height, actual: signed.height };
    if block.header == *signed { Ok(()) } else { Err(error) }
}
