//! Opening a channel and finding its difference: by a log prefix if the checkpoint matches, else by reconciliation.

use tangle_core::{Graph, ReadAccess, TangleId};
use tangle_store::{Store, StoreError};

use super::loading::prepare_answer;
use super::shared::{SharedEntries, has_many_authors};
use super::state::{
    Channel, ChannelKey, DeferredOpen, Delivery, Inbound, Outbound, Phase, Reconciliation, Scope, Snapshot,
};
use super::types::{AcceptOptions, OpenOptions, Readiness};
use super::{ChannelError, Engine};
use crate::limits::{
    INITIAL_UPLOAD_WINDOW_BYTES, MAX_FIRST_WINDOW_BYTES, MIN_WINDOW_BYTES, OPEN_WINDOW_BUDGET_BYTES,
    TRANSFER_WINDOW_BUDGET_BYTES,
};
use crate::message::{
    ChannelId, ChannelMessage, Features, Open, Reader, ShortDigest, blind_tangle_id, send_channel_message,
    shorten_digest,
};
use crate::node::{ConnectionId, Io, Salt};
use crate::reconcile::{self, LogPrefix, OpenerSummary, Reconciler, Step};

impl Engine {
    /// Sends an `Open`. If the store cannot read the tangle, the channel ends with an event.
    pub fn open_channel(&mut self, io: &mut dyn Io, connection: ConnectionId, options: OpenOptions) -> ChannelId {
        let id = self.allocate_channel(connection);
        let key = self.insert_channel(create_channel(id, options.tangle, options.reader.clone(), options.readiness));
        self.run_or_abort(io, key, |engine, io| engine.send_open(io, key, &options));
        id
    }

    /// Opens a channel to a relay that sends only the committed revocation `index` and its causal past. Its uploads have
    /// quotas of their own, so it succeeds where the tangle's usual channel is refused.
    pub fn open_revocation_upload(
        &mut self,
        io: &mut dyn Io,
        connection: ConnectionId,
        salt: Salt,
        tangle: TangleId,
        index: u32,
    ) -> ChannelId {
        let options = OpenOptions {
            tangle,
            reader: Reader::Relay,
            salt,
            is_blinded: false,
            first_unconfirmed_index: None,
            batch_size: usize::MAX,
            has_hint: true,
            always_sends_synced: false,
            readiness: Readiness::Current,
        };
        let id = self.allocate_channel(connection);
        let channel = create_channel(id, tangle, Reader::Relay, options.readiness);
        let key = self.insert_channel(Channel { scope: Scope::Revocation(index), ..channel });
        self.run_or_abort(io, key, |engine, io| engine.send_open(io, key, &options));
        id
    }

    /// Answers the peer's `Open` or `ProxiedOpen`. Returns false, and does nothing, if the channel number is in use.
    /// After true, the end of the channel is reported like that of any other.
    pub fn accept_channel(&mut self, io: &mut dyn Io, id: ChannelId, open: &Open, options: AcceptOptions) -> bool {
        if id.is_opener || self.find_channel(id).is_some() {
            return false;
        }
        let mut channel = create_channel(id, options.tangle, options.reader, options.readiness);
        channel.phase = Phase::Deferred(Box::new(DeferredOpen {
            salt: options.salt,
            count: open.count,
            digest: open.digest,
            hint: open.hint.to_vec(),
            will_send_synced: open.will_send_synced,
        }));
        channel.features = channel.features.intersection(open.features);
        if let Some(gateway_features) = options.gateway_features {
            (channel.delivery, channel.features) = (Delivery::Proxied, channel.features.intersection(gateway_features));
        }
        if channel.features != open.features {
            send_channel_message(io, id, &ChannelMessage::Features(channel.features));
        }
        channel.outbound.limit_bytes = 1 << u32::from(open.window_log2).min(TRANSFER_WINDOW_BUDGET_BYTES.ilog2());
        channel.inbound.limit_bytes = INITIAL_UPLOAD_WINDOW_BYTES;
        channel.inbound.is_revocation_upload = open.features.contains(Features::REVOCATION_UPLOAD);
        // It stays out of the connection's queue until it is known to have posts to send.
        channel.outbound.is_scheduled = true;
        let key = self.insert_channel(channel);
        self.run_or_abort(io, key, |engine, io| {
            engine.answer_open(io, key)?;
            let Some(channel) = engine.channels.get_mut(&key) else { return Ok(()) };
            channel.outbound.is_scheduled = false;
            // Most tangles of a reconnect are unchanged. A later turn would miss the CPU cache for each again.
            if channel.delivery == Delivery::Proxied && channel.outbound.queue.is_empty() {
                return engine.send_channel_turn(io, key);
            }
            engine.schedule_channel(key);
            Ok(())
        });
        true
    }

    /// Raises the readiness of a channel. It never lowers it: a peer that was told `is_current` stays live, and gets
    /// what this end learns later.
    pub fn raise_readiness(&mut self, io: &mut dyn Io, id: ChannelId, readiness: Readiness) {
        let Some(key) = self.find_channel(id) else { return };
        let Some(channel) = self.channels.get_mut(&key).filter(|channel| channel.readiness < readiness) else { return };
        channel.readiness = readiness;
        channel.outbound.synced_index = channel.outbound.cursor;
        self.run_or_abort(io, key, |engine, io| engine.answer_open(io, key));
        self.schedule_channel(key);
    }

    fn send_open(&mut self, io: &mut dyn Io, key: ChannelKey, options: &OpenOptions) -> Result<(), ChannelError> {
        let (tangle, salt) = (&options.tangle, &options.salt);
        let durable_count = self.store.get_durable_count(tangle);
        let count = options.first_unconfirmed_index.map_or(durable_count, |index| index.min(durable_count));
        let snapshot = Snapshot { count, salt: *salt };
        let digest = get_short_digest(&mut self.store, tangle, snapshot)?;
        let hint = match options.has_hint && count > 0 && !self.store.is_slow_to_load(tangle) {
            true => with_prefix(&mut self.store, tangle, count, |set| reconcile::create_hint(set, salt))?,
            false => Vec::new(),
        };
        let has_many_authors = (1..durable_count).contains(&count)
            && with_prefix(&mut self.store, tangle, count, |set| has_many_authors(set.graph, count..durable_count))?;
        let window_bytes = OPEN_WINDOW_BUDGET_BYTES / options.batch_size.max(1) as u64;
        let window_log2 = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_FIRST_WINDOW_BYTES).ilog2() as u8;
        let will_send_synced = options.always_sends_synced || count < durable_count;
        let name = if options.is_blinded { blind_tangle_id(tangle, salt) } else { *tangle };

        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        let features = match channel.scope {
            Scope::Revocation(_) => channel.features.union(Features::REVOCATION_UPLOAD),
            _ => channel.features,
        };
        let open = Open { tangle: name, count, digest, window_log2, will_send_synced, features, hint: &hint };
        send_channel_message(io, channel.id, &ChannelMessage::Open(open));
        channel.phase = Phase::Opening { snapshot: Box::new(snapshot), sends_early: !has_many_authors };
        channel.inbound.limit_bytes = 1 << window_log2;
        let outbound = &mut channel.outbound;
        outbound.limit_bytes = INITIAL_UPLOAD_WINDOW_BYTES;
        outbound.is_synced_implied = !will_send_synced;
        outbound.cursor = durable_count;
        outbound.queue.push(count..durable_count);
        // The read check may load the graph, and a direct peer may not follow the tangle.
        if outbound.queue.is_empty() && channel.reader != Reader::Relay {
            return Ok(());
        }
        self.update_access(io, key)?;
        self.filter_queue(key)
    }

    /// Answers a deferred `Open`, unless the tangle is syncing or loading, or the opener awaits its turn to refill it.
    pub(super) fn answer_open(&mut self, io: &mut dyn Io, key: ChannelKey) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key).filter(|channel| channel.readiness != Readiness::Syncing)
        else {
            return Ok(());
        };
        if !prepare_answer(&mut self.store, channel) {
            return Ok(());
        }
        let Phase::Deferred(open) = &mut channel.phase else { return Ok(()) };
        let (tangle, count) = (channel.tangle, self.store.get_durable_count(&channel.tangle));
        let is_refill =
            channel.delivery == Delivery::Proxied && channel.readiness == Readiness::Stale && open.count > count;
        if is_refill && !self.refills.try_start(tangle, key, channel.inbound.received_bytes > 0) {
            return Ok(());
        }
        let hint = std::mem::take(&mut open.hint);
        channel.outbound.cursor = count;
        let offered = Snapshot { count: open.count, salt: open.salt };
        if offered.count <= count && get_short_digest(&mut self.store, &tangle, offered)? == open.digest {
            channel.inbound.has_peer_synced |= !open.will_send_synced;
            channel.outbound.queue.push(offered.count..count);
            channel.shared = SharedEntries::new(offered.count, &[]);
            self.update_access(io, key)?;
            return self.start_streaming(key);
        }
        let summary = OpenerSummary { count: open.count, digest: open.digest, hint: &hint };
        let start = |set: LogPrefix| Reconciler::start_acceptor(set, &offered.salt, &summary);
        let (reconciler, step) = with_prefix(&mut self.store, &tangle, count, start)??;
        channel.phase = Phase::Reconciling(Box::new(Reconciliation { reconciler, count, round_trips: 1 }));
        self.update_access(io, key)?;
        self.apply_step(io, key, step)
    }

    pub(super) fn handle_reconcile(
        &mut self,
        io: &mut dyn Io,
        key: ChannelKey,
        data: &[u8],
    ) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        if let Phase::Opening { snapshot, .. } = &channel.phase {
            let (reconciler, count) = (Reconciler::start_opener(&snapshot.salt), snapshot.count);
            channel.phase = Phase::Reconciling(Box::new(Reconciliation { reconciler, count, round_trips: 1 }));
            channel.outbound.is_synced_implied = false;
            self.update_access(io, key)?;
        } else if let Some(state) = channel.tentative_reconciliation.take() {
            channel.phase = Phase::Reconciling(state);
            // The opener has discarded what was sent on the rejected result.
            (channel.outbound.announced, channel.outbound.encoder) = (None, None);
        }
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        let Phase::Reconciling(state) = &mut channel.phase else { return Ok(()) };
        let count = state.count;
        let handle = |set: LogPrefix| state.reconciler.handle_message(set, data, &mut self.scan_budget);
        let step = with_prefix(&mut self.store, &channel.tangle, count, handle)??;
        self.apply_step(io, key, step)
    }

    fn apply_step(&mut self, io: &mut dyn Io, key: ChannelKey, step: Step) -> Result<(), ChannelError> {
        if !step.messages.is_empty() {
            self.record_progress(key);
        }
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        let Phase::Reconciling(state) = &mut channel.phase else { return Ok(()) };
        for message in &step.messages {
            send_channel_message(io, channel.id, &ChannelMessage::Reconcile(message));
        }
        if channel.id.is_opener
            && !step.messages.is_empty()
            && let Some(connection) = self.connections.get_mut(&channel.id.connection)
        {
            state.round_trips += 1;
            connection.statistics.round_trips = connection.statistics.round_trips.max(state.round_trips);
        }
        let Some(mut difference) = step.difference else { return Ok(()) };
        channel.shared = SharedEntries::new(state.count, &difference);
        let outbound = &mut channel.outbound;
        if outbound.sent_bytes > 0 && (!difference.is_empty() || !channel.id.is_opener) {
            // The posts went ahead of their ancestors or of a rejected result, so the peer may not have kept them.
            difference.push(state.count..outbound.cursor);
        }
        outbound.queue = std::mem::take(&mut outbound.queue).union(difference.into_iter().collect());
        if let Phase::Reconciling(state) = std::mem::replace(&mut channel.phase, Phase::Streaming) {
            channel.tentative_reconciliation = step.is_tentative.then_some(state);
        }
        self.start_streaming(key)
    }

    /// Takes an answer other than `Reconcile` as the acceptor's statement that the checkpoint matched.
    pub(super) fn confirm_checkpoint(&mut self, io: &mut dyn Io, key: ChannelKey) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        let Phase::Opening { snapshot, .. } = &channel.phase else { return Ok(()) };
        channel.shared = SharedEntries::new(snapshot.count, &[]);
        self.update_access(io, key)?;
        self.start_streaming(key)
    }

    fn start_streaming(&mut self, key: ChannelKey) -> Result<(), ChannelError> {
        let Some(channel) = self.channels.get_mut(&key) else { return Ok(()) };
        channel.phase = Phase::Streaming;
        channel.outbound.synced_index = channel.outbound.cursor;
        if channel.inbound.received_bytes > 0 {
            self.unacknowledged_channels.insert(key);
        }
        if channel.id.is_opener
            && let Some(connection) = self.connections.get_mut(&channel.id.connection)
        {
            connection.statistics.round_trips = connection.statistics.round_trips.max(1);
        }
        self.filter_queue(key)?;
        self.report_delivery(key);
        self.schedule_channel(key);
        Ok(())
    }
}

pub(super) fn create_channel(id: ChannelId, tangle: TangleId, reader: Reader, readiness: Readiness) -> Channel {
    Channel {
        id,
        tangle,
        reader,
        features: Features::SUPPORTED,
        access: ReadAccess::None,
        is_access_pending: false,
        scope: Scope::Readable,
        readiness,
        phase: Phase::Streaming,
        tentative_reconciliation: None,
        shared: SharedEntries::default(),
        delivery: Delivery::Direct,
        outbound: Outbound::default(),
        inbound: Inbound::default(),
    }
}

/// Returns the digest of a log prefix. For the whole log, it does not load the graph.
fn get_short_digest(store: &mut Store, tangle: &TangleId, prefix: Snapshot) -> Result<ShortDigest, StoreError> {
    let mut checkpoint = store.get_durable_checkpoint(tangle)?;
    if checkpoint.count != prefix.count {
        checkpoint = with_prefix(store, tangle, prefix.count, |set| set.graph.get_checkpoint(set.count))?;
    }
    Ok(shorten_digest(&checkpoint.digest, &prefix.salt))
}

/// Calls `action` with the first `count` entries of a tangle, which is empty if the store does not know it.
fn with_prefix<T>(
    store: &mut Store,
    tangle: &TangleId,
    count: u32,
    action: impl FnOnce(LogPrefix) -> T,
) -> Result<T, StoreError> {
    // Loading may find damage and shorten the log. The store then reports `Damaged`, which closes the channel.
    Ok(match store.get_graph(tangle)? {
        Some(graph) => action(LogPrefix { graph, count: count.min(graph.len()) }),
        None => action(LogPrefix { graph: &Graph::new(*tangle), count: 0 }),
    })
}
