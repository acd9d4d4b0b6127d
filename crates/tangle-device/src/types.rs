//! The arguments and results of device operations.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, KeyLevel, PublicKey, Role, TangleId};

/// How a device uses the network.
#[derive(Clone, Debug)]
pub struct DeviceOptions {
    /// Where to accept direct connections from other devices; `None` accepts none.
    pub listen_address: Option<SocketAddr>,
    /// Whether `listen_address` takes IPv6 connections only from the networks of this host's interfaces. No NAT shields
    /// an IPv6 address.
    pub is_ipv6_on_link_only: bool,
    /// Whether to connect to the relays.
    pub is_online: bool,
    /// Whether to announce the device on the local network and sync with those found there. Needs `listen_address`.
    pub is_discovery_enabled: bool,
    /// Whether to run the device as a task of the caller's Tokio runtime, which then needs I/O enabled, instead of on
    /// its own thread. It saves a thread wake-up for each call and event (journal/device-cost.md). It is off because
    /// the device and the runtime's other tasks then block each other; turn it on if those only serve the device.
    pub shares_runtime: bool,
}

impl DeviceOptions {
    /// Returns options that open no socket until an operation asks for one.
    pub fn offline() -> Self {
        Self { is_online: false, ..Self::default() }
    }
}

impl Default for DeviceOptions {
    /// Connects to the relays and accepts no connections.
    fn default() -> Self {
        Self {
            listen_address: None,
            is_ipv6_on_link_only: false,
            is_online: true,
            is_discovery_enabled: false,
            shares_runtime: false,
        }
    }
}

/// The state of a device. Computing it takes constant time in the number of posts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub identity: IdentityId,
    pub key: PublicKey,
    pub level: Option<KeyLevel>,
    /// The person's display name.
    pub name: Option<String>,
    pub personal_feed: Option<TangleId>,
    /// A ticket with the identity log, with which an admin can grant a role offline.
    pub contact: String,
    /// The ticket with which another device syncs directly; `None` if this device does not listen.
    pub peer_ticket: Option<String>,
    /// The ticket of the device's relay network.
    pub network: Option<String>,
    pub is_revoked: bool,
    /// Whether relay connections are switched on.
    pub is_online: bool,
    /// Whether the device lets its radio sleep.
    pub is_background: bool,
    /// Whether a relay has answered on the present connection.
    pub is_connected: bool,
    /// Whether the device is connected to a relay, or is connecting and has not yet found them unreachable.
    pub is_relay_expected: bool,
    /// Whether every followed feed has been reconciled on the present connection with a home that has caught up.
    pub is_current: bool,
    /// The address of the connected relay.
    pub relay_address: Option<String>,
    /// Whether that relay is in no roster yet. It forwards posts, and makes none saved or current.
    pub is_relay_provisional: bool,
    /// Why the relays decline to serve this device, if they do.
    pub relay_refusal: Option<String>,
    pub local_peer_count: usize,
    pub feed_count: usize,
    pub current_feed_count: usize,
    /// The posts committed from peers since the start. Its growth is the progress of a long transfer.
    pub received_post_count: u64,
    /// Grows when a catch-up or the saving of the oldest unsaved posts advances. Live posts and retries do not count.
    pub progress_count: u64,
    /// The posts that this device signed and that lack two receipts.
    pub unsaved_count: u64,
    /// The unsaved posts that another device has reported as committed.
    pub peer_copy_count: u64,
    /// Set while unsaved posts make no progress.
    pub delivery_problem: Option<DeliveryProblem>,
    /// Revocations that are not in effect yet, and their side effects.
    pub access_warnings: Vec<crate::AccessWarning>,
    /// The relay's clock minus this device's clock, as last measured.
    pub clock_offset_ms: Option<i64>,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

/// Since when and why the device's posts are not being saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryProblem {
    /// When the oldest unsaved post was published, in Unix milliseconds.
    pub since_ms: u64,
    pub cause: DeliveryProblemCause,
    /// The cause and the next step, in English.
    pub message: String,
}

/// The category of a [`DeliveryProblem`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeliveryProblemCause {
    NoNetwork,
    Offline,
    RelaysUnreachable,
    Refused,
    TooFewReceipts,
    StorageFailed,
}

/// The state of one followed feed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedStatus {
    pub id: TangleId,
    /// `None` until the feed's root has arrived.
    pub name: Option<String>,
    pub is_public: Option<bool>,
    pub format: Option<tangle_core::PostFormat>,
    pub owner: Option<IdentityId>,
    pub role: Option<Role>,
    /// Whether the person has lost their role, other than by leaving.
    pub is_removed: bool,
    /// The number of shown content posts.
    pub post_count: u64,
    pub held_count: u64,
    pub head_count: u64,
    /// Equal on two peers exactly when they have the same valid posts.
    pub digest: String,
    pub is_current: bool,
    pub unsaved_count: u64,
}

/// An identity with a role in a feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub identity: IdentityId,
    pub role: Role,
}

/// Content posts to sign and store together: all of them or none.
#[derive(Clone, Debug, Default)]
pub struct PublishRequest {
    /// In a members-only feed they are encrypted, except a `merge` post's clear body or change without text.
    pub bodies: Vec<Bytes>,
    /// The files of the request's only post, from [`Device::encrypt_attachments`](crate::Device::encrypt_attachments).
    pub attachments: Option<tangle_core::EncryptedAttachments>,
    /// Signs one `merge` post, which needs exactly one body, in place of `content` posts.
    pub is_merge: bool,
    /// A repeated request with the same key, feed and signer returns the first request's IDs.
    pub idempotency_key: Option<String>,
    /// The key of an application from [`Device::add_app`](crate::Device::add_app) that signs in place of the device.
    pub app_key: Option<PublicKey>,
}

/// How far a post that this device signed has spread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnPostState {
    /// The number of distinct relays with a receipt. The device stops counting at two.
    pub receipt_count: u32,
    pub is_saved: bool,
    /// Whether another device has reported the post as committed. It is tracked only while the post is unsaved.
    pub has_peer_copy: bool,
}

/// The result of a direct sync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncReport {
    pub posts_sent: u64,
    pub posts_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub round_trips: u32,
}

/// A device key or application key of the person.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyInfo {
    pub key: PublicKey,
    pub level: KeyLevel,
    /// The name that the key was added under.
    pub name: Option<String>,
    /// The feeds of an application key.
    pub scope: Vec<TangleId>,
    /// The timestamp of the key's `add_key` post.
    pub added_ms: u64,
    pub is_revoked: bool,
    pub is_this_device: bool,
    /// The key that signed the `add_key` post.
    pub added_by: PublicKey,
}

/// An application whose key this device holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct App {
    pub key: PublicKey,
    pub name: String,
    pub scope: Vec<TangleId>,
    pub is_revoked: bool,
}

/// The terms of a feed invite.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InviteOptions {
    pub role: Role,
    pub lifetime: Duration,
    pub max_use_count: u32,
    /// Whether each request waits for an admin's decision.
    pub needs_approval: bool,
}

impl Default for InviteOptions {
    /// Admits one writer within a week.
    fn default() -> Self {
        Self {
            role: Role::Writer,
            lifetime: Duration::from_secs(7 * 24 * 3600),
            max_use_count: 1,
            needs_approval: false,
        }
    }
}

/// An invite to a feed. In a list, `ticket` is optional, because only the issuing device has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedInvite<Ticket = String> {
    /// Names the invite without revealing its code.
    pub id: String,
    /// The code to give to the newcomer.
    pub ticket: Ticket,
    pub feed: TangleId,
    pub issuer: IdentityId,
    pub role: Role,
    pub expires_ms: u64,
    pub max_use_count: u32,
    /// The people that it has admitted. Only admins' devices of earlier releases can exceed `max_use_count`.
    pub use_count: u32,
    pub is_withdrawn: bool,
    #[serde(default)]
    pub needs_approval: bool,
    pub state: InviteState,
    /// The identities that unsigned requests of version 0.1 name. Each gets the role only by an admin's own grant.
    #[serde(default)]
    pub unconfirmed_identities: Vec<IdentityId>,
}

/// Whether an invite admits further people. Of several states that apply, the last one counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InviteState {
    Open,
    Expired,
    UsedUp,
    /// The key or the admin grant that issued it has been cancelled.
    IssuerRevoked,
    Withdrawn,
}

/// The progress of a request to join a feed with an invite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum JoinState {
    /// No admin's device has answered yet. The request is repeated, also after a restart.
    Pending,
    Joined {
        role: Role,
    },
    Refused {
        reason: crate::JoinRefusal,
    },
}

/// A request to join a feed with an invite.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinStatus {
    pub feed: TangleId,
    /// The feed's name as the invite gives it.
    pub feed_name: String,
    #[serde(flatten)]
    pub state: JoinState,
    /// Whether a pending request waits for the feed's download, at whose end a grant would be.
    #[serde(default)]
    pub is_downloading: bool,
    /// Whether an admin's device has the pending request, and waits for an admin's decision.
    #[serde(default)]
    pub awaits_approval: bool,
    /// Why no relay is reachable, if that holds up a pending request.
    pub relay_error: Option<String>,
    /// Why the relays decline to serve this device, if that holds up a pending request.
    #[serde(default)]
    pub relay_refusal: Option<String>,
}

/// Another person's request to join, which waits for an admin's decision.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinApplication {
    pub identity: IdentityId,
    /// The name that the person has chosen, with a prefix of their identity.
    pub name: String,
    /// The ID of the invite.
    pub invite: String,
    pub role: Role,
    /// When this device first received it.
    pub received_ms: u64,
}

/// The result of an export.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportReport {
    pub feed_count: u64,
    pub post_count: u64,
    pub byte_count: u64,
    /// The texts that the file lacks although the relays should have them: evicted ones that could not be fetched, and
    /// those of an unfinished download.
    pub unfetched_text_count: u64,
    /// The texts that the file lacks because no relay or peer has supplied them.
    pub missing_text_count: u64,
    /// The posts whose files this device has not downloaded completely.
    pub absent_attachment_count: u64,
}

/// The result of an import.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportReport {
    pub feeds: Vec<TangleId>,
    pub accepted_count: u64,
    pub duplicate_count: u64,
    pub held_count: u64,
    /// The posts that the rules reject or that have an invalid signature.
    pub rejected_count: u64,
}

/// One finding of [`Device::run_checks`](crate::Device::run_checks).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// `keys`, `disk`, `clock`, `relays` or `outbox`.
    pub name: String,
    pub is_ok: bool,
    pub detail: String,
    /// A stable identifier of a failure whose fix an interface can give as a command, such as `no_network`.
    pub cause: Option<String>,
    /// What to do about a failed check.
    pub fix: Option<String>,
}

/// How far a transfer has come. It runs in rounds, each toward a target that is fixed at its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransferProgress {
    /// The number of the round that is under way, or of the next one.
    pub round: u64,
    /// Grows when the receiver acknowledges a part of a round's target.
    pub step_count: u64,
    /// Whether the receiver has acknowledged all that there is.
    pub is_idle: bool,
    /// Whether a wait that began before this round includes it.
    pub extends_target: bool,
}
