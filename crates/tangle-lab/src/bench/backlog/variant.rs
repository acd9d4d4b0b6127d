//! The shapes of a backlog.

use serde::Serialize;

use crate::history::{BacklogKind, Draft, FeedGenerator};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Variant {
    /// One key's chain of posts, oldest first.
    OneKey,
    /// The same, newest first, so that every post is held until the last one arrives.
    NewestFirst,
    /// As many keys as there are writers, each on its own branch.
    ManyKeys,
    /// Every post has a random key, and joins 8 random branches that know different grants.
    Joining,
}

impl Variant {
    /// Returns the backlog in the order in which it arrives.
    pub fn generate_backlog(self, generator: &mut FeedGenerator, post_count: usize) -> Vec<Draft> {
        let kind = match self {
            Self::OneKey | Self::NewestFirst => BacklogKind::OneKey,
            Self::ManyKeys => BacklogKind::ManyKeys(generator.writers.len()),
            Self::Joining => BacklogKind::Joining,
        };
        let mut drafts = generator.generate_backlog(kind, post_count);
        if self == Self::NewestFirst {
            drafts.reverse();
        }
        drafts
    }
}
