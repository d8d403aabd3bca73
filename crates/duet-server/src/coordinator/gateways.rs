//! Executes the batches of calls that gateways send.

use std::sync::Arc;

use anyhow::{Result, ensure};
use duet_protocol::Party;
use futures::future::join_all;

use super::term::PrimaryState;
use crate::api::{Call, ExecuteCalls, PollCommands, Replies, Reply};

impl PrimaryState {
    pub(super) async fn handle_execute_calls(self: Arc<Self>, ExecuteCalls { calls }: ExecuteCalls) -> Result<Replies> {
        let results = join_all(calls.into_iter().map(|call| self.clone().execute_call(call))).await;
        Ok(Replies::pack(results.into_iter().map(|result| result.map_err(|error| format!("{error:#}"))).collect()))
    }

    async fn execute_call(self: Arc<Self>, call: Call) -> Result<Reply> {
        Ok(match call {
            Call::Register(request) => Reply::Register(self.handle_register(request).await?),
            Call::Report(request) => Reply::Report(self.scheduler.handle_report(request)?),
            Call::PollCommands(PollCommands { session }) => {
                Reply::PollCommands(self.scheduler.lock().poll_commands(self.get_time(), session)?)
            }
            Call::Submit(request) => {
                ensure!(self.coordinator.party == Party::Leader, "only the leader takes submissions");
                Reply::Submit(self.proposer.handle_submit(request).await?)
            }
            Call::GetOpeningSeed(request) => Reply::GetOpeningSeed(self.sealing_keys.handle_get_opening_seed(request)?),
            Call::LocateBlob(request) => Reply::LocateBlob(self.scheduler.handle_locate_blob(request).await?),
            Call::GetVersion(request) => Reply::GetVersion(self.handle_get_final_version(request).await?),
            Call::GetUploadStatus(request) => Reply::GetUploadStatus(self.handle_get_upload_status(request).await?),
            Call::GetLastListing(request) => Reply::GetLastListing(self.handle_get_last_listing(request).await?),
            Call::ScreenUploads(request) => Reply::ScreenUploads(self.handle_screen_uploads(request).await?),
            Call::ConfirmVersion(request) => Reply::ConfirmVersion(self.handle_confirm_version(request).await?),
        })
    }
}
