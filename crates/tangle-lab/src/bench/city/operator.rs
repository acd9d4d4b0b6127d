//! What the operator does during a run.

use std::path::PathBuf;
use std::time::Duration;

use tangle_core::{PublicKey, SecretKey, SignedRoster};
use tangle_harness::{Harness, Relay};
use tangle_relay::operator::{NetworkDirectory, RelayAddress};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Writes the files of `tangle network init`, and returns their directory.
pub fn write_directory(harness: &Harness, secret_key: SecretKey, roster: &SignedRoster) -> anyhow::Result<PathBuf> {
    #[derive(serde::Serialize)]
    struct OperatorFile<'a> {
        format_version: u32,
        secret_key: SecretKey,
        signed_roster: &'a SignedRoster,
    }
    let directory = harness.allocate_path("network");
    let text = toml::to_string(&OperatorFile { format_version: 1, secret_key, signed_roster: roster })?;
    std::fs::create_dir(&directory)?;
    ["operator.key", "roster.toml"].iter().try_for_each(|name| std::fs::write(directory.join(name), &text))?;
    Ok(directory)
}

/// The replacement of the relay with `old_key` by a new one at `address`.
pub struct Replacement {
    pub harness: Harness,
    pub directory: PathBuf,
    pub old_key: PublicKey,
    pub address: RelayAddress,
    pub listen_address: String,
}

impl Replacement {
    /// Does what `tangle network add-relay` and `remove-relay` do, and returns the new relay.
    pub fn replace_relay(self) -> anyhow::Result<Relay> {
        let mut directory = NetworkDirectory::open(&self.directory)?;
        let mut relay = self.harness.create_relay(&self.address.address, &directory.add_relay(&self.address)?.0);
        relay.configure(&format!("listen_address = {:?}", self.listen_address))?;
        relay.enable_metrics();
        relay.start()?;
        directory.drain_relay(&self.old_key, false)?;
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let status = directory.sync_with_relays()?;
            match status.find_report(&self.old_key).and_then(|report| report.status.as_ref()) {
                None => anyhow::bail!("the draining relay does not answer"),
                Some(old) if old.substitute_count == 0 => break,
                Some(_) => {}
            }
        }
        directory.remove_relay(&self.old_key, false)?;
        Ok(relay)
    }
}
