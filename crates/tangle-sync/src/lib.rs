//! Wire messages and the sync state machine, without sockets or a clock.
//!
//! [`message`] defines the frames, the [`Engine`] runs one channel for each tangle and peer over a store, and
//! [`reconcile`] finds the difference of two sets when no checkpoint matches. [`Node`] and [`Io`] separate all of this
//! from the driver that owns the sockets.

mod clock;
mod engine;
mod keyed_slab;
pub mod limits;
mod live_rates;
pub mod message;
mod node;
pub mod pair;
pub mod placement;
pub mod reconcile;
mod sequence_hash;
mod slab;
mod split_mix;
mod token_bucket;

pub use clock::{ClockBounds, NetworkTime, is_clock_wrong};
pub use engine::{
    AcceptOptions, Admission, BackgroundGrant, ChannelPacing, ConnectionStatistics, Engine, EngineEvent, OpenOptions,
    Pacing, PageEvent, PageOptions, Readiness, Resumption, StreamOffsets, Upload, admit_all,
};
pub use keyed_slab::KeyedSlab;
pub use message::{
    Access, AnswerLeaseId, BacklogPosition, ChannelId, ChannelMessage, CloseReason, ControlMessage, Features, Frame,
    FrameError, FrameSubject, Hello, HelloError, KeyStatus, LinkOffer, MailboxId, MailboxRemoval, Open, Reader,
    Refusal, RefusalCode, SyncStatus, Violation, blind_tangle_id, decode_key_proof, hash_mailbox_message,
    send_batched_channel_message, send_batched_relay_message, send_channel_body, send_channel_message,
    send_control_message, send_relay_message, send_urgent_message, send_urgent_relay_message,
};
pub use node::{
    ConnectionId, ConnectionInfo, DeferringIo, DetachedConnection, DisconnectReason, Event, Io, Keepalive, LinkOffsets,
    Node, Salt, Time, round_down_time,
};
pub use sequence_hash::SequenceState;
pub use split_mix::mix_bits;
pub use token_bucket::{Rate, TokenBucket};
