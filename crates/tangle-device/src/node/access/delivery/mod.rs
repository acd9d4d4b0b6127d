//! The device's own revocations, until every reachable home has them.
//!
//! Two receipts save a post, but a third home would still serve the revoked key or member. So the gateway names the
//! homes that it reaches, and each must sign a receipt. If the tangle's uploads are refused or deferred, a second channel carries
//! only the revocation's causal past, which passes the quotas. Copies with a short past go first.

mod record;
mod repeats;
mod short_posts;
mod uploader;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tangle_core::{ControlField, PostId, PublicKey, Receipt, TangleId, VerifiedPost};
use tangle_store::Store;
use tangle_sync::limits::MAX_RECEIPT_REQUEST_IDS;
use tangle_sync::{
    ChannelId, CloseReason, ConnectionId, ControlMessage, EngineEvent, Io, RefusalCode, Salt, Time,
    send_control_message,
};

use self::record::Record;
use self::repeats::RepeatedUploads;
pub(super) use self::short_posts::ShortPost;
use self::short_posts::list_short_posts;
use self::uploader::RevocationUploader;
use super::AccessWarning;
use super::notices::Notices;
use crate::limits::RECEIPT_RETRY_INTERVAL;
use crate::node::feed_list::FeedList;
use crate::node::outbox::{MAX_PACED_QUEUE_BYTES, MIN_REQUEST_BATCH, Outbox, send_receipt_requests};
use crate::node::subscriptions::Subscriptions;
use crate::node::values::Table;
use crate::node::{Context, take_due_timer};

const RECORDS: Table<Record> = Table::new("revocation/1/");
/// The interval between requests doubles this many times.
const MAX_BACKOFF_EXPONENT: u32 = 2;
/// With more pending tangles, the requests would crowd out the uploads on a narrow link. A request then follows its tangle's
/// upload, and one retry repeats only this many.
const MAX_EAGER_REQUESTS: usize = 256;

struct Delivery {
    record: Record,
    /// The post that is being delivered: the tangle's first short post, or else `record.last_post`.
    post: PostId,
    is_short: bool,
    /// Whether the homes have confirmed copies of all removals in `record`.
    are_copies_confirmed: bool,
    /// The relays that have signed a receipt for `post`.
    confirming_relays: BTreeSet<PublicKey>,
    /// Empty until the gateway has answered.
    reachable_homes: Vec<PublicKey>,
}

impl Delivery {
    fn is_at_reachable_homes(&self) -> bool {
        !self.reachable_homes.is_empty()
            && self.reachable_homes.iter().all(|home| self.confirming_relays.contains(home))
    }
}

#[derive(Default)]
pub(in crate::node) struct Deliveries {
    tangles: BTreeMap<TangleId, Delivery>,
    tangles_by_post: BTreeMap<PostId, TangleId>,
    /// The tangles whose homes and receipts the next flush asks for.
    due_requests: BTreeSet<TangleId>,
    /// The tangles that get a revocation upload if their own channel is refused.
    due_uploads: BTreeSet<TangleId>,
    /// The tangles with a new answer.
    due_checks: BTreeSet<TangleId>,
    uploads: BTreeMap<TangleId, ChannelId>,
    obsolete_channels: Vec<ChannelId>,
    repeats: RepeatedUploads,
    /// The tangles for which a home has asked for the final heads.
    heads_requests: BTreeSet<TangleId>,
    /// The tangle and the confirming relays of each post that has been confirmed in this flush.
    pub confirmations: Vec<(TangleId, BTreeSet<PublicKey>)>,
    retry_time: Option<Duration>,
    retry_count: u32,
    /// The last tangle of the previous retry.
    retry_cursor: Option<TangleId>,
}

/// Tells whether the gateway has committed all posts of `tangle`, including those that this device is still writing.
pub(super) fn is_uploaded(context: &Context, subscriptions: &Subscriptions, tangle: &TangleId) -> bool {
    subscriptions.is_delivered(&context.engine, tangle)
        && context.get_store().get_uncommitted_count(tangle) == context.get_store().get_committed_log(tangle).len()
}

impl Deliveries {
    pub fn load(store: &Store) -> Self {
        let mut deliveries = Self::default();
        for (tangle, record) in RECORDS.list(store) {
            deliveries.insert_record(store, tangle.into(), record);
        }
        deliveries
    }

    /// For the identity log, this includes the key notices.
    pub fn is_pending(&self, tangle: &TangleId) -> bool {
        self.tangles.contains_key(tangle)
    }

    /// Like [`is_pending`](Self::is_pending), but false once the homes have copies of the feed's removals.
    pub fn is_unconfirmed(&self, tangle: &TangleId) -> bool {
        self.tangles.get(tangle).is_some_and(|delivery| !delivery.are_copies_confirmed)
    }

    pub fn get_last_post(&self, tangle: &TangleId) -> Option<PostId> {
        self.tangles.get(tangle).map(|delivery| delivery.record.last_post)
    }

    /// Tells whether a home that the gateway reaches has yet to confirm a revocation of `tangle`.
    pub fn is_in_progress(&self, tangle: &TangleId) -> bool {
        self.tangles
            .get(tangle)
            .is_some_and(|delivery| !delivery.are_copies_confirmed && !delivery.is_at_reachable_homes())
    }

    pub fn iterate_tangles(&self) -> impl Iterator<Item = &TangleId> {
        self.tangles.keys()
    }

    pub fn is_any_in_progress(&self) -> bool {
        !self.tangles.values().all(Delivery::is_at_reachable_homes)
    }

    pub fn has_unconfirmed_notice(&self) -> bool {
        self.tangles.values().any(|delivery| delivery.record.has_notice)
    }

    pub fn is_awaited(&self, receipt: &Receipt) -> bool {
        !self.tangles.is_empty() && receipt.post_ids.iter().any(|id| self.tangles_by_post.contains_key(id))
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.retry_time
    }

    pub fn list_warnings(&self, context: &Context, feed_list: &FeedList, notices: &Notices) -> Vec<AccessWarning> {
        let describe_keys = |delivery: &Delivery| {
            let is_feed = |tangle: &&TangleId| !feed_list.is_list(tangle);
            let unconfirmed =
                self.tangles.iter().filter(|(_, delivery)| delivery.record.has_notice).map(|(feed, _)| feed);
            let followed = feed_list.followed.iter().filter(|_| !delivery.is_at_reachable_homes());
            let feeds: BTreeSet<_> =
                notices.iterate_pending_feeds().chain(unconfirmed).chain(followed).filter(is_feed).collect();
            AccessWarning::PendingKeyRevocation {
                keys: delivery.record.keys.clone(),
                feed_count: feeds.len(),
                pending_notice_count: notices.iterate_pending_feeds().filter(is_feed).count(),
            }
        };
        let removals = self.tangles.iter().filter(|(_, delivery)| delivery.record.members.count > 0);
        let removals = removals.map(|(feed, delivery)| AccessWarning::PendingRemoval {
            feed: *feed,
            members: delivery.record.members.clone(),
        });
        self.tangles.get(&context.identity.id).map(describe_keys).into_iter().chain(removals).collect()
    }

    /// Tracks the own revocations among the new control `posts` of `tangle`, in the commit that stores them.
    pub fn handle_control_posts(&mut self, context: &mut Context, tangle: TangleId, posts: &[VerifiedPost]) {
        let (short_posts, mut record) = (list_short_posts(context.get_store(), &tangle), None);
        for post in posts.iter().filter(|post| short_posts.iter().all(|short_post| short_post.id != post.id())) {
            let (key, is_pending) = (post.header().key, record.is_some() || self.is_pending(&tangle));
            // A recovery's `add_key` follows its revocations, and must arrive with them.
            let continues_recovery = is_pending && Some(key) == context.identity.local_recovery_key;
            let is_tracked = post.kind().is_revocation() || is_pending && ControlField::Batch.marks_post(post);
            if continues_recovery || is_tracked && context.is_local_key(&key) {
                let load_record = || self.remove_record(&tangle).unwrap_or_else(|| Record::new(post.id()));
                record.get_or_insert_with(load_record).add_post(context, post);
            }
        }
        if let Some(record) = record {
            RECORDS.put(context.get_store_mut(), tangle.as_bytes(), &record);
            self.insert_record(context.get_store(), tangle, record);
        }
    }

    /// Asks again for everything, after a change of the connection or of the roster.
    pub fn restart(&mut self) {
        self.tangles.values_mut().for_each(|delivery| delivery.reachable_homes.clear());
        self.obsolete_channels.extend(std::mem::take(&mut self.uploads).into_values());
        self.due_requests.extend(self.tangles.keys());
        self.heads_requests.clear();
        (self.retry_time, self.retry_count) = (None, 0);
    }

    /// Makes the next flush start the uploads of the tangles whose own channel has become blocked.
    pub fn recheck_uploads(&mut self) {
        self.due_uploads.extend(self.tangles.keys());
    }

    pub fn handle_homes(&mut self, homes: Vec<(TangleId, Vec<PublicKey>)>) {
        for (tangle, homes) in homes {
            if let Some(delivery) = self.tangles.get_mut(&tangle) {
                delivery.reachable_homes = homes;
                self.due_checks.insert(tangle);
            }
        }
    }

    /// Takes a verified receipt.
    pub fn handle_receipt(&mut self, receipt: &Receipt) {
        for tangle in receipt.post_ids.iter().filter_map(|id| self.tangles_by_post.get(id)) {
            self.tangles.entry(*tangle).and_modify(|delivery| _ = delivery.confirming_relays.insert(receipt.relay_key));
            self.due_checks.insert(*tangle);
        }
    }

    /// Takes an event of a channel to the gateway.
    pub fn handle_channel_event(&mut self, context: &mut Context, event: &EngineEvent) {
        self.repeats.handle_channel_event(event);
        if let EngineEvent::Refused { channel, tangle, refusal } = event {
            match refusal.code {
                RefusalCode::FinalHeadsRequired => _ = self.heads_requests.insert(*tangle),
                RefusalCode::DailyQuota if self.postpone_short_post(context, *tangle, *channel) => return,
                _ => {}
            }
        }
        let (EngineEvent::Refused { channel, tangle, .. } | EngineEvent::Closed { channel, tangle, .. }) = event else {
            return;
        };
        if self.uploads.get(tangle) == Some(channel) {
            self.obsolete_channels.extend(self.uploads.remove(tangle));
        } else if self.is_pending(tangle) {
            self.due_uploads.insert(*tangle);
        }
    }

    /// Ends the deliveries that are saved and that every reachable home has confirmed. Returns their tangles.
    pub fn take_confirmed_tangles(
        &mut self,
        context: &mut Context,
        notices: &Notices,
        relay_count: usize,
    ) -> Vec<TangleId> {
        if self.tangles.is_empty() {
            return Vec::new();
        }
        let (identity, mut confirmed) = (context.identity.id, Vec::new());
        for tangle in std::mem::take(&mut self.due_checks).into_iter().chain([identity]) {
            let is_confirmed = |delivery: &Delivery| {
                delivery.is_at_reachable_homes() && delivery.confirming_relays.len() >= relay_count.min(2)
            };
            let awaits_notices = || notices.iterate_pending_feeds().len() > 0 || self.has_unconfirmed_notice();
            let Some(delivery) = self.tangles.get(&tangle).filter(|delivery| is_confirmed(delivery)) else { continue };
            if !delivery.is_short && delivery.record.forked_posts.is_empty() && tangle == identity && awaits_notices() {
                continue;
            }
            self.confirmations.push((tangle, delivery.confirming_relays.clone()));
            if delivery.is_short {
                self.confirm_short_post(context, tangle);
                continue;
            }
            if let Some(mut record) = self.remove_record(&tangle)
                && let Some(post) = record.forked_posts.pop()
            {
                record.last_post = post;
                RECORDS.put(context.get_store_mut(), tangle.as_bytes(), &record);
                self.insert_record(context.get_store(), tangle, record);
            } else {
                RECORDS.delete(context.get_store_mut(), tangle.as_bytes());
                context.record_change();
                confirmed.push(tangle);
            }
        }
        confirmed
    }

    pub fn flush(
        &mut self,
        context: &mut Context,
        now: Time,
        io: &mut dyn Io,
        gateway: Option<(ConnectionId, Salt)>,
        outbox: &Outbox,
        subscriptions: &Subscriptions,
    ) {
        for channel in self.obsolete_channels.drain(..) {
            context.engine.close_channel(io, channel, CloseReason::Finished);
        }
        let heads_requests = &self.heads_requests;
        let uploader = gateway.map(|gateway| RevocationUploader { gateway, outbox, subscriptions, heads_requests });
        self.repeats.flush(context, io, uploader.as_ref());
        let Some(uploader @ RevocationUploader { gateway: (connection, _), .. }) =
            uploader.filter(|_| !self.tangles.is_empty())
        else {
            self.retry_time = None;
            return;
        };
        if take_due_timer(&mut self.retry_time, now) {
            let (earlier, later): (Vec<_>, Vec<_>) =
                self.tangles.keys().copied().partition(|tangle| Some(*tangle) <= self.retry_cursor);
            // The previous retry may still be queued.
            let is_congested = io.get_queued_bytes(connection) >= MAX_PACED_QUEUE_BYTES;
            let batch_size = if is_congested { MIN_REQUEST_BATCH } else { MAX_EAGER_REQUESTS };
            for tangle in later.into_iter().chain(earlier).take(batch_size) {
                self.due_requests.insert(tangle);
                self.retry_cursor = Some(tangle);
            }
            self.retry_count += 1;
        }
        self.retry_time.get_or_insert(
            now.monotonic + RECEIPT_RETRY_INTERVAL * (1 << (self.retry_count / 4).min(MAX_BACKOFF_EXPONENT)),
        );
        let is_uploading = |tangle: &TangleId| {
            self.tangles.len() > MAX_EAGER_REQUESTS
                && *tangle != context.identity.id
                && self.tangles.get(tangle).is_some_and(|delivery| !delivery.is_short)
                && !subscriptions.is_blocked(tangle)
                && !is_uploaded(context, subscriptions, tangle)
        };
        let tangles = self.due_requests.extract_if(.., |tangle| !is_uploading(tangle));
        let requests: Vec<_> = tangles.filter_map(|tangle| Some((tangle, self.tangles.get(&tangle)?.post))).collect();
        for requests in requests.chunks(MAX_RECEIPT_REQUEST_IDS) {
            let tangles: Vec<_> = requests.iter().map(|(tangle, _)| *tangle).collect();
            self.due_uploads.extend(&tangles);
            send_control_message(io, connection, &ControlMessage::HomesRequest(tangles));
            send_receipt_requests(io, connection, requests);
        }
        for tangle in std::mem::take(&mut self.due_uploads) {
            let Some(delivery) = self.tangles.get(&tangle) else { continue };
            let needs_upload = delivery.is_short || subscriptions.is_blocked(&tangle);
            if !needs_upload || self.uploads.contains_key(&tangle) || delivery.is_at_reachable_homes() {
                continue;
            }
            let index = context.get_store_mut().read_graph(&tangle, |graph| graph.get_index(&delivery.post));
            let open_upload = |index| uploader.open_channel(context, io, tangle, index);
            match index.map_err(crate::Error::from).and_then(|index| index.map(open_upload).transpose()) {
                Ok(Some(channel)) => drop(self.uploads.insert(tangle, channel)),
                // The post's commit, or the load, causes another flush.
                Ok(None) => drop(self.due_uploads.insert(tangle)),
                Err(error) if error.is_loading() => drop(self.due_uploads.insert(tangle)),
                Err(error) => tracing::warn!(%tangle, %error, "cannot upload a revocation"),
            }
        }
    }

    fn insert_record(&mut self, store: &Store, tangle: TangleId, record: Record) {
        let short_post = list_short_posts(store, &tangle).first().map(|short_post| short_post.id);
        let post = short_post.unwrap_or(record.last_post);
        self.tangles_by_post.insert(post, tangle);
        self.due_requests.insert(tangle);
        self.retry_count = 0;
        let delivery = Delivery {
            record,
            post,
            is_short: short_post.is_some(),
            are_copies_confirmed: false,
            confirming_relays: BTreeSet::new(),
            reachable_homes: Vec::new(),
        };
        self.tangles.insert(tangle, delivery);
    }

    fn remove_record(&mut self, tangle: &TangleId) -> Option<Record> {
        let Delivery { record, post, .. } = self.tangles.remove(tangle)?;
        self.tangles_by_post.remove(&post);
        self.obsolete_channels.extend(self.uploads.remove(tangle));
        Some(record)
    }
}
