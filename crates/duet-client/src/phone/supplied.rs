//! Updates that the app computes. The training rule has neither clipped them nor counted them as a session.

use duet_dpf::{Catalog, KeyShares, SessionTree};
use duet_model::{PendingUpdate, Rule};
use duet_protocol::{Geometry, MutableParameters, Party, UploadId, Version};

use super::outbox::{Draft, KeySource};
use super::{FetchedTree, Phone, PreparedUpload, TrainingInput};
use crate::{Error, Row};

impl Phone {
    /// Puts an upload that adds `rows` into the outbox, for a caller that computes its own update.
    ///
    /// It fails unless `base_version` has `rule = "app_supplied"`, or an agreed change to that rule waits for the open round.
    /// It also fails in the differential-privacy mode, whose
    /// bound holds only for the SDK's own updates.
    pub async fn prepare_rows(
        &mut self,
        base_version: Version,
        rows: Vec<(u32, Row)>,
    ) -> Result<PreparedUpload, Error> {
        self.prepare_supplied_rows(self.find_base(base_version), FetchedTree::default(), rows).await
    }

    /// Does the same as [`Phone::prepare_rows`] in fewer bytes. It fails unless the fetch of `input` requested all `rows`.
    pub async fn prepare_fetched_rows(
        &mut self,
        input: &TrainingInput,
        rows: Vec<(u32, Row)>,
    ) -> Result<PreparedUpload, Error> {
        let geometry = self.connection.derive_geometry(input.changed_parameters);
        self.prepare_supplied_rows((input.version, Some(geometry)), input.tree.clone(), rows).await
    }

    /// Does the same as [`Phone::prepare_rows`], for a caller that generates its own update key.
    pub async fn prepare_shares(&mut self, base_version: Version, shares: KeyShares) -> Result<UploadId, Error> {
        let create_draft = |_: &Catalog, _| Ok(Draft::from_shares(shares));
        Ok(self
            .prepare_supplied_update(self.find_base(base_version), FetchedTree::default(), create_draft)
            .await?
            .upload_id)
    }

    /// Does the same as [`Phone::prepare_shares`], for a key in the geometry of `input`.
    pub async fn prepare_fetched_shares(
        &mut self,
        input: &TrainingInput,
        shares: KeyShares,
    ) -> Result<UploadId, Error> {
        self.fetched_parameters = Some((input.version, input.changed_parameters));
        self.prepare_shares(input.version, shares).await
    }

    /// Lets [`Phone::prepare_rows`] and its siblings succeed under every rule. It is for tests and simulators, which need a
    /// phone that breaks the rule. The operators reject or reverse such updates.
    #[doc(hidden)]
    pub fn allow_any_update(&mut self) {
        self.allows_any_update = true;
    }

    /// Makes every upload declare that it has no library. It is for load generators, whose rounds have planned sizes.
    #[doc(hidden)]
    pub fn declare_no_library(&mut self) {
        self.declares_no_library = true;
    }

    /// Returns `version`, with its geometry if it is that of the last fetch.
    fn find_base(&self, version: Version) -> (Version, Option<Geometry>) {
        let fetched = self.fetched_parameters.filter(|(fetched_version, _)| *fetched_version == version);
        (version, fetched.map(|(_, parameters)| self.connection.derive_geometry(parameters)))
    }

    fn get_rule(&self, changed_parameters: Option<MutableParameters>) -> Rule {
        self.connection.get_deployment().get_parameters().apply_changes(changed_parameters).learning.rule
    }

    pub(super) async fn prepare_supplied_rows(
        &mut self,
        base: (Version, Option<Geometry>),
        tree: FetchedTree,
        rows: Vec<(u32, Row)>,
    ) -> Result<PreparedUpload, Error> {
        let create_draft =
            move |catalog: &Catalog, tree| Draft::new(catalog, KeySource::Tree(tree), rows, PendingUpdate::default());
        self.prepare_supplied_update(base, tree, create_draft).await
    }

    async fn prepare_supplied_update(
        &mut self,
        base: (Version, Option<Geometry>),
        tree: FetchedTree,
        create_draft: impl FnOnce(&Catalog, Option<SessionTree>) -> Result<Draft, Error> + Send + 'static,
    ) -> Result<PreparedUpload, Error> {
        if !self.allows_any_update {
            self.check_supplied_update(base.0).await?;
        }
        self.fill_outbox(base, tree, |_, catalog, tree| create_draft(catalog, tree)).await
    }

    async fn check_supplied_update(&self, base_version: Version) -> Result<(), Error> {
        if self.connection.get_deployment().get_parameters().learning.noise.is_some() {
            let message = "an app-supplied update is not allowed in the differential-privacy mode: call run_session";
            return Err(Error::InvalidArgument(message.into()));
        }
        let rule = match self.fetched_parameters {
            Some((version, parameters)) if version == base_version => self.get_rule(parameters),
            // A change of the rule expires every earlier base version, so only the latest rule can apply to the upload.
            _ => {
                let latest = self.retry_attempt(None, |_| self.connection.get_version(Party::Leader, None)).await?;
                self.get_rule(latest.record.changes.parameters)
            }
        };
        if rule != Rule::AppSupplied && !self.connection.awaits_app_rule().await {
            return Err(Error::InvalidArgument(format!(
                "version {base_version} has a built-in rule, and an app-supplied update needs rule=app_supplied: \
                 call run_session"
            )));
        }
        Ok(())
    }
}
