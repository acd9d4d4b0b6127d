//! The device as a deterministic state machine.
//!
//! [`DeviceNode`] consists of a [`Context`] and of components. A component owns its state and its stored records. Its
//! methods take the context, and what they need of other components, as arguments, so it can be tested alone. It never
//! calls the node: it returns or queues what others must act on, and [`DeviceNode::propagate_changes`] routes that.
//!
//! Public methods change state and the store only; `Node::flush` then does the I/O that the new state calls for.

mod apps;
mod clock;
mod commit;
mod context;
mod feed_list;
mod feed_list_root;
mod gateway;
mod idempotency;
mod identity;
mod invite;
mod keys;
mod members;
mod notices;
mod outbox;
mod outbox_record;
pub(crate) mod overview;
mod peer;
mod publish;
mod recovery;
mod rename;
mod setup;
mod status;
mod subscriptions;
pub(crate) mod values;

use std::time::Duration;

use tangle_core::{IdentityId, PublicKey};
use tangle_store::{Source, Store};
use tangle_sync::{ConnectionId, EngineEvent, Event, Frame, Io, Node, Time};

pub use self::commit::ImportId;
pub(crate) use self::context::Context;
use self::context::IdentityChange;
pub use self::invite::{LinkGrant, LinkNode, check_feed_invite};
pub(crate) use self::members::check_identity_count;
pub use self::peer::SyncId;
pub use self::setup::RecoveredLog;
use crate::error::log_failure;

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
    commits: commit::Commits,
    feed_list: feed_list::FeedList,
    subscriptions: subscriptions::Subscriptions,
    outbox: outbox::Outbox,
    idempotency: idempotency::IdempotencyKeys,
    notices: notices::Notices,
    rename: rename::Rename,
    gateway: gateway::Gateway,
    peers: peer::Peers,
    invites: invite::Invites,
    pub(crate) view: crate::view::ViewState,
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
        self.context.change_count
    }

    /// Passes what the context and the components have changed on to the components that depend on it. It runs before
    /// each commit starts, so that what follows from a post is stored together with it.
    pub(crate) fn propagate_changes(&mut self, now: Time) {
        while let Some(change) = self.context.identity_change.take() {
            log_failure("read the feed list", self.refresh_feed_list());
            if change != IdentityChange::Other {
                self.schedule_all_notices(now, change == IdentityChange::LocalRevocation);
            }
            log_failure("continue the recovery", self.revoke_keys_from_before_recovery(now));
        }
        self.handle_appends();
    }

    fn handle_frame(&mut self, now: Time, io: &mut dyn Io, connection: ConnectionId, frame: &bytes::Bytes) {
        let frame = Frame::decode(connection, frame);
        if self.gateway.is_session(connection) {
            self.handle_gateway_frame(now, io, frame);
        } else {
            self.handle_peer_frame(now, io, connection, frame);
        }
    }

    /// Returns whether there was an event.
    fn handle_engine_events(&mut self, now: Time, io: &mut dyn Io) -> bool {
        let mut has_events = false;
        while let Some(event) = self.context.engine.poll_event() {
            has_events = true;
            self.context.record_change();
            match event {
                EngineEvent::Store(event) => self.handle_store_event(now, io, event),
                EngineEvent::Synced { channel, .. }
                | EngineEvent::Delivered { channel, .. }
                | EngineEvent::Refused { channel, .. }
                | EngineEvent::Closed { channel, .. } => {
                    if self.gateway.is_session(channel.connection) {
                        self.handle_subscription_event(now, event);
                    } else {
                        self.handle_peer_channel_event(now, io, channel.connection, event);
                    }
                }
            }
        }
        has_events
    }
}

impl Node for DeviceNode {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        match event {
            Event::Connected { connection, info } => match self.gateway.dialer.handle_connected(io, connection) {
                Some(address) => self.start_session(now, io, connection, address, &info),
                None => self.add_peer(now, io, connection, &info),
            },
            Event::Frame { connection, frame } => self.handle_frame(now, io, connection, &frame),
            Event::Closed { connection, reason } => {
                self.context.record_change();
                // The peer may have closed right after the frames that complete a sync.
                self.handle_engine_events(now, io);
                if !self.handle_gateway_closed(now, connection, &reason) {
                    self.remove_peer(now, connection, &reason.to_string());
                }
            }
            Event::JobDone(result) => self.context.engine.complete_job(io, result, &mut tangle_sync::admit_all),
            Event::Discovered { address } => self.peers.addresses.add_discovered(now, address),
            Event::Drained { .. } | Event::Silent { .. } => {}
        }
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.handle_engine_events(now, io);
        loop {
            self.retry_failed_writes(now);
            self.post_pending_follows(now);
            self.post_due_notices(now);
            self.rename.link_next_batch(&mut self.context, now, &self.feed_list.followed);
            self.propagate_changes(now);
            self.update_gateway(now, io);
            self.update_subscriptions(now, io);
            self.request_receipts(now, io);
            self.sync_receipts(now);
            self.update_peers(now, io);
            self.update_mailboxes(now, io);
            self.propagate_changes(now);
            self.context.engine.flush(now, io);
            if !self.handle_engine_events(now, io) {
                break;
            }
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = [
            self.context.engine.get_next_timeout(),
            self.commits.retry_time,
            self.notices.get_next_timeout(),
            self.gateway.get_next_timeout(),
            self.subscriptions.get_next_timeout(),
            self.outbox.repeat_time,
            self.outbox.receipt_sync_time,
            self.peers.get_next_timeout(),
            self.invites.refresh_time,
        ];
        timeouts.into_iter().flatten().min()
    }
}

/// Clears `timer` and returns true if it is due.
fn take_due_timer(timer: &mut Option<Duration>, now: Time) -> bool {
    timer.take_if(|time| *time <= now.monotonic).is_some()
}
