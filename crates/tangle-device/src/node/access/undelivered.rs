//! Where the entries of a long feed start that the relays may lack. The past of a short removal has none of them.

use serde::{Deserialize, Serialize};
use tangle_core::TangleId;
use tangle_store::{Source, Store};

use super::short_revocation::{MIN_TANGLE_BYTES, is_long};
use crate::node::subscriptions::Subscriptions;
use crate::node::values::Table;
use crate::node::{Context, LOCAL_SOURCE};

/// By feed, until the gateway has all of its entries.
const BACKLOGS: Table<Backlog> = Table::new("undelivered-entries/1/");

#[derive(Serialize, Deserialize)]
struct Backlog {
    first_index: u32,
    /// The stored size of the feed after the commit of that entry.
    stored_bytes: u64,
}

/// Takes a commit from `source` that starts at entry `first_index`. The gateway takes own posts at once while it is synced.
pub(in crate::node) fn record_commit(
    context: &mut Context,
    subscriptions: &Subscriptions,
    (feed, first_index): (TangleId, u32),
    source: Source,
) {
    let is_shared =
        subscriptions.is_gateway_source(&feed, source) || source == LOCAL_SOURCE && subscriptions.is_synced(&feed);
    if !is_shared
        && (is_long(context, &feed) || is_long(context, &context.identity.id))
        && BACKLOGS.get(context.get_store(), &feed.0).is_none()
    {
        let store = context.get_store_mut();
        BACKLOGS.put(store, &feed.0, &Backlog { first_index, stored_bytes: store.get_stored_bytes(&feed) });
    }
}

/// Takes the news that the gateway has all entries of `feed`.
pub(in crate::node) fn record_delivery(store: &mut Store, feed: &TangleId) {
    if BACKLOGS.get(store, &feed.0).is_some() {
        BACKLOGS.delete(store, &feed.0);
    }
}

/// Returns a filter for the entries of `feed` whose pasts no daily quota can hold up.
pub(super) fn create_deliverable_filter(
    context: &Context,
    subscriptions: &Subscriptions,
    feed: &TangleId,
) -> impl Fn(u32) -> bool + use<> {
    let store = context.get_store();
    let is_large = |backlog: &Backlog| {
        is_long(context, &context.identity.id)
            || store.get_stored_bytes(feed) >= backlog.stored_bytes + MIN_TANGLE_BYTES
    };
    let first_index = BACKLOGS.get(store, &feed.0).filter(is_large).map_or(u32::MAX, |backlog| backlog.first_index);
    let is_shared = subscriptions.get_channel(feed).and_then(|channel| context.engine.get_shared_filter(channel));
    move |index| index < first_index || is_shared.as_ref().is_some_and(|is_shared| is_shared(index))
}
