//! A load generator that emulates thousands of devices on one thread.
//!
//! The devices use the shipped transport, dialer, messages, post codec and reconciler. They have no store: all devices
//! of a process share one graph for each feed, and each has only the set of that graph's entries that it has received.
//! A post is checked against the one that was signed, in place of its signature. So the generator measures relays.

mod backoff;
pub mod bare_server;
mod channel;
mod client;
pub mod district;
mod feed;
mod gateway;
mod outbox;
mod population;
mod post_set;
mod progress;
mod runner;
mod session;
mod upload;

pub use feed::Feed;
pub use gateway::RelayAddress;
pub use outbox::Upload;
pub use population::{BODY_BYTES, CHUNK_POST_COUNT, FeedSpec, Population, ScheduledPost, create_schedule};
pub use progress::{Counts, Latencies, Progress, Timeline};
pub use runner::{Load, LoadOptions};
pub use session::{Action, SessionSpec};
pub use upload::upload_posts;
