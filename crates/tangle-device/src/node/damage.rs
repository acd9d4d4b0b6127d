//! What the device does about damage to its store: it remembers it, and restores its identity log from the feeds.

use std::time::Duration;

use tangle_core::{IdentityId, Kind, PublicKey};
use tangle_store::{LogReport, Store};
use tangle_sync::Time;

use super::values::Setting;
use super::{Context, DeviceNode, IMPORT_SOURCE, take_due_timer};
use crate::Result;
use crate::limits::READ_RETRY_INTERVAL;

/// When damage was last found, in Unix milliseconds.
const DAMAGE_TIME: Setting<u64> = Setting::new("damage/1");
/// When a start last discarded an incomplete commit. Nothing tells an interrupted write from damage to that commit.
const DISCARD_TIME: Setting<u64> = Setting::new("discarded-tail/1");

/// Makes damage that one run found known to later runs, and retries a repair that read errors have delayed.
pub(super) struct DamageLog {
    has_new_damage: bool,
    /// The store's damage count at the last flush.
    recorded_count: u64,
    has_discarded_tail: bool,
    pub retry_time: Option<Duration>,
}

impl DamageLog {
    pub fn new(store: &Store) -> Self {
        let has_discarded_tail = store.get_open_report().torn_bytes > 0;
        Self { has_new_damage: is_damaged_at_open(store), recorded_count: 0, has_discarded_tail, retry_time: None }
    }

    pub fn flush(&mut self, context: &mut Context, now: Time) {
        let damage_count = context.get_store().get_damage_count();
        self.has_new_damage |= std::mem::replace(&mut self.recorded_count, damage_count) < damage_count;
        if std::mem::take(&mut self.has_new_damage) {
            DAMAGE_TIME.put(context.engine.get_store_mut(), &context.clock.get_time_ms(now));
        }
        if std::mem::take(&mut self.has_discarded_tail) {
            DISCARD_TIME.put(context.engine.get_store_mut(), &context.clock.get_time_ms(now));
        }
        let store = context.get_store_mut();
        if take_due_timer(&mut self.retry_time, now) {
            store.retry_failed_read();
        }
        if store.is_repair_delayed() {
            self.retry_time.get_or_insert(now.monotonic + READ_RETRY_INTERVAL);
        }
    }
}

pub(super) fn is_damaged_at_open(store: &Store) -> bool {
    store.get_open_report().is_damaged || store.get_damage_count() > 0
}

/// Finds the identity that added `key`, for a store that has lost its device record.
pub(super) fn find_identity(store: &mut Store, key: &PublicKey) -> Result<Option<IdentityId>> {
    for tangle in store.list_tangles() {
        let identity = store.read_graph(&tangle, |graph| {
            let held_posts = graph.list_held_posts();
            let mut posts = graph.iterate_control_posts(0..graph.len()).chain(&held_posts);
            posts
                .find(|post| matches!(post.kind(), Kind::AddKey { key: added, .. } if added == key))
                .map(|post| post.identity())
        })?;
        if identity.is_some() {
            return Ok(identity);
        }
    }
    Ok(None)
}

/// Copies the identity posts that the feeds link into the identity log. Without its own `add_key`, the device could
/// not prove its key to a relay, and so not fetch the log either.
pub(super) fn restore_identity_log(store: &mut Store, identity: IdentityId) -> Result<()> {
    store.list_tangles().into_iter().try_for_each(|feed| restore_identity_posts(store, identity, feed))
}

pub(super) fn restore_identity_posts(
    store: &mut Store,
    identity: IdentityId,
    feed: tangle_core::TangleId,
) -> Result<()> {
    // Another feed may have the posts of one that cannot be read.
    let posts = store.read_graph(&feed, |graph| graph.list_identity_posts(&identity)).unwrap_or_default();
    if feed != identity && !posts.is_empty() {
        store.insert_verified(identity, posts, IMPORT_SOURCE)?;
    }
    Ok(())
}

impl DeviceNode {
    /// Records the damage in `report`, and has the store rewrite the damaged files.
    pub fn finish_log_check(&mut self, now: Time, report: LogReport) {
        if self.get_store_mut().finish_log_check(report) {
            self.damage_log.has_new_damage = true;
            self.damage_log.flush(&mut self.context, now);
        }
    }

    /// Returns when the device last found a damaged record, in Unix milliseconds.
    pub fn get_damage_time_ms(&self) -> Option<u64> {
        DAMAGE_TIME.get(self.get_store())
    }

    /// Returns when a start last discarded an incomplete commit, in Unix milliseconds.
    pub fn get_discard_time_ms(&self) -> Option<u64> {
        DISCARD_TIME.get(self.get_store())
    }
}
