//! The wire format of a gateway's batch.

use std::collections::HashMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use duet_control::WorkerCommand;
use duet_transport::RpcError;

use super::archive::GetVersion;
use super::blobs::LocateBlob;
use super::cosigning::ConfirmVersion;
use super::ingest::{ScreenUploads, Submit};
use super::method::{PrimaryMethod, WORKER, define_methods};
use super::outcomes::{GetLastListing, GetUploadStatus};
use super::sessions::{GetOpeningSeed, PollCommands, Register, Report};

define_methods! {
    /// Passes a call to the primary in this worker's next batch.
    Worker Forward { call: Call } -> Result<Reply, RpcError>, callers: [WORKER];
    /// Executes a gateway's batch. A [`PollCommands`] call in it is answered at once.
    Primary ExecuteCalls { calls: Vec<Call> } -> Replies, callers: [WORKER];
}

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
        #[allow(clippy::large_enum_variant, reason = "a reply lives only until it is encoded or returned")]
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

define_calls!(
    Register,
    Report,
    PollCommands,
    Submit,
    GetOpeningSeed,
    LocateBlob,
    GetVersion,
    ConfirmVersion,
    GetUploadStatus,
    GetLastListing,
    ScreenUploads
);

/// The results of a batch of calls, in which a command that goes to several workers appears once.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Replies {
    /// Each result without its commands, and the indices of those in `commands`.
    results: Vec<(Result<Reply, String>, Vec<u32>)>,
    commands: Vec<WorkerCommand>,
}

impl Replies {
    pub(crate) fn pack(results: Vec<Result<Reply, String>>) -> Self {
        let mut replies = Self::default();
        let mut broadcast_indices = HashMap::new();
        for mut result in results {
            let mut indices = Vec::new();
            if let Ok(Reply::PollCommands(commands)) = &mut result {
                for command in commands.drain(..) {
                    let next_index = replies.commands.len() as u32;
                    let index = get_broadcast_address(&command)
                        .map_or(next_index, |address| *broadcast_indices.entry(address).or_insert(next_index));
                    if index == next_index {
                        replies.commands.push(command);
                    }
                    indices.push(index);
                }
            }
            replies.results.push((result, indices));
        }
        replies
    }

    /// Returns the argument of [`Replies::pack`], or `None` if an index is out of range.
    pub fn unpack(self) -> Option<Vec<Result<Reply, String>>> {
        let Self { results, commands } = self;
        let restore_commands = |(mut result, indices): (Result<Reply, String>, Vec<u32>)| {
            if let Ok(Reply::PollCommands(target)) = &mut result {
                *target = indices.iter().map(|index| commands.get(*index as usize).cloned()).collect::<Option<_>>()?;
            }
            Some(result)
        };
        results.into_iter().map(restore_commands).collect()
    }
}

/// Returns the address of the value that all copies of a broadcast share.
fn get_broadcast_address(command: &WorkerCommand) -> Option<(std::mem::Discriminant<WorkerCommand>, usize)> {
    let address = match command {
        WorkerCommand::SetStatus(status) => Arc::as_ptr(status).addr(),
        WorkerCommand::SetDirectory(directory) | WorkerCommand::SetPeerDirectory(directory) => {
            Arc::as_ptr(directory).addr()
        }
        WorkerCommand::SetPlan(plan) => Arc::as_ptr(plan).addr(),
        WorkerCommand::LoadModel(model) => Arc::as_ptr(model).addr(),
        WorkerCommand::SetPasses(passes) => Arc::as_ptr(passes).addr(),
        WorkerCommand::Aggregate(_)
        | WorkerCommand::RecordRelease(_)
        | WorkerCommand::Run(_)
        | WorkerCommand::Grow(..)
        | WorkerCommand::DiscardWork
        | WorkerCommand::SetCordonPeriod(_)
        | WorkerCommand::RequireMemory(_)
        | WorkerCommand::Delete(_) => {
            return None;
        }
    };
    Some((std::mem::discriminant(command), address))
}

#[cfg(test)]
mod tests {
    use duet_control::aggregation::{AggregationCommand, MultisetHash};
    use duet_protocol::{Round, encode};

    use super::*;
    use crate::fixture::create_directory;

    fn create_results() -> Vec<Result<Reply, String>> {
        let directory = Arc::new(create_directory(3));
        let verify = |round| {
            WorkerCommand::Aggregate(AggregationCommand::VerifyAccumulator(Round(round), MultisetHash::default()))
        };
        vec![
            Ok(Reply::PollCommands(vec![verify(1), WorkerCommand::SetDirectory(directory.clone())])),
            Err("the session is unknown".into()),
            Ok(Reply::Report(())),
            Ok(Reply::PollCommands(vec![
                WorkerCommand::SetPeerDirectory(directory.clone()),
                WorkerCommand::SetDirectory(directory),
            ])),
            Ok(Reply::PollCommands(vec![WorkerCommand::SetDirectory(Arc::new(create_directory(2))), verify(2)])),
        ]
    }

    #[test]
    fn a_broadcast_is_packed_once_and_each_worker_gets_its_commands_in_sequence() {
        let replies = Replies::pack(create_results());
        assert_eq!(replies.commands.len(), 5);
        assert_eq!(encode(&replies.unpack().unwrap()), encode(&create_results()));
    }

    #[test]
    fn an_index_out_of_range_is_refused() {
        let mut replies = Replies::pack(create_results());
        replies.commands.pop();
        assert!(replies.unpack().is_none());
    }
}
