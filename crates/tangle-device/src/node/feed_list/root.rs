//! The root of the feed list, which every device can rebuild from the identity log.
//!
//! Otherwise a first device that is lost before its first sync would leave an identity log that names a feed which
//! nobody has, and the person's other devices could never share their follows.

use bytes::Bytes;
use tangle_core::{Composition, Graph, Header, Kind, Post, TangleId, VerifiedPost, sign_post};
use tangle_sync::Time;

use crate::Result;
use crate::node::{Context, IMPORT_SOURCE};
use crate::profile::ProfileRecord;

/// Returns the header of the feed list that the key added by entry `index` creates, and that header's causal past.
fn build_root(log: &Graph, index: u32) -> Option<(Header, Vec<VerifiedPost>)> {
    let add_key = log.get_control_post(index)?;
    let Kind::AddKey { key, .. } = add_key.kind() else { return None };
    let header = Header {
        tangle: None,
        identity: Some(add_key.identity()),
        key: *key,
        timestamp: add_key.header().timestamp,
        parents: Vec::new(),
        links: vec![add_key.id()],
        key_proof: Some(add_key.id()),
        role_proof: None,
        kind: Kind::FeedRoot { is_public: false, nonce: [0; 16] },
        format_2: None,
    };
    let past = log.list_causal_past(&[index]).into_iter().filter_map(|index| log.get_control_post(index));
    Some((header, past.cloned().collect()))
}

/// Returns the root of `list` after its causal past, if a post of `log` has its signature.
fn find_root(log: &Graph, list: TangleId) -> Option<Vec<Post>> {
    (0..log.len()).find_map(|index| {
        let signature = ProfileRecord::decode(log.get_control_post(index)?).feed_list_signature?;
        let (header, past) = build_root(log, *log.get_parents(index).first()?)?;
        let root = Post::new(header, Bytes::new(), signature).ok().filter(|root| root.id() == list)?;
        Some(past.into_iter().map(Post::from).chain([root]).collect())
    })
}

/// Signs the root of a feed list. The last post of the identity log must be the `add_key` of this device's key.
pub(in crate::node) fn create_feed_list(context: &mut Context, now: Time) -> Result<VerifiedPost> {
    let log = &context.identity.log;
    let (header, mut posts) = build_root(log, log.len() - 1).expect("the identity log ends with an `add_key`");
    let root = sign_post(header, Bytes::new(), &context.secret_key).map_err(tangle_core::ComposeError::from)?;
    posts.push(root.clone());
    let composition = Composition { tangle: root.id(), posts, ids: vec![root.id()] };
    context.sign_posts(now, context.identity.id, None, |_, _| Ok(composition))?;
    Ok(root)
}

/// Submits the root of `list` unless the store has it.
pub(super) fn restore_root(context: &mut Context, list: TangleId) -> Result<()> {
    if !context.get_store().contains_tangle(&list)
        && let Some(posts) = find_root(&context.identity.log, list)
    {
        context.get_store_mut().submit(list, posts, IMPORT_SOURCE)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tangle_core::{KeyLevel, SecretKey};
    use tangle_store::{MemoryDisk, Store, StoreOptions};

    use super::*;
    use crate::{DeviceNode, NodeOptions};

    #[test]
    fn paired_device_can_write_the_feed_list_without_any_sync() {
        let open_store = || Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_device()).unwrap();
        let (now, key) = (Time::default(), SecretKey::from_bytes([2; 32]));
        let (mut first, _) =
            DeviceNode::create(now, open_store(), [1; 32], "name", None, NodeOptions::default()).unwrap();
        let grant = first.provision_device(now, &key, KeyLevel::Standard).unwrap();
        let mut paired = DeviceNode::create_paired(now, open_store(), key, grant, NodeOptions::default()).unwrap();

        paired.follow_feed(now, TangleId::from_bytes([3; 32])).unwrap();
        let list = first.get_feed_list_id().unwrap();
        assert_eq!(paired.get_store_mut().read_uncommitted_graph(&list, Graph::get_content_count).unwrap(), 1);
    }
}
