//! One operator's files: its keys, its profile and the deployment.

#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use duet_protocol::http::AUTHORITY_NAME_PREFIX;
use duet_protocol::{Day, Deployment, OperatorSecret, PROFILE_VERSION, Party, Profile};
use duet_transport::{Affiliation, Role, Tls};

use crate::{Config, files, find_difference, get_party_name};

/// The validity of a TLS credential unless the operator chooses another.
pub const DEFAULT_CREDENTIAL_DAYS: u32 = 365;

const ROOT_SECRET_FILE: &str = "root.key";
pub(crate) const AUTHORITY_KEY_FILE: &str = "authority.key";
pub(crate) const AUTHORITY_CERTIFICATE_FILE: &str = "authority.pem";

/// A validated configuration and the files that it names. Each method reads only the files that it needs, so a
/// machine holds only the keys of its role.
#[derive(Clone, Debug)]
pub struct Operator {
    config: Config,
    directory: PathBuf,
}

impl Operator {
    /// Reads the configuration file at `config_path`.
    pub fn open(config_path: &Path) -> Result<Self> {
        let config = Config::parse(&files::read_text(config_path)?)
            .with_context(|| format!("{} is invalid", config_path.display()))?;
        Ok(Self { config, directory: config_path.parent().map(Path::to_owned).unwrap_or_default() })
    }

    /// Returns the configuration.
    pub fn get_config(&self) -> &Config {
        &self.config
    }

    /// Returns the path of this operator's public profile.
    pub fn get_profile_path(&self) -> PathBuf {
        self.directory.join(&self.config.paths.profile)
    }

    /// Returns the path of the deployment file.
    pub fn get_deployment_path(&self) -> PathBuf {
        self.directory.join(&self.config.paths.deployment)
    }

    /// Returns the path of the TLS credential of `role`.
    pub fn get_credential_path(&self, role: Role) -> PathBuf {
        self.get_key_path(match role {
            Role::Worker => "worker.pem",
            Role::Coordinator => "coordinator.pem",
            Role::Admin => "admin.pem",
        })
    }

    /// Generates the keys if there are none, and writes the profile. Returns whether it generated keys.
    pub fn initialize(&self) -> Result<bool> {
        let is_new = !self.get_key_path(ROOT_SECRET_FILE).exists();
        if is_new {
            self.config.policy.check_round_size(&self.config.parameters)?;
            self.config.policy.check_no_retention()?;
            self.generate_keys()?;
        }
        files::write_json(&self.get_profile_path(), &self.build_profile()?)?;
        Ok(is_new)
    }

    /// Writes the deployment file from the own profile and the other operator's. An existing file is replaced only by
    /// one with the same deployment ID.
    pub fn join(&self, peer_profile: Profile) -> Result<Deployment> {
        let own_profile = files::read_json(&self.get_profile_path())?;
        self.check_profile(&own_profile).context("the profile is out of date; run `duet init`")?;
        if let Some(difference) = find_difference(&self.config.parameters, &peer_profile.parameters) {
            bail!("in the other operator's profile, {difference}");
        }
        let deployment = match self.config.party {
            Party::Leader => Deployment::new(own_profile, peer_profile),
            Party::Helper => Deployment::new(peer_profile, own_profile),
        }?;
        if let Some(issuer) = deployment.find_shared_issuer().filter(|_| !self.config.allow_unsafe_settings) {
            bail!(
                "both operators list {issuer} in token_issuers, so its owner could invent devices; give each operator \
                 its own issuer, or for development, set allow_unsafe_settings = true"
            );
        }
        let path = self.get_deployment_path();
        if path.exists() {
            let (expected, actual) = (files::read_json::<Deployment>(&path)?.get_id(), deployment.get_id());
            ensure!(
                actual == expected,
                "these profiles define deployment {actual}, but {} holds deployment {expected}; the parameters and \
                 the operators' keys are fixed for the life of a deployment",
                path.display()
            );
        }
        files::write_json(&path, &deployment)?;
        Ok(deployment)
    }

    /// Reads the deployment file, and checks that it agrees with the configuration.
    pub fn load_deployment(&self) -> Result<Deployment> {
        let path = self.get_deployment_path();
        ensure!(path.exists(), "{} does not exist; `duet join` writes it", path.display());
        let deployment: Deployment = files::read_json(&path)?;
        self.check_profile(deployment.get_profile(self.config.party))
            .with_context(|| format!("{} is out of date; run `duet init` and `duet join`", path.display()))?;
        Ok(deployment)
    }

    /// Loads the credential of `role`.
    pub fn load_tls(&self, deployment: &Deployment, role: Role) -> Result<Tls> {
        let (path, party) = (self.get_credential_path(role), self.config.party);
        let (own, peer) = (deployment.get_profile(party), deployment.get_peer_profile(party));
        let affiliation = Affiliation::new(&deployment.get_id().to_string(), crate::get_party_name(party));
        let read_file = |path: &Path| files::read_private(path).map(String::into_bytes);
        let tls = Tls::load_with_reader(&path, read_file, &own.authority_pem, &peer.authority_pem, affiliation)?;
        ensure!(tls.get_role() == role, "{} has the role {:?}, expected {role:?}", path.display(), tls.get_role());
        Ok(tls)
    }

    /// Reads the root secret, and checks that it is the one behind this operator's keys in `deployment`.
    pub fn load_secret(&self, deployment: &Deployment) -> Result<OperatorSecret> {
        let path = self.get_key_path(ROOT_SECRET_FILE);
        let secret = files::read_operator_secret(&path)?;
        ensure!(
            secret.derive_public_keys() == deployment.get_profile(self.config.party).keys,
            "{} is not the root secret of the {} in deployment {}",
            path.display(),
            get_party_name(self.config.party),
            deployment.get_id()
        );
        Ok(secret)
    }

    /// Replaces the root secret with one that cannot derive the HPKE keys that expire before `first_expiry`.
    pub fn delete_sealing_keys(&self, first_expiry: Day) -> Result<()> {
        let mut secret = self.load_secret(&self.load_deployment()?)?;
        secret.delete_sealing_keys(first_expiry);
        files::write_operator_secret(&self.get_key_path(ROOT_SECRET_FILE), &secret)
    }

    /// Writes the root secret last, so that an interrupted run starts again.
    fn generate_keys(&self) -> Result<()> {
        let secret_path = self.get_key_path(ROOT_SECRET_FILE);
        if let Some(path) = [self.get_profile_path(), self.get_deployment_path()].iter().find(|path| path.exists()) {
            bail!(
                "{} exists but {} does not; restore the key, or remove the file to start a new deployment",
                path.display(),
                secret_path.display()
            );
        }
        let name = format!("{AUTHORITY_NAME_PREFIX}{}", get_party_name(self.config.party));
        let authority = duet_transport::generate_authority(&name)?;
        files::write_private(&self.get_key_path(AUTHORITY_KEY_FILE), &authority.key_pem)?;
        files::write_private(&self.get_key_path(AUTHORITY_CERTIFICATE_FILE), &authority.certificate_pem)?;
        self.renew_credentials(DEFAULT_CREDENTIAL_DAYS)?;
        files::generate_secret(&secret_path)
    }

    fn build_profile(&self) -> Result<Profile> {
        Ok(Profile {
            format_version: PROFILE_VERSION,
            coordinators: self.config.coordinators.clone(),
            endpoints: self.config.endpoints.clone(),
            token_issuers: self.config.token_issuers.clone(),
            authority_pem: files::read_text(&self.get_key_path(AUTHORITY_CERTIFICATE_FILE))?
                + &self.read_revocations()?,
            keys: files::read_operator_secret(&self.get_key_path(ROOT_SECRET_FILE))?.derive_public_keys(),
            parameters: self.config.parameters.clone(),
        })
    }

    fn check_profile(&self, profile: &Profile) -> Result<()> {
        for (key, is_equal) in [
            ("coordinators", profile.coordinators == self.config.coordinators),
            ("endpoints", profile.endpoints == self.config.endpoints),
            ("token_issuers", profile.token_issuers == self.config.token_issuers),
            ("parameters", profile.parameters == self.config.parameters),
        ] {
            ensure!(is_equal, "its value of {key} differs from the configuration");
        }
        Ok(())
    }

    pub(crate) fn get_key_path(&self, file_name: &str) -> PathBuf {
        self.directory.join(&self.config.paths.key_directory).join(file_name)
    }
}
