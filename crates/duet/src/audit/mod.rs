//! Checks the published history from public data, and the rows of operator updates with an operator's credential.

mod changes;
mod losses;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use duet_client::{Connection, ErrorCode};
use duet_config::{PARTIES, get_party_name};
use duet_io::{Backoff, retry};
use duet_protocol::{
    Ack, Deployment, Digest, ListSummary, Loss, OperatorUpdate, Party, Round, SignedVersion, UploadId, Version,
    VersionRecord,
};
use duet_server::Admin;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

pub use self::changes::ChangeReport;

/// The number of versions that are downloaded at once. Each has two lists of at most a few megabytes.
const DOWNLOAD_CONCURRENCY: usize = 8;
/// Outlasts an election, and the first block of the new primary.
const UNAVAILABILITY_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// What each operator serves to the auditor. `None` means that the operator does not have it.
pub trait PublicRecords {
    /// Returns the record of `version`, or the latest record.
    async fn download_version(&self, party: Party, version: Option<Version>) -> Result<Option<SignedVersion>>;
    /// Returns the list of `round`.
    async fn download_list(&self, party: Party, round: Round) -> Result<Option<Vec<UploadId>>>;
    /// Returns the operator updates of `round`.
    async fn download_operator_updates(&self, party: Party, round: Round) -> Result<Option<Vec<OperatorUpdate>>>;
    /// Returns whether the auditor has a credential of `party`.
    fn has_credential(&self, party: Party) -> bool;
    /// Returns the encoded part with `hash` of one of those updates. It needs a credential of `party`.
    async fn download_update_part(&self, party: Party, round: Round, hash: Digest) -> Result<Option<Vec<u8>>>;
}

/// The auditor's clients of both operators.
pub struct Clients {
    /// Reads the public records.
    pub connection: Connection,
    /// Indexed by party: the client with that operator's admin credential, if the auditor has it.
    pub admins: [Option<Admin>; 2],
}

impl PublicRecords for Clients {
    async fn download_version(&self, party: Party, version: Option<Version>) -> Result<Option<SignedVersion>> {
        download_record(|| self.connection.get_version(party, version)).await
    }

    async fn download_list(&self, party: Party, round: Round) -> Result<Option<Vec<UploadId>>> {
        download_record(|| self.connection.get_list(party, round)).await
    }

    async fn download_operator_updates(&self, party: Party, round: Round) -> Result<Option<Vec<OperatorUpdate>>> {
        download_record(|| self.connection.get_operator_updates(party, round)).await
    }

    fn has_credential(&self, party: Party) -> bool {
        self.admins[party as usize].is_some()
    }

    async fn download_update_part(&self, party: Party, round: Round, hash: Digest) -> Result<Option<Vec<u8>>> {
        let admin = self.admins[party as usize].as_ref().context("the rows need the operator's credential")?;
        Ok(admin.download_update_part(round.get_output_version(), hash).await?.map(|part| part.to_vec()))
    }
}

fn create_backoff() -> Backoff {
    Backoff::new(MAX_RETRY_DELAY / 4, MAX_RETRY_DELAY).with_timeout(UNAVAILABILITY_TIMEOUT)
}

/// Repeats `download` while the operator answers that it is unavailable. An invalid response is never retried.
async fn download_record<T, F>(download: impl FnMut() -> F) -> Result<Option<T>>
where
    F: Future<Output = Result<T, duet_client::Error>>,
{
    let is_unavailable =
        |error: &duet_client::Error| matches!(error.get_code(), Some(ErrorCode::Unavailable | ErrorCode::Overloaded));
    match retry(create_backoff(), download, is_unavailable).await {
        Err(error) if matches!(error.get_code(), Some(ErrorCode::NotFound | ErrorCode::ListsDeleted)) => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// The result of an audit that found no violation.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The oldest version that was checked.
    pub first_version: Version,
    /// The number of uploads in the checked versions.
    pub upload_count: u64,
    /// What the operators changed after the oldest version.
    #[serde(flatten)]
    pub changes: ChangeReport,
    /// The latest version that both operators serve. A later audit can end at it.
    pub head: SignedVersion,
}

/// Audits one deployment.
pub struct Auditor<'a, Records> {
    /// Holds the keys that the auditor trusts.
    pub deployment: &'a Deployment,
    /// The untrusted source of records and lists.
    pub records: &'a Records,
}

impl<Records: PublicRecords> Auditor<'_, Records> {
    /// Checks the versions from the latest back to `checkpoint`, the head of an earlier audit, or else back to the
    /// oldest that both operators retain. An upload after the checkpoint may repeat one before it, so the lists of the
    /// `max_staleness` versions up to the checkpoint are read again.
    pub async fn check_history(&self, checkpoint: Option<&SignedVersion>) -> Result<Report> {
        let checkpoint = checkpoint.map(|signed| signed.verify(self.deployment)).transpose();
        let checkpoint = checkpoint.context("the checkpoint is invalid")?;
        let first = checkpoint.map_or(Version(0), |record| record.version);
        let head = self.find_head(first).await?;
        let last = head.record.version;
        ensure!(last >= first, "an operator's latest version is {last}, but version {first} was already published");
        let lookback_count = if last > first { self.get_max_staleness() - 1 } else { 0 };
        let start = Version(first.0.saturating_sub(lookback_count).max(first.0.min(1)));
        let (mut oldest, mut upload_count, mut window) = (head.clone(), 0, ListWindow::default());
        let rows_read_from =
            PARTIES.into_iter().filter(|&party| self.records.has_credential(party)).map(get_party_name).collect();
        let mut changes = ChangeReport { rows_read_from, ..ChangeReport::default() };
        let mut publications = stream::iter((start.0..=last.0).rev().map(Version))
            .map(async |version| anyhow::Ok((version, self.check_publication(version).await?)))
            .buffered(DOWNLOAD_CONCURRENCY);
        let mut reached_version = last;
        while let Some((version, publication)) = publications.try_next().await? {
            let (signed, list) = match publication {
                Ok(publication) => publication,
                Err(_) if changes.losses.has_record(version) => {
                    reached_version = version;
                    continue;
                }
                Err(party) => match self.check_unlisted_version(version, &changes).await? {
                    Some(signed) => (signed, Vec::new()),
                    None => {
                        self.check_deletion(party, version, last).await?;
                        break;
                    }
                },
            };
            // Only the signatures connect the two sides of abandoned records.
            let has_successor = version.0 + 1 == oldest.record.version.0;
            if version == last {
                check_same(&signed.record, &head.record)?;
            } else if has_successor {
                check_link(&signed, &oldest)?;
            }
            if let Some(record) = checkpoint.filter(|record| record.version == version) {
                check_same(&signed.record, record)?;
            }
            if (first..last).contains(&version) && has_successor {
                self.check_changes([&signed.record, &oldest.record], last, &mut changes).await?;
            }
            upload_count += if version >= first { list.len() as u64 } else { 0 };
            window.add_list(version, list, self.get_max_staleness())?;
            changes.losses.add_record(&signed.record);
            (oldest, reached_version) = (signed, version);
        }
        changes.losses.0.retain(|(version, _)| *version > first);
        ensure!(
            checkpoint.is_none() || reached_version == start,
            "version {start} is no longer retained, and is needed to continue from the checkpoint at version {first}"
        );
        Ok(Report { first_version: oldest.record.version.max(first), upload_count, changes, head })
    }

    /// Checks that the uploads that `ack` vouches for are in the published list of its round, and returns that round.
    pub async fn check_ack(&self, ack: &Ack, last_version: Version) -> Result<Round> {
        let first_upload = *ack.proof.uploads.first().context("the ack names no upload")?;
        let round = ack.verify(self.deployment, first_upload).context("the ack is invalid")?;
        ensure!(round.get_input_version() < last_version, "the ack is valid, but round {round} is not published yet");
        let (signed, list) = match self.check_publication(round.get_output_version()).await? {
            Ok(publication) => publication,
            Err(party) => {
                self.check_deletion(party, round.get_output_version(), last_version).await?;
                bail!("the ack is valid, but round {round} is not retained")
            }
        };
        let Some(upload_id) = ack.proof.uploads.iter().find(|upload_id| !list.contains(upload_id)) else {
            return Ok(round);
        };
        let losses = signed.record.losses.iter().filter(|loss| matches!(loss, Loss::Round(_) | Loss::Uploads(_)));
        let causes = String::from_iter(losses.map(|loss| format!("; both operators have abandoned {loss}")));
        bail!("upload {upload_id} was acked for round {round}, but is not in its list{causes}")
    }

    /// Returns the older of the two heads. One operator learns of a publication shortly before the other.
    /// A worker that has just been paused or cut off is behind for a few seconds, so a head below `min_version` is read again.
    async fn find_head(&self, min_version: Version) -> Result<SignedVersion> {
        let mut backoff = create_backoff();
        loop {
            let [leader, helper] = self.download_heads().await?;
            let head = std::cmp::min_by_key(leader, helper, |signed| signed.record.version);
            if head.record.version >= min_version || !backoff.wait(Duration::ZERO).await {
                return Ok(head);
            }
        }
    }

    async fn download_heads(&self) -> Result<[SignedVersion; 2]> {
        let leader = self.download_version(Party::Leader, None).await?.context("the leader has no version yet")?;
        let helper = self.download_version(Party::Helper, None).await?.context("the helper has no version yet")?;
        Ok([leader, helper])
    }

    /// Fails unless `party`, which lacks the record or the list of `version`, may have deleted it by now.
    async fn check_deletion(&self, party: Party, version: Version, last_version: Version) -> Result<()> {
        let is_old = self.may_be_deleted(version, last_version).await?;
        ensure!(is_old, "the {} lacks the record or the list of version {version}", get_party_name(party));
        Ok(())
    }

    /// Returns the record of `version` that both operators serve, if a later record in `changes` abandons its list.
    async fn check_unlisted_version(&self, version: Version, changes: &ChangeReport) -> Result<Option<SignedVersion>> {
        if !changes.losses.has_list(version) {
            return Ok(None);
        }
        let [leader, helper] = PARTIES.map(|party| self.download_version(party, Some(version)));
        let Some((leader, helper)) = leader.await?.zip(helper.await?) else { return Ok(None) };
        ensure!(leader.record.version == version, "got version {}, expected {version}", leader.record.version);
        check_same(&leader.record, &helper.record)?;
        self.check_record(&leader.record).await.with_context(|| format!("version {version} is invalid"))?;
        Ok(Some(leader))
    }

    /// Returns the record and the list that both operators serve, or else an operator that lacks one of them.
    async fn check_publication(&self, version: Version) -> Result<Result<Publication, Party>> {
        let mut publications = Vec::new();
        for party in PARTIES {
            let Some(publication) = self.download_publication(party, version).await? else { return Ok(Err(party)) };
            publications.push(publication);
        }
        // Each list matches its record, so equal records imply equal lists.
        check_same(&publications[0].0.record, &publications[1].0.record)?;
        self.check_record(&publications[0].0.record).await.with_context(|| format!("version {version} is invalid"))?;
        Ok(Ok(publications.swap_remove(1)))
    }

    async fn download_publication(&self, party: Party, version: Version) -> Result<Option<Publication>> {
        let Some(signed) = self.download_version(party, Some(version)).await? else { return Ok(None) };
        ensure!(signed.record.version == version, "got version {}, expected {version}", signed.record.version);
        let Some(round) = version.get_source_round() else { return Ok(Some((signed, Vec::new()))) };
        let describe = || format!("the {}'s list of round {round}", get_party_name(party));
        let Some(list) = self.records.download_list(party, round).await.with_context(describe)? else {
            return Ok(None);
        };
        let is_signed = ListSummary::new(round, &list) == signed.record.list;
        ensure!(is_signed, "{} is not the one that both operators signed", describe());
        Ok(Some((signed, list)))
    }

    async fn check_record(&self, record: &VersionRecord) -> Result<()> {
        let parameters = self.deployment.get_parameters().apply_changes(record.changes.parameters);
        parameters.validate()?;
        if record.version == Version(0) {
            let is_first = record.previous_hash == Digest::default() && record.list == ListSummary::default();
            ensure!(is_first && record.changes.is_empty(), "it has a predecessor, a list or a change");
            let expected = parameters.initial_model_hash.unwrap_or(record.model_hash);
            ensure!(record.model_hash == expected, "its model hash is {}, expected {expected}", record.model_hash);
            return Ok(());
        }
        let (size, allowed_sizes) = (record.list.upload_count, parameters.min_round_size..=parameters.max_round_size);
        // A round without uploads reveals nothing, and `check_changes` requires it to have a change.
        ensure!(
            size == 0
                || allowed_sizes.contains(&size)
                || size < parameters.min_round_size && self.is_released(record).await?,
            "its round has {size} uploads, expected {allowed_sizes:?}"
        );
        ensure!(
            record.noise_contributions.is_some() == (size > 0 && parameters.learning.noise.is_some()),
            "its noise contributions do not match the differential-privacy setting"
        );
        Ok(())
    }

    /// Returns whether the next version's change has lowered `min_round_size` to the size of the round of `record`.
    async fn is_released(&self, record: &VersionRecord) -> Result<bool> {
        let next = self.download_version(Party::Leader, Some(Version(record.version.0 + 1))).await?;
        let next = next.map(|signed| signed.record).filter(|next| next.previous_hash == record.compute_hash());
        Ok(next
            .and_then(|next| next.changes.parameters)
            .is_some_and(|next| next.min_round_size <= record.list.upload_count))
    }

    async fn download_version(&self, party: Party, version: Option<Version>) -> Result<Option<SignedVersion>> {
        let describe = || {
            let name = version.map_or("the latest version".into(), |version| format!("version {version}"));
            format!("the {}'s record of {name}", get_party_name(party))
        };
        let signed = self.records.download_version(party, version).await.with_context(describe)?;
        signed.as_ref().map(|signed| signed.verify(self.deployment)).transpose().with_context(describe)?;
        Ok(signed)
    }

    /// Every valid retention setting keeps the rounds that an upload in flight may be in.
    ///
    /// Rounds continue during an audit, so the heads are read again. Neither operator can advance one alone.
    async fn may_be_deleted(&self, version: Version, last_version: Version) -> Result<bool> {
        let is_old = |head: Version| head.0.saturating_sub(version.0) >= self.get_max_staleness();
        if is_old(last_version) {
            return Ok(true);
        }
        let has_expired = self.download_heads().await?.iter().any(|head| is_old(head.record.version));
        // An audit that has checked no list must not pass.
        ensure!(!has_expired || version < last_version, "version {version} has passed its retention during the audit");
        Ok(has_expired)
    }

    fn get_max_staleness(&self) -> u64 {
        self.deployment.get_parameters().max_staleness.into()
    }
}

/// A version and the list of the round that produced it.
type Publication = (SignedVersion, Vec<UploadId>);

fn check_same(left: &VersionRecord, right: &VersionRecord) -> Result<()> {
    ensure!(left == right, "the operators signed two different records of version {}", left.version);
    Ok(())
}

fn check_link(previous: &SignedVersion, next: &SignedVersion) -> Result<()> {
    let version = next.record.version;
    ensure!(next.record.previous_hash == previous.record.compute_hash(), "the hash chain breaks at version {version}");
    let (previous_height, height) = (previous.header.header.height, next.header.header.height);
    ensure!(
        height > previous_height,
        "version {version} is out of order: it was published in block {height}, and its predecessor in block \
         {previous_height}"
    );
    Ok(())
}

/// Consecutive lists. An upload is valid in `max_staleness` consecutive rounds, so no other list can repeat it.
#[derive(Default)]
struct ListWindow {
    lists: VecDeque<Vec<UploadId>>,
    versions: HashMap<UploadId, Version>,
}

impl ListWindow {
    fn add_list(&mut self, version: Version, list: Vec<UploadId>, max_staleness: u64) -> Result<()> {
        for &upload_id in &list {
            if let Some(other_version) = self.versions.insert(upload_id, version) {
                bail!("upload {upload_id} was applied twice, in versions {version} and {other_version}");
            }
        }
        self.lists.push_back(list);
        if self.lists.len() as u64 > max_staleness {
            for upload_id in self.lists.pop_front().unwrap_or_default() {
                self.versions.remove(&upload_id);
            }
        }
        Ok(())
    }
}
