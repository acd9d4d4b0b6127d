//! Runs rnostr's relay with the configuration file in the first argument.

use anyhow::{Context, Result};
use nostr_relay::App;

#[actix_rt::main]
async fn main() -> Result<()> {
    let config_path = std::env::args().nth(1).context("usage: nostr-relay-peer CONFIG_FILE")?;
    Ok(App::create(Some(config_path), false, None, None)?.web_server()?.await?)
}
