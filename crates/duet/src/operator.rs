//! The option by which a command finds its operator.

use std::path::PathBuf;

use anyhow::Result;
use duet_config::Operator;
use duet_server::Admin;
use duet_transport::{Client, Role, prefetch_addresses};

/// Names an operator's configuration file.
#[derive(clap::Args)]
pub struct ConfigArgument {
    /// The operator's configuration file
    #[arg(long, short, env = "DUET_CONFIG", value_name = "FILE", default_value = "duet.toml", global = true)]
    config: PathBuf,
}

impl ConfigArgument {
    /// Reads and validates the file.
    pub fn open(&self) -> Result<Operator> {
        Operator::open(&self.config)
    }

    /// Returns whether the file has the header of the table `name`, which a dotted key then cannot extend.
    pub fn has_table_header(&self, name: &str) -> Result<bool> {
        let header = format!("[{name}]");
        Ok(duet_config::files::read_text(&self.config)?.lines().any(|line| line.trim_start().starts_with(&header)))
    }

    /// Returns a client of the operator's nodes, with the administrator's credential.
    pub fn open_admin(&self) -> Result<Admin> {
        create_admin(&self.open()?)
    }
}

/// Returns a client of the nodes of `operator`, with the administrator's credential.
pub fn create_admin(operator: &Operator) -> Result<Admin> {
    let deployment = operator.load_deployment()?;
    prefetch_addresses(&operator.get_config().coordinators);
    let client = Client::new(operator.load_tls(&deployment, Role::Admin)?, None);
    Ok(Admin::new(client, deployment, operator.get_config().party))
}
