//! The scheduler of one term, and the workers' calls to it.

use std::collections::HashMap;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use duet_control::{
    AddressInUse, Admission, Registration, Scheduler, Session, TIMING, WorkerCommand, WorkerId, WorkerInfo,
};
use duet_transport::{Padding, Side};
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tokio::sync::Notify;
use tokio::time::{Duration, Instant, sleep, timeout_at};

use super::Coordinator;
use super::signaled::Signaled;
use crate::api::{LocateBlob, Ping, PollCommands, Report};

pub(super) struct SharedScheduler {
    coordinator: Arc<Coordinator>,
    start_time: Instant,
    scheduler: Signaled<Scheduler>,
    /// Wakes each worker's `PollCommands` call.
    poll_signals: Mutex<HashMap<WorkerId, Arc<Notify>>>,
    /// Whether the record of any worker has been taken.
    has_registration: AtomicBool,
}

impl SharedScheduler {
    pub(super) fn new(coordinator: Arc<Coordinator>, start_time: Instant) -> Self {
        let Coordinator { party, deployment, policy, secret, .. } = &*coordinator;
        let multiset_key = secret.derive_worker_secrets(deployment, *party).derive_multiset_key();
        let scheduler = Signaled::new(Scheduler::new(*party, policy.clone(), multiset_key, Duration::ZERO));
        Self { coordinator, start_time, scheduler, poll_signals: Mutex::default(), has_registration: false.into() }
    }

    /// Starts the session of a worker whose record has been taken.
    pub(super) async fn register_worker(&self, registration: Registration) -> Result<Admission, AddressInUse> {
        self.has_registration.store(true, Ordering::Relaxed);
        let replaced_session = self.find_replaced_session(&registration).await;
        let (mut scheduler, now) = (self.lock(), self.start_time.elapsed());
        if let Some(session) = replaced_session {
            scheduler.handle_disconnect(now, session);
        }
        self.wake_loop();
        self.coordinator.read_chain(|chain| scheduler.handle_registration(now, chain, registration))
    }

    pub(super) fn handle_report(&self, Report { session, load, events }: Report) -> Result<()> {
        self.lock().handle_report(self.start_time.elapsed(), session, load, events)?;
        self.wake_loop();
        Ok(())
    }

    pub(super) async fn handle_poll_commands(
        &self,
        PollCommands { session }: PollCommands,
    ) -> Result<Vec<WorkerCommand>> {
        let deadline = Instant::now() + TIMING.poll_duration;
        let signal = self.get_poll_signal(session.worker);
        // This future is dropped when the worker's connection closes, as it does when its process dies.
        let on_disconnect =
            scopeguard::guard((), |()| self.lock().handle_disconnect(self.start_time.elapsed(), session));
        loop {
            let notified = signal.notified();
            let commands = self.lock().poll_commands(self.start_time.elapsed(), session)?;
            if !commands.is_empty() || timeout_at(deadline, notified).await.is_err() {
                ScopeGuard::into_inner(on_disconnect);
                return Ok(commands);
            }
        }
    }

    /// A new primary answers only once it knows all copies, or the running workers have registered.
    pub(super) async fn handle_locate_blob(&self, request: LocateBlob) -> Result<Vec<WorkerInfo>> {
        let is_complete = || {
            let scheduler = self.lock();
            self.start_time.elapsed() >= scheduler.get_registration_deadline() || scheduler.stores_blobs(&[request.id])
        };
        while !is_complete() {
            sleep(TIMING.retry_delay).await;
        }
        Ok(self.lock().locate_blob(&request.id))
    }

    /// Makes the `PollCommands` calls of `workers` take their commands.
    pub(super) fn wake_polls(&self, workers: impl Iterator<Item = WorkerId>) {
        workers.for_each(|id| self.get_poll_signal(id).notify_waiters());
    }

    /// Waits until the running workers have registered, and so reported their releases and their settings.
    pub(super) async fn wait_for_registrations(&self) {
        let deadline = self.lock().get_registration_deadline();
        sleep(deadline.saturating_sub(self.start_time.elapsed())).await;
    }

    /// Returns whether a worker has brought its copy of the settings, or none is running.
    pub(super) fn are_settings_known(&self) -> bool {
        self.has_registration.load(Ordering::Relaxed) || self.start_time.elapsed() >= TIMING.registration_period
    }

    /// Returns whether the ledger holds every reported release.
    pub(super) fn has_releases(&self) -> bool {
        let scheduler = self.lock();
        self.coordinator.read_chain(|chain| scheduler.get_releases().iter().all(|release| release.is_in_chain(chain)))
    }

    /// Returns the session that holds the address of `registration`, if the registering process answers there. The primary
    /// sees a connection close only during a poll, so it misses the end of a process between two of them.
    async fn find_replaced_session(&self, registration: &Registration) -> Option<Session> {
        let holder = self.lock().find_address_holder(registration)?;
        let (address, ping) = (&registration.info.address, Ping { padding: Padding::default() });
        let (incarnation, _) =
            self.coordinator.client.call(Side::Own, address, ping, TIMING.min_hedge_delay).await.ok()?;
        (incarnation == registration.incarnation).then_some(holder)
    }

    fn get_poll_signal(&self, worker: WorkerId) -> Arc<Notify> {
        self.poll_signals.lock().entry(worker).or_default().clone()
    }
}

impl Deref for SharedScheduler {
    type Target = Signaled<Scheduler>;

    fn deref(&self) -> &Self::Target {
        &self.scheduler
    }
}
