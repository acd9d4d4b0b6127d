//! Posts that no honest device would sign: forks, backdated, unauthorized and forged ones, and orphans.
//!
//! They are signed with real device keys, revoked ones included, and handed to a machine's ingest path.

use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tangle_core::{Header, Kind, Post, PostId, Role, Signature, TangleId, sign_post};
use tangle_store::Source;
use tangle_virtual::{HostId, START_UNIX_MS};

use super::machine::Machine;
use super::world::World;
use crate::reference::History;

const SOURCE: Source = Source(0x7000_0000);

/// The parent of a post that `host` holds back.
pub struct WithheldPost {
    host: HostId,
    post: Post,
}

/// A post that a device was given, and must authorize like the reference rules or keep held.
pub struct ExpectedVerdict {
    pub tangle: TangleId,
    pub id: PostId,
    pub is_valid: bool,
    pub may_be_held: bool,
    pub is_durable: bool,
}

impl World {
    pub fn sign_dishonest_post(&mut self) -> Result<()> {
        let Some(&(feed, _)) = self.feeds.choose(&mut self.rng) else { return Ok(()) };
        let holders = self.list_hosts(Machine::is_awake).into_iter();
        let holders = holders.filter(|host| !self.ledger.get_ids(*host, &feed).is_empty());
        let Some(host) = holders.choose(&mut self.rng) else { return Ok(()) };
        let Some(post) = self.sign_arbitrary_post(host, feed, None)? else { return Ok(()) };
        match self.rng.random_range(0..6) {
            0 => {
                self.record_action("forged_post", host, post.id());
                let forged = Post::new(post.header().clone(), post.body().clone(), Signature([self.rng.random(); 64]))?;
                let posts = if self.rng.random() { vec![forged] } else { vec![forged, post] };
                self.submit_posts(host, feed, posts);
            }
            1 | 2 => {
                let Some(child) = self.sign_arbitrary_post(host, feed, Some(post.id()))? else { return Ok(()) };
                self.record_action("withheld_parent", host, (post.id(), child.id()));
                self.ledger.model.insert_post(&post);
                self.deliver_post(host, child, Some(post.id()));
                self.withheld_posts.push(WithheldPost { host, post });
            }
            _ => {
                self.record_action("dishonest_post", host, (post.id(), post.kind()));
                self.deliver_post(host, post, None);
            }
        }
        Ok(())
    }

    pub fn release_withheld_post(&mut self) -> Result<()> {
        let is_deliverable = |withheld: &mut WithheldPost| {
            self.machines[withheld.host.0].is_awake(&self.network)
                && !self.ledger.get_ids(withheld.host, &withheld.post.tangle()).is_empty()
        };
        let withheld = self.withheld_posts.extract_if(.., is_deliverable).next();
        if let Some(WithheldPost { host, post }) = withheld {
            self.record_action("released_parent", host, post.id());
            self.deliver_post(host, post, None);
        }
        Ok(())
    }

    /// Signs a post on random posts that `host` has, with random proofs and a random time.
    fn sign_arbitrary_post(
        &mut self,
        host: HostId,
        feed: TangleId,
        extra_parent: Option<PostId>,
    ) -> Result<Option<Post>> {
        let (rng, model) = (&mut self.rng, &self.ledger.model);
        let [person, subject] = [(); 2].map(|()| self.people.choose(rng).expect("there are people"));
        let key = person.keys.choose(rng).expect("a person has a key");
        let identity_posts: Vec<_> =
            model.iterate_valid_posts().filter(|post| post.tangle() == person.identity).collect();
        let adds_key =
            |post: &&&Post| matches!(post.kind(), Kind::AddKey { key: added, .. } if *added == key.public_key());
        let Some(key_proof) = identity_posts.iter().find(adds_key).map(|post| post.id()) else { return Ok(None) };

        let known_posts = self.ledger.get_ids(host, &feed).iter().filter_map(|id| model.get_valid_post(id));
        let feed_posts: Vec<_> = known_posts.filter(|post| post.tangle() == feed).collect();
        let grants_role = |post: &&&Post| matches!(post.kind(), Kind::Grant { identities, .. } if identities.contains(&person.identity));
        let role_proof = feed_posts.iter().filter(grants_role).choose(rng).map_or(feed, |post| post.id());
        let parent_count = rng.random_range(1..=3);
        let mut parents: History = feed_posts.choose_multiple(rng, parent_count).map(|post| post.id()).collect();
        parents.extend(extra_parent.into_iter().chain(rng.random_ratio(3, 4).then_some(role_proof)));
        let mut links = History::from([key_proof]);
        links.extend(identity_posts.choose(rng).map(|post| post.id()).filter(|_| rng.random()));

        let identities = vec![subject.identity];
        let header = Header {
            tangle: Some(feed),
            identity: Some(person.identity),
            key: key.public_key(),
            timestamp: *[0, START_UNIX_MS, START_UNIX_MS + rng.random_range(0..60_000), u64::MAX]
                .choose(rng)
                .expect("there are choices"),
            parents: parents.into_iter().collect(),
            links: links.into_iter().collect(),
            key_proof: Some(key_proof),
            role_proof: Some(role_proof),
            kind: match rng.random_range(0..10) {
                0 => Kind::Grant { identities, role: Role::Admin },
                1 => Kind::Revoke { identities, kept_role: None },
                2 => Kind::KeyNotice,
                _ => Kind::Content,
            },
        };
        let post: Post = sign_post(header, rng.random::<[u8; 8]>().to_vec().into(), key)?.into();
        self.explicit_grants.insert(post.id());
        Ok(Some(post))
    }

    /// Submits `post` with whatever `host` lacks of its causal past, except the post `withheld`.
    fn deliver_post(&mut self, host: HostId, post: Post, withheld: Option<PostId>) {
        let (tangle, id, is_valid) = (post.tangle(), post.id(), self.ledger.model.insert_post(&post));
        let (model, known_ids) = (&self.ledger.model, self.ledger.get_ids(host, &tangle));
        let ancestors = post.header().parents.iter().chain(&post.header().links);
        let past: History = ancestors.flat_map(|id| model.list_past(id).into_iter().flatten().chain([*id])).collect();
        let missing = past.difference(known_ids).filter(|id| Some(**id) != withheld);
        let posts = missing.filter_map(|id| model.get_valid_post(id)).cloned().chain([post]).collect();
        *self
            .outcome
            .counts
            .entry(if is_valid { "dishonest_valid_posts" } else { "dishonest_rejected_posts" })
            .or_default() += 1;
        if self.submit_posts(host, tangle, posts) && !self.machines[host.0].is_relay() {
            let expected = ExpectedVerdict { tangle, id, is_valid, may_be_held: withheld.is_some(), is_durable: false };
            self.machines[host.0].expected_verdicts.push(expected);
        }
    }

    /// Returns whether the store accepted the submission.
    pub fn submit_posts(&mut self, host: HostId, tangle: TangleId, posts: Vec<Post>) -> bool {
        if self.machines[host.0].leaked_feeds.contains(&tangle) {
            self.exposed_posts.extend(posts.iter().map(Post::id));
        }
        self.network.request_flush(host);
        self.machines[host.0].get_store(&mut self.network).submit(tangle, posts, SOURCE).is_ok()
    }
}
