//! `duet token`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use duet_config::{TokenIssuer, parse_public_key};
use duet_protocol::{PublicKey, select_token, token};

use crate::operator::ConfigArgument;

/// Check a device token, or issue tokens for development in place of an account service
#[derive(clap::Args)]
#[command(after_help = "Examples:
  duet token generate-key
  duet token issue --subject listener-1 --device-key $DEVICE_KEY > token.txt
  duet token verify --device-key $DEVICE_KEY < token.txt")]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a new private key, and print the public key for token_issuers
    GenerateKey(KeyArgument),
    /// Print a token for one device
    Issue {
        #[command(flatten)]
        issuer: KeyArgument,
        /// The name of the device, the same in its tokens for both operators and after a reinstall. A round holds at most one upload for each subject
        #[arg(long)]
        subject: String,
        /// The device's Ed25519 public key
        #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
        device_key: PublicKey,
        /// The validity of the token
        #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(..=i64::from(token::MAX_VALIDITY_DAYS)))]
        days: u32,
    },
    /// Check the token on standard input as this operator's workers would
    Verify {
        #[command(flatten)]
        config: ConfigArgument,
        /// The device's Ed25519 public key
        #[arg(long, value_name = "HEX", value_parser = parse_public_key)]
        device_key: PublicKey,
    },
}

#[derive(clap::Args)]
struct KeyArgument {
    /// The issuer's private key
    #[arg(long, value_name = "FILE", default_value = "token-issuer.key")]
    key: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.action {
        Action::GenerateKey(issuer) => println!("{}", TokenIssuer::generate(&issuer.key)?.get_public_key()),
        Action::Issue { issuer, subject, device_key, days } => {
            let validity = Duration::from_hours(24) * days;
            println!("{}", TokenIssuer::load(&issuer.key)?.issue_token(&subject, &device_key, validity));
        }
        Action::Verify { config, device_key } => {
            let (operator, text) = (config.open()?, std::io::read_to_string(std::io::stdin())?);
            let device_id = token::verify_token(
                &operator.get_config().token_issuers,
                select_token(text.trim(), operator.get_config().party),
                SystemTime::UNIX_EPOCH.elapsed()?,
            )
            .and_then(|token| token.authorize_key(&device_key))?;
            println!("The token is valid, for device {device_id}.");
        }
    }
    Ok(())
}
