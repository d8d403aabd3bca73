//! One operator's files: its keys, its profile and the deployment.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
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
        files::check_private(&path)?;
        let (own, peer) = (deployment.get_profile(party), deployment.get_peer_profile(party));
        let affiliation = Affiliation::new(&deployment.get_id().to_string(), crate::get_party_name(party));
        let tls = Tls::load(&path, &own.authority_pem, &peer.authority_pem, affiliation)?;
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
        let authority = duet_transport::generate_authority(&format!("Duet {}", get_party_name(self.config.party)))?;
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
                + &self.read_revocation_list()?,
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

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use tempfile::TempDir;

    use super::*;
    use crate::config::tests::LEADER;

    fn initialize_operator(directory: &TempDir, name: &str, text: &str) -> Operator {
        let path = directory.path().join(name).join("duet.toml");
        // Each name gets its own token issuer.
        files::write_public(&path, &text.replace("d75a", &hex::encode(&name[..2]))).unwrap();
        let operator = Operator::open(&path).unwrap();
        operator.initialize().unwrap();
        operator
    }

    fn join_operators() -> (TempDir, Operator, Operator, Deployment) {
        let directory = TempDir::new().unwrap();
        let leader = initialize_operator(&directory, "leader", LEADER);
        let helper = initialize_operator(&directory, "helper", &LEADER.replace("leader", "helper"));
        let deployment = leader.join(read_profile(&helper)).unwrap();
        helper.join(read_profile(&leader)).unwrap();
        (directory, leader, helper, deployment)
    }

    fn read_profile(operator: &Operator) -> Profile {
        files::read_json(&operator.get_profile_path()).unwrap()
    }

    #[track_caller]
    fn assert_error<T>(result: Result<T>, expected: &str) {
        let message = format!("{:#}", result.err().expect("an error"));
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }

    #[test]
    fn both_operators_write_the_same_deployment() {
        let (_directory, leader, helper, _) = join_operators();
        let [text, peer_text] = [leader, helper].map(|side| files::read_text(&side.get_deployment_path()).unwrap());
        assert_eq!(text, peer_text);
        assert!(!text.contains("PRIVATE"));
    }

    #[test]
    fn a_shared_issuer_needs_the_development_switch() {
        let directory = TempDir::new().unwrap();
        let text = LEADER.replace("token_issuers = [", &format!("token_issuers = [\"{}\", ", "11".repeat(32)));
        let leader = initialize_operator(&directory, "leader", &format!("allow_unsafe_settings = true{text}"));
        let helper = initialize_operator(&directory, "helper", &text.replace("leader", "helper"));
        leader.join(read_profile(&helper)).unwrap();
        assert_error(helper.join(read_profile(&leader)), "both operators list 1111");
        assert!(!helper.get_deployment_path().exists());
    }

    #[test]
    fn key_files_are_private_and_refused_otherwise() {
        let (_directory, leader, _, deployment) = join_operators();
        leader.load_secret(&deployment).unwrap();
        leader.load_tls(&deployment, Role::Worker).unwrap();
        for entry in fs::read_dir(leader.get_key_path("")).unwrap().map(Result::unwrap) {
            assert_eq!(entry.metadata().unwrap().permissions().mode() & 0o777, 0o600);
            fs::set_permissions(entry.path(), Permissions::from_mode(0o640)).unwrap();
        }
        assert_error(leader.load_secret(&deployment), "root.key holds a private key and has mode 0640");
        assert_error(leader.load_tls(&deployment, Role::Worker), "worker.pem holds a private key");
        assert_error(leader.renew_credentials(1), "authority.key holds a private key");
    }

    #[test]
    fn renewal_sets_the_expiry() {
        let (_directory, leader, _, deployment) = join_operators();
        let old_expiry = leader.read_credential_expiry(Role::Admin).unwrap();
        leader.renew_credentials(DEFAULT_CREDENTIAL_DAYS + 10).unwrap();
        assert_eq!((leader.read_credential_expiry(Role::Admin).unwrap() - old_expiry) / (24 * 3600), 10);
        leader.load_tls(&deployment, Role::Admin).unwrap();
    }

    #[test]
    fn revocations_accumulate_reach_the_profile_and_spare_the_current_credentials() {
        let (directory, leader, helper, deployment) = join_operators();
        let (current_path, copy_path) = (leader.get_credential_path(Role::Worker), directory.path().join("copy.pem"));
        fs::copy(&current_path, &copy_path).unwrap();
        assert_error(leader.revoke_credentials(std::slice::from_ref(&copy_path)), "worker.pem is in use");
        // Version 0.2.2 kept no record of the credentials that it replaced.
        fs::remove_file(current_path).unwrap();
        leader.renew_credentials(1).unwrap();
        assert_eq!(leader.revoke_credentials(&[]).unwrap(), 2);
        assert_error(leader.revoke_credentials(&[directory.path().join("typo.pem")]), "holds no certificate");
        assert_eq!(leader.revoke_credentials(&[copy_path]).unwrap(), 3);
        leader.renew_credentials(1).unwrap();
        assert_eq!(leader.revoke_credentials(&[]).unwrap(), 6);
        leader.load_tls(&deployment, Role::Worker).unwrap();

        leader.initialize().unwrap();
        let deployment = helper.join(read_profile(&leader)).unwrap();
        assert!(deployment.get_profile(Party::Leader).authority_pem.contains("X509 CRL"));
        helper.load_tls(&deployment, Role::Worker).unwrap();
    }

    #[test]
    fn initialization_never_replaces_keys() {
        let (_directory, leader, _, deployment) = join_operators();
        assert!(!leader.initialize().unwrap());
        assert_eq!(&read_profile(&leader), deployment.get_profile(Party::Leader));
        fs::remove_file(leader.get_key_path(ROOT_SECRET_FILE)).unwrap();
        assert_error(leader.initialize(), "restore the key");
        leader.load_tls(&deployment, Role::Worker).unwrap();
    }

    #[test]
    fn foreign_keys_are_refused() {
        let (_directory, leader, helper, deployment) = join_operators();
        fs::copy(helper.get_key_path(ROOT_SECRET_FILE), leader.get_key_path(ROOT_SECRET_FILE)).unwrap();
        assert_error(leader.load_secret(&deployment), "is not the root secret of the leader");
        fs::copy(leader.get_credential_path(Role::Worker), leader.get_credential_path(Role::Admin)).unwrap();
        assert_error(leader.load_tls(&deployment, Role::Admin), "expected Admin");
    }

    #[test]
    fn addresses_can_change_but_keys_and_parameters_cannot() {
        let (directory, _, helper, deployment) = join_operators();
        let leader = initialize_operator(&directory, "leader", &LEADER.replace("duet.example", "new.example"));
        assert_error(leader.load_deployment(), "its value of endpoints differs");
        assert_eq!(leader.join(read_profile(&helper)).unwrap().get_id(), deployment.get_id());
        leader.load_deployment().unwrap();

        let other = initialize_operator(&directory, "other", LEADER);
        assert_error(leader.join(read_profile(&other)), "fixed for the life of a deployment");
        let other = initialize_operator(&directory, "other", &LEADER.replace("rows = 1000", "rows = 999"));
        assert_error(other.join(read_profile(&helper)), "parameters.catalog_rows is 1000, expected 999");
        let other =
            initialize_operator(&directory, "other", &format!("{LEADER}[parameters.learning]\nrating_mean = 3"));
        assert_error(other.join(read_profile(&helper)), "parameters.learning.rating_mean is 3.5, expected 3.0");
        let newer =
            initialize_operator(&directory, "newer", &LEADER.replace("format_version = 1", "format_version = 2"));
        assert_error(newer.join(read_profile(&helper)), "parameters.learning.unit is 64, expected 8");
    }
}
