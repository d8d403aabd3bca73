//! The output of a run: its log, the hash of its messages, and how often each kind of event has occurred.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{Debug, Display, Write};
use std::hash::{DefaultHasher, Hash, Hasher};

use serde::{Deserialize, Serialize};
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use crate::system::get_time;
use crate::topology::NodeId;

/// The result of a run that broke no promise.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub trace_hash: u64,
    pub end_time_ms: u64,
    pub occurrences: BTreeMap<String, u64>,
    /// The longest wait of each kind that the progress checker has timed, in milliseconds.
    pub longest_waits: BTreeMap<String, u64>,
}

#[derive(Default)]
struct Trace {
    hasher: DefaultHasher,
    occurrences: BTreeMap<String, u64>,
    /// The node whose code is running.
    node: Option<NodeId>,
    /// The kinds of the passes that this node has run in its current step.
    pass_kinds: Vec<String>,
}

thread_local! {
    static TRACE: RefCell<Trace> = RefCell::default();
}

/// Prints and counts the log lines of all nodes from now on.
pub fn capture_logs() {
    let targets = Targets::new().with_target("duet", Level::INFO).with_target("duet_server::monitor", Level::TRACE);
    tracing::subscriber::set_global_default(tracing_subscriber::registry().with(LogLayer).with(targets)).unwrap();
}

pub fn set_node(node: Option<NodeId>) {
    TRACE.with_borrow_mut(|trace| trace.node = node);
}

pub fn print_line(text: impl Display) {
    let node = TRACE.with_borrow(|trace| trace.node).map_or(String::new(), |node| format!("{node:?}"));
    println!("{:8.3} {node:20} {text}", get_time().as_secs_f64());
}

pub fn count_occurrence(name: impl Into<String>) {
    TRACE.with_borrow_mut(|trace| *trace.occurrences.entry(name.into()).or_default() += 1);
}

/// Adds `value` and the time to the trace hash.
pub fn hash_event(value: impl Hash) {
    TRACE.with_borrow_mut(|trace| (get_time(), value).hash(&mut trace.hasher));
}

/// Returns the kind of the last pass that the running node has started in this step.
pub fn get_last_pass_kind() -> Option<String> {
    TRACE.with_borrow(|trace| trace.pass_kinds.last().cloned())
}

pub fn take_pass_kinds() -> Vec<String> {
    TRACE.with_borrow_mut(|trace| std::mem::take(&mut trace.pass_kinds))
}

pub fn create_report(longest_waits: BTreeMap<String, u64>) -> Report {
    let Trace { hasher, occurrences, .. } = TRACE.take();
    Report { trace_hash: hasher.finish(), end_time_ms: get_time().as_millis() as u64, occurrences, longest_waits }
}

struct LogLayer;

impl<S: Subscriber> Layer<S> for LogLayer {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut line = LogLine::default();
        event.record(&mut line);
        if let Some(kind) = line.pass_kind {
            count_occurrence(format!("{kind} pass"));
            TRACE.with_borrow_mut(|trace| trace.pass_kinds.push(kind));
        } else {
            print_line(format_args!("{} {}{}", event.metadata().level(), line.message, line.fields));
            count_occurrence(line.message);
        }
    }
}

#[derive(Default)]
struct LogLine {
    message: String,
    fields: String,
    pass_kind: Option<String>,
}

impl Visit for LogLine {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        match field.name() {
            "message" => self.message = format!("{value:?}"),
            "pass_kind" => self.pass_kind = Some(format!("{value:?}")),
            name => write!(self.fields, " {name}={value:?}").unwrap(),
        }
    }
}
