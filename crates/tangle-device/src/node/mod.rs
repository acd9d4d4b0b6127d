//! The device as a deterministic state machine.
//!
//! [`DeviceNode`] consists of a [`Context`] and of components. A component owns its state and its stored records. Its
//! methods take the context, and what they need of other components, as arguments, so it can be tested alone. It never
//! calls the node: it returns or queues what others must act on, and `dispatch` routes that.
//!
//! Public methods change state and the store only; `Node::flush` then does the I/O that the new state calls for.

mod access;
mod app_suspension;
mod apps;
mod audit;
mod clock;
mod commit;
mod context;
mod damage;
mod dispatch;
mod enrollment;
mod eviction;
mod feed_list;
mod feed_names;
mod final_heads;
mod full_disk;
pub(crate) mod gateway;
mod idempotency;
mod identity;
mod invite;
mod key_repair;
mod keyring;
mod outbox;
mod pages;
mod peer;
mod publish;
mod push;
mod read_state;
mod rename;
mod repair;
mod retention;
mod setup;
mod status;
mod steps;
mod storage;
mod subscriptions;
#[cfg(test)]
mod tests;
mod transfer;
mod upload_check;
pub(crate) mod values;

use std::time::Duration;

use tangle_core::{IdentityId, PublicKey};
use tangle_store::{Source, Store};
use tangle_sync::Time;

pub(crate) use self::access::check_identity_count;
pub use self::access::{
    AccessChange, AccessChangeId, AccessReport, AccessWarning, FeedTangles, Membership, Subjects, Successors,
};
pub(crate) use self::app_suspension::AppAccess;
pub use self::commit::ImportId;
pub(crate) use self::context::Context;
pub use self::enrollment::{Enrollment, EnrollmentNode, RecoveryRequest};
pub use self::invite::{AppRequest, PairingGrant, get_invite_network};
pub use self::keyring::Plaintext;
pub(crate) use self::outbox::Outbox;
pub use self::peer::SyncId;
pub(crate) use self::publish::check_name;
pub(crate) use self::read_state::ReadMarker;
pub use self::repair::{Draft, LostAction, RepairReport};
pub use self::retention::RestoreProgress;

/// Posts that a key on this device signed.
const LOCAL_SOURCE: Source = Source(0);
/// Posts from a file, and identity posts that arrived outside their own tangle's channel.
const IMPORT_SOURCE: Source = Source(1);

/// The settings of a [`DeviceNode`] for one run.
#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    /// Seeds every random choice and secret of the run. It must be secret and new for each run.
    pub rng_seed: [u8; 32],
    pub is_online: bool,
    /// The `HOST:PORT` addresses at which other devices reach this one.
    pub listen_addresses: Vec<String>,
}

/// A device without sockets, threads or a clock.
///
/// Its methods are the synchronous parts of those of [`Device`](crate::Device). What they sign is on disk once a
/// barrier from [`request_barrier`](Self::request_barrier) is reached.
pub struct DeviceNode {
    pub(crate) context: Context,
    apps: apps::Apps,
    parked_steps: Vec<steps::ParkedStep>,
    failed_steps: steps::FailedSteps,
    commits: commit::Commits,
    feed_list: feed_list::FeedList,
    subscriptions: subscriptions::Subscriptions,
    pub(crate) outbox: Outbox,
    upload_check: upload_check::UploadCheck,
    audit: audit::Audit,
    damage_log: damage::DamageLog,
    full_disk: full_disk::FullDisk,
    idempotency: idempotency::IdempotencyKeys,
    access: access::Access,
    key_repair: key_repair::KeyRepair,
    eviction: eviction::Eviction,
    deletion_checks: eviction::DeletionChecks,
    stranded_uploads: repair::StrandedUploads,
    read_state: read_state::ReadState,
    registrar: push::Registrar,
    pub(crate) wakes: push::Wakes,
    rename: rename::Rename,
    gateway: gateway::Gateway,
    peers: peer::Peers,
    first_sync: Option<enrollment::FirstSync>,
    invites: invite::Invites,
    pub(crate) text_waits: crate::view::TextWaits,
    pub(crate) deferred_events: crate::view::DeferredEvents,
    pub(crate) announced: crate::view::AnnouncedMessages,
    pub(crate) concealed_counts: crate::view::ConcealedCounts,
    pub(crate) last_posts: crate::view::LastPosts,
    pub(crate) search: crate::view::SearchIndex,
    pub(crate) purges: crate::view::Purges,
    pub(crate) blocks: crate::view::BlockEnforcement,
    pub(crate) resumptions: crate::view::Resumptions,
    pub(crate) inbox: crate::view::Inbox,
    pub(crate) report_targets: crate::view::ReportTargets,
    pub(crate) shown_erasures: crate::view::ShownErasures,
    pub(crate) view: crate::view::OutcomeCache,
}

impl DeviceNode {
    pub fn get_identity(&self) -> IdentityId {
        self.context.identity.id
    }

    pub fn get_key(&self) -> PublicKey {
        self.context.key
    }

    pub fn get_store(&self) -> &Store {
        self.context.engine.get_store()
    }

    /// For reading. Posts go in through the node's methods, and the node polls the store's jobs and events.
    pub fn get_store_mut(&mut self) -> &mut Store {
        self.context.engine.get_store_mut()
    }

    pub fn into_store(self) -> Store {
        self.context.engine.into_store()
    }

    /// Returns a number that grows with every commit, receipt and change of the status.
    pub fn get_change_count(&self) -> u64 {
        // A commit of only late arrivals raises no store event, but event streams must read it.
        self.context.change_count.wrapping_add(self.get_store().get_last_sequence())
    }
}

/// Clears `timer` and returns true if it is due.
fn take_due_timer(timer: &mut Option<Duration>, now: Time) -> bool {
    timer.take_if(|time| *time <= now.monotonic).is_some()
}
