//! Routes the store's commits and repairs.

use std::ops::Range;

use tangle_core::{Graph, TangleId};
use tangle_store::StoreEvent;
use tangle_sync::Time;

use crate::Result;

use crate::node::access::undelivered;
use crate::node::damage::restore_identity_posts;
use crate::node::{DeviceNode, IMPORT_SOURCE, LOCAL_SOURCE};

impl DeviceNode {
    pub(in crate::node) fn handle_store_event(&mut self, now: Time, event: StoreEvent) {
        self.handle_key_posts(now, &event);
        self.search.handle_store_event(self.context.engine.get_store_mut(), &event);
        if matches!(event, StoreEvent::BodiesCommitted { .. }) {
            // The body of an edit of version 0.1 changes an outcome without extending the log.
            self.view = Default::default();
        }
        if let StoreEvent::Committed { tangle, .. } | StoreEvent::BodiesCommitted { tangle, .. } = event {
            self.schedule_block_check(now, tangle);
            self.schedule_resumption(tangle);
        }
        match event {
            StoreEvent::Committed { tangle, range, source, first_sequence } => {
                self.subscriptions.record_activity(now, tangle, first_sequence, source == LOCAL_SOURCE);
                self.subscriptions.detect_new_access(&self.context.engine, now, tangle, source);
                self.outbox.request_receipt(tangle);
                if self.gateway.network.is_some() {
                    undelivered::record_commit(&mut self.context, &self.subscriptions, (tangle, range.start), source);
                }
                if self.feed_list.is_list(&tangle) {
                    self.refresh_feed_list(now, tangle);
                }
                if source != LOCAL_SOURCE {
                    self.commits.received_post_count += range.len() as u64;
                    let (start, end) = (range.start, range.end);
                    self.run_step(now, tangle, "record late changes", move |node, now| {
                        node.record_late_changes(now, tangle, start..end)
                    });
                    let is_partial_download = self.subscriptions.is_partial_download(&tangle, source);
                    self.process_received_entries(now, tangle, range, is_partial_download);
                    // A peer's channel and its commits can outlast the temporary sync of an unfollowed feed.
                    if source != IMPORT_SOURCE
                        && self.feed_list.unfollowed.contains(&tangle)
                        && !self.feed_list.is_temporary_feed(&tangle)
                    {
                        self.update_subscription(tangle);
                    }
                }
            }
            StoreEvent::Damaged { tangle } => {
                self.view = Default::default();
                if tangle == self.context.identity.id {
                    for feed in self.get_store().list_tangles() {
                        self.run_step(now, tangle, "restore the identity log", move |node, _| {
                            restore_identity_posts(node.get_store_mut(), tangle, feed)
                        });
                    }
                }
                self.reset_download(tangle);
                self.invites.handle_damage(&mut self.context, tangle);
                self.purges.handle_renumbering(self.context.get_store_mut(), tangle);
                self.inbox.forget_feed(&tangle);
                self.outbox.handle_repair(&mut self.context, tangle);
                self.refresh_feed_list(now, tangle);
            }
            StoreEvent::RestoreUnsaved { tangle, restore } => {
                self.run_step(now, tangle, "await a restore's receipts", move |node, _| {
                    node.outbox.add_restore(&mut node.context, tangle, restore)
                });
            }
            StoreEvent::Loaded { tangle } => {
                self.outbox.handle_load(&mut self.context, tangle);
                self.feed_list.handle_load();
                self.key_repair.handle_load();
                self.audit.handle_load(&tangle);
                self.access.notices.handle_load();
                self.repeat_parked_steps(now);
            }
            event @ (StoreEvent::WriteFailed { .. } | StoreEvent::WriteRecovered) => {
                self.commits.handle_store_event(&mut self.context, now, event);
                self.update_full_disk(now);
            }
            event => self.commits.handle_store_event(&mut self.context, now, event),
        }
        self.propagate_changes(now);
    }

    /// Reacts to the entries `range`, in their commit unless the store fails or the process ends.
    pub(in crate::node) fn process_appended_entries(&mut self, now: Time, tangle: TangleId, range: Range<u32>) {
        type Reaction = fn(&mut DeviceNode, Time, TangleId, Range<u32>) -> Result<()>;
        let reactions: [(&'static str, Reaction); 4] = [
            ("update the invites", |node, _, tangle, range| {
                node.invites.handle_append(&mut node.context, tangle, range)
            }),
            ("track revocations", |node, _, tangle, range| node.access.handle_append(&mut node.context, tangle, range)),
            ("share a feed's keys", |node, now, tangle, range| {
                node.key_repair.handle_append(&mut node.context, now, tangle, range)
            }),
            ("copy key revocations", |node, _, tangle, range| {
                Ok(node.get_store_mut().copy_linked_revocations(tangle, range, IMPORT_SOURCE)?)
            }),
        ];
        if range.start == 0 {
            self.run_step(now, tangle, "record a feed's format", move |node, _| {
                node.context.record_feed_format(tangle)
            });
        }
        for (action, react) in reactions {
            let range = range.clone();
            self.run_step(now, tangle, action, move |node, now| {
                // A damaged log may have lost entries before a repetition.
                let end_index = node.get_store_mut().read_uncommitted_graph(&tangle, Graph::len);
                let clamp_range = |end_index: u32| range.start.min(end_index)..range.end.min(end_index);
                let result = end_index.map_err(Into::into).and_then(|end| react(node, now, tangle, clamp_range(end)));
                // The store marks only control posts by itself, and a key post is a `merge`.
                if result.as_ref().is_err_and(|error| !error.is_loading()) {
                    node.get_store_mut().mark_unprocessed(tangle, range.clone());
                }
                result
            });
        }
    }

    /// Reacts to the committed entries `range` from other devices. `is_partial_download` tells whether the gateway may
    /// have sent them as a part of a longer backlog.
    pub(in crate::node) fn process_received_entries(
        &mut self,
        now: Time,
        tangle: TangleId,
        range: Range<u32>,
        is_partial_download: bool,
    ) {
        self.run_step(now, tangle, "process a commit", move |node, now| {
            node.handle_received_posts(now, tangle, range.clone(), is_partial_download)
        });
    }

    /// Follows a change of `tangle`, which is the identity log or a feed list.
    pub(super) fn refresh_feed_list(&mut self, now: Time, tangle: TangleId) {
        self.run_step(now, tangle, "read the feed list", |node, _| node.feed_list.refresh(&mut node.context));
    }

    /// Acts on the committed entries `range`, which other devices signed.
    fn handle_received_posts(
        &mut self,
        now: Time,
        tangle: TangleId,
        range: Range<u32>,
        is_partial_download: bool,
    ) -> Result<()> {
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
            let mut posts =
                graph.iterate_control_posts(range.start.min(graph.len())..range.end.min(graph.len())).peekable();
            posts.peek().filter(|_| graph.is_feed())?;
            let posts = posts.filter(|post| post.tangle() == identity.id && !identity.log.contains(&post.id()));
            Some(Vec::from_iter(posts.cloned()))
        })?;
        let Some(unknown_identity_posts) = unknown_identity_posts else { return Ok(()) };
        if !unknown_identity_posts.is_empty() {
            let identity = identity.id;
            tangle_store::Store::insert_repeatably(self, |node| {
                node.run_step(now, identity, "copy own identity posts", move |node, _| {
                    node.context.insert_identity_posts(unknown_identity_posts.clone(), IMPORT_SOURCE)
                });
                node.propagate_changes(now);
            });
        }
        self.context.record_feed_format(tangle)?;
        self.subscriptions.retry_refused_tangle(now, tangle);
        if self.is_tangle_followed(&tangle) {
            self.access.notices.handle_control_posts(&mut self.context, now, tangle)?;
            self.rename.schedule_feed(self.context.get_store(), tangle);
        }
        self.invites.handle_control_posts(tangle);
        self.continue_cascades(now, tangle, range, is_partial_download)
    }
}
