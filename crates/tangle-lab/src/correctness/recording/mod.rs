//! Calls a device's HTTP API, and writes each call and response to a history for [`crate::correctness::check`].

mod archive;
mod changes;
mod client;
mod files;
mod recorder;

pub use archive::{ArchiveDamage, Forgery};
pub use changes::find_body;
pub use client::RecordingClient;
pub use files::FilePost;
pub use recorder::{Recorder, get_unix_time_us, is_text_pending};
