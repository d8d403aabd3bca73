//! Counts the bytes that a node sends and receives.

use prometheus_client::metrics::{counter::Counter, family::Family};

use crate::Side;

/// A node's bytes, by the labels `link` (`own`, `peer` or `phone`), `method` and `direction` (`sent` or `received`).
///
/// An RPC counts with its encoded request and response. Phones count with all bytes of their TCP streams, as the method `https`.
pub type Traffic = Family<[(&'static str, &'static str); 3], Counter>;

/// The two counters of one method on one kind of link.
#[derive(Clone)]
pub(crate) struct ByteCounters {
    pub(crate) sent: Counter,
    pub(crate) received: Counter,
}

impl ByteCounters {
    pub(crate) fn for_method(traffic: &Traffic, side: Side, method_name: &'static str) -> Self {
        Self::new(traffic, if side == Side::Own { "own" } else { "peer" }, method_name)
    }

    pub(crate) fn for_phones(traffic: &Traffic) -> Self {
        Self::new(traffic, "phone", "https")
    }

    fn new(traffic: &Traffic, link: &'static str, method: &'static str) -> Self {
        let get_counter =
            |direction| traffic.get_or_create_owned(&[("link", link), ("method", method), ("direction", direction)]);
        Self { sent: get_counter("sent"), received: get_counter("received") }
    }
}
