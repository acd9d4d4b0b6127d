//! Opens the due channels in one flight: their order, their first windows and their options.

use std::cmp::Reverse;
use std::time::Duration;

use tangle_core::TangleId;
use tangle_sync::{ConnectionId, ControlMessage, Io, OpenOptions, Reader, Readiness, Salt, Time, send_control_message};

use super::{Purpose, Subscriptions};
use crate::error::log_failure;
use crate::node::Context;
use crate::node::final_heads::{HeadsRequest, list_final_heads};
use crate::node::outbox::{Outbox, list_kept_receipts};

/// A tangle that changed this shortly before a disconnect, or after it, may not be a prefix of a home's log.
const HINT_WINDOW: Duration = Duration::from_millis(500);
/// The reconciliation hints in one flight. Each reads a graph and costs bytes.
const MAX_HINT_COUNT: usize = 16;
/// After this long without a post, only the first [`FULL_WINDOW_COUNT`] channels of a flight get the largest first window,
/// which is that of a batch of [`FULL_WINDOW_BATCH_SIZE`]. The next gets half of it, the next a third, and so on.
const LONG_ABSENCE: Duration = Duration::from_secs(12 * 3600);
const FULL_WINDOW_COUNT: usize = 3;
const FULL_WINDOW_BATCH_SIZE: usize =
    (tangle_sync::limits::OPEN_WINDOW_BUDGET_BYTES / tangle_sync::limits::MAX_FIRST_WINDOW_BYTES) as usize;
/// A channel that was deferred gets the first window of such a batch, since it may have to yield to a peer's.
const DEFERRED_BATCH_SIZE: usize = 16 * FULL_WINDOW_BATCH_SIZE;
/// After a long absence, a feed without pages gets the smallest first window if another feed is open.
const YIELDING_BATCH_SIZE: usize =
    (tangle_sync::limits::OPEN_WINDOW_BUDGET_BYTES / tangle_sync::limits::MIN_WINDOW_BYTES) as usize;
/// After a start or a long absence, the other feeds wait up to this long for the start of the open feed's page, since
/// homes interleave the pages.
const MAX_OPEN_FEED_LEAD: Duration = Duration::from_millis(300);

impl Subscriptions {
    /// Opens all due channels in one flight, by purpose, then the open feed, and then by recent activity.
    pub(super) fn open_channels(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        (connection, salt): (ConnectionId, Salt),
        outbox: &mut Outbox,
    ) {
        let mut tangles = Vec::from_iter(std::mem::take(&mut self.unopened));
        let open_feed = context.engine.get_foreground();
        tangles.sort_by_cached_key(|tangle| {
            self.tangles.get(tangle).map(|state| (state.purpose, Some(*tangle) != open_feed, Reverse(state.activity)))
        });
        let (batch_size, mut hint_count) = (tangles.len(), 0);
        let race_start = self.disconnect_time.saturating_sub(HINT_WINDOW);
        let is_after_long_absence = batch_size > FULL_WINDOW_COUNT && self.is_after_long_absence(context, now, outbox);
        let may_have_pages =
            is_after_long_absence || (batch_size > FULL_WINDOW_COUNT && self.disconnect_time.is_zero());
        let leading_feed =
            open_feed.filter(|feed| may_have_pages && tangles.contains(feed) && context.has_post_format_2(feed));
        for (rank, tangle) in tangles.into_iter().enumerate() {
            let is_feed = self.tangles.get(&tangle).is_some_and(|state| state.purpose == Purpose::Feed);
            if is_feed && leading_feed.is_some_and(|feed| feed != tangle) {
                self.lead = leading_feed.map(|feed| (feed, now.monotonic + MAX_OPEN_FEED_LEAD));
                self.schedule_reopen(tangle, now.monotonic + MAX_OPEN_FEED_LEAD);
                continue;
            }
            // All feeds then fill their first windows, and the one that the user opens would wait behind them.
            let is_in_log_order = || is_feed && context.has_post_format_1(&tangle);
            let batch_size = match is_after_long_absence {
                true if open_feed.is_some_and(|feed| feed != tangle) && is_in_log_order() => YIELDING_BATCH_SIZE,
                true => batch_size.max(FULL_WINDOW_BATCH_SIZE * rank.saturating_sub(FULL_WINDOW_COUNT - 2)),
                false => batch_size,
            };
            let is_deferred = self.is_deferred(&tangle);
            let Some(state) = self.tangles.get_mut(&tangle) else { continue };
            state.session.was_deferred |= is_deferred;
            if is_deferred {
                outbox.handle_deferred_channel(tangle);
                continue;
            }
            let names_heads = state.session.heads_request == HeadsRequest::Due
                || (context.identity.is_revoked() && outbox.has_unsaved_posts(&tangle));
            let final_heads = match names_heads.then(|| list_final_heads(context, &tangle, outbox.get_range(&tangle))) {
                Some(Err(error)) if error.is_loading() => {
                    self.unopened.insert(tangle);
                    continue;
                }
                result => result.and_then(|result| log_failure("list the final heads", result)),
            };
            if context.identity.is_revoked() || state.session.refusal.is_some() {
                for receipt in list_kept_receipts(context.get_store(), &tangle) {
                    send_control_message(io, connection, &ControlMessage::Receipt(receipt));
                }
            }
            let has_hint = hint_count < MAX_HINT_COUNT && state.race_time.take().is_some_and(|time| time >= race_start);
            hint_count += usize::from(has_hint);
            let committed_count = context.get_store().get_committed_log(&tangle).len();
            let options = OpenOptions {
                tangle,
                reader: Reader::Relay,
                salt,
                is_blinded: false,
                first_unconfirmed_index: outbox
                    .find_first_unconfirmed_index(&tangle, committed_count)
                    .filter(|_| !state.session.was_deferred && !self.is_receive_only),
                batch_size: if state.session.was_deferred { batch_size.max(DEFERRED_BATCH_SIZE) } else { batch_size },
                has_hint,
                always_sends_synced: false,
                readiness: Readiness::Current,
            };
            let is_large = batch_size <= FULL_WINDOW_COUNT || open_feed == Some(tangle);
            let may_resume = final_heads.is_none() && !self.is_receive_only && state.session.refusal.is_none();
            let pages = context.create_page_options(&tangle, outbox, (is_large, may_resume));
            let channel = *state.session.channel.insert(match pages.filter(|_| state.purpose == Purpose::Feed) {
                Some(pages) => context.engine.open_paged_channel(io, connection, options, pages),
                None => context.engine.open_channel(io, connection, options),
            });
            (state.source, state.session.is_channel_synced) = (context.engine.get_source(channel), false);
            if state.purpose == Purpose::Feed {
                context.engine.order_download(channel);
            }
            if self.is_receive_only || state.purpose == Purpose::KeyCheck {
                context.engine.set_receive_only(io, channel);
            }
            if let Some(ids) = final_heads {
                context.engine.name_final_heads(io, channel, ids);
            }
            outbox.handle_new_channel(tangle);
        }
    }

    /// Opens the feeds that await an answer for `feed`.
    pub fn end_lead(&mut self, feed: TangleId) {
        if let Some((_, end_time)) = self.lead.take_if(|lead| lead.0 == feed) {
            let waiting = self.reopen_times.iter().filter(|(time, _)| *time == end_time).map(|(_, tangle)| *tangle);
            Vec::from_iter(waiting).into_iter().for_each(|tangle| self.schedule_reopen(tangle, Duration::ZERO));
        }
    }

    /// Tells whether the post that arrived last is older than [`LONG_ABSENCE`].
    fn is_after_long_absence(&self, context: &mut Context, now: Time, outbox: &Outbox) -> bool {
        let Some((tangle, _)) = self
            .tangles
            .iter()
            .filter(|(tangle, _)| !outbox.has_unsaved_posts(tangle))
            .max_by_key(|(_, state)| state.activity)
        else {
            return false;
        };
        let get_timestamp = |graph: &tangle_core::Graph| Some(graph.get_timestamp(graph.len().checked_sub(1)?));
        let timestamp = context.get_store_mut().read_graph(tangle, get_timestamp).ok().flatten();
        timestamp.is_some_and(|timestamp| Duration::from_millis(now.unix_ms.saturating_sub(timestamp)) > LONG_ABSENCE)
    }
}
