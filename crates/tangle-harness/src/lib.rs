//! Runs relays and devices as child processes, and drives them through the public commands and HTTP API alone.
//!
//! ```no_run
//! # use std::time::Duration;
//! # fn main() -> tangle_harness::Result<()> {
//! let harness = tangle_harness::Harness::new("target/debug/tangle")?;
//! let mut network = harness.start_network(3)?;
//! let phone = harness.start_person("Wu Lin", Some(&network))?;
//! let laptop = harness.link_device("laptop", &phone, "standard")?;
//! let feed = phone.api.create_feed("Garden", false)?;
//! phone.api.publish_saved(&feed, "Tomatoes are in")?;
//! network.relays[0].process.kill();
//! harness.wait_until_converged(&feed, &[&phone, &laptop], Duration::from_secs(10))?;
//! # Ok(()) }
//! ```

mod client;
mod device;
mod error;
mod events;
mod fleet;
mod harness;
mod namespace;
mod network;
mod port;
mod process;
mod proxy;
mod responses;
mod watchdog;

pub use client::{ApiClient, Response};
pub use device::{Account, Device};
pub use error::{Error, Result};
pub use events::{Event, EventStream};
pub use fleet::{Fleet, has_all_copies};
pub use harness::Harness;
pub use namespace::{LanHost, rerun_test_in_namespace};
pub use network::{Network, Relay};
pub use port::ReservedPort;
pub use process::{CommandOutput, Invocation, Process};
pub use proxy::{Direction, Proxy};
pub use responses::{DeviceEntry, Feed, FeedEntry, Member, Post, PostPage, Status, SyncReport};

/// Tells whether the file at `path`, or any file below it, contains `text`.
pub fn has_text_on_disk(path: &std::path::Path, text: &(impl AsRef<[u8]> + ?Sized)) -> bool {
    let text = text.as_ref();
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| has_text_on_disk(&entry.path(), text)),
        Err(_) => std::fs::read(path)
            .is_ok_and(|bytes| bytes.windows(text.len()).any(|window| window[0] == text[0] && window == text)),
    }
}
