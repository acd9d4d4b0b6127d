//! Generates identities and large feeds for benchmarks, deterministically from a seed.
//!
//! A post's ID does not depend on its signature, so a history is first built as [`Draft`]s and then
//! signed on all cores, or left unsigned where no signature is verified.

mod adversarial;
mod builder;
pub mod chains;
mod community;
mod draft;
mod epochs;
mod feed;
mod person;
mod sparse_feed;

pub use adversarial::{ADVERSARIAL_CASES, AdversarialHistory};
pub use builder::FeedBuilder;
pub use community::{CommunityFeed, DAY_MS, generate_people};
pub use draft::{Author, Draft, sign_drafts, trust_drafts};
pub use feed::{BacklogKind, FeedGenerator, FeedShape};
pub use person::{Device, Person, START_TIME_MS};
pub use sparse_feed::{RealReader, SparseFeed};
