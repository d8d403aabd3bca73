use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use duet_transport::{Authority, RequiredRotations, issue_rotated_credential, read_rotation_ids};
use tempfile::TempDir;

use super::*;
use crate::config::tests::LEADER;
use crate::rotation::MAX_NAMED_ROTATIONS;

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
    let load_expiry = || leader.load_tls(&deployment, Role::Admin).unwrap().get_expiry_seconds().unwrap();
    let old_expiry = load_expiry();
    leader.renew_credentials(DEFAULT_CREDENTIAL_DAYS + 10).unwrap();
    assert_eq!((load_expiry() - old_expiry) / (24 * 3600), 10);
}

#[test]
fn a_running_node_refuses_a_public_or_foreign_replacement_and_reports_no_expiry() {
    let (_directory, leader, _, deployment) = join_operators();
    let (tls, path) = (leader.load_tls(&deployment, Role::Worker).unwrap(), leader.get_credential_path(Role::Worker));
    let old_expiry = tls.get_expiry_seconds();
    let wait_for_change = |previous| {
        while tls.get_expiry_seconds() == previous {
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
        tls.get_expiry_seconds()
    };
    leader.renew_credentials(DEFAULT_CREDENTIAL_DAYS + 10).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
    assert_eq!(wait_for_change(old_expiry), None);
    fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
    let new_expiry = wait_for_change(None);
    assert!(new_expiry > old_expiry);
    fs::copy(leader.get_credential_path(Role::Coordinator), &path).unwrap();
    assert_eq!(wait_for_change(new_expiry), None);
}

/// Returns whether a node that has the current file of `role` accepts the key and certificate in `credential`.
fn is_accepted(operator: &Operator, deployment: &Deployment, role: Role, credential: &str) -> bool {
    let path = operator.get_credential_path(role);
    let current = files::read_text(&path).unwrap();
    let find_end = |text: &str| text.find("-----END CERTIFICATE-----").unwrap();
    fs::write(&path, credential[..find_end(credential)].to_owned() + &current[find_end(&current)..]).unwrap();
    let result = operator.load_tls(deployment, role);
    fs::write(&path, current).unwrap();
    result.map_err(|error| assert_error::<()>(Err(error), "is revoked")).is_ok()
}

#[test]
fn credentials_that_an_old_backup_does_not_record_are_revoked() {
    let (_directory, leader, _, deployment) = join_operators();
    let list_paths = || fs::read_dir(leader.get_key_path("")).unwrap().map(|entry| entry.unwrap().path());
    let is_backed_up = |path: &PathBuf| ["root", "authority"].contains(&path.file_prefix().unwrap().to_str().unwrap());
    let backup = Vec::from_iter(list_paths().filter(is_backed_up).map(|path| (files::read_text(&path).unwrap(), path)));
    leader.renew_credentials(DEFAULT_CREDENTIAL_DAYS).unwrap();
    let roles = [Role::Admin, Role::Worker, Role::Coordinator];
    let earlier = roles.map(|role| (role, files::read_text(&leader.get_credential_path(role)).unwrap()));
    let list_accepted = || earlier.each_ref().map(|(role, text)| is_accepted(&leader, &deployment, *role, text));
    assert_eq!(list_accepted(), [true; 3]);

    Vec::from_iter(list_paths()).iter().for_each(|path| fs::remove_file(path).unwrap());
    backup.iter().for_each(|(text, path)| files::write_private(path, text).unwrap());
    assert_error(leader.revoke_credentials(&[]), "worker.pem is missing");
    leader.renew_credentials(1).unwrap();
    assert_eq!(list_accepted(), [false, true, true]);
    leader.revoke_credentials(&[]).unwrap();
    assert_eq!(list_accepted(), [false; 3]);
    leader.renew_credentials(1).unwrap();
    assert_eq!(list_accepted(), [false; 3]);
}

#[test]
fn a_credential_that_has_expired_by_the_local_clock_is_revoked() {
    let (_directory, leader, _, _) = join_operators();
    let mut parameters = rcgen::CertificateParams::new([Role::Worker.get_dns_name().to_owned()]).unwrap();
    parameters.not_after = rcgen::date_time_ymd(2000, 1, 1);
    let expired = parameters.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().pem();
    files::write_private(&leader.get_credential_path(Role::Worker), &expired).unwrap();
    assert_error(leader.revoke_credentials(&[]), "worker.pem is not from the latest rotation");
    leader.renew_credentials(1).unwrap();
    assert_eq!(leader.revoke_credentials(&[]).unwrap(), 4);
}

#[test]
fn revocations_accumulate_reach_the_profile_and_spare_the_current_credentials() {
    let (directory, leader, helper, deployment) = join_operators();
    let (current_path, copy_path) = (leader.get_credential_path(Role::Worker), directory.path().join("copy.pem"));
    fs::copy(&current_path, &copy_path).unwrap();
    assert_error(leader.revoke_credentials(std::slice::from_ref(&copy_path)), "worker.pem is in use");
    // Version 0.2.2 kept no record of the credentials that it replaced.
    fs::remove_file(current_path).unwrap();
    fs::remove_file(leader.get_key_path("authority.issued.pem")).unwrap();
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

/// Release 0.4.0 named and required every rotation.
#[test]
fn credentials_of_0_4_0_work_until_they_are_revoked_and_their_successors_are_small() {
    let (_directory, leader, _, deployment) = join_operators();
    let [certificate_pem, key_pem] =
        ["authority.pem", "authority.key"].map(|name| files::read_text(&leader.get_key_path(name)).unwrap());
    let (authority, roles) = (Authority { certificate_pem, key_pem }, [Role::Admin, Role::Worker, Role::Coordinator]);
    let mut required = RequiredRotations::parse_pem(leader.read_revocations().unwrap().as_bytes()).unwrap();
    required.admin.extend(0..3 * MAX_NAMED_ROTATIONS as u64);
    files::write_private(&leader.get_key_path("authority.revoked.pem"), &required.encode_pem()).unwrap();
    let earlier = roles.map(|role| {
        let (ids, validity) = (Vec::from_iter(required.admin.clone()), std::time::Duration::from_hours(1));
        let text = issue_rotated_credential(&authority, role, &[], validity, &ids).unwrap() + &required.encode_pem();
        files::write_private(&leader.get_credential_path(role), &text).unwrap();
        (role, text)
    });
    let list_accepted = || earlier.each_ref().map(|(role, text)| is_accepted(&leader, &deployment, *role, text));
    assert_eq!(list_accepted(), [true; 3]);

    leader.renew_credentials(1).unwrap();
    assert_eq!(list_accepted(), [false, true, true]);
    assert!(read_named_ids(&leader).len() > required.admin.len(), "nodes with the earlier files accept it");
    leader.renew_credentials(1).unwrap();
    assert_eq!(read_named_ids(&leader).len(), MAX_NAMED_ROTATIONS);
    leader.revoke_credentials(&[]).unwrap();
    assert_eq!(list_accepted(), [false; 3]);
}

fn read_named_ids(operator: &Operator) -> Vec<u64> {
    let blocks = pem::parse_many(files::read_text(&operator.get_credential_path(Role::Worker)).unwrap()).unwrap();
    read_rotation_ids(blocks.iter().find(|block| block.tag() == "CERTIFICATE").unwrap().contents()).unwrap()
}

#[test]
fn the_targets_of_linked_key_files_are_replaced() {
    let (directory, leader, _, _) = join_operators();
    let files = ["root.key", "worker.pem"].map(|name| (leader.get_key_path(name), directory.path().join(name)));
    let old_texts = files.each_ref().map(|(path, target)| {
        fs::rename(path, target).and(std::os::unix::fs::symlink(target, path)).unwrap();
        files::read_text(target).unwrap()
    });
    leader.delete_sealing_keys(Day(20_000)).and(leader.renew_credentials(1)).unwrap();
    for ((path, target), old_text) in files.iter().zip(old_texts) {
        assert!(path.is_symlink() && files::read_private(target).unwrap() != old_text, "{}", path.display());
    }
}

#[test]
fn a_key_file_with_another_hard_link_is_refused_before_any_change() {
    let (directory, leader, _, _) = join_operators();
    for name in ["root.key", "admin.pem"] {
        fs::hard_link(leader.get_key_path(name), directory.path().join(name)).unwrap();
    }
    let revocations = leader.read_revocations().unwrap();
    assert_error(leader.delete_sealing_keys(Day(20_000)), "root.key: the file has 2 hard links");
    assert_error(leader.renew_credentials(1), "admin.pem: the file has 2 hard links");
    assert_error(leader.revoke_credentials(&[]), "admin.pem: the file has 2 hard links");
    assert_eq!(leader.read_revocations().unwrap(), revocations);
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
    let other = initialize_operator(&directory, "other", &format!("{LEADER}[parameters.learning]\nrating_mean = 3"));
    assert_error(other.join(read_profile(&helper)), "parameters.learning.rating_mean is 3.5, expected 3.0");
    let newer = initialize_operator(&directory, "newer", &LEADER.replace("format_version = 1", "format_version = 2"));
    assert_error(newer.join(read_profile(&helper)), "parameters.learning.unit is 64, expected 8");
}

mod known_issues {
    use super::*;

    #[test]
    #[ignore = "known issue"]
    #[should_panic(expected = "the other operator refuses the new credential")]
    fn a_rotation_on_a_restored_machine_needs_no_new_profile() {
        let (_directory, leader, helper, _) = join_operators();
        let key_paths = fs::read_dir(leader.get_key_path("")).unwrap().map(|entry| entry.unwrap().path());
        let paths = key_paths.chain([leader.get_profile_path()]);
        let backup = Vec::from_iter(paths.map(|path| (files::read_text(&path).unwrap(), path)));
        leader.renew_credentials(1).unwrap();
        leader.revoke_credentials(&[]).unwrap();
        leader.initialize().unwrap();
        let deployment = helper.join(read_profile(&leader)).unwrap();

        fs::remove_file(leader.get_key_path("authority.revoked.pem")).unwrap();
        backup.iter().for_each(|(text, path)| files::write_private(path, text).unwrap());
        leader.renew_credentials(1).unwrap();
        let required = RequiredRotations::parse_pem(deployment.get_profile(Party::Leader).authority_pem.as_bytes());
        let ids = read_named_ids(&leader);
        assert!(
            required.unwrap().node.iter().all(|id| ids.contains(id)),
            "the other operator refuses the new credential"
        );
    }
}
