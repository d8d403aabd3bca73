//! The wire format of a gateway's batch.

use std::collections::HashMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_ledger::Order;

use crate::api::{GetOpeningSeed, GetVersion, LocateBlob, PollOrders, PrimaryMethod, Register, Report, Submit};

/// A call that a gateway can forward.
pub(crate) trait ForwardedMethod: PrimaryMethod {
    fn into_call(self) -> Call;
    /// Returns `None` if `reply` is that of another method.
    fn extract_output(reply: Reply) -> Option<Self::Output>;
}

macro_rules! define_calls {
    ($($name:ident),+) => {
        /// One worker's call to the primary.
        #[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
        #[allow(missing_docs, reason = "each variant holds the request of that name")]
        pub enum Call { $($name($name)),+ }

        /// The primary's answer to a [`Call`].
        #[derive(Debug, BorshSerialize, BorshDeserialize)]
        #[allow(missing_docs, reason = "each variant holds the output of the request of that name")]
        pub enum Reply { $($name(<$name as PrimaryMethod>::Output)),+ }

        $(impl ForwardedMethod for $name {
            fn into_call(self) -> Call {
                Call::$name(self)
            }

            fn extract_output(reply: Reply) -> Option<Self::Output> {
                if let Reply::$name(output) = reply { Some(output) } else { None }
            }
        })+
    };
}

define_calls!(Register, Report, PollOrders, Submit, GetOpeningSeed, LocateBlob, GetVersion);

/// The results of a batch of calls, in which an order that goes to several workers appears once.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Replies {
    /// Each result without its orders, and the indices of those in `orders`.
    results: Vec<(Result<Reply, String>, Vec<u32>)>,
    orders: Vec<Order>,
}

impl Replies {
    pub(crate) fn pack(results: Vec<Result<Reply, String>>) -> Self {
        let mut replies = Self::default();
        let mut broadcast_indices = HashMap::new();
        for mut result in results {
            let mut indices = Vec::new();
            if let Ok(Reply::PollOrders(orders)) = &mut result {
                for order in orders.drain(..) {
                    let next_index = replies.orders.len() as u32;
                    let index = get_broadcast_address(&order)
                        .map_or(next_index, |address| *broadcast_indices.entry(address).or_insert(next_index));
                    if index == next_index {
                        replies.orders.push(order);
                    }
                    indices.push(index);
                }
            }
            replies.results.push((result, indices));
        }
        replies
    }

    /// Returns the argument of [`Replies::pack`], or `None` if an index is out of range.
    pub(crate) fn unpack(self) -> Option<Vec<Result<Reply, String>>> {
        let Self { results, orders } = self;
        let restore_orders = |(mut result, indices): (Result<Reply, String>, Vec<u32>)| {
            if let Ok(Reply::PollOrders(target)) = &mut result {
                *target = indices.iter().map(|index| orders.get(*index as usize).cloned()).collect::<Option<_>>()?;
            }
            Some(result)
        };
        results.into_iter().map(restore_orders).collect()
    }
}

/// Returns the address of the value that all copies of a broadcast share.
fn get_broadcast_address(order: &Order) -> Option<(std::mem::Discriminant<Order>, usize)> {
    let address = match order {
        Order::SetStatus(status) => Arc::as_ptr(status).addr(),
        Order::SetDirectory(directory) | Order::SetPeerDirectory(directory) => Arc::as_ptr(directory).addr(),
        Order::SetPlan(plan) => Arc::as_ptr(plan).addr(),
        Order::LoadModel(model) => Arc::as_ptr(model).addr(),
        Order::Evaluate(_) | Order::Run(_) | Order::Delete(_) | Order::VerifyAccumulator(..) => return None,
    };
    Some((std::mem::discriminant(order), address))
}

#[cfg(test)]
mod tests {
    use duet_ledger::Tally;
    use duet_protocol::{Round, encode};

    use super::*;
    use crate::fixture::create_directory;

    fn create_results() -> Vec<Result<Reply, String>> {
        let directory = Arc::new(create_directory(3));
        let verify = |round| Order::VerifyAccumulator(Round(round), Tally::default());
        vec![
            Ok(Reply::PollOrders(vec![verify(1), Order::SetDirectory(directory.clone())])),
            Err("the session is unknown".into()),
            Ok(Reply::Report(())),
            Ok(Reply::PollOrders(vec![Order::SetPeerDirectory(directory.clone()), Order::SetDirectory(directory)])),
            Ok(Reply::PollOrders(vec![Order::SetDirectory(Arc::new(create_directory(2))), verify(2)])),
        ]
    }

    #[test]
    fn a_broadcast_is_packed_once_and_each_worker_gets_its_orders_in_sequence() {
        let replies = Replies::pack(create_results());
        assert_eq!(replies.orders.len(), 5);
        assert_eq!(encode(&replies.unpack().unwrap()), encode(&create_results()));
    }

    #[test]
    fn an_index_out_of_range_is_refused() {
        let mut replies = Replies::pack(create_results());
        replies.orders.pop();
        assert!(replies.unpack().is_none());
    }
}
