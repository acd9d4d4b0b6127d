//! Routes the store's commits and repairs.

use std::ops::Range;

use tangle_core::{Graph, TangleId};
use tangle_store::StoreEvent;
use tangle_sync::Time;

use crate::Result;
use crate::error::log_failure;
use crate::node::damage::restore_identity_log;
use crate::node::{DeviceNode, IMPORT_SOURCE, LOCAL_SOURCE};

impl DeviceNode {
    pub(in crate::node) fn handle_store_event(&mut self, now: Time, event: StoreEvent) {
        self.handle_key_posts(&event);
        match event {
            StoreEvent::Committed { tangle, range, source, first_sequence } => {
                self.subscriptions.record_activity(now, tangle, first_sequence, source == LOCAL_SOURCE);
                self.outbox.request_receipt(tangle);
                if self.feed_list.is_list(&tangle) {
                    log_failure("read the feed list", self.feed_list.refresh(&mut self.context));
                }
                if source != LOCAL_SOURCE {
                    self.commits.received_post_count += range.len() as u64;
                    log_failure("process a commit", self.handle_received_posts(now, tangle, range));
                }
            }
            StoreEvent::Damaged { tangle } => {
                self.damage_log.record_damage();
                self.view = Default::default();
                if tangle == self.context.identity.id {
                    log_failure("restore the identity log", restore_identity_log(self.get_store_mut(), tangle));
                }
                self.invites.handle_damage(&mut self.context, tangle);
                self.outbox.handle_repair(&mut self.context, tangle);
                log_failure("read the feed list", self.feed_list.refresh(&mut self.context));
            }
            event => self.commits.handle_store_event(&mut self.context, now, event),
        }
        self.propagate_changes(now);
    }

    /// Acts on the committed entries `range`, which other devices signed.
    fn handle_received_posts(&mut self, now: Time, tangle: TangleId, range: Range<u32>) -> Result<()> {
        let identity = &self.context.identity;
        if tangle == identity.id {
            return self.context.refresh_identity();
        }
        let store = self.context.engine.get_store_mut();
        if range.start == 0
            && self.feed_list.is_followed(&tangle)
            && store.read_graph(&tangle, Graph::is_identity_log)?
        {
            return self.feed_list.unfollow(&mut self.context, now, tangle);
        }
        let unknown_identity_posts = store.read_graph(&tangle, |graph| {
            let mut posts = graph.iterate_control_posts(range).peekable();
            posts.peek().filter(|_| graph.is_feed())?;
            let posts = posts.filter(|post| post.tangle() == identity.id && !identity.log.contains(&post.id()));
            Some(Vec::from_iter(posts.cloned()))
        })?;
        let Some(unknown_identity_posts) = unknown_identity_posts else { return Ok(()) };
        if !unknown_identity_posts.is_empty() {
            store.insert_verified(identity.id, unknown_identity_posts, IMPORT_SOURCE)?;
            self.context.refresh_identity()?;
            self.propagate_changes(now);
        }
        self.subscriptions.retry_refused_tangle(now, tangle);
        if self.is_tangle_followed(&tangle) {
            self.access.notices.handle_control_posts(&mut self.context, now, tangle)?;
        }
        self.invites.handle_control_posts(&mut self.context, tangle)
    }
}
