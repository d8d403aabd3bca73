//! Enrolls a phone, rates, trains and recommends. Arguments: `DEPLOYMENT ISSUER_KEY STATE_DIRECTORY`

mod account;

use anyhow::{Result, bail};
use duet_client::{Connection, FileStorage, Phone, Rating};

#[tokio::main]
async fn main() -> Result<()> {
    let [_, deployment, issuer_key, state_directory] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("expected the arguments DEPLOYMENT ISSUER_KEY STATE_DIRECTORY");
    };
    let connection = Connection::new(serde_json::from_slice(&std::fs::read(deployment)?)?, Default::default())?;
    let mut phone = Phone::open(connection, FileStorage::open(state_directory)?, Default::default())?;
    phone.set_token(account::request_token(issuer_key, phone.get_public_key())?);

    let ratings = [(3, 5.0), (17, 4.0), (42, 1.0)].map(|(row, value)| Rating { row, value });
    let ack = phone.run_session(&ratings).await?.ack;
    println!("upload {} is in round {}", ack.get_upload_id(), ack.get_round());

    phone.refresh_cache(&ratings, None).await?;
    for track in phone.get_home_screen().recommend_tracks(&ratings, &[], 5)? {
        println!("track {}: {:.2}", track.row, track.value);
    }
    Ok(())
}
