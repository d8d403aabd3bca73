//! What a cluster must have done before a run ends.

use duet_control::Fault;
use duet_protocol::{Party, Round};
use duet_server::embedded::{LEDGER_RECORD_FILE, MODEL_RECORD_FILE, RECORD_PAGE_PREFIX, RELEASE_FILE_PREFIX};
use duet_transport::Role;

use crate::checkers::Checkers;
use crate::disk::Files;
use crate::topology::PARTIES;
use crate::world::World;

impl World {
    /// Describes something that a cluster without faults must still do.
    pub fn find_outstanding_work(&self) -> Option<String> {
        if let Some(index) = self.phones.iter().position(|phone| !phone.is_finished()) {
            return Some(format!("phone {index} has not finished its session"));
        }
        if let Some(id) = self.rejoining.keys().next() {
            return Some(format!("{id:?} is not an up-to-date voter"));
        }
        let checkers = self.checkers.lock();
        let Some(round) = checkers.models.get_next_version().get_source_round() else {
            return Some("version 0 is not published".to_owned());
        };
        let (upload_count, changes) = (checkers.chain.count_uploads(round), &checkers.changes);
        if round < checkers.chain.open_round || upload_count >= changes.parameters.min_round_size {
            return Some(format!("round {round} is sealed or has the minimum size, and is not published"));
        }
        if upload_count == 0 && changes.due_reversal.is_some() {
            return Some(format!("round {round} has not applied the reversal"));
        }
        if !(changes.is_plan_complete() || upload_count > 0 && changes.is_change_waiting()) {
            return Some("a change that both administrators approve has no round".to_owned());
        }
        let (catalog, awaits_phones) = (&checkers.models.catalog, upload_count > 0);
        let is_held_back = catalog.has_update(round) || changes.is_change_waiting();
        if !(catalog.is_plan_complete() && !catalog.has_update(round) || awaits_phones && is_held_back) {
            return Some("a catalog update has no round, or its empty round is not sealed".to_owned());
        }
        PARTIES.into_iter().find_map(|party| {
            self.find_file_work(party, &checkers).or_else(|| self.find_worker_work(party, &checkers, round))
        })
    }

    fn find_file_work(&self, party: Party, checkers: &Checkers) -> Option<String> {
        let workers = self.topology.list_nodes(party, Role::Worker);
        let disks = Vec::from_iter(workers.iter().map(|id| (id, self.nodes[id].files.lock())));
        for name in checkers.storage.list_needed_files() {
            let copy_count = disks.iter().filter(|(_, files)| files.has_intact_copy(name)).count();
            if copy_count < self.topology.policy.copy_count {
                return Some(format!("the {party:?} has {copy_count} copies of {name}"));
            }
        }
        disks.iter().find_map(|(id, files)| {
            let is_cordoned = checkers.cordons.wrong_result_cordons.contains(id);
            let is_needed =
                |name: &str| checkers.storage.is_needed(name) || checkers.models.catalog.is_proposed_part(party, name);
            let name = find_garbage_file(files, is_cordoned, is_needed)?;
            Some(format!("{id:?} has not deleted {name}"))
        })
    }

    fn find_worker_work(&self, party: Party, checkers: &Checkers, next_round: Round) -> Option<String> {
        let version = Some(next_round.get_input_version());
        let Some(status) =
            checkers.statuses[party as usize].as_ref().filter(|status| status.published_version == version)
        else {
            return Some(format!("the status of the {party:?} does not show {version:?}"));
        };
        if status.workers.len() != self.topology.list_nodes(party, Role::Worker).len() {
            return Some(format!("the {party:?} has only {} workers", status.workers.len()));
        }
        // A worker may keep a batch of the open round until it has enough for a pass. Each range has every batch.
        let count_queued = |range| {
            let workers = status.workers.iter().filter(|worker| worker.range == range);
            workers.map(|worker| worker.queued_upload_count).sum::<u32>()
        };
        let queued_count = status.workers.iter().map(|worker| count_queued(worker.range)).max().unwrap_or(0);
        if queued_count > status.open_upload_count {
            return Some(format!("the {party:?} counts {queued_count} queued uploads in one range"));
        }
        // A cordon for wrong results lasts an hour.
        let mut workers = status.workers.iter().filter(|worker| worker.state.get_fault() != Some(Fault::WrongResult));
        let has_work = |worker: &&duet_control::WorkerStatus| {
            worker.state.get_fault().is_some() || worker.load.loaded_version != version
        };
        let worker_work =
            workers.find(has_work).map(|worker| format!("a worker is not idle at {version:?}: {worker:?}"));
        worker_work.or(status.refusal.as_ref().map(|refusal| format!("the {party:?} refuses uploads: {refusal}")))
    }
}

/// Returns the name of a file that a worker must still delete from its `files`.
fn find_garbage_file(files: &Files, is_cordoned: bool, is_needed: impl Fn(&str) -> bool) -> Option<&String> {
    // A cordoned worker keeps its damaged copy of a needed file, and so that copy's marker.
    let is_kept = |name: &str| {
        let name =
            name.strip_prefix("damaged-").filter(|name| is_cordoned && !files.has_intact_copy(name)).unwrap_or(name);
        is_needed(name) && files.contents.contains_key(name)
    };
    let needed_names = files.contents.keys().filter(|name| is_needed(name));
    let bases = Vec::from_iter(needed_names.flat_map(|name| files.list_chain(name).skip(1)));
    files.contents.keys().find(|name| {
        !is_kept(name)
            && !bases.contains(*name)
            && !name.starts_with(RELEASE_FILE_PREFIX)
            && !name.starts_with(RECORD_PAGE_PREFIX)
            && ![LEDGER_RECORD_FILE, MODEL_RECORD_FILE].contains(&name.as_str())
    })
}

#[test]
fn only_a_cordoned_worker_may_keep_a_damage_marker() {
    let (name, marker) = ("segment".to_owned(), "damaged-segment".to_owned());
    let is_needed = |other: &str| other == name;
    let mut files = Files::default();
    files.contents.extend([(name.clone(), vec![0].into()), (marker.clone(), Vec::new().into())]);
    assert_eq!(find_garbage_file(&files, true, is_needed), Some(&marker), "the copy is intact");
    files.corrupt_file(&name);
    assert_eq!(find_garbage_file(&files, true, is_needed), None);
    assert_eq!(find_garbage_file(&files, false, is_needed), Some(&marker), "the worker is not cordoned");
}
