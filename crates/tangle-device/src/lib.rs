//! Identity, publishing, outbox and subscriptions: the library that an application embeds.
//!
//! [`Device`] is the asynchronous handle of a running device. [`DeviceNode`] is the same device as a deterministic
//! state machine without sockets, threads or a clock, for simulators, load generators and WebAssembly.

// Some internal items serve only the native driver.
#![cfg_attr(not(unix), allow(dead_code, unused_imports))]

pub mod body;
mod contact;
pub mod error;
mod export_file;
mod handle;
pub mod limits;
mod node;
mod phrase;
pub mod profile;
mod typed_data;
mod types;
pub mod view;

pub use contact::Contact;
pub use error::{Error, ErrorKind, InviteError, JoinRefusal, Result};
pub use export_file::{ExportReader, ExportWriter};
pub use handle::{Device, PendingIdentity, parse_contacts, sleep};
#[cfg(not(unix))]
pub use handle::{FilePool, mount_file_pool};
#[cfg(unix)]
pub use handle::{RepairRequest, create_export_file};
pub use node::{
    AccessChange, AccessChangeId, AccessReport, AccessWarning, DeviceNode, Enrollment, EnrollmentNode, FeedTangles,
    ImportId, Membership, NodeOptions, PairingGrant, Plaintext, RecoveryRequest, RestoreProgress, Subjects, Successors,
    SyncId, get_invite_network,
};
pub use node::{AppRequest, Draft, LostAction, RepairReport};
pub use phrase::{PhraseLanguage, RecoveryPhrase};
pub use typed_data::{JsonObject, TypedData};
pub use types::*;

/// When and where a device connects, for the load generator. It is not a stable interface.
#[doc(hidden)]
pub mod gateway_policy {
    pub use crate::limits::RECEIPT_RETRY_INTERVAL;
    pub use crate::node::gateway::{
        AttemptFailure, BACKGROUND_ATTEMPT_INTERVAL, Backoff, BackoffRule, Dialer, MAX_QUEUED_TIME, MAX_REFUSAL_DELAY,
        MAX_STALL_DOUBLINGS, MIN_MOVE_INTERVAL, MIN_RETURN_INTERVAL, PROBE_TIMEOUT, STALL_TIMEOUT, StallAdvice,
        Timeouts, WELCOME_TIMEOUT,
    };
}
