//! The wire messages.
//!
//! Releases of one protocol version interoperate, so a message changes only in these ways:
//!
//! - A new variant goes just before the `#[serde(other)]` one, as which older releases decode and skip it.
//! - A new field goes at the very end of a frame, where older releases ignore it.
//! - Anything that the receiver must understand is sent only under one of the [`Features`].

mod channel;
mod control;
mod features;
mod frame;
mod mailbox;
mod refusal;
mod subject;

pub use channel::{
    Access, BacklogPosition, ChannelMessage, CloseReason, LinkOffer, Open, PrefixDigest, Reader, ShortDigest,
    SyncStatus, blind_tangle_id, shorten_digest,
};
pub use control::{AnswerLeaseId, ControlMessage, Hello, HelloError, KeyStatus, decode_key_proof};
pub use features::Features;
pub use frame::{
    ChannelId, Frame, FrameError, send_batched_channel_message, send_batched_relay_message, send_channel_body,
    send_channel_message, send_control_message, send_relay_message, send_urgent_message, send_urgent_relay_message,
};
pub(crate) use frame::{encode_value, send_broadcast};
pub use mailbox::{MailboxId, MailboxRemoval, hash_mailbox_message};
pub use refusal::{Refusal, RefusalCode, Violation};
pub use subject::FrameSubject;
