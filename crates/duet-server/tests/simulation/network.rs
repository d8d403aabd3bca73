//! Carries calls between the nodes' runtimes, with the failures that a call over HTTP/2 and TCP can have.
//!
//! A cut link holds a message until it is repaired or the connection's pings time out. A caller that gives up cancels its
//! call with another message, so a handler can still start or finish after that.

mod bandwidth;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use duet_transport::{EncodedCall, Role, RpcError, Side};
use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

pub use self::bandwidth::Bottleneck;
use self::bandwidth::share_bandwidth;
use crate::checkers::SharedCheckers;
use crate::endpoint::{Endpoint, Message, NewCall, Response, get_name, start_handler};
use crate::node::Node;
use crate::system::get_time;
use crate::topology::{NodeId, draw_duration, get_other_party};
use crate::trace;
use crate::world::MAX_STEP_MS;

/// The limits of the real connection pool: for a handshake, and for the pings of a connection.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(6);
const PING_TIMEOUT: Duration = Duration::from_secs(7);

/// The longest delay of a message on a working link.
pub const MAX_DELAY_MS: u64 = 4000;

/// What the active faults do to the network.
#[derive(Default)]
pub struct Links {
    /// The sources and destinations between which no packet passes.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// The probability that a message is lost together with its stream.
    pub loss_probability: f64,
    pub delay_probability: f64,
    pub bottlenecks: Vec<Bottleneck>,
}

pub struct Network {
    pub links: Links,
    /// The time that a message takes between the operators, beyond the step in which it is sent.
    peer_latency: Duration,
    addresses: BTreeMap<String, NodeId>,
    outbox: mpsc::Sender<NewCall>,
    new_calls: mpsc::Receiver<NewCall>,
    calls: Vec<Call>,
    connections: BTreeSet<Connection>,
    checkers: SharedCheckers,
    prints_messages: bool,
    /// When the calls were last advanced.
    delivery_time: Duration,
}

/// Each end is a node and its `start_count`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Connection {
    source: (NodeId, u32),
    destination: (NodeId, u32),
    is_bulk: bool,
}

struct Call {
    connection: Connection,
    message: Message,
    caller: oneshot::Sender<Response>,
    stage: Stage,
    /// When the message of the current stage arrives.
    arrival_time: Duration,
    /// The bytes of that message that wait at a bottleneck.
    unsent_bytes: usize,
    /// When the destination could last have answered a ping.
    contact_time: Duration,
    /// When the destination learns that the caller has given up.
    cancel_time: Option<Duration>,
}

enum Stage {
    Connecting,
    Requesting,
    Handling(JoinHandle<Response>),
    Responding(Response),
}

impl Network {
    pub fn new(nodes: &[NodeId], checkers: SharedCheckers) -> Self {
        let (outbox, new_calls) = mpsc::channel();
        Self {
            links: Links::default(),
            peer_latency: Duration::from_millis(crate::topology::choose(&[0, 20])),
            addresses: nodes.iter().map(|node| (node.get_address(), *node)).collect(),
            outbox,
            new_calls,
            calls: Vec::new(),
            connections: BTreeSet::new(),
            checkers,
            prints_messages: std::env::var_os("DUET_SIMULATION_MESSAGES").is_some(),
            delivery_time: Duration::ZERO,
        }
    }

    pub fn create_endpoint(&self, source: NodeId) -> Endpoint {
        Endpoint { source, outbox: self.outbox.clone() }
    }

    /// Advances every call, and returns the destination and the method of each request that has reached its handler.
    pub fn deliver_messages(&mut self, nodes: &BTreeMap<NodeId, Node>) -> Vec<(NodeId, String)> {
        while let Ok((source, message, caller)) = self.new_calls.try_recv() {
            let (destination, is_bulk) = match &message {
                Message::Rpc(call) => (self.resolve_address(source, call), call.is_bulk),
                Message::Http { address, .. } => (self.addresses[address], false),
            };
            let [source, destination] = [source, destination].map(|id| (id, nodes[&id].start_count));
            let (connection, now) = (Connection { source, destination, is_bulk }, get_time());
            let (stage, cancel_time) = (Stage::Connecting, None);
            self.calls.push(Call {
                connection,
                message,
                caller,
                stage,
                arrival_time: now,
                unsent_bytes: 0,
                contact_time: now,
                cancel_time,
            });
        }
        self.transmit_bytes();
        let mut deliveries = Vec::new();
        for mut call in std::mem::take(&mut self.calls) {
            let Some(response) = self.advance_call(&mut call, nodes, &mut deliveries) else {
                self.calls.push(call);
                continue;
            };
            if let Stage::Handling(handler) = &call.stage {
                handler.abort();
            }
            self.record_message(&call, "ends", response.as_ref().map(Bytes::len));
            _ = call.caller.send(response);
        }
        deliveries
    }

    /// Sends what the bottlenecks have carried since the last call.
    fn transmit_bytes(&mut self) {
        let duration = get_time() - std::mem::replace(&mut self.delivery_time, get_time());
        let calls = Vec::from_iter(self.calls.iter_mut().filter(|call| call.unsent_bytes > 0));
        let messages = Vec::from_iter(calls.iter().map(|call| call.describe_message(call.unsent_bytes)));
        for (call, sent_bytes) in calls.into_iter().zip(share_bandwidth(&self.links.bottlenecks, &messages, duration)) {
            call.unsent_bytes -= sent_bytes;
        }
    }

    /// Returns how many of the `byte_count` bytes of the current message of `call` wait at a bottleneck.
    fn count_unsent_bytes(&self, call: &Call, byte_count: usize) -> usize {
        byte_count - share_bandwidth(&self.links.bottlenecks, &[call.describe_message(byte_count)], Duration::ZERO)[0]
    }

    /// Returns the caller's result once the call has ended.
    fn advance_call(
        &mut self,
        call: &mut Call,
        nodes: &BTreeMap<NodeId, Node>,
        deliveries: &mut Vec<(NodeId, String)>,
    ) -> Option<Response> {
        let ((source, _), (destination, start_count)) = (call.connection.source, call.connection.destination);
        let (now, node) = (get_time(), &nodes[&destination]);
        let is_open = |from: NodeId, to: NodeId| {
            !self.links.cuts.contains(&(from, to)) && [from, to].iter().all(|id| !nodes[id].conditions.is_powered_off)
        };
        let (can_send, can_receive) = (is_open(source, destination), is_open(destination, source));
        let is_running = node.get_server().is_some() && !node.conditions.is_paused;
        let is_in_contact = can_send && can_receive && is_running;
        let create_error = |cause: &str| Some(Err(RpcError::NoAnswer(cause.to_owned())));

        if let Stage::Connecting = call.stage {
            let is_stale =
                |connection: &Connection| connection.destination.1 != node.start_count || node.process.is_none();
            if can_receive && is_stale(&call.connection) {
                self.connections.remove(&call.connection);
            }
            if !self.connections.contains(&call.connection) {
                if can_send && can_receive && node.get_server().is_none() {
                    return Some(Err(RpcError::NotSent("connection refused".to_owned())));
                } else if call.caller.is_closed()
                    || !is_in_contact && now >= call.contact_time + get_connect_timeout(&call.message)
                {
                    return Some(Err(RpcError::NotSent("timed out while connecting".to_owned())));
                } else if !is_in_contact {
                    return None;
                }
                call.connection.destination.1 = node.start_count;
                self.connections.insert(call.connection);
            }
            (call.stage, call.arrival_time, call.contact_time) = (Stage::Requesting, self.draw_arrival(call), now);
            let byte_count = match &call.message {
                Message::Rpc(call) => call.request.len(),
                Message::Http { body, .. } => body.as_ref().map_or(0, Bytes::len),
            };
            call.unsent_bytes = self.count_unsent_bytes(call, byte_count);
            if self.draw_loss(call) {
                return create_error("the stream was reset");
            }
            return self.advance_call(call, nodes, deliveries);
        }

        let has_exited = node.process.is_none() || node.start_count != start_count;
        if is_in_contact {
            call.contact_time = now;
        } else if now >= call.contact_time + PING_TIMEOUT {
            self.connections.remove(&call.connection);
            return create_error("the connection's ping timed out");
        }
        if call.caller.is_closed() && call.cancel_time.is_none() {
            call.cancel_time = Some(self.draw_arrival(call).max(call.arrival_time));
        }
        match &mut call.stage {
            _ if call.unsent_bytes > 0 && !has_exited => {
                let is_cancelled = can_send && call.cancel_time.is_some_and(|time| now >= time);
                return is_cancelled.then(|| create_error("cancelled"))?;
            }
            Stage::Responding(response) if call.unsent_bytes == 0 => {
                let response = (can_receive && now >= call.arrival_time).then(|| response.clone())?;
                return if self.draw_loss(call) { create_error("the stream was reset") } else { Some(response) };
            }
            Stage::Handling(handler) if handler.is_finished() && !has_exited => {
                let response = handler.now_or_never().unwrap().unwrap();
                self.checkers.lock().observe_response(destination, &call.message, &response);
                let byte_count = response.as_ref().map_or(0, Bytes::len);
                (call.stage, call.arrival_time) = (Stage::Responding(response), self.draw_arrival(call));
                call.unsent_bytes = self.count_unsent_bytes(call, byte_count);
                return self.advance_call(call, nodes, deliveries);
            }
            _ if has_exited => return can_receive.then(|| create_error("the connection was reset"))?,
            _ if !can_send || !is_running => {}
            Stage::Requesting if now >= call.arrival_time => {
                self.record_message(call, "arrives", Ok(0));
                self.checkers.lock().storage.observe_request(source, destination, &call.message, now);
                self.checkers.lock().models.catalog.observe_request(destination.get_party(), &call.message);
                call.stage = Stage::Handling(start_handler(node, source, call.message.clone()));
                deliveries.push((destination, get_name(&call.message).to_owned()));
            }
            Stage::Handling(_) if call.cancel_time.is_some_and(|time| now >= time) => return create_error("cancelled"),
            _ => {}
        }
        None
    }

    /// A real handshake would fail for a node of another operator or role than the caller expects.
    fn resolve_address(&self, source: NodeId, call: &EncodedCall) -> NodeId {
        let destination = self.addresses[&call.address];
        let party = if call.side == Side::Own { source.get_party() } else { get_other_party(source.get_party()) };
        assert_eq!((destination.get_party(), destination.get_role()), (party, call.role), "{}", call.method_name);
        destination
    }

    fn draw_arrival(&self, call: &Call) -> Duration {
        let is_between_operators = call.connection.source.0.get_party() != call.connection.destination.0.get_party();
        let is_delayed = self.links.delay_probability > 0.0 && rand::random_bool(self.links.delay_probability);
        get_time()
            + self.peer_latency * u32::from(is_between_operators)
            + if is_delayed { draw_duration(0..MAX_DELAY_MS) } else { Duration::ZERO }
    }

    fn draw_loss(&self, call: &Call) -> bool {
        let is_admin_call =
            matches!(call.message, Message::Rpc(_)) && call.connection.source.0.get_role() == Role::Admin;
        self.links.loss_probability > 0.0 && !is_admin_call && rand::random_bool(self.links.loss_probability)
    }

    fn record_message(&self, call: &Call, verb: &str, result: Result<usize, &RpcError>) {
        let (source, destination, name) =
            (call.connection.source.0, call.connection.destination.0, get_name(&call.message));
        trace::hash_event((source, destination, name, verb, result.ok()));
        if self.prints_messages {
            trace::print_line(format_args!("{source:?} -> {destination:?} {name} {verb} {result:?}"));
        }
    }
}

impl Call {
    /// Returns the sender and the receiver of the current message, and `byte_count`.
    fn describe_message(&self, byte_count: usize) -> (NodeId, NodeId, usize) {
        let (caller, callee) = (self.connection.source.0, self.connection.destination.0);
        if matches!(self.stage, Stage::Responding(_)) {
            (callee, caller, byte_count)
        } else {
            (caller, callee, byte_count)
        }
    }
}

/// The attempt ends a step before the caller's own timeout would, so that the caller learns that nothing was sent.
fn get_connect_timeout(message: &Message) -> Duration {
    let Message::Rpc(call) = message else { return CONNECT_TIMEOUT };
    CONNECT_TIMEOUT.min(call.timeout.saturating_sub(Duration::from_millis(2 * MAX_STEP_MS)))
}
