//! Draws the faults of one run, within the limits for which the promises are made.

use std::time::Duration;

use duet_control::Event;
use duet_ledger::{Change, Command};
use duet_protocol::Party;
use rand::RngExt;

use super::coordinator::MAX_DEPOSED_MS;
use super::network::{FaultRates, MAX_DELAY_MS, Network, WorkerIndex, get_other_party};
use super::world::World;
use crate::fixture::PARTIES;

pub struct Faults {
    /// No fault starts after this time.
    pub end_time: Duration,
    next_time: Duration,
    max_gap_ms: u64,
    /// Each run uses a random subset of the kinds, so that frequent faults do not mask the effects of others.
    kinds: Vec<Fault>,
    disk_budget: DiskBudget,
    /// The last time at which each operator's ledger was rolled back or lacked the latest block.
    behind_times: [Option<Duration>; 2],
}

#[derive(Clone, Copy)]
enum Fault {
    CrashWorker,
    PauseWorker,
    WipeDisk,
    RollBackDisk,
    CorruptBlob,
    WipeOperator,
    CrashOperator,
    FailOver,
    RollBackLedger,
    Outage,
    PauseRounds,
    DrainWorker,
}

/// The disk losses that no confirmed data may depend on.
#[derive(Clone, Copy)]
enum DiskBudget {
    /// This many more, on either operator.
    Disks(u32),
    /// Any number on this operator.
    Operator(Party),
}

impl Faults {
    pub fn new(network: &mut Network) -> Self {
        use Fault::*;
        network.rates = FaultRates {
            loss: network.choose(&[0.0, 0.01, 0.05]),
            delay: network.choose(&[0.0, 0.01, 0.05]),
            duplication: network.choose(&[0.0, 0.05, 0.3]),
            crash: network.choose(&[0.0, 0.001, 0.005]),
        };
        let worker_faults = [CrashWorker, PauseWorker, WipeDisk, RollBackDisk, CorruptBlob, WipeOperator, DrainWorker];
        let ledger_faults = [CrashOperator, RollBackLedger, Outage, PauseRounds];
        let optional_kinds = worker_faults.into_iter().chain(ledger_faults).filter(|_| network.draw_event(0.4));
        let kinds = optional_kinds.chain([FailOver]).collect();
        let party = network.choose(&PARTIES);
        Self {
            end_time: network.draw_time(10_000..40_000),
            next_time: network.draw_time(0..6000),
            max_gap_ms: network.choose(&[2000, 6000, 12_000]),
            kinds,
            disk_budget: network.choose(&[DiskBudget::Disks(3), DiskBudget::Operator(party)]),
            behind_times: [None; 2],
        }
    }
}

impl World {
    pub fn inject_faults(&mut self) {
        let now = self.network.now;
        if now >= self.faults.end_time {
            self.network.rates = FaultRates::default();
            return;
        }
        for (operator, behind_time) in self.operators.iter().zip(&mut self.faults.behind_times) {
            if !self.checker.has_latest_block(&operator.primary.ledger) {
                *behind_time = Some(now);
            }
        }
        if now >= self.faults.next_time {
            self.faults.next_time = self.network.draw_time(0..self.faults.max_gap_ms);
            let (fault, party) = (self.network.choose(&self.faults.kinds), self.network.choose(&PARTIES));
            self.inject_fault(fault, party);
        }
    }

    fn inject_fault(&mut self, fault: Fault, party: Party) {
        let index = self.choose_worker(party);
        let all_workers = (0..self.get_operator(party).workers.len()).map(move |index| WorkerIndex(party, index));
        match fault {
            Fault::CrashWorker => {
                self.crash_worker(index);
                let worker = self.get_worker(index);
                worker.disk_image = worker.disk.clone();
            }
            Fault::PauseWorker => self.get_worker(index).resume_time = self.network.draw_time(0..8000),
            Fault::WipeDisk | Fault::RollBackDisk | Fault::CorruptBlob => self.damage_disk(index, fault),
            Fault::WipeOperator => all_workers.for_each(|index| self.damage_disk(index, Fault::WipeDisk)),
            Fault::CrashOperator => {
                all_workers.for_each(|index| self.crash_worker(index));
                self.fail_over(party, None);
            }
            Fault::FailOver => self.fail_over(party, None),
            Fault::RollBackLedger => self.roll_back_ledger(party),
            Fault::Outage => {
                let end_time = self.network.draw_time(0..8000);
                self.network.outage_end_times[party as usize] = end_time;
                if self.network.draw_event(0.5) {
                    self.network.outage_end_times = [end_time; 2];
                }
            }
            Fault::PauseRounds => {
                let is_paused = !self.get_operator(party).primary.ledger.get_settings().is_paused;
                self.configure(party, Change::SetPaused(is_paused));
            }
            Fault::DrainWorker => {
                let address = self.get_worker(index).info.address.clone();
                let settings = self.get_operator(party).primary.ledger.get_settings();
                let is_draining = !settings.draining_addresses.contains(&address);
                self.configure(party, Change::SetDraining { address, is_draining });
            }
        }
    }

    fn configure(&mut self, party: Party, change: Change) {
        self.operators[party as usize].primary.write_entry(&mut self.network, Command::Configure(change));
    }

    fn damage_disk(&mut self, index: WorkerIndex, fault: Fault) {
        match &mut self.faults.disk_budget {
            DiskBudget::Disks(count) if *count > 0 => *count -= 1,
            DiskBudget::Operator(party) if *party == index.0 => {}
            _ => return,
        }
        self.record_occurrence("disk loss");
        let position = self.network.rng.random::<u32>() as usize;
        let worker = self.get_worker(index);
        if let Fault::CorruptBlob = fault {
            if let Some(&blob) = worker.disk.iter().nth(position % worker.disk.len().max(1)) {
                worker.disk.remove(&blob);
                worker.memory.events.push(Event::Lost(blob));
            }
        } else {
            worker.disk = if let Fault::RollBackDisk = fault { worker.disk_image.clone() } else { Default::default() };
            self.crash_worker(index);
        }
        self.checker.check_durability(&self.operators);
    }

    /// The other operator must hold the latest block, and no message from its own last rollback may be in flight.
    fn roll_back_ledger(&mut self, party: Party) {
        let margin = Duration::from_millis(MAX_DELAY_MS + MAX_DEPOSED_MS);
        let now = self.network.now;
        if self.faults.behind_times[get_other_party(party) as usize].is_some_and(|time| now <= time + margin) {
            return;
        }
        self.faults.behind_times[party as usize] = Some(now);
        let backups = &self.operators[party as usize].backups;
        let position = self.network.rng.random_range(0..backups.len());
        let backup = backups[self.network.choose(&[0, position, backups.len() - 1])].clone();
        self.fail_over(party, Some(backup));
    }
}
