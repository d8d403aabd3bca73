//! The HPKE keys that the primary advertises, and those that it gives to workers.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use duet_control::{KeySchedule, KeyWindow};
use duet_protocol::{Day, SealingKey, Secret, Signed};
use parking_lot::Mutex;

use super::Coordinator;
use crate::api::GetOpeningSeed;

pub(super) struct SealingKeyManager {
    coordinator: Arc<Coordinator>,
    /// The schedule, and this operator's current key, which costs a signature to derive.
    state: Mutex<(KeySchedule, Option<Signed<SealingKey>>)>,
}

impl SealingKeyManager {
    pub(super) fn new(coordinator: Arc<Coordinator>) -> Self {
        Self { coordinator, state: Mutex::default() }
    }

    /// Follows the operator's agreed time and the ledger, and returns the advertised key and the keys in use.
    pub(super) fn update_keys(&self, is_synchronized: bool) -> (Signed<SealingKey>, KeyWindow) {
        let (coordinator, secret) = (&self.coordinator, &self.coordinator.secret);
        let (schedule, key) = &mut *self.state.lock();
        let today = Day::from_unix_time(coordinator.leadership.clock.get_unix_time());
        let previous_window = schedule.get_window();
        let (window, salt) = coordinator.read_ledger(|ledger| {
            let chain = is_synchronized.then(|| ledger.get_chain());
            let settings = ledger.get_settings();
            let first_derivable = secret.get_first_expiry().max(settings.first_key_expiry);
            (schedule.advance_window(today, first_derivable, chain), settings.sealing_key_id)
        });
        if let Some(Day(first_expiry_day)) = window.first_needed.filter(|day| Some(*day) > previous_window.first_needed)
        {
            tracing::info!(first_expiry_day, "no round needs an earlier HPKE key");
        }
        let id = secret.derive_sealing_key_id(window.advertised, salt);
        key.take_if(|key| key.value.id != id);
        let sign = || secret.sign_sealing_key(&coordinator.deployment, id).expect("the advertised key is not deleted");
        (key.get_or_insert_with(sign).clone(), window)
    }

    /// Fails unless the keys that expire before `first_expiry` can be deleted, and from then on accepts none of them.
    /// `peer_expiry` is the first that is valid by the other operator's clock.
    pub(super) fn start_deletion(&self, first_expiry: Day, peer_expiry: Option<Day>) -> Result<()> {
        let is_recorded = self.coordinator.read_ledger(|ledger| ledger.get_settings().first_key_expiry >= first_expiry);
        if is_recorded {
            return Ok(());
        }
        let peer_expiry = peer_expiry.context("no key was deleted, because the other operator is unreachable")?;
        ensure!(
            first_expiry <= peer_expiry,
            "no key was deleted, because the one that expires on day {} is still valid by the other operator's clock",
            peer_expiry.0
        );
        ensure!(
            self.state.lock().0.start_deletion(first_expiry),
            "no key was deleted, because a round may still need one that expires before day {}",
            first_expiry.0
        );
        Ok(())
    }

    pub(super) fn handle_get_opening_seed(&self, GetOpeningSeed { id }: GetOpeningSeed) -> Result<Secret> {
        let is_needed = self.state.lock().0.get_window().needs_key(id);
        let seed = is_needed.then(|| self.coordinator.secret.derive_opening_seed(id)).flatten();
        seed.with_context(|| format!("the HPKE key {id} has expired, and no round needs it"))
    }
}
