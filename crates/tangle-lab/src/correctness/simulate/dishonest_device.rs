//! Posts that no honest device would sign: forks, backdated, unauthorized and forged ones, and orphans.
//!
//! They are signed with real device keys, revoked ones included, and handed to a machine's ingest path.

use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tangle_core::{
    ContentReferences, Format2Fields, Header, Kind, Order, Post, PostFormat, PostId, Role, SeenLists, Signature, Span,
    TangleId, sign_post,
};
use tangle_store::{Source, Store};
use tangle_virtual::{HostId, START_UNIX_MS};

use super::machine::Machine;
use super::world::World;
use crate::correctness::reference::History;

const SOURCE: Source = Source(0x7000_0000);

/// The parent of a post that `host` holds back.
pub struct WithheldPost {
    host: HostId,
    post: Post,
}

/// A post that a device was given, and must authorize like the reference rules or keep held.
pub struct ExpectedVerdict {
    pub post: Post,
    withheld_parent: Option<PostId>,
    /// The store's `ingest_read_error_count` before the submission.
    read_error_count: u64,
    pub is_valid: bool,
    pub may_be_held: bool,
    pub is_durable: bool,
}

impl ExpectedVerdict {
    /// Returns whether `store` has refused posts for a read error since this unconfirmed submission.
    pub fn needs_resubmission(&self, store: &Store) -> bool {
        !self.is_durable && store.get_statistics().ingest_read_error_count > self.read_error_count
    }
}

/// Gives `header` arbitrary lists and references among `posts`. It usually removes the parents that would reject it.
fn add_format_2_fields(header: &mut Header, posts: &[&Post], rng: &mut impl Rng) {
    if rng.random_ratio(5, 6) {
        header.parents.retain(|id| !posts.iter().any(|post| post.id() == *id && !post.kind().is_control()));
        header.parents.extend(header.role_proof.filter(|_| header.parents.is_empty()));
    }
    let era = *[0, 0, 1, 1 << 32, u64::MAX].choose(rng).expect("there are choices");
    let mut fields = Format2Fields { order: Order { era, time: header.timestamp }, ..Default::default() };
    let ids = Vec::from_iter(posts.choose_multiple(rng, 8).map(|post| post.id()));
    match header.kind {
        Kind::Content => {
            let sequence = if ids.len() < 2 { 1 } else { rng.random_range(1..8) };
            let (previous, skip) =
                ((sequence > 1).then(|| ids[0]), ContentReferences::has_skip_field(sequence).then(|| ids[1]));
            fields.references = Some(ContentReferences { sequence, previous, skip, ..ContentReferences::FIRST });
        }
        Kind::Revoke { .. } | Kind::KeyNotice => {
            let spans = ids.iter().map(|&head| Span { head, first_sequence: rng.random_range(0..3) }).collect();
            fields.seen = SeenLists { has_adopted: rng.random(), kept: ids, spans };
            let operations = posts.iter().filter_map(|post| post.header().format_2.as_ref()?.operation);
            fields.operation = header.kind.ne(&Kind::KeyNotice).then(|| operations.choose(rng).unwrap_or_default());
        }
        _ => {}
    }
    header.format_2 = Some(Box::new(fields));
}

impl World {
    pub fn sign_dishonest_post(&mut self) -> Result<()> {
        let Some(&(feed, _)) = self.feeds.choose(&mut self.rng) else { return Ok(()) };
        let mut holders = self.list_hosts(Machine::is_awake);
        holders.retain(|host| self.has_feed(*host, &feed));
        let Some(&host) = holders.choose(&mut self.rng) else { return Ok(()) };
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

    /// The ledger alone does not tell, because it learns of a feed's deletion only with the next commit.
    pub fn has_feed(&mut self, host: HostId, feed: &TangleId) -> bool {
        !self.ledger.get_ids(host, feed).is_empty()
            && self.machines[host.0].get_store(&mut self.network).contains_tangle(feed)
    }

    pub fn release_withheld_post(&mut self) -> Result<()> {
        let targets =
            Vec::from_iter(self.withheld_posts.iter().map(|withheld| (withheld.host, withheld.post.tangle())));
        let is_deliverable =
            |(host, feed): (HostId, _)| self.machines[host.0].is_awake(&self.network) && self.has_feed(host, &feed);
        if let Some(index) = targets.into_iter().position(is_deliverable) {
            let WithheldPost { host, post } = self.withheld_posts.remove(index);
            self.record_action("released_parent", host, post.id());
            self.deliver_post(host, post, None);
        }
        Ok(())
    }

    /// Repeats the submissions that a store refused for a read error, as their sender must.
    pub fn resubmit_refused_posts(&mut self) {
        for host in self.list_hosts(Machine::is_awake_device) {
            let machine = &mut self.machines[host.0];
            let mut expected_verdicts = std::mem::take(&mut machine.expected_verdicts);
            let store = machine.get_store(&mut self.network);
            let refused: Vec<_> =
                expected_verdicts.extract_if(.., |expected| expected.needs_resubmission(store)).collect();
            machine.expected_verdicts = expected_verdicts;
            for ExpectedVerdict { post, withheld_parent, .. } in refused {
                if self.has_feed(host, &post.tangle()) {
                    *self.outcome.counts.entry("resubmitted_posts").or_default() += 1;
                    self.deliver_post(host, post, withheld_parent);
                }
            }
        }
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
        let mut header = Header {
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
            format_2: None,
        };
        if model.get_valid_post(&feed).is_some_and(|root| root.format() == PostFormat::V2) {
            add_format_2_fields(&mut header, &feed_posts, rng);
        }
        let post: Post = sign_post(header, rng.random::<[u8; 8]>().to_vec().into(), key)?.into();
        self.explicit_grants.insert(post.id());
        Ok(Some(post))
    }

    /// Submits `post` with whatever `host` lacks of its causal past, except the post `withheld`.
    pub fn deliver_post(&mut self, host: HostId, post: Post, withheld: Option<PostId>) {
        let (tangle, is_valid) = (post.tangle(), self.ledger.model.insert_post(&post));
        let (model, known_ids) = (&self.ledger.model, self.ledger.get_ids(host, &tangle));
        let ancestors = post.header().parents.iter().chain(&post.header().links);
        let past: History = ancestors.flat_map(|id| model.list_past(id).into_iter().flatten().chain([*id])).collect();
        let missing = past.difference(known_ids).filter(|id| Some(**id) != withheld);
        let posts = missing.filter_map(|id| model.get_valid_post(id)).cloned().chain([post.clone()]).collect();
        let read_error_count =
            self.machines[host.0].get_store(&mut self.network).get_statistics().ingest_read_error_count;
        *self
            .outcome
            .counts
            .entry(if is_valid { "dishonest_valid_posts" } else { "dishonest_rejected_posts" })
            .or_default() += 1;
        if self.submit_posts(host, tangle, posts) && !self.machines[host.0].is_relay() {
            let may_be_held = withheld.is_some() || self.machines[host.0].is_damaged;
            let expected = ExpectedVerdict {
                post,
                withheld_parent: withheld,
                read_error_count,
                is_valid,
                may_be_held,
                is_durable: false,
            };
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
