//! A member that does not follow the rules of encryption.

use bytes::Bytes;
use rand::SeedableRng;
use tangle_core::encryption::{Audience, BodyKey, Epoch, EpochOrigin, EpochSecret, KeyPost, build_key_parts};
use tangle_core::{Composer, Graph, Kind, Post, PostId, PostParts, RequiredAncestors, TangleId};
use tangle_virtual::{HostId, Stop};

use crate::support::World;

/// Signs with the key of a stopped device, on copies of its graphs.
pub struct ModifiedClient {
    host: HostId,
    pub log: Graph,
    pub feed: Graph,
}

impl ModifiedClient {
    pub fn replace_device(world: &mut World, host: HostId, feed: TangleId) -> Self {
        let node = world.get_node(host);
        let [log, feed] = [node.get_identity(), feed]
            .map(|id| node.get_store_mut().read_uncommitted_graph(&id, Graph::clone).unwrap());
        world.network.stop_node(host, Stop::Kill);
        Self { host, log, feed }
    }

    pub fn create_epoch(&self, world: &World, tangle: TangleId) -> (Epoch, EpochSecret) {
        let (secret, key) = (EpochSecret::from_bytes([7; 32]), world.get_secret_key(self.host).public_key());
        (Epoch::from_secret(EpochOrigin { tangle, identity: self.log.tangle(), key }, &secret), secret)
    }

    /// Signs a post, and has `courier` import it.
    pub fn send_post(
        &mut self,
        world: &mut World,
        courier: HostId,
        (kind, body): (Kind, Bytes),
        epoch: Option<PostId>,
        parts: Option<PostParts>,
    ) -> PostId {
        let (secret_key, rng) = (&world.get_secret_key(self.host), &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let timestamp = world.network.get_time(courier).unix_ms;
        let mut composer = Composer { secret_key, identity_log: &self.log, timestamp, rng };
        let epoch = epoch.and_then(|id| self.feed.get_index(&id));
        let required = RequiredAncestors { epochs: epoch.as_slice(), ..Default::default() };
        let composition = match kind.is_in_identity_log() {
            true => composer.compose_identity_post(kind, body),
            false => composer.compose_sequence(&self.feed, vec![(kind, body)], required),
        };
        let composition = parts.into_iter().fold(composition.unwrap(), tangle_core::Composition::with_parts);
        self.feed.insert(composition.posts.clone());
        let posts = composition.posts.into_iter().map(Post::from).collect();
        world.call(courier, |node, _| node.start_import(composition.tangle, posts)).unwrap();
        composition.ids[0]
    }

    /// Announces an epoch without an envelope for `victim`, and posts "fourth" under it.
    pub fn rotate_without(
        &mut self,
        world: &mut World,
        courier: HostId,
        victim: HostId,
        withholds_parts: bool,
    ) -> PostId {
        self.rotate_without_all(world, courier, &[victim], withholds_parts)
    }

    pub fn rotate_without_all(
        &mut self,
        world: &mut World,
        courier: HostId,
        victims: &[HostId],
        withholds_parts: bool,
    ) -> PostId {
        let victims = Vec::from_iter(victims.iter().map(|&victim| world.get_node(victim).get_identity()));
        let (feed, past) = (self.feed.tangle(), self.feed.get_next_past());
        let (epoch, secret) = self.create_epoch(world, feed);
        let members =
            past.list_audience_members(&Audience::AllMembers).into_iter().filter(|member| !victims.contains(member));
        let recipients = members.map(|member| (member, past.find_identity_epoch(&member).unwrap().public_key));
        let mut parts = build_key_parts((&epoch, &secret), Bytes::new(), recipients.collect()).unwrap();
        if withholds_parts {
            let index = parts.root.get_addressed_index(&world.get_node(courier).get_identity()).unwrap();
            parts.slices = vec![parts.slices[0].extract_slice(parts.root.get_smallest_slice(index)).unwrap()];
        }
        let body = KeyPost::Epoch { commitment: epoch.commitment, parts: parts.root }.encode();
        let id = self.send_post(world, courier, (Kind::Merge, body), None, Some(parts));
        let key = BodyKey::derive(&secret, &feed, &id, (epoch.origin.identity, epoch.origin.key));
        let body = key.encrypt_body(b"\x01fourth", &mut rand_chacha::ChaCha8Rng::seed_from_u64(2));
        self.send_post(world, courier, (Kind::Content, body), Some(id), None);
        id
    }
}
