//! Opening a channel and finding its difference: by a log prefix if the checkpoint matches, else by reconciliation.

use std::ops::Range;

use tangle_core::{Graph, PostFormat, PostId, TangleId};
use tangle_store::Store;

use super::page_output::list_entries_after;
use super::receiver::ReceiveState;
use super::sender::Announcement;
use super::{Channel, ChannelKey, Context, Delivery, Result, Scope};
use crate::engine::types::{AcceptOptions, OpenOptions, Readiness};
use crate::limits::{
    INITIAL_UPLOAD_WINDOW_BYTES, MAX_EARLY_AUTHORS, MAX_EARLY_POSTS, MAX_FIRST_WINDOW_BYTES,
    MIN_FIRST_SYNC_HEADERS_FIRST_POSTS, MIN_HEADERS_FIRST_POSTS, MIN_PAGE_FIRST_POSTS, MIN_WINDOW_BYTES,
    NEWEST_FULL_POSTS, OPEN_WINDOW_BUDGET_BYTES, TRANSFER_WINDOW_BUDGET_BYTES,
};
use crate::message::{
    ChannelId, ChannelMessage, Features, Open, ShortDigest, blind_tangle_id, send_channel_message, shorten_digest,
};
use crate::node::Salt;
use crate::reconcile::{self, LogPrefix, OpenerSummary, Reconciler, Step};

/// How far a channel is in finding its difference.
pub(super) enum Phase {
    /// The opener has yet to read what its `Open` needs.
    Unopened(Box<OpenOptions>),
    /// The opener awaits the first answer, and may send its unconfirmed posts meanwhile.
    Opening {
        snapshot: Box<Snapshot>,
        sends_early: bool,
    },
    /// The acceptor keeps the `Open` until its tangle is no longer [`Readiness::Syncing`], or until its turn to refill.
    Deferred(Box<DeferredOpen>),
    Reconciling(Box<Reconciliation>),
    /// The acceptor streams on a result that the opener has yet to check. If that fails, the reconciliation resumes.
    Tentative(Box<Reconciliation>),
    Streaming,
}

impl Phase {
    pub fn is_streaming(&self) -> bool {
        matches!(self, Self::Tentative(_) | Self::Streaming)
    }

    pub fn permits_sending(&self) -> bool {
        self.is_streaming() || matches!(self, Self::Opening { sends_early: true, .. })
    }

    /// Tells whether the channel has chosen the log prefix that it compares.
    pub fn has_snapshot(&self) -> bool {
        !matches!(self, Self::Unopened(_) | Self::Deferred(_))
    }
}

/// The log prefix that one end compares.
#[derive(Clone, Copy)]
pub(super) struct Snapshot {
    count: u32,
    salt: Salt,
}

pub(super) struct DeferredOpen {
    offered: Snapshot,
    digest: ShortDigest,
    hint: Vec<u8>,
    will_send_synced: bool,
}

pub(super) struct Reconciliation {
    reconciler: Reconciler,
    count: u32,
    round_trips: u32,
}

/// The intersection of the two sets that a channel compared, which its chunks name by short references.
#[derive(Clone, Default)]
pub(super) struct SharedEntries {
    pub count: u32,
    /// Ascending: the entries below `count` that the peer lacked.
    pub excluded: Box<[Range<u32>]>,
}

impl SharedEntries {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn contains(&self, index: u32) -> bool {
        let find_next_range = || self.excluded.get(self.excluded.partition_point(|range| range.end <= index));
        index < self.count && find_next_range().is_none_or(|range| index < range.start)
    }
}

impl Channel {
    pub fn create_opener(
        key: ChannelKey,
        id: ChannelId,
        options: OpenOptions,
        scope: Scope,
        features: Features,
    ) -> Self {
        let mut channel = Self::new(key, id, options.tangle, options.reader.clone(), options.readiness);
        if let Scope::Revocation(index) = scope {
            channel.sender.first_full_index = index;
        }
        Self { phase: Phase::Unopened(Box::new(options)), scope, features, ..channel }
    }

    pub fn create_acceptor(
        key: ChannelKey,
        id: ChannelId,
        open: &Open,
        options: AcceptOptions,
        features: Features,
    ) -> Self {
        let phase = Phase::Deferred(Box::new(DeferredOpen {
            offered: Snapshot { count: open.count, salt: options.salt },
            digest: open.digest,
            hint: open.hint.to_vec(),
            will_send_synced: open.will_send_synced,
        }));
        let delivery = if options.gateway_features.is_some() { Delivery::Proxied } else { Delivery::Direct };
        let mut channel =
            Self { phase, delivery, features, ..Self::new(key, id, options.tangle, options.reader, options.readiness) };
        channel.sender.credit.limit_bytes = 1 << u32::from(open.window_log2).min(TRANSFER_WINDOW_BUDGET_BYTES.ilog2());
        channel.receiver.credit.limit_bytes = INITIAL_UPLOAD_WINDOW_BYTES;
        channel.receiver.is_revocation_upload = open.features.contains(Features::REVOCATION_UPLOAD);
        channel
    }

    pub fn name_final_heads(&mut self, context: &mut Context, ids: Vec<PostId>) {
        match self.phase {
            Phase::Unopened(_) => self.final_heads = Some(ids.into()),
            _ => self.send_message(context, &ChannelMessage::FinalHeads(ids)),
        }
    }

    pub fn is_deferred(&self) -> bool {
        matches!(self.phase, Phase::Deferred(_))
    }

    pub(super) fn advance_opening(&mut self, context: &mut Context) -> Result {
        self.send_open(context)?;
        self.answer_open(context)
    }

    fn send_open(&mut self, context: &mut Context) -> Result {
        let Phase::Unopened(options) = &self.phase else { return Ok(()) };
        let (store, tangle, salt) = (&mut *context.store, &self.tangle, &options.salt);
        let log_length = store.get_committed_log(tangle).len();
        let count = match options.first_unconfirmed_index.filter(|&index| index < log_length) {
            Some(index) => store.read_graph(tangle, |graph| index - count_preceding_links(graph, index))?,
            None => log_length,
        };
        let snapshot = Snapshot { count, salt: *salt };
        let digest = get_short_digest(store, tangle, snapshot)?;
        let hint = match self.get_resumption() {
            Some(resumption) => reconcile::encode_position_hint(resumption.position),
            None if options.has_hint && count > 0 => {
                read_prefix(store, tangle, count, |set| reconcile::create_hint(set, salt))?
            }
            None => Vec::new(),
        };
        let awaits_answer = count < log_length
            && store.read_graph(tangle, |graph| match count {
                0 => graph.format() != PostFormat::V1,
                _ => has_many_authors(graph, count..log_length),
            })?;
        let held_links = self.list_held_links(store)?;
        let window_bytes = OPEN_WINDOW_BUDGET_BYTES / options.batch_size.max(1) as u64;
        let window_log2 = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_FIRST_WINDOW_BYTES).ilog2() as u8;
        let will_send_synced = options.always_sends_synced || count < log_length;
        let tangle = if options.is_blinded { blind_tangle_id(tangle, salt) } else { *tangle };
        if count == 0 {
            self.features = self.features.union(Features::POST_FORMAT_2);
        }
        let features = match self.scope {
            Scope::Revocation(_) => self.features.union(Features::REVOCATION_UPLOAD),
            Scope::Readable | Scope::Nothing => self.features,
        };
        self.receiver.credit.has_commit_acks |= features.contains(Features::COMMIT_ACKS);
        let open = Open { tangle, count, digest, window_log2, will_send_synced, features, hint: &hint };
        self.send_message(context, &ChannelMessage::Open(open));
        if let Some(ids) = self.final_heads.take() {
            self.send_message(context, &ChannelMessage::FinalHeads(ids.into()));
        }
        if !held_links.is_empty() {
            self.send_message(context, &ChannelMessage::KnownLinks { prefixes: held_links, is_answer: false });
        }

        self.phase = Phase::Opening { snapshot: Box::new(snapshot), sends_early: !awaits_answer };
        self.receiver.credit.limit_bytes = 1 << window_log2;
        self.sender.credit.limit_bytes = INITIAL_UPLOAD_WINDOW_BYTES;
        self.sender.announcement = if will_send_synced { Announcement::Due } else { Announcement::Implied };
        self.sender.queue_suffix(count..log_length);
        Ok(())
    }

    /// Answers a deferred `Open`, unless the tangle is syncing or the opener awaits its turn to refill it.
    fn answer_open(&mut self, context: &mut Context) -> Result {
        let Phase::Deferred(open) = &self.phase else { return Ok(()) };
        let (store, tangle, offered) = (&mut *context.store, &self.tangle, open.offered);
        let count = store.get_committed_log(tangle).len();
        let may_be_behind = matches!(self.readiness, Readiness::Behind | Readiness::Stale);
        let is_refill = self.delivery == Delivery::Proxied && may_be_behind && offered.count > count;
        if self.readiness == Readiness::Syncing
            || (is_refill && !context.refills.try_start(*tangle, self.key, self.receiver.credit.received_bytes > 0))
        {
            return Ok(());
        }
        let lacks_bodies = self.may_fetch_bodies() && store.find_newest_missing_body(tangle, count)?.is_some();
        if lacks_bodies && !std::mem::replace(&mut self.bodies.is_fetch_announced, true) {
            send_channel_message(context.io, self.id, &ChannelMessage::FetchingBodies(true));
        }
        if offered.count <= count && get_short_digest(store, tangle, offered)? == open.digest {
            if !open.will_send_synced && self.receiver.state == ReceiveState::AwaitingSynced {
                self.receiver.state = ReceiveState::Synced;
            }
            self.sender.queue_suffix(offered.count..count);
            self.start_streaming(context, offered.count, &[]);
            if self.bodies.is_fetch_announced && self.has_finished_receiving() {
                self.fetch_bodies(0..count);
            }
            return Ok(());
        }
        let may_resume = self.readiness == Readiness::Current && self.may_send_pages();
        if let Some(position) = reconcile::decode_position_hint(&open.hint).filter(|_| may_resume)
            && let Some(entries) = list_entries_after(store, tangle, position, count)?
        {
            if !open.will_send_synced && self.receiver.state == ReceiveState::AwaitingSynced {
                self.receiver.state = ReceiveState::Synced;
            }
            self.sender.queue_suffix(count..count);
            self.sender.queue_ranges(entries.into_ranges());
            self.send_message(context, &ChannelMessage::Resumed);
            self.start_streaming(context, 0, &[]);
            return Ok(());
        }
        let summary = OpenerSummary { count: offered.count, digest: open.digest, hint: &open.hint };
        let (reconciler, step) =
            read_prefix(store, tangle, count, |set| Reconciler::start_acceptor(set, &offered.salt, &summary))??;
        self.sender.queue_suffix(count..count);
        self.apply_step(context, Reconciliation { reconciler, count, round_trips: 1 }, step);
        Ok(())
    }

    pub(super) fn handle_reconcile(&mut self, context: &mut Context, data: &[u8]) -> Result {
        let (mut reconciler, count, round_trips) = match &self.phase {
            Phase::Opening { snapshot, .. } => (Reconciler::start_opener(&snapshot.salt), snapshot.count, 1),
            Phase::Reconciling(state) | Phase::Tentative(state) => {
                (state.reconciler.clone(), state.count, state.round_trips)
            }
            Phase::Unopened(_) | Phase::Deferred(_) | Phase::Streaming => return Ok(()),
        };
        let mut budget = context.scan_budget.clone();
        let step =
            read_prefix(context.store, &self.tangle, count, |set| reconciler.handle_message(set, data, &mut budget))?;
        *context.scan_budget = budget;
        if matches!(self.phase, Phase::Tentative(_)) {
            // The opener has discarded what was sent on the rejected result.
            self.sender.encoder = None;
            self.sender.undivide_backlog();
        }
        self.sender.require_announcement();
        self.apply_step(context, Reconciliation { reconciler, count, round_trips }, step?);
        Ok(())
    }

    fn apply_step(&mut self, context: &mut Context, mut state: Reconciliation, step: Step) {
        step.messages.iter().for_each(|message| self.send_message(context, &ChannelMessage::Reconcile(message)));
        if !step.messages.is_empty() {
            state.round_trips += 1;
            self.record_round_trips(context, state.round_trips);
            self.record_progress(context);
        }
        let Some(mut difference) = step.difference else { return self.phase = Phase::Reconciling(Box::new(state)) };
        self.start_streaming(context, state.count, &difference);
        if self.sender.credit.sent_bytes > 0 && (!difference.is_empty() || !self.id.is_opener) {
            // The posts went ahead of their ancestors or of a rejected result, so the peer may not have kept them.
            difference.push(state.count..self.sender.cursor);
        }
        self.sender.queue_ranges(difference);
        if step.is_tentative {
            self.phase = Phase::Tentative(Box::new(state));
        }
    }

    /// Takes an answer other than `Reconcile` as the acceptor's statement that the checkpoint matched.
    pub(super) fn confirm_checkpoint(&mut self, context: &mut Context) {
        if let Phase::Opening { snapshot, .. } = &self.phase {
            self.start_streaming(context, snapshot.count, &[]);
        }
    }

    pub(super) fn start_streaming(&mut self, context: &mut Context, count: u32, difference: &[Range<u32>]) {
        (self.phase, self.shared) = (Phase::Streaming, SharedEntries { count, excluded: difference.into() });
        if !self.is_format_2_readable() {
            self.sender.invalidate_access();
        }
        self.sender.postpone_announcement();
        self.sender.links.iter_mut().for_each(|links| links.handle_new_difference());
        let backlog_count = self.sender.queue.count_indexes() + difference.iter().map(Range::len).sum::<usize>();
        if self.may_send_pages() && backlog_count >= MIN_PAGE_FIRST_POSTS {
            self.sender.page.get_or_insert_default();
        }
        let min_count = if count == 0 { MIN_FIRST_SYNC_HEADERS_FIRST_POSTS } else { MIN_HEADERS_FIRST_POSTS };
        if self.delivery == Delivery::Proxied
            && self.features.contains(Features::HEADERS_FIRST)
            && backlog_count >= min_count
        {
            self.sender.first_full_index = self.sender.cursor.saturating_sub(NEWEST_FULL_POSTS);
        }
        self.receiver.credit.is_update_due |= self.receiver.credit.received_bytes > 0;
        self.record_round_trips(context, 1);
    }

    /// Tells whether the peer has announced post format 2, or has this tangle's first entry and so reads whichever it has.
    pub(super) fn is_format_2_readable(&self) -> bool {
        self.features.contains(Features::POST_FORMAT_2) || self.shared.contains(0)
    }

    fn may_send_pages(&self) -> bool {
        self.delivery == Delivery::Proxied && self.features.contains(Features::PAGES)
    }

    fn record_round_trips(&self, context: &mut Context, count: u32) {
        if self.id.is_opener {
            let statistics = &mut context.connection.statistics;
            statistics.round_trips = statistics.round_trips.max(count);
        }
    }
}

/// Returns the digest of a log prefix. For the whole log, it does not read the graph.
fn get_short_digest(store: &mut Store, tangle: &TangleId, prefix: Snapshot) -> Result<ShortDigest> {
    let mut checkpoint = store.get_durable_checkpoint(tangle)?;
    if checkpoint.count != prefix.count {
        checkpoint = store.read_graph(tangle, |graph| graph.get_checkpoint(prefix.count))?;
    }
    Ok(shorten_digest(&checkpoint.digest, &prefix.salt))
}

/// Calls `read` with the first `count` entries of a tangle.
fn read_prefix<T>(store: &mut Store, tangle: &TangleId, count: u32, read: impl FnOnce(LogPrefix) -> T) -> Result<T> {
    // Damage may have shortened the log. The store then reports `Damaged`, which closes the channel.
    Ok(store.read_graph(tangle, |graph| read(LogPrefix { graph, count: count.min(graph.len()) }))?)
}

/// Counts the identity posts that entered a feed's log together with entry `index`. A peer has them only with that entry.
fn count_preceding_links(graph: &Graph, index: u32) -> u32 {
    let is_linked = |index: &u32| graph.get_control_post(*index).is_some_and(|post| post.tangle() != graph.tangle());
    (0..index.min(graph.len())).rev().take_while(is_linked).count() as u32
}

/// Tells whether an opener's `unconfirmed` entries should wait for the answer to its `Open`. Before it they can use no
/// references, so each author would cost about 110 bytes more.
fn has_many_authors(graph: &Graph, unconfirmed: Range<u32>) -> bool {
    let is_first_of_author =
        |index: &u32| graph.get_chain_predecessor(*index).is_none_or(|other| other < unconfirmed.start);
    let indexes = (unconfirmed.start..unconfirmed.end.min(graph.len())).take(MAX_EARLY_POSTS);
    indexes.filter(is_first_of_author).nth(MAX_EARLY_AUTHORS).is_some()
}
