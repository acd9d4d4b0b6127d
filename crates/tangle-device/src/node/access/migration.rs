//! Release 0.1 kept no record of the revocations that the relays lacked. They are found once, at the first start.

use tangle_core::{Graph, TangleId, VerifiedPost};

use crate::Result;
use crate::node::DeviceNode;
use crate::node::values::Setting;

const IS_MIGRATED: Setting<bool> = Setting::new("revocation-migration/1");

impl DeviceNode {
    /// Starts the delivery of the unsaved revocations, and of the latest `revoke_key` if one of its notices is due or
    /// unsaved. After a read error, the next start repeats it.
    pub(in crate::node) fn migrate_revocations(&mut self) -> Result<()> {
        if IS_MIGRATED.get(self.get_store()) == Some(true) {
            return Ok(());
        }
        for tangle in Vec::from_iter(self.outbox.list_tangles().copied()) {
            let first_index = self.outbox.find_first_unconfirmed_index(&tangle, u32::MAX).unwrap_or(0);
            let posts = self.list_untracked_revocations(tangle, first_index)?;
            self.access.deliveries.handle_control_posts(&mut self.context, tangle, &posts);
        }
        if self.access.deliveries.has_unconfirmed_notice() || self.access.notices.is_any_due(&mut self.context)? {
            let identity = self.get_identity();
            let mut posts = self.list_untracked_revocations(identity, 0)?;
            posts.retain(|post| self.context.is_local_key(&post.header().key));
            self.access.deliveries.handle_control_posts(&mut self.context, identity, posts.pop().as_slice());
        }
        IS_MIGRATED.put(self.get_store_mut(), &true);
        Ok(())
    }

    fn list_untracked_revocations(&mut self, tangle: TangleId, first_index: u32) -> Result<Vec<VerifiedPost>> {
        if self.access.deliveries.is_pending(&tangle) {
            return Ok(Vec::new());
        }
        let list_revocations = |graph: &Graph| {
            let posts = graph.iterate_control_posts(first_index.min(graph.len())..graph.len());
            posts.filter(|post| post.tangle() == tangle && post.kind().is_revocation()).cloned().collect()
        };
        Ok(self.get_store_mut().read_graph(&tangle, list_revocations)?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tangle_core::{KeyLevel, Role, SecretKey, create_identity_root};
    use tangle_store::{MemoryDisk, Store, StoreOptions};
    use tangle_sync::Time;

    use super::*;
    use crate::{Contact, NodeOptions};

    #[test]
    fn unsaved_revocations_without_records_get_their_warnings() {
        let (disk, now, seed) = (Arc::new(MemoryDisk::new()), Time::default(), [1; 32]);
        let open_store = || Store::open(disk.clone(), StoreOptions::for_device()).unwrap();
        let mut node = DeviceNode::create(now, open_store(), seed, "name", None, NodeOptions::default()).unwrap().0;
        let (feed, laptop_key) = (node.create_feed(now, "feed", false).unwrap(), SecretKey::from_bytes([2; 32]));
        let root = create_identity_root(&SecretKey::from_bytes([3; 32]));
        let contact = Contact { identity: root.id(), posts: vec![root.clone()] };
        node.grant_role(now, feed, vec![contact], Role::Writer).unwrap();
        node.revoke_members(now, feed, vec![root.id()]).unwrap();
        node.provision_device(now, &laptop_key, KeyLevel::Standard).unwrap();
        node.revoke_keys(now, &[laptop_key.public_key()]).unwrap();
        let expected_warnings = node.get_status().access_warnings;
        assert_eq!(expected_warnings.len(), 2);

        let store = node.get_store_mut();
        let names = Vec::from_iter(store.list_values(b"revocation").into_iter().map(|(name, _)| name.to_vec()));
        assert_eq!(names.len(), 3);
        names.iter().for_each(|name| store.delete_value(name));
        node.close().unwrap();
        let node = DeviceNode::open(open_store(), DeviceNode::derive_device_key(&seed), NodeOptions::default());
        assert_eq!(node.unwrap().get_status().access_warnings, expected_warnings);
    }
}
