//! Two operators that set up separately, from the documented samples and with the documented commands.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::{Path, PathBuf};

use duet_config::{Config, PolicySettings};
use tempfile::TempDir;
use tokio::process::Child;

use crate::support::phones::Phones;
use crate::support::{assert_failure, build_command, run_duet};

const ISSUER_PLACEHOLDER: &str = "REPLACE_WITH_THE_PUBLIC_KEY_OF_THE_ACCOUNT_SERVICE";

fn read_sample(name: &str, issuer_key: &str) -> String {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/samples").join(name);
    fs::read_to_string(path).unwrap().replace(ISSUER_PLACEHOLDER, issuer_key.trim())
}

/// One operator. Each of its machines is a directory and a loopback address.
struct Site {
    directory: PathBuf,
    /// The first three parts of the machines' addresses.
    network: String,
}

impl Site {
    /// Adapts a sample to loopback addresses and rounds of two uploads, and runs `duet init`.
    async fn initialize(root: &Path, party: &str, sample: &str) -> Self {
        let network = format!("127.{}.{}", rand::random_range(2..255), rand::random::<u8>());
        let site = Self { directory: root.join(party), network };
        let mut config = Config::parse(sample).unwrap();
        config.coordinators = (1..=3).map(|host| format!("{}.{host}:7400", site.network)).collect();
        config.endpoints = vec![format!("https://{}.4:7443", site.network)];
        config.allow_unsafe_settings = true;
        let parameters = &mut config.parameters;
        (parameters.catalog_rows, parameters.min_round_size, parameters.max_round_size) = (100, 2, 2);
        config.policy.round_size = None;
        config.save(&site.directory.join("duet.toml")).unwrap();
        run_duet(&site.directory, "init").await;
        site
    }

    async fn start_nodes(&self) -> Vec<Child> {
        let mut nodes = Vec::new();
        for host in 1..=3 {
            let (directory, arguments) = self.provision(host, &["keys/coordinator.pem", "keys/root.key"]);
            run_duet(&directory, &format!("coordinator {arguments} --initialize")).await;
            assert_failure(&directory, &format!("coordinator {arguments} --initialize"), "already initialized").await;
            nodes.push(build_command(&directory, &format!("coordinator {arguments}")).spawn().unwrap());
        }
        for host in 4..=5 {
            let (directory, arguments) = self.provision(host, &["keys/worker.pem"]);
            let mut command = build_command(&directory, &format!("worker {arguments} --threads 1"));
            nodes.push(command.env("DUET_HTTPS_LISTEN", format!("{}.{host}:7443", self.network)).spawn().unwrap());
        }
        nodes
    }

    /// Copies the public files and `keys` to a new machine, and returns its directory and its node's arguments.
    fn provision(&self, host: u8, keys: &[&str]) -> (PathBuf, String) {
        let ip = format!("{}.{host}", self.network);
        let directory = self.directory.join(&ip);
        fs::create_dir_all(directory.join("keys")).unwrap();
        for name in ["duet.toml", "deployment.json"].iter().chain(keys) {
            fs::copy(self.directory.join(name), directory.join(name)).unwrap();
        }
        let sockets = format!("--address {ip}:7400 --listen {ip}:7400 --monitor-listen {ip}:7490");
        (directory, format!("{sockets} --data-dir data --log error"))
    }
}

#[test]
fn the_samples_are_safe_match_each_other_and_show_the_defaults() {
    // The base point of Ed25519, which is a valid public key.
    let issuer_key = format!("58{}", "66".repeat(31));
    let [minimal, complete] =
        ["minimal.toml", "complete.toml"].map(|name| Config::parse(&read_sample(name, &issuer_key)).unwrap());
    assert!(!minimal.allow_unsafe_settings && !complete.allow_unsafe_settings);
    assert_eq!((&minimal.parameters, &minimal.paths), (&complete.parameters, &complete.paths));
    assert_eq!(minimal.policy, PolicySettings { round_size: None, ..complete.policy });
}

#[tokio::test]
async fn separate_operators_publish_a_round() {
    let root = TempDir::new().unwrap();
    let root = root.path();
    let issuer_key = run_duet(root, "token generate-key").await;
    assert_failure(root, "token generate-key", "already exists").await;
    let leader = Site::initialize(root, "leader", &read_sample("complete.toml", &issuer_key)).await;
    let issuer_key = run_duet(root, "token generate-key --key helper-token-issuer.key").await;
    let helper = Site::initialize(root, "helper", &read_sample("minimal.toml", &issuer_key)).await;
    assert_failure(&leader.directory, "status", "`duet join` writes it").await;
    assert_failure(&leader.directory, "join profile.json", "the same identity key").await;
    run_duet(&leader.directory, "join ../helper/profile.json").await;
    run_duet(&helper.directory, "join ../leader/profile.json").await;
    let _nodes = tokio::join!(leader.start_nodes(), helper.start_nodes());

    fs::copy(helper.directory.join("deployment.json"), root.join("deployment.json")).unwrap();
    let phones = Phones::open(root);
    let (first, second) = tokio::try_join!(phones.upload(), phones.upload()).unwrap();
    assert_eq!(first.get_round(), second.get_round());
    assert_eq!(phones.count_updates(first.get_round().get_output_version()).await, 2);
}
