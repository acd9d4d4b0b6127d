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
#[cfg(unix)]
mod handle;
pub mod limits;
mod node;
mod phrase;
pub mod profile;
mod types;
pub mod view;

pub use contact::Contact;
pub use error::{Error, ErrorKind, InviteError, JoinRefusal, Result};
pub use export_file::{ExportReader, ExportWriter};
#[cfg(unix)]
pub use handle::{Device, create_export_file, parse_contacts};
pub use node::{
    AccessChange, AccessChangeId, AccessReport, AccessWarning, DeviceNode, Enrollment, EnrollmentNode, ImportId,
    Membership, NodeOptions, PairingGrant, ParkedRead, RecoveryRequest, Subjects, SyncId, get_invite_network,
};
pub use phrase::RecoveryPhrase;
pub use types::*;
