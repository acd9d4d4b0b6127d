//! The own posts whose recipients are yet to be notified. That waits until a post is saved, so that they find it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::push::{Wake, compute_feed_tag, compute_sender_tag};
use tangle_core::{IdentityId, PostId, TangleId};
use tangle_store::Store;
use tangle_sync::{ConnectionId, ControlMessage, Io, MailboxId, Time, send_control_message};

use super::load_member_secret;
use crate::Result;
use crate::limits::{MAX_PENDING_WAKES, WAKE_LIFETIME};
use crate::node::values::Table;
use crate::node::{Context, DeviceNode};

/// By post.
const PENDING_WAKES: Table<PendingWake> = Table::new("wake/1/");

#[derive(Clone, Copy, Serialize, Deserialize)]
struct PendingWake {
    feed: TangleId,
    /// The recipient of a request. Those of a message follow from its text.
    recipient: Option<IdentityId>,
    end_ms: u64,
}

pub(crate) struct Wakes(BTreeMap<PostId, PendingWake>);

impl Wakes {
    pub fn load(store: &Store) -> Self {
        Self(PENDING_WAKES.list(store).into_iter().map(|(id, wake)| (PostId(id), wake)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_post(
        &mut self,
        context: &mut Context,
        now: Time,
        (feed, id): (TangleId, PostId),
        recipient: Option<IdentityId>,
    ) {
        let now_ms = context.clock.get_time_ms(now);
        for (id, _) in self.0.extract_if(.., |_, wake| wake.end_ms < now_ms) {
            PENDING_WAKES.delete(context.get_store_mut(), &id.0);
        }
        if self.0.len() < MAX_PENDING_WAKES {
            let wake = PendingWake { feed, recipient, end_ms: now_ms.saturating_add(WAKE_LIFETIME.as_millis() as u64) };
            PENDING_WAKES.put(context.get_store_mut(), &id.0, &wake);
            self.0.insert(id, wake);
        }
    }
}

/// A post is handled once: a notification is not worth a retry after an error.
pub(super) fn send_due_wakes(
    node: &mut DeviceNode,
    now: Time,
    io: &mut dyn Io,
    connection: ConnectionId,
) -> Result<()> {
    let mut sent_wakes = BTreeSet::new();
    for (id, pending) in node.wakes.0.clone() {
        let is_expired = pending.end_ms < node.context.clock.get_time_ms(now);
        if !is_expired && node.get_own_post_state(&pending.feed, &id).is_some_and(|state| !state.is_saved) {
            continue;
        }
        let result = if is_expired { Ok(Vec::new()) } else { list_wakes(node, id, pending) };
        if result.as_ref().is_err_and(crate::Error::is_loading) {
            return result.map(drop);
        }
        node.wakes.0.remove(&id);
        PENDING_WAKES.delete(node.get_store_mut(), &id.0);
        node.context.record_change();
        for (mailbox, wake) in result?.into_iter().filter(|wake| sent_wakes.insert(*wake)) {
            send_control_message(io, connection, &ControlMessage::MailboxPut { mailbox, message: wake.encode() });
        }
    }
    Ok(())
}

fn list_wakes(
    node: &mut DeviceNode,
    id: PostId,
    PendingWake { feed, recipient, .. }: PendingWake,
) -> Result<Vec<(MailboxId, Wake)>> {
    let recipients = recipient.map_or_else(|| node.list_recipients(feed, id), |recipient| Ok(vec![recipient]))?;
    // A registration from before the conversion has only the predecessor's tag, and a later one has both.
    let mut secrets =
        node.list_feed_tangles(feed).into_iter().map(|tangle| load_member_secret(node, tangle).transpose());
    let Some(secret) = secrets.find_map(|secret| secret).transpose()? else { return Ok(Vec::new()) };
    let sender = node.get_identity();
    Ok(node.get_store_mut().read_graph(&feed, |graph| {
        let create_wake = |recipient: &IdentityId| {
            let wake = Wake {
                feed_tag: compute_feed_tag(&secret, recipient),
                sender_tag: compute_sender_tag(&sender, recipient),
            };
            Some((graph.get_next_past().find_identity_epoch(recipient)?.public_key.0, wake))
        };
        recipients.iter().filter_map(create_wake).collect()
    })?)
}
