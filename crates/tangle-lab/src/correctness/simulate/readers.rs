//! Which devices must be able to read or upload a post once all peers have converged.

use tangle_core::{PostId, TangleId};
use tangle_device::DeviceNode;
use tangle_device::view::TextState;
use tangle_virtual::HostId;

use super::machine::Machine;
use super::world::World;
use crate::correctness::reference::History;

impl World {
    /// Tells whether the relays' posts give the device on `host` access to `feed`, and no revocation anywhere cancels it.
    fn has_access(&self, host: HostId, feed: TangleId) -> bool {
        let mut history: History = self.list_fleet_posts().into_values().flatten().collect();
        history.extend(self.ledger.model.list_revocations().iter().map(|post| post.id()));
        self.can_read(host, feed, &history, &history)
    }

    /// Lists the running devices that follow `feed` and have access to it.
    pub fn list_followers(&mut self, feed: TangleId) -> Vec<HostId> {
        let mut hosts = self.list_hosts(Machine::is_awake_device);
        hosts.retain(|&host| {
            self.network.get_node::<DeviceNode>(host).is_feed_followed(&feed) && self.has_access(host, feed)
        });
        hosts
    }

    /// Lists the followers of `feed` that neither hide post `id` nor await its key, both of which other checks cover.
    pub fn list_readers(&mut self, feed: TangleId, id: PostId) -> Vec<HostId> {
        let mut hosts = self.list_followers(feed);
        hosts.retain(|&host| !self.is_hidden_or_awaiting_key(host, feed, id));
        hosts
    }

    fn is_hidden_or_awaiting_key(&mut self, host: HostId, feed: TangleId, id: PostId) -> bool {
        let detail = self.network.call_node(host, |node: &mut DeviceNode, _, _| node.get_post(feed, id));
        let post = detail.ok().and_then(|detail| detail.stored);
        post.is_some_and(|(post, _)| matches!(post.get_newest_state(), TextState::Hidden | TextState::AwaitingKey))
    }

    /// Tells whether the device on `host` signed post `id`, and no revocation names its key or its role.
    pub fn is_live_signer(&self, host: HostId, id: &PostId) -> bool {
        let (model, key) = (&self.ledger.model, self.machines[host.0].secret_key.as_ref().map(|key| key.public_key()));
        model.get_valid_post(id).is_some_and(|post| {
            let mut revocations = model.iterate_key_revocations(post).chain(model.iterate_role_revocations(post));
            Some(post.header().key) == key && revocations.next().is_none()
        })
    }
}
