//! One channel: it finds its difference (`opening`), and then runs one stream in each direction (`sender`, `receiver`).
//! Then it fetches the `bodies` and parts that are still missing, and `answers` the peer's requests for them.
//!
//! Any read of the store may fail with `StoreError::Loading`. Each step therefore reads before it changes anything, and
//! the engine repeats it after the load.

mod answers;
mod bodies;
mod bundles;
mod chunk;
mod credit;
mod fetch;
mod idle;
mod input;
mod links;
mod opening;
mod output;
mod page_input;
mod page_output;
mod ranges;
mod receiver;
mod sender;

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use tangle_core::TangleId;
use tangle_store::{Source, Store};

use self::bodies::Bodies;
pub(super) use self::chunk::{CarriedParts, count_fitting_entries};
pub(super) use self::idle::IdleChannel;
pub(super) use self::links::find_long_run;
use self::opening::{Phase, SharedEntries};
pub(super) use self::output::get_read_access;
use self::receiver::Receiver;
use self::sender::Sender;
use super::ChannelError;
use super::connections::Connection;
use super::decoding::DecodingQueue;
use super::readers::ReaderCache;
use super::refill::Refills;
use super::types::{EngineEvent, Readiness, StreamOffsets};
use crate::limits::{MAX_CHUNK_DEFERRAL, MAX_DEFERRED_CHUNK_BYTES};
use crate::message::{ChannelId, ChannelMessage, Features, Reader, send_batched_channel_message, send_channel_message};
use crate::node::{DeferringIo, Io};
use crate::reconcile::ScanBudget;

pub(super) type Result<T = ()> = std::result::Result<T, ChannelError>;

/// The engine's own name for a channel, not reused for 2^31 channels. It is also the channel's [`Source`] in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ChannelKey(pub u64);

impl ChannelKey {
    /// Smaller sources belong to the engine's owner.
    pub const FIRST: Self = Self(1 << 63);

    /// Returns an index that no other open channel has. The indexes are dense.
    pub fn get_slot_index(self) -> u32 {
        self.0 as u32
    }

    pub fn to_source(self) -> Source {
        Source(self.0)
    }

    pub fn from_source(source: Source) -> Self {
        Self(source.0)
    }
}

/// What a channel shares with the others.
pub(super) struct Context<'a> {
    pub io: &'a mut dyn Io,
    pub store: &'a mut Store,
    pub connection: &'a mut Connection,
    pub decoding: &'a mut DecodingQueue,
    pub readers: &'a mut ReaderCache,
    pub withholding: &'a super::withholding::Withholding,
    pub refills: &'a mut Refills,
    pub unreadable_tangles: &'a mut BTreeSet<TangleId>,
    pub scan_budget: &'a mut ScanBudget,
    pub events: &'a mut VecDeque<EngineEvent>,
}

/// Which posts a channel sends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    /// All that the peer may read.
    Readable,
    Nothing,
    /// The revocation with this log index, and its causal past.
    Revocation(u32),
}

/// How live posts reach the peer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Delivery {
    Direct,
    /// Through this channel until it has caught up, then by [`Delivery::Broadcast`].
    Proxied,
    /// As a member of its connection's broadcast group.
    Broadcast,
}

pub(super) struct Channel {
    pub key: ChannelKey,
    pub id: ChannelId,
    pub tangle: TangleId,
    pub reader: Reader,
    pub delivery: Delivery,
    /// Whether the channel awaits a turn to send on its connection.
    pub is_scheduled: bool,
    features: Features,
    scope: Scope,
    readiness: Readiness,
    phase: Phase,
    shared: SharedEntries,
    sender: Sender,
    receiver: Receiver,
    bodies: Bodies,
    /// The messages that wait for the store to load something, oldest first.
    parked_messages: VecDeque<Bytes>,
    /// At the opener until they follow its `Open`, and at the acceptor once they have arrived.
    final_heads: Option<Box<[tangle_core::PostId]>>,
}

impl Channel {
    fn new(key: ChannelKey, id: ChannelId, tangle: TangleId, reader: Reader, readiness: Readiness) -> Self {
        Self {
            key,
            id,
            tangle,
            reader,
            delivery: Delivery::Direct,
            is_scheduled: false,
            features: Features::SUPPORTED,
            scope: Scope::Readable,
            readiness,
            phase: Phase::Streaming,
            shared: SharedEntries::default(),
            sender: Sender::default(),
            receiver: Receiver::default(),
            bodies: Bodies::default(),
            parked_messages: VecDeque::new(),
            final_heads: None,
        }
    }

    /// Takes the steps that follow from the channel's state rather than from a message.
    pub fn advance(&mut self, context: &mut Context) -> Result {
        self.sender.check_read_error()?;
        self.advance_opening(context)?;
        self.fetch_missing_ancestors(context)
    }

    /// Reads fields from all over the channel, which loads it into the CPU cache.
    #[inline]
    pub fn prefetch_fields(&self) -> impl Sized {
        let (sender, receiver) = (&self.sender, &self.receiver);
        let counts = (sender.credit.sent_bytes, receiver.credit.committed_bytes, self.bodies.content_bytes);
        let queues = (receiver.submitted.len(), receiver.decoded.len(), self.parked_messages.len());
        (self.id.number, self.tangle.0[0], self.delivery, self.shared.count, sender.cursor, counts, queues)
    }

    /// Tells whether both directions have completed their first transfer.
    pub fn is_finished(&self) -> bool {
        self.sender.has_finished() && self.has_finished_receiving()
    }

    pub fn has_finished_receiving(&self) -> bool {
        self.receiver.has_finished()
    }

    pub fn get_backlog_count(&self) -> u32 {
        self.receiver.backlog_count
    }

    pub fn get_shared_filter(&self) -> Option<impl Fn(u32) -> bool + use<>> {
        let shared = Some(self.shared.clone()).filter(|shared| !shared.is_empty())?;
        Some(move |index| shared.contains(index))
    }

    pub fn is_receiving_posts(&self) -> bool {
        self.receiver.is_in_stream && !self.is_refusing_uploads() || !self.receiver.submitted.is_empty()
    }

    /// Tells whether the peer waits for this end's window or requests before it sends more.
    pub fn is_receiving_backlog(&self) -> bool {
        self.receiver.is_in_stream || self.is_fetching_bodies()
    }

    /// Returns the bytes of the chunks that it has sent, and of the bodies and parts that it has moved apart from those.
    pub fn count_moved_bytes(&self) -> u64 {
        self.sender.credit.sent_bytes + self.bodies.content_bytes
    }

    pub fn set_paced_window(&mut self, is_paced: bool) {
        self.receiver.credit.is_paced = is_paced;
    }

    /// Tells whether the last chunk that has arrived did not end its stream.
    pub fn has_open_stream(&self) -> bool {
        self.receiver.credit.has_open_stream()
    }

    pub fn get_receive_limit(&self) -> u64 {
        self.receiver.credit.limit_bytes
    }

    pub fn is_refusing_uploads(&self) -> bool {
        self.receiver.state == receiver::ReceiveState::Refusing
    }

    pub fn is_delivered(&self) -> bool {
        self.phase.is_streaming() && self.sender.is_delivered() && !self.bodies.is_fetch_announced && !self.is_resumed()
    }

    pub fn get_stream_offsets(&self, log_length: u32) -> StreamOffsets {
        StreamOffsets {
            sent_bytes: self.sender.credit.sent_bytes,
            acknowledged_bytes: self.sender.credit.acknowledged_bytes,
            committed_bytes: self.receiver.credit.committed_bytes,
            content_bytes: self.bodies.content_bytes,
            has_commit_acks: self.id.is_opener || self.features.contains(Features::COMMIT_ACKS),
            can_request_synced: self.features.contains(Features::COMMIT_ACKS),
            is_synced: self.is_finished(),
            is_in_stream: self.receiver.is_in_stream,
            is_receiving_posts: self.is_receiving_posts(),
            has_sent_log: matches!(self.phase, Phase::Streaming)
                && !self.is_resumed()
                && self.sender.has_sent_log(log_length),
            first_unsent_index: if self.phase.is_streaming() { self.sender.get_first_unsent_index() } else { 0 },
            log_length,
        }
    }

    /// Returns the channel's share of the windows and of the memory for input.
    pub fn release_resources(&mut self, mut connection: Option<&mut Connection>, decoding: &mut DecodingQueue) {
        self.parked_messages.drain(..).for_each(|body| decoding.release_message(&body));
        if let Some(connection) = &mut connection {
            self.bodies.end_fetch(connection);
        }
        self.receiver.discard_input(connection, decoding);
    }

    fn send_message(&self, context: &mut Context, message: &ChannelMessage) {
        let may_await_vote = || match message {
            ChannelMessage::Posts { is_last: true, data } => data.len() <= MAX_DEFERRED_CHUNK_BYTES,
            _ => false,
        };
        match self.delivery {
            Delivery::Proxied if self.readiness == Readiness::Unconfirmed && may_await_vote() => {
                send_channel_message(&mut DeferringIo(context.io, MAX_CHUNK_DEFERRAL), self.id, message)
            }
            Delivery::Proxied => send_batched_channel_message(context.io, self.id, message),
            Delivery::Direct | Delivery::Broadcast => send_channel_message(context.io, self.id, message),
        }
    }

    fn record_progress(&self, context: &mut Context) {
        context.connection.record_progress(self.key, self.is_finished());
    }
}

/// Fails with [`ChannelError::StoreBusy`] if a backlog should wait. A store that cannot write refuses it instead.
pub(super) fn check_store_capacity(store: &Store) -> Result {
    if store.has_capacity() || store.get_write_error().is_some() { Ok(()) } else { Err(ChannelError::StoreBusy) }
}
