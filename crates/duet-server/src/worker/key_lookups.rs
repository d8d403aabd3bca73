//! Bounds the calls to the primary that requests cause by naming HPKE keys that a worker does not have.
//!
//! Any ID with a current expiry names a key, so only a failure to open a share shows that an ID is invented, and that comes
//! after the call.

use std::collections::VecDeque;
use std::time::Duration;

use duet_protocol::DeviceId;
use duet_protocol::http::ErrorCode;
use tokio::time::Instant;

use crate::Failure;

/// Each device may cause one lookup in this time.
const WINDOW: Duration = Duration::from_secs(10);
/// All devices together may cause this many. Honest ones cause one for each earlier key that an outbox still names.
const MAX_LOOKUPS_PER_WINDOW: usize = 32;

/// The lookups within the window, oldest first.
#[derive(Default)]
pub(super) struct KeyLookups(VecDeque<(Instant, DeviceId)>);

impl KeyLookups {
    pub(super) fn admit_lookup(&mut self, device: DeviceId) -> Result<(), Failure> {
        while self.0.pop_front_if(|(time, _)| time.elapsed() >= WINDOW).is_some() {}
        if self.0.len() >= MAX_LOOKUPS_PER_WINDOW || self.0.iter().any(|(_, other)| *other == device) {
            return Err(Failure::new(ErrorCode::Overloaded, "too many requests name an HPKE key that is not in use"));
        }
        self.0.push_back((Instant::now(), device));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_device_and_all_together_have_a_limit_in_each_window() {
        let mut lookups = KeyLookups::default();
        for _ in 0..2 {
            let mut count_admitted = |bytes: Vec<u8>| {
                bytes.iter().filter(|byte| lookups.admit_lookup(DeviceId([**byte; 16])).is_ok()).count()
            };
            assert_eq!(count_admitted(vec![0; 100]), 1);
            assert_eq!(count_admitted((0..100).collect()), MAX_LOOKUPS_PER_WINDOW - 1);
            tokio::time::sleep(WINDOW).await;
        }
    }
}
