//! Calls a device's HTTP API, and writes each call and response to a history for [`crate::correctness::check`].

mod archive;
mod changes;
mod client;
mod recorder;

pub use archive::{ArchiveDamage, Forgery};
pub use client::RecordingClient;
pub use recorder::{Recorder, get_unix_time_us};
