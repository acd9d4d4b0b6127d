//! Relays and devices with full memberships and a long history.

pub mod device;
pub mod first_page;
pub mod pairing;
pub mod relay;
mod store_writer;

use std::path::Path;

use anyhow::{Context, Result};
use tangle_core::{Graph, IdentityId, PublicKey};
use tangle_device::Contact;
use tangle_harness::Device;

use crate::processes::create_affinity_prefix;

/// The limits of the measured process.
#[derive(clap::Args)]
pub struct ProcessArgs {
    #[arg(long, default_value_t = 2)]
    core_count: usize,
    /// A command that runs the measured process, such as "systemd-run --scope --quiet -p MemoryMax=1G".
    #[arg(long, default_value = "")]
    wrapper: String,
}

impl ProcessArgs {
    fn create_prefix(&self) -> Result<Vec<String>> {
        Ok(self.wrapper.split_whitespace().map(str::to_owned).chain(create_affinity_prefix(self.core_count)?).collect())
    }
}

/// Removes the files under `directory` from the page cache, and returns their size in MB.
fn evict_files(directory: &Path) -> Result<f64> {
    let mut size_mb = 0.0;
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            size_mb += evict_files(&path)?;
        } else {
            let file = std::fs::File::open(path)?;
            file.sync_all()?;
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
            size_mb += file.metadata()?.len() as f64 / 1e6;
        }
    }
    Ok(size_mb)
}

/// Returns the identity of the stopped `device`, and the public key of its identity epoch.
fn read_epoch_key(device: &mut Device) -> Result<(IdentityId, PublicKey)> {
    device.start_with(&["--offline"])?;
    let Contact { identity, posts } = device.api.get_status()?.contact.parse()?;
    device.process.terminate()?;
    let mut log = Graph::new(identity);
    log.insert(posts);
    let epoch = log.get_next_past().find_identity_epoch(&identity).context("the contact has no identity epoch")?;
    Ok((identity, epoch.public_key))
}

/// Splits `total` over `count` ranks by a Zipf law.
fn split_by_zipf(total: f64, count: usize, exponent: f64) -> Vec<f64> {
    let weights = (1..=count).map(|rank| (rank as f64).powf(-exponent));
    let weight_sum: f64 = weights.clone().sum();
    weights.map(|weight| total * weight / weight_sum).collect()
}
