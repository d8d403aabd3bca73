//! Authenticates since when a device has been refused, so that the longest wait gets the highest priority at every worker.
//!
//! The phone carries that time in a ticket, so a worker stores nothing for a refusal. A ticket is valid only for its subject.

use std::num::NonZero;
use std::time::Duration;

use duet_protocol::{DeviceId, Domain, Secret};
use lru::LruCache;
use parking_lot::Mutex;

/// Outlasts the 16 minutes within which the SDK repeats a failed session.
const TICKET_LIFETIME: Duration = Duration::from_mins(20);
/// A quarter of the time for which the SDK repeats a request.
const HALF_PRIORITY_WAIT: Duration = Duration::from_secs(30);
/// About 6 MB. Only a valid ticket adds an entry, and a repeated use renews it.
const MAX_USED_TICKETS: NonZero<usize> = NonZero::new(1 << 16).unwrap();

/// The time in the last ticket of each device that this worker has taken, and not refused the request again.
pub(crate) struct UsedTickets(Mutex<LruCache<DeviceId, u64>>);

/// A request's use of a ticket.
pub(crate) struct TicketUse<'a> {
    tickets: &'a UsedTickets,
    device: DeviceId,
    unix_seconds: u64,
}

impl UsedTickets {
    pub(super) fn new() -> Self {
        let mut times = LruCache::unbounded();
        times.resize(MAX_USED_TICKETS);
        Self(Mutex::new(times))
    }

    /// Returns `None` unless `ticket` is valid, and later than those that its device has used.
    pub(crate) fn use_ticket(&self, issuer: &TicketIssuer, ticket: Option<&str>) -> Option<TicketUse<'_>> {
        let (device, unix_seconds, mut times) = (issuer.device, issuer.verify_ticket(ticket?)?, self.0.lock());
        if times.get(&device) >= Some(&unix_seconds) {
            return None;
        }
        times.put(device, unix_seconds);
        Some(TicketUse { tickets: self, device, unix_seconds })
    }
}

impl TicketUse<'_> {
    /// Makes the ticket valid again, and no earlier one.
    pub(crate) fn cancel(self) {
        if let Some(time) = self.tickets.0.lock().get_mut(&self.device).filter(|time| **time == self.unix_seconds) {
            *time -= 1;
        }
    }
}

/// Issues and verifies the refusal tickets of one device at one time.
pub(crate) struct TicketIssuer {
    /// The same at all of the operator's workers.
    pub(crate) key: Secret,
    pub(crate) device: DeviceId,
    pub(crate) unix_time: Duration,
}

impl TicketIssuer {
    /// Returns a number that rises from 0 toward 1 with the age of `ticket`. It is 0 without a valid one.
    pub(crate) fn compute_priority(&self, ticket: Option<&str>) -> f64 {
        let wait = self.unix_time.saturating_sub(Duration::from_secs(self.find_refusal_time(ticket)));
        if wait < Duration::from_secs(1) { 0.0 } else { wait.div_duration_f64(wait + HALF_PRIORITY_WAIT) }
    }

    /// Returns the ticket for a refusal of a request that has carried `ticket`.
    pub(crate) fn issue_ticket(&self, ticket: Option<&str>) -> String {
        let unix_seconds = self.find_refusal_time(ticket);
        format!("{unix_seconds}-{:032x}", self.compute_tag(unix_seconds))
    }

    /// Returns the Unix time in seconds that `ticket` names if it is valid, and otherwise the current one.
    fn find_refusal_time(&self, ticket: Option<&str>) -> u64 {
        ticket.and_then(|ticket| self.verify_ticket(ticket)).unwrap_or(self.unix_time.as_secs())
    }

    fn verify_ticket(&self, ticket: &str) -> Option<u64> {
        let (time, tag) = ticket.split_once('-')?;
        let (unix_seconds, tag) = (time.parse().ok()?, u128::from_str_radix(tag, 16).ok()?);
        let is_current = self.unix_time.saturating_sub(Duration::from_secs(unix_seconds)) < TICKET_LIFETIME;
        (is_current && tag == self.compute_tag(unix_seconds)).then_some(unix_seconds)
    }

    fn compute_tag(&self, unix_seconds: u64) -> u128 {
        let hash = self.key.derive(Domain::OperatorKey, &(self.device, unix_seconds));
        u128::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_issuer(key_byte: u8, device_byte: u8, unix_seconds: u64) -> TicketIssuer {
        let (key, device) = (Secret([key_byte; 32]), DeviceId([device_byte; 16]));
        TicketIssuer { key, device, unix_time: Duration::from_secs(unix_seconds) }
    }

    #[test]
    fn a_ticket_keeps_its_first_time_until_it_expires() {
        let first = create_issuer(0, 0, 1000).issue_ticket(None);
        let second = create_issuer(0, 0, 1010).issue_ticket(Some(&first));
        let compute_priority = |seconds| create_issuer(0, 0, seconds).compute_priority(Some(&second));
        assert_eq!([990, 1000, 1030, 1090, 2200].map(compute_priority), [0.0, 0.0, 0.5, 0.75, 0.0]);
    }

    #[test]
    fn a_ticket_is_valid_only_for_its_device_its_operator_and_its_time() {
        let ticket = create_issuer(0, 0, 1000).issue_ticket(None);
        assert_eq!(create_issuer(0, 1, 1030).compute_priority(Some(&ticket)), 0.0);
        assert_eq!(create_issuer(1, 0, 1030).compute_priority(Some(&ticket)), 0.0);
        assert_eq!(create_issuer(0, 0, 1030).compute_priority(Some(&ticket.replacen("1000", "900", 1))), 0.0);
    }

    #[test]
    fn a_ticket_is_used_once_unless_its_request_is_refused_again() {
        let [first, second] = [1000, 1010].map(|seconds| create_issuer(0, 0, seconds).issue_ticket(None));
        let (tickets, issuer) = (UsedTickets::new(), create_issuer(0, 0, 1030));
        let use_ticket = |ticket: &str| tickets.use_ticket(&issuer, Some(ticket));
        use_ticket(&first).unwrap().cancel();
        assert!(
            use_ticket(&first).is_some() && use_ticket(&first).is_none() && use_ticket(&format!("0{first}")).is_none()
        );
        use_ticket(&second).unwrap().cancel();
        assert!(use_ticket(&first).is_none() && use_ticket(&second).is_some());
    }

    #[test]
    fn a_ticket_with_any_character_changed_or_cut_off_has_no_priority() {
        let ticket = create_issuer(0, 0, 1000).issue_ticket(None);
        for (index, character) in ticket.char_indices() {
            let changed =
                format!("{}{}{}", &ticket[..index], if character == '9' { '8' } else { '9' }, &ticket[index + 1..]);
            for ticket in [&changed, &ticket[..index]] {
                assert_eq!(create_issuer(0, 0, 1030).compute_priority(Some(ticket)), 0.0, "{ticket}");
            }
        }
    }
}
