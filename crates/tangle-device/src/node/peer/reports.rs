//! What two readers of a tangle tell each other about the copies of its posts.
//!
//! An author learns that the peer has its posts, which is only the peer's claim. Receipts spread from peer to peer, and
//! each verifies them.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tangle_core::{Coverage, Graph, PostId, Receipt, TangleId};
use tangle_store::{Store, StoreError};
use tangle_sync::{ChannelId, ConnectionId};

use super::authentication::{check_access, check_read};
use super::carried_receipts::{CarriedReceipts, MAX_NAMED_IDS};
use super::messages::{PeerMessage, send_peer_message};
use super::turns::Uplink;
use super::{PeerEvent, Peers, Scope};
use crate::limits::{MAX_CARRIED_RECEIPTS, MAX_NAMED_CARRIED_POSTS, MAX_NAMED_CARRIED_RECEIPTS};

/// The bounds of [`PendingReports`], which hold all that a peer sends on a new channel.
const MAX_PENDING_REPORTS: usize = MAX_CARRIED_RECEIPTS + MAX_NAMED_CARRIED_RECEIPTS + 2;
const MAX_PENDING_IDS: usize = MAX_CARRIED_RECEIPTS * MAX_NAMED_CARRIED_POSTS + MAX_NAMED_IDS + 3;

/// A peer's reports on one tangle that wait for the commit of the posts that they name. The oldest makes room.
pub(super) type PendingReports = VecDeque<(ChannelId, Report)>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Report {
    /// The sender's newest unsaved post, or the last that it has sent. `needs_receipts` says that the sender has no relay that saves it.
    Unsaved { post: PostId, needs_receipts: bool },
    /// The answer to `Unsaved`, once the sender has committed the post.
    Committed(PostId),
    /// A relay's receipt that names only posts of the tangle.
    Receipt(Receipt),
    /// The sender has just committed the last part of the post's files.
    FilesCommitted(PostId),
    /// Asks the receiver to fetch `parts` of the post, whose author the sender reaches only through it.
    FileNeeded { post: PostId, parts: Range<u32> },
    /// In post format 2, the first and the last unsaved post of a sender that needs receipts. It precedes `Unsaved`.
    Backlog([PostId; 2]),
}

impl Report {
    fn get_post_ids(&self) -> &[PostId] {
        match self {
            Self::Unsaved { post, .. }
            | Self::Committed(post)
            | Self::FilesCommitted(post)
            | Self::FileNeeded { post, .. } => std::slice::from_ref(post),
            Self::Receipt(receipt) => &receipt.post_ids,
            Self::Backlog(posts) => posts,
        }
    }

    fn into_message(self, channel_number: u64) -> PeerMessage {
        match self {
            Self::FilesCommitted(_) | Self::FileNeeded { .. } => {
                PeerMessage::FileReport { channel_number, report: self }
            }
            Self::Backlog(_) => PeerMessage::BacklogReport { channel_number, report: self },
            _ => PeerMessage::Report { channel_number, report: self },
        }
    }
}

impl Peers {
    /// Sends what the peer of a new channel should know.
    pub(super) fn send_first_reports(&mut self, scope: &mut Scope, channel: ChannelId, tangle: &TangleId) {
        let receipts = CarriedReceipts::load(scope.context.get_store(), tangle).into_receipts().map(Report::Receipt);
        for report in receipts.chain(create_unsaved_report(scope, tangle)) {
            self.send_report(scope, channel, tangle, report);
        }
    }

    pub(super) fn send_report(&mut self, scope: &mut Scope, channel: ChannelId, tangle: &TangleId, report: Report) {
        let Some(is_reader) = self.check_peer_access(scope, channel.connection, tangle) else {
            self.parking.unsent_reports.insert((*tangle, channel.connection));
            return;
        };
        if is_reader {
            if let Report::Unsaved { post, needs_receipts } = report {
                self.set_commit_pending(channel, tangle, true);
                if needs_receipts && scope.context.has_post_format_2(tangle) {
                    self.send_backlog_report(scope, channel, tangle, post);
                }
            }
            send_peer_message(scope.io, channel.connection, &report.into_message(channel.number));
        }
    }

    fn send_backlog_report(&mut self, scope: &mut Scope, channel: ChannelId, tangle: &TangleId, last_post: PostId) {
        let first_index = scope.outbox.get_range(tangle).start;
        let find_first_post = |graph: &Graph| (first_index < graph.len()).then(|| graph.get_id(first_index));
        let result = scope.context.get_store_mut().read_graph(tangle, find_first_post);
        if matches!(result, Err(StoreError::Loading { .. })) {
            self.parking.unsent_reports.insert((*tangle, channel.connection));
        } else if let Some(first_post) = check_read("look up the first unsaved post", result).flatten() {
            let message = Report::Backlog([first_post, last_post]).into_message(channel.number);
            send_peer_message(scope.io, channel.connection, &message);
        }
    }

    fn check_peer_access(&self, scope: &mut Scope, connection: ConnectionId, tangle: &TangleId) -> Option<bool> {
        let authentication = self.connections.get(&connection).and_then(|peer| peer.authentication.as_ref());
        authentication.map_or(Some(false), |peer| check_access(scope.context.get_store_mut(), &peer.reader, tangle))
    }

    pub(super) fn handle_report(&mut self, scope: &mut Scope, channel: ChannelId, report: Report) {
        if report.get_post_ids().len() <= MAX_NAMED_CARRIED_POSTS
            && let Some(tangle) = scope.context.engine.get_tangle(channel)
            && let Some(peer) = self.connections.get_mut(&channel.connection)
        {
            let reports = peer.pending_reports.entry(tangle).or_default();
            if matches!(report, Report::Unsaved { .. } | Report::Backlog(_)) {
                reports.retain(|(_, other)| std::mem::discriminant(other) != std::mem::discriminant(&report));
            }
            reports.push_back((channel, report));
            while reports.len() > MAX_PENDING_REPORTS
                || reports.iter().map(|(_, report)| report.get_post_ids().len()).sum::<usize>() > MAX_PENDING_IDS
            {
                reports.pop_front();
            }
            self.apply_pending_reports(scope, channel.connection, tangle);
        }
    }

    /// Takes a commit to `tangle`, of posts that this device signed if `is_local`.
    pub(super) fn report_commit(&mut self, scope: &mut Scope, tangle: &TangleId, is_local: bool) {
        let mut channels = scope.context.engine.list_channels(tangle);
        channels.retain(|channel| self.connections.contains_key(&channel.connection));
        // The authors may be several hops away.
        if !is_local && !channels.is_empty() && lacks_receipts(scope) {
            self.courier.add_tangle(scope.context.get_store_mut(), *tangle);
        }
        for channel in channels {
            self.apply_pending_reports(scope, channel.connection, *tangle);
            if is_local && let Some(report) = create_unsaved_report(scope, tangle) {
                self.send_report(scope, channel, tangle, report);
            }
        }
    }

    /// Names the last sent entry of each due channel as unsaved, so that the peer reports its commit.
    pub(super) fn request_commit_reports(&mut self, scope: &mut Scope) {
        for channel in std::mem::take(&mut self.exchange.due_commit_requests) {
            let engine = &scope.context.engine;
            let Some((tangle, offsets)) = engine.get_tangle(channel).zip(engine.get_stream_offsets(channel)) else {
                continue;
            };
            let result = scope.context.get_store_mut().read_graph(&tangle, |graph| {
                offsets.first_unsent_index.min(graph.len()).checked_sub(1).map(|index| graph.get_id(index))
            });
            if matches!(result, Err(StoreError::Loading { .. })) {
                self.exchange.due_commit_requests.push(channel);
            } else if let Some(post) = check_read("look up the last sent post", result).flatten() {
                let report = Report::Unsaved { post, needs_receipts: lacks_receipts(scope) };
                send_peer_message(scope.io, channel.connection, &report.into_message(channel.number));
            } else {
                self.set_commit_pending(channel, &tangle, false);
            }
        }
    }

    /// Repeats the `Unsaved` reports when `lacks_receipts` becomes true, because the earlier ones requested no receipts.
    pub(super) fn report_relay_loss(&mut self, scope: &mut Scope) {
        if std::mem::replace(&mut self.needs_receipts, lacks_receipts(scope)) || !self.needs_receipts {
            return;
        }
        for tangle in scope.outbox.list_tangles() {
            let Some(report) = create_unsaved_report(scope, tangle) else { continue };
            for channel in scope.context.engine.list_channels(tangle) {
                self.send_report(scope, channel, tangle, report.clone());
            }
        }
    }

    /// Carries receipts for the posts that `source` has committed to `tangle`, if it is a peer.
    /// A peer reports only its own posts as unsaved, and not those that it passes on.
    pub fn carry_forwarded_posts(&mut self, store: &mut Store, tangle: TangleId, source: ChannelId) {
        let Some(peer) = self.connections.get(&source.connection) else { return };
        let tree = self.overlay.trees.get(&tangle);
        let advertisement = tree.and_then(|tree| tree.topology.find_advertisement(peer.key.into()));
        if advertisement.is_none_or(|advertisement| advertisement.uplink == Uplink::Absent) {
            self.courier.add_tangle(store, tangle);
        } else {
            self.courier.postpone_tangle(store, tangle, source.connection);
        }
    }

    /// Takes a commit of parts that may have completed the files of the entry `index`.
    pub fn report_parts_commit(&mut self, scope: &mut Scope, tangle: TangleId, index: u32) {
        if !self.connections.is_empty() {
            self.unreported_parts.insert((tangle, index));
            self.report_committed_files(scope);
        }
    }

    /// Reports those of `unreported_parts` that have all of their files. The store's answer includes uncommitted parts.
    pub(super) fn report_committed_files(&mut self, scope: &mut Scope) {
        for (tangle, index) in std::mem::take(&mut self.unreported_parts) {
            let store = scope.context.get_store_mut();
            let result = store.has_all_parts(&tangle, index).and_then(|is_complete| {
                store.read_graph(&tangle, |graph| (is_complete && index < graph.len()).then(|| graph.get_id(index)))
            });
            if matches!(result, Err(StoreError::Loading { .. })) || store.has_pending_content(&tangle) {
                self.unreported_parts.insert((tangle, index));
            } else if let Some(post) = check_read("look up a post's parts", result).flatten() {
                for channel in scope.context.engine.list_channels(&tangle) {
                    self.send_report(scope, channel, &tangle, Report::FilesCommitted(post));
                }
            }
        }
    }

    fn apply_pending_reports(&mut self, scope: &mut Scope, connection: ConnectionId, tangle: TangleId) {
        let peer = self.connections.get_mut(&connection);
        let Some(mut reports) = peer.and_then(|peer| peer.pending_reports.remove(&tangle)) else { return };
        reports.retain(|(channel, report)| {
            let index = find_newest_index(scope, &tangle, report.get_post_ids());
            let is_reader = index.and_then(|_| self.check_peer_access(scope, connection, &tangle));
            if is_reader == Some(true) {
                self.apply_report(scope, *channel, tangle, report);
            }
            is_reader.is_none()
        });
        if let Some(peer) = self.connections.get_mut(&connection).filter(|_| !reports.is_empty()) {
            peer.pending_reports.insert(tangle, reports);
        }
    }

    fn apply_report(&mut self, scope: &mut Scope, channel: ChannelId, tangle: TangleId, report: &Report) {
        match *report {
            Report::Unsaved { post, needs_receipts } => {
                self.send_report(scope, channel, &tangle, Report::Committed(post));
                if needs_receipts {
                    self.courier.add_tangle(scope.context.get_store_mut(), tangle);
                } else if scope.gateway.network.is_some() {
                    self.courier.postpone_tangle(scope.context.get_store_mut(), tangle, channel.connection);
                }
            }
            Report::Committed(post) => {
                self.set_commit_pending(channel, &tangle, false);
                self.events.push_back(PeerEvent::PostCopied { tangle, post, has_files: false })
            }
            Report::FilesCommitted(post) => {
                self.events.push_back(PeerEvent::PostCopied { tangle, post, has_files: true })
            }
            Report::FileNeeded { post, ref parts } => {
                self.events.push_back(PeerEvent::FileNeeded { tangle, post, parts: parts.clone() })
            }
            Report::Backlog(ref posts) => self.handle_backlog(scope, channel, tangle, posts),
            Report::Receipt(ref receipt) => _ = self.forward_receipt(scope, tangle, receipt, Some(channel)),
        }
    }

    /// Takes any receipt from the gateway.
    pub fn handle_gateway_receipt(&mut self, scope: &mut Scope, receipt: &Receipt) {
        self.handle_backlog_receipt(scope, receipt);
        if let Some(tangle) = self.courier.match_receipt(scope.now.monotonic, receipt)
            && let Some(coverage) = self.forward_receipt(scope, tangle, receipt, None)
        {
            self.courier.record_answer(scope.context.get_store_mut(), tangle, receipt, coverage);
        }
    }

    /// Passes a valid `receipt` to the outbox and, if it is new, to the peers other than `source`. Returns its
    /// coverage if it is valid.
    fn forward_receipt(
        &mut self,
        scope: &mut Scope,
        tangle: TangleId,
        receipt: &Receipt,
        source: Option<ChannelId>,
    ) -> Option<Coverage> {
        let coverage = scope.gateway.is_in_roster(&receipt.relay_key).then(|| receipt.verify_coverage())?;
        let coverage = coverage.filter(|coverage| *coverage != Coverage::Headers)?;
        let index = find_newest_index(scope, &tangle, &receipt.post_ids)?;
        self.events.push_back(PeerEvent::CarriedReceipt { tangle, receipt: receipt.clone(), coverage });
        if CarriedReceipts::keep_receipt(scope.context.get_store_mut(), &tangle, (index, receipt), coverage) {
            for channel in
                scope.context.engine.list_channels(&tangle).into_iter().filter(|other| Some(*other) != source)
            {
                self.send_report(scope, channel, &tangle, Report::Receipt(receipt.clone()));
            }
        }
        Some(coverage)
    }
}

/// Tells whether the device has a network, and no relay that can save posts.
fn lacks_receipts(Scope { gateway, .. }: &Scope) -> bool {
    gateway.network.is_some() && (!gateway.is_connected() || gateway.is_provisional() || gateway.is_stalled())
}

fn create_unsaved_report(scope: &Scope, tangle: &TangleId) -> Option<Report> {
    let post = scope.outbox.find_newest_post(tangle, scope.context.get_store().get_committed_log(tangle).len())?;
    Some(Report::Unsaved { post, needs_receipts: lacks_receipts(scope) })
}

/// Returns the highest log index of `posts`, if all of them are committed in `tangle`.
fn find_newest_index(scope: &mut Scope, tangle: &TangleId, posts: &[PostId]) -> Option<u32> {
    let result = scope.context.get_store_mut().read_graph(tangle, |graph| {
        posts.iter().map(|post| graph.get_index(post)).collect::<Option<Vec<_>>>()?.into_iter().max()
    });
    check_read("look up a peer's report", result).flatten()
}
