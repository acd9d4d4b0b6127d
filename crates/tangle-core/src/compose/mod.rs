//! Builds the posts of an honest device: it chooses proofs, parents and links, and refuses to sign a
//! post that would be rejected given everything that the device holds.

mod ancestors;
mod conversion;
mod format_2;
mod membership;
mod short_copies;
mod signer;
mod sparse;

use std::borrow::Cow;

use bytes::Bytes;
use rand::{Rng, RngCore};

use self::ancestors::{Ancestors, sample_parents};
pub use self::membership::Removal;
use self::signer::Signer;
pub(crate) use self::sparse::{AdminRevocationCache, Lateness};
use crate::limits::{MAX_LINKS, SAMPLED_PARENT_COUNT};
use crate::{
    Format2Fields, FormatError, Graph, IdentityId, Kind, Order, PostFormat, PostId, PublicKey, Rejection, Role,
    SecretKey, TangleId, VerifiedPost,
};

/// Signs posts for one key. It changes no graph: insert each [`Composition`] before composing the next one.
pub struct Composer<'a> {
    pub secret_key: &'a SecretKey,
    /// The signer's identity log. It is small, so clone it when the store lends one graph at a time.
    pub identity_log: &'a Graph,
    pub timestamp: u64,
    pub rng: &'a mut dyn RngCore,
}

/// The result of composing.
#[derive(Clone, Debug)]
pub struct Composition {
    pub tangle: TangleId,
    /// Everything to insert into `tangle`, ancestors first: linked identity posts, merges and the requested posts.
    pub posts: Vec<VerifiedPost>,
    /// The IDs of the requested posts.
    pub ids: Vec<PostId>,
}

impl Composition {
    /// Gives the slices of `parts` to the last post that names and lacks them, so that the store commits both together.
    #[must_use]
    pub fn with_parts(mut self, parts: crate::PostParts) -> Self {
        if let Some(post) = self
            .posts
            .iter_mut()
            .rfind(|post| post.slices().is_empty() && post.body().get_parts_root() == Some(parts.root))
        {
            *post = post.with_slices(parts.slices);
        }
        self
    }
}

/// What the root of a feed fixes.
#[derive(Clone, Copy, Debug, Default)]
pub struct RootTerms {
    pub is_public: bool,
    pub format: PostFormat,
    /// In format 2: the feed that is converted to this one.
    pub predecessor: Option<TangleId>,
}

/// What feed posts must have in their past, beyond what every post of an honest device has. In format 2, an encrypted post
/// names its epoch by a reference, and only a change can have a `content` or `merge` post in its past.
#[derive(Clone, Copy, Default)]
pub struct RequiredAncestors<'a> {
    /// Up to `MAX_EPOCH_LINKS` distinct `merge` entries, which become the first parents of every post.
    pub epochs: &'a [u32],
    /// Other distinct entries.
    pub parents: &'a [u32],
    /// The logs whose heads are linked.
    pub identity_logs: &'a [Graph],
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ComposeError {
    /// The post would be rejected given everything that the graphs hold.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("tangle {0} has no posts on this device yet")]
    EmptyTangle(TangleId),
    #[error("a post of kind `{kind}` cannot be added to tangle {tangle}")]
    WrongKind { kind: &'static str, tangle: TangleId },
    #[error("a feed of post format 2 ignores a change in the layout of version 0.1")]
    LegacyChange,
}

/// Returns a live grant of the identity's highest role: the owner's newest, or else the first received.
/// Without one, returns its last grant, so that the rejection can name the revocation.
fn select_role_grant(feed: &Graph, identity: &IdentityId) -> Option<u32> {
    let (authority, mut grants) = (&feed.authority, feed.iterate_role_grants(identity));
    let Some(first) = feed.find_live_role_grant(identity) else { return grants.next_back() };
    if feed.format() == PostFormat::V2 {
        return sparse::select_sparse_proof(feed, identity);
    }
    let owner_grants = grants.rev().filter(|&grant| {
        let issuer = authority.iterate_chain(grant).nth(1).unwrap_or(grant);
        authority.get_grant(grant).rank == authority.get_grant(first).rank
            && authority.get_grant(issuer).get_role() == Role::Owner
    });
    authority.find_live_grant(owner_grants, feed.history).or(Some(first))
}

/// Reads the pages of `feed` that composing a `content` post with `key` of `identity_log` needs, if the feed has few heads.
pub fn prefetch_composition(feed: &Graph, identity_log: &Graph, key: &PublicKey) {
    let identity = identity_log.tangle();
    let mut parents = feed.list_heads();
    parents.drain(..parents.len().saturating_sub(SAMPLED_PARENT_COUNT));
    let steps: [&dyn Fn(); 5] = [
        &|| _ = (feed.format() == PostFormat::V2).then(|| format_2::prefetch_message(feed, identity_log, key)),
        &|| Ancestors::new(feed, &parents).link_identity_log(feed, identity_log),
        &|| _ = select_role_grant(feed, &identity).map(|grant| feed.authority.get_grant_control(grant)),
        &|| _ = feed.get_latest_post(&identity, key),
        &|| _ = feed.list_identity_controls(&identity),
    ];
    crate::visit_past_faults(steps, |step| step());
}

fn list_head_ids(graph: &Graph) -> Vec<PostId> {
    graph.list_heads().into_iter().map(|head| graph.get_id(head)).collect()
}

impl Graph {
    /// In format 2, returns the order of the next post of a device whose clock reads `clock_ms`.
    pub fn compute_next_order(&self, clock_ms: u64) -> Option<Order> {
        let greatest = self.find_greatest_order(Order::compute_horizon(clock_ms));
        (self.format() == PostFormat::V2).then(|| Order::compute_next(greatest, clock_ms))
    }

    /// Returns `identity_log` together with the identity's posts that only this feed has.
    pub fn merge_identity_log<'a>(&self, identity_log: &'a Graph) -> Cow<'a, Graph> {
        let mut log = Cow::Borrowed(identity_log);
        let controls = self.list_identity_controls(&log.tangle()).into_iter();
        let missing: Vec<VerifiedPost> = controls
            .filter(|&control| !log.contains_control(&self.authority.get_control(control).id))
            .map(|control| self.authority.get_post(control).clone())
            .collect();
        if !missing.is_empty() {
            log.to_mut().insert(missing);
        }
        log
    }
}

impl<'a> Composer<'a> {
    /// Composes an `add_key`, `revoke_key` or `identity_merge`, with all heads in its past.
    pub fn compose_identity_post(&mut self, kind: Kind, body: Bytes) -> Result<Composition, ComposeError> {
        let log = self.identity_log;
        if !kind.is_in_identity_log() || kind.is_root() {
            return Err(ComposeError::WrongKind { kind: kind.name(), tangle: log.tangle() });
        }
        let key_grant = self.find_live_key_grant(log)?;
        log.authority.check_identity_post(&kind, key_grant, log.history)?;
        let mut signer = self.create_signer(log.tangle(), log.authority.get_grant_control(key_grant).id, None);
        signer.sign_with_merges(kind, body, &[], list_head_ids(log), Vec::new())?;
        Ok(signer.composition)
    }

    /// Composes the `add_key` of a recovery in version 2, so that only a key of this or a later recovery can revoke its subject.
    pub fn compose_protected_key(&mut self, kind: Kind, body: Bytes) -> Result<Composition, ComposeError> {
        let mut composition = self.compose_identity_post(kind, body.clone())?;
        let mut header = composition.posts.pop().expect("the last post is the `add_key`").header().clone();
        header.format_2 = Some(Box::default());
        let post = crate::sign_post(header, body, self.secret_key)?;
        composition.ids = vec![post.id()];
        composition.posts.push(post);
        Ok(composition)
    }

    /// Composes the root of a new feed, which the result's `tangle` names.
    pub fn compose_feed_root(&mut self, is_public: bool, body: Bytes) -> Result<Composition, ComposeError> {
        self.compose_root_in_format(PostFormat::V1, is_public, body)
    }

    /// Like [`Composer::compose_feed_root`], for a feed of any format.
    pub fn compose_root_in_format(
        &mut self,
        format: PostFormat,
        is_public: bool,
        body: Bytes,
    ) -> Result<Composition, ComposeError> {
        self.compose_root(RootTerms { is_public, format, predecessor: None }, body)
    }

    /// Like [`Composer::compose_feed_root`], for any `terms`.
    pub fn compose_root(&mut self, terms: RootTerms, body: Bytes) -> Result<Composition, ComposeError> {
        let (log, RootTerms { is_public, format, predecessor }) = (self.identity_log, terms);
        let key_grant = self.find_live_key_grant(log)?;
        log.authority.get_actor(key_grant).check_feed_root()?;
        let mut signer = self.create_signer(log.tangle(), log.authority.get_grant_control(key_grant).id, None);
        signer.composition.posts = log.list_identity_posts(&log.tangle());
        let mut links = list_head_ids(log);
        if links.len() > MAX_LINKS {
            links = vec![signer.sign_with_merges(Kind::IdentityMerge, Bytes::new(), &[], links, Vec::new())?];
        }
        signer.order = (format == PostFormat::V2).then(|| Order::compute_next(None, self.timestamp));
        let kind = Kind::FeedRoot { is_public, nonce: self.rng.random() };
        let id =
            signer.sign_one((kind, Format2Fields { predecessor, ..Default::default() }), body, Vec::new(), links)?;
        Ok(Composition { tangle: id, posts: signer.composition.posts, ids: vec![id] })
    }

    /// Composes one `content` post for each body, each a parent of the next.
    pub fn compose_content(&mut self, feed: &Graph, bodies: Vec<Bytes>) -> Result<Composition, ComposeError> {
        self.compose_sequence(
            feed,
            bodies.into_iter().map(|body| (Kind::Content, body)).collect(),
            RequiredAncestors::default(),
        )
    }

    /// Composes any feed post but a root. A `revoke` or `key_notice` has all heads in its past.
    pub fn compose_feed_post(&mut self, feed: &Graph, kind: Kind, body: Bytes) -> Result<Composition, ComposeError> {
        self.compose_sequence(feed, vec![(kind, body)], RequiredAncestors::default())
    }

    /// Composes a `merge` that also has the distinct entries `required_parents` in its past.
    pub fn compose_merge(
        &mut self,
        feed: &Graph,
        body: Bytes,
        required_parents: &[u32],
    ) -> Result<Composition, ComposeError> {
        self.compose_sequence(
            feed,
            vec![(Kind::Merge, body)],
            RequiredAncestors { parents: required_parents, ..Default::default() },
        )
    }

    /// Fails if composing a post of `kind` would.
    pub fn check_feed_post(&self, feed: &Graph, kind: Kind) -> Result<(), ComposeError> {
        self.authorize_drafts(feed, &feed.merge_identity_log(self.identity_log), &[(kind, Bytes::new())]).map(drop)
    }

    /// Composes one post for each kind and body, each a parent of the next.
    pub fn compose_sequence(
        &mut self,
        feed: &Graph,
        drafts: Vec<(Kind, Bytes)>,
        required: RequiredAncestors,
    ) -> Result<Composition, ComposeError> {
        self.compose_with_parents(feed, drafts, &[], required)
    }

    /// Like [`compose_sequence`](Self::compose_sequence), but each post also has its entries of `post_parents` as parents.
    pub fn compose_with_parents(
        &mut self,
        feed: &Graph,
        drafts: Vec<(Kind, Bytes)>,
        post_parents: &[Vec<u32>],
        required: RequiredAncestors,
    ) -> Result<Composition, ComposeError> {
        let identity_log = feed.merge_identity_log(self.identity_log);
        let Some(mut signer) = self.authorize_drafts(feed, &identity_log, &drafts)? else {
            return Ok(Composition { tangle: feed.tangle(), posts: Vec::new(), ids: Vec::new() });
        };
        if feed.format() == PostFormat::V2 {
            signer.order = feed.compute_next_order(self.timestamp);
            return self.compose_format_2((feed, &identity_log), signer, drafts, post_parents, required);
        }
        let heads_per_post = SAMPLED_PARENT_COUNT - 1;
        let (mut parents, spare_heads) = if drafts.iter().any(|(kind, _)| kind.is_revocation()) {
            (feed.list_heads(), Vec::new())
        } else {
            let previous = feed.get_latest_post(&signer.identity, &self.secret_key.public_key());
            sample_parents(feed, previous, (drafts.len() - 1) * heads_per_post, self.rng)
        };
        parents.retain(|parent| !required.parents.contains(parent) && !required.epochs.contains(parent));
        let parents = [required.epochs, &parents, required.parents].concat();
        let mut ancestors = Ancestors::new(feed, &parents);
        required.identity_logs.iter().chain([&*identity_log]).for_each(|log| ancestors.link_identity_log(feed, log));
        signer.composition.posts = ancestors.identity_posts;

        let (mut parents, mut links) = (ancestors.parents, ancestors.links);
        let epochs = Vec::from_iter(parents.drain(..required.epochs.len()));
        let mut spare_heads = spare_heads.into_iter().map(|head| feed.get_id(head)).filter(|id| !epochs.contains(id));
        for (index, (kind, body)) in drafts.into_iter().enumerate() {
            for id in post_parents.get(index).into_iter().flatten().map(|&parent| feed.get_id(parent)) {
                parents.extend(Some(id).filter(|id| !parents.contains(id) && !epochs.contains(id)));
            }
            let id = signer.sign_with_merges(kind, body, &epochs, parents, std::mem::take(&mut links))?;
            parents = [id].into_iter().chain(spare_heads.by_ref().take(heads_per_post)).collect();
        }
        Ok(signer.composition)
    }

    /// Chooses the proofs and checks every draft against them. Returns `None` without drafts.
    fn authorize_drafts(
        &self,
        feed: &Graph,
        identity_log: &Graph,
        drafts: &[(Kind, Bytes)],
    ) -> Result<Option<Signer<'a>>, ComposeError> {
        let key_grant = self.find_live_key_grant(identity_log)?;
        let actor = identity_log.authority.get_actor(key_grant);
        if !feed.is_feed() && !feed.is_identity_log() {
            return Err(ComposeError::EmptyTangle(feed.tangle()));
        }
        let role_grant = select_role_grant(feed, &actor.identity);
        for (kind, _) in drafts {
            if kind.is_root() || kind.is_in_identity_log() || feed.is_identity_log() {
                return Err(ComposeError::WrongKind { kind: kind.name(), tangle: feed.tangle() });
            }
            let role_grant = role_grant.ok_or_else(|| Rejection::for_missing_role(kind, actor.identity))?;
            feed.authority.check_feed_post(kind, &actor, role_grant, feed.history)?;
        }
        Ok(role_grant.filter(|_| !drafts.is_empty()).map(|role_grant| {
            let key_proof = identity_log.authority.get_grant_control(key_grant).id;
            self.create_signer(feed.tangle(), key_proof, Some(feed.authority.get_grant_control(role_grant).id))
        }))
    }

    fn find_live_key_grant(&self, identity_log: &Graph) -> Result<u32, Rejection> {
        let (identity, key) = (identity_log.tangle(), self.secret_key.public_key());
        let grant = identity_log.select_key_grant(&identity, &key).ok_or(Rejection::UnknownKey { identity, key })?;
        identity_log.authority.check_key_is_live(grant, identity_log.history)?;
        Ok(grant)
    }

    fn create_signer(&self, tangle: TangleId, key_proof: PostId, role_proof: Option<PostId>) -> Signer<'a> {
        Signer {
            secret_key: self.secret_key,
            identity: self.identity_log.tangle(),
            timestamp: self.timestamp,
            key_proof,
            role_proof,
            order: None,
            composition: Composition { tangle, posts: Vec::new(), ids: Vec::new() },
        }
    }
}
