//! A load generator that speaks the real protocol: thousands of devices on a few threads, with posts signed beforehand.
//!
//! Its devices neither verify nor store posts, so it measures relays. `bench city` measures real devices.

pub mod bare_server;
mod client;
mod population;
mod runner;
mod session;
mod upload;

pub use population::{
    BODY_BYTES, CHUNK_POST_COUNT, Feed, FeedSpec, Population, ScheduledPost, Upload, create_schedule,
};
pub use runner::{Load, LoadOptions, Progress, SessionSpec};
pub use upload::upload_posts;
