//! The epochs that this device holds, and encryption with them. `docs/specification/encryption.md` has the rules.
//!
//! Every secret can be opened again from the logs with the device's key, so the keyring is only a cache.

mod bodies;
mod early;
mod identity;
mod log_selection;
mod private;
mod rebuild;
mod rows;
mod scan;
mod sealing;

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::encryption::EpochSecret;
use tangle_core::{Post, PostId, SecretKey, TangleId};

pub use self::bodies::Plaintext;
pub(super) use self::early::SealingRight;
use self::identity::IdentityKeys;
pub(super) use self::rows::{EpochRow, KeyRows, RequestRow};
use self::sealing::WritingEpoch;

#[derive(Default)]
pub(crate) struct Keyring {
    identity: IdentityKeys,
    /// After a recovery, until every feed has been read. It is never stored.
    recovery_key: Option<SecretKey>,
    /// By feed, the generation of `identity` with which its gaps were last tried in this run.
    tried_generations: BTreeMap<TangleId, u64>,
    unfinished_scans: BTreeMap<TangleId, scan::UnfinishedScan>,
    writing_epochs: BTreeMap<TangleId, WritingEpoch>,
    /// The entries whose parts were requested and could not be rebuilt, so that a repeated request costs nothing.
    irregular_posts: BTreeSet<(TangleId, u32)>,
    /// The feed epochs that were used last, by the IDs of their announcements.
    recent_secrets: BTreeMap<PostId, EpochSecret>,
    /// By feed, the key posts of its last page while some stay closed, with the generation that they were tried with.
    unopened_page_keys: BTreeMap<TangleId, (u64, Vec<Post>)>,
}

impl Keyring {
    pub fn has_recovery_key(&self) -> bool {
        self.recovery_key.is_some()
    }

    pub fn set_recovery_key(&mut self, recovery_key: Option<SecretKey>) {
        if recovery_key.is_some() {
            self.identity.invalidate();
        }
        self.recovery_key = recovery_key;
    }

    /// Makes the next post in `feed` choose its epoch anew.
    pub fn forget_writing_epoch(&mut self, feed: &TangleId) {
        self.writing_epochs.remove(feed);
    }

    /// Forgets the log indexes of `tangle`, which has lost entries.
    pub fn handle_renumbering(&mut self, tangle: &TangleId) {
        self.tried_generations.remove(tangle);
        self.unfinished_scans.remove(tangle);
        self.writing_epochs.remove(tangle);
        self.irregular_posts.retain(|(feed, _)| feed != tangle);
    }
}
