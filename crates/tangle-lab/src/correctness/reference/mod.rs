//! The validity rules and the display order, stated as directly as possible, as an oracle for checkers.
//!
//! It shares no logic with the product's graph. It has a bit for each pair of posts, so it suits some ten thousand.

pub mod changes;
pub mod encryption;
mod format_2;

pub use self::format_2::find_dense_context;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tangle_core::{IdentityId, KeyLevel, Kind, Post, PostId, PublicKey, Role, TangleId};

pub type History = BTreeSet<PostId>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Key(PublicKey),
    Identity(IdentityId),
}

struct Grant {
    post: Post,
    subject: Subject,
    /// The discriminant of a `KeyLevel` or of a `Role`.
    rank: u8,
    /// The authors along the `role_proof` chain.
    appointers: BTreeSet<IdentityId>,
    cancelled_by: History,
}

impl Grant {
    fn is_cancelled(&self, history: &History) -> bool {
        !self.cancelled_by.is_disjoint(history)
    }

    fn is_live(&self, history: &History) -> bool {
        history.contains(&self.post.id()) && !self.is_cancelled(history)
    }

    fn is_revocable_by(&self, identity: IdentityId) -> bool {
        self.rank < Role::Admin as u8
            || self.subject == Subject::Identity(identity)
            || self.appointers.contains(&identity)
    }
}

struct ValidPost {
    post: Post,
    /// The position in `ReferenceModel::insertion_order`.
    index: usize,
    /// The causal past, with one bit for each index.
    past_bits: Vec<u64>,
    control_past: Arc<History>,
    /// Order times, depth, timestamp and ID.
    sort_key: (Vec<u64>, u64, u64, PostId),
}

impl ValidPost {
    fn has_ancestor(&self, index: usize) -> bool {
        self.past_bits.get(index / 64).is_some_and(|word| word >> (index % 64) & 1 == 1)
    }
}

/// Authorizes the posts of any number of tangles. Signatures and size limits are taken as checked.
#[derive(Default)]
pub struct ReferenceModel {
    valid: BTreeMap<PostId, ValidPost>,
    insertion_order: Vec<PostId>,
    /// In insertion order, so a proof precedes the grants issued under it.
    grants: Vec<Grant>,
    revocations: Vec<Post>,
}

fn list_subjects(post: &Post) -> Vec<Subject> {
    match post.kind() {
        Kind::AddKey { key, .. } => vec![Subject::Key(*key)],
        Kind::RevokeKey { keys } => keys.iter().copied().map(Subject::Key).collect(),
        Kind::Grant { identities, .. } | Kind::Revoke { identities, .. } => {
            identities.iter().copied().map(Subject::Identity).collect()
        }
        _ => Vec::new(),
    }
}

impl ReferenceModel {
    /// Authorizes `post` and returns whether it is valid. An ancestor that was not inserted before counts as rejected.
    pub fn insert_post(&mut self, post: &Post) -> bool {
        if self.valid.contains_key(&post.id()) {
            return true;
        }
        let Some((past_bits, control_past)) = self.compute_past(post) else { return false };
        if !self.is_authorized(post, &control_past).unwrap_or(false) {
            return false;
        }
        let index = self.insertion_order.len();
        self.insertion_order.push(post.id());
        let timestamp = post.header().timestamp;
        let parent_keys = post.header().parents.iter().map(|parent| &self.valid[parent].sort_key);
        let inherited_times = parent_keys.clone().map(|key| key.0.clone()).max().unwrap_or_default();
        let own_times = inherited_times.iter().copied().filter(|&time| time > timestamp).chain([timestamp]).collect();
        let mut order_times = inherited_times.max(own_times);
        order_times.truncate(4);
        let depth = parent_keys.map(|key| key.1 + 1).max().unwrap_or(0);
        let sort_key = match post.header().get_order() {
            Some(order) => (vec![order.era, order.time], 0, 0, post.id()),
            None => (order_times, depth, timestamp, post.id()),
        };
        self.valid.insert(post.id(), ValidPost { post: post.clone(), index, past_bits, control_past, sort_key });

        for mut grant in self.create_grants(post) {
            grant.cancelled_by = self
                .revocations
                .iter()
                .filter(|revocation| self.is_cancelled_by(&grant, revocation))
                .map(Post::id)
                .collect();
            self.grants.push(grant);
        }
        if post.kind().is_revocation() {
            self.revocations.push(post.clone());
            for index in 0..self.grants.len() {
                if self.is_cancelled_by(&self.grants[index], post) {
                    self.grants[index].cancelled_by.insert(post.id());
                }
            }
        }
        true
    }

    pub fn get_valid_post(&self, id: &PostId) -> Option<&Post> {
        self.valid.get(id).map(|valid| &valid.post)
    }

    /// Returns the causal past of a valid post, without the post itself.
    pub fn list_past(&self, id: &PostId) -> Option<History> {
        let valid = self.valid.get(id)?;
        Some(
            (0..valid.index)
                .filter(|index| valid.has_ancestor(*index))
                .map(|index| self.insertion_order[index])
                .collect(),
        )
    }

    /// Returns the control posts in the causal past of a valid post.
    pub fn get_control_past(&self, id: &PostId) -> Option<&History> {
        self.valid.get(id).map(|valid| &*valid.control_past)
    }

    pub fn is_ancestor(&self, ancestor: &PostId, descendant: &PostId) -> bool {
        let pair = self.valid.get(ancestor).zip(self.valid.get(descendant));
        pair.is_some_and(|(ancestor, descendant)| descendant.has_ancestor(ancestor.index))
    }

    /// Returns the grants and revocations of all tangles, which is the history that decides every right.
    pub fn list_control_posts(&self) -> History {
        self.grants.iter().map(|grant| &grant.post).chain(&self.revocations).map(Post::id).collect()
    }

    pub fn list_revocations(&self) -> &[Post] {
        &self.revocations
    }

    /// Iterates over the revocations that cancel the `key_proof` of `post`.
    pub fn iterate_key_revocations(&self, post: &Post) -> impl Iterator<Item = &PostId> {
        self.get_key_grant(post).into_iter().flat_map(|grant| &grant.cancelled_by)
    }

    /// Iterates over the revocations that cancel the `role_proof` of `post`.
    pub fn iterate_role_revocations(&self, post: &Post) -> impl Iterator<Item = &PostId> {
        self.get_role_grant(post).into_iter().flat_map(|grant| &grant.cancelled_by)
    }

    pub fn is_signed_by_app(&self, post: &Post) -> bool {
        self.get_key_grant(post).is_some_and(|grant| grant.rank == KeyLevel::App as u8)
    }

    /// Returns whether the `role_proof` of `post` grants at least `role`.
    pub fn proves_role(&self, post: &Post, role: Role) -> bool {
        self.get_role_grant(post).is_some_and(|grant| grant.rank >= role as u8)
    }

    /// Iterates over the valid posts of all tangles in ID order.
    pub fn iterate_valid_posts(&self) -> impl Iterator<Item = &Post> {
        self.valid.values().map(|valid| &valid.post)
    }

    /// Returns those of the valid posts `ids` that belong to `tangle`, in display order.
    pub fn list_in_display_order(&self, tangle: TangleId, ids: impl IntoIterator<Item = PostId>) -> Vec<PostId> {
        let posts = ids.into_iter().filter_map(|id| self.valid.get(&id)).filter(|valid| valid.post.tangle() == tangle);
        posts.map(|valid| &valid.sort_key).collect::<BTreeSet<_>>().into_iter().map(|key| key.3).collect()
    }

    pub fn is_key_live(&self, identity: IdentityId, key: PublicKey, history: &History) -> bool {
        self.list_grants(identity, Subject::Key(key)).any(|grant| grant.is_live(history))
    }

    pub fn has_live_role(&self, feed: TangleId, identity: IdentityId, history: &History) -> bool {
        self.has_role_at_least(feed, identity, Role::Reader, history)
    }

    pub fn has_role_at_least(&self, feed: TangleId, identity: IdentityId, role: Role, history: &History) -> bool {
        self.list_grants(feed, Subject::Identity(identity))
            .any(|grant| grant.rank >= role as u8 && grant.is_live(history))
    }

    /// Returns whether any inserted post gives `identity` a role in `feed`, whether or not it was cancelled.
    pub fn was_ever_granted(&self, feed: TangleId, identity: IdentityId) -> bool {
        self.list_grants(feed, Subject::Identity(identity)).next().is_some()
    }

    /// Lists the revocations that cancel a grant of `key`, or a role of `identity` in `tangle`.
    pub fn list_access_revocations(&self, tangle: TangleId, identity: IdentityId, key: PublicKey) -> Vec<PostId> {
        let grants = self.list_grants(identity, Subject::Key(key));
        let grants = grants.chain(self.list_grants(tangle, Subject::Identity(identity)));
        grants.flat_map(|grant| &grant.cancelled_by).copied().collect()
    }

    /// Returns whether the past of `post` adds `key` to `identity`.
    pub fn is_key_added_before(&self, identity: IdentityId, key: PublicKey, post: &PostId) -> bool {
        self.list_grants(identity, Subject::Key(key)).any(|grant| self.is_ancestor(&grant.post.id(), post))
    }

    fn list_grants(&self, tangle: TangleId, subject: Subject) -> impl Iterator<Item = &Grant> {
        self.grants.iter().filter(move |grant| grant.subject == subject && grant.post.tangle() == tangle)
    }

    fn get_key_grant(&self, post: &Post) -> Option<&Grant> {
        let mut grants = self.list_grants(post.identity(), Subject::Key(post.header().key));
        grants.find(|grant| Some(grant.post.id()) == post.header().key_proof)
    }

    fn get_role_grant(&self, post: &Post) -> Option<&Grant> {
        let mut grants = self.list_grants(post.tangle(), Subject::Identity(post.identity()));
        grants.find(|grant| Some(grant.post.id()) == post.header().role_proof)
    }

    fn create_grants(&self, post: &Post) -> Vec<Grant> {
        let (subjects, rank) = match post.kind() {
            Kind::IdentityRoot => (vec![Subject::Key(post.header().key)], KeyLevel::Recovery as u8),
            Kind::AddKey { level, .. } => (list_subjects(post), *level as u8),
            Kind::FeedRoot { .. } => (vec![Subject::Identity(post.identity())], Role::Owner as u8),
            Kind::Grant { role, .. } => (list_subjects(post), *role as u8),
            _ => return Vec::new(),
        };
        let appointers: BTreeSet<_> = self
            .get_role_grant(post)
            .iter()
            .flat_map(|proof| proof.appointers.iter().copied().chain([post.identity()]))
            .chain(post.header().format_2.iter().flat_map(|fields| fields.seniors.iter().copied()))
            .collect();
        let create_grant = |subject| Grant {
            post: post.clone(),
            subject,
            rank,
            appointers: appointers.clone(),
            cancelled_by: History::new(),
        };
        subjects.into_iter().map(create_grant).collect()
    }

    /// Returns `None` if an ancestor is not valid or is of the wrong tangle or kind.
    fn compute_past(&self, post: &Post) -> Option<(Vec<u64>, Arc<History>)> {
        let header = post.header();
        let (mut bits, mut control_past) = (vec![0; self.valid.len().div_ceil(64)], Arc::<History>::default());
        for id in header.parents.iter().chain(&header.links) {
            let ancestor = self.valid.get(id)?;
            let is_identity_post = ancestor.post.kind().is_in_identity_log();
            let is_valid_parent = ancestor.post.tangle() == post.tangle()
                && is_identity_post == post.kind().is_in_identity_log()
                && format_2::is_permitted_parent(&ancestor.post, post);
            if (header.parents.contains(id) && !is_valid_parent) || (header.links.contains(id) && !is_identity_post) {
                return None;
            }
            bits.iter_mut().zip(&ancestor.past_bits).for_each(|(word, ancestor_word)| *word |= ancestor_word);
            bits[ancestor.index / 64] |= 1 << (ancestor.index % 64);
            if control_past.is_empty() {
                control_past = ancestor.control_past.clone();
            } else if control_past != ancestor.control_past {
                Arc::make_mut(&mut control_past).extend(ancestor.control_past.iter());
            }
            if ancestor.post.kind().is_control() {
                Arc::make_mut(&mut control_past).insert(*id);
            }
        }
        Some((bits, control_past))
    }

    /// Returns `None` if a proof is missing or cancelled.
    fn is_authorized(&self, post: &Post, past: &History) -> Option<bool> {
        if *post.kind() == Kind::IdentityRoot {
            return Some(true);
        }
        let key_grant = self.get_key_grant(post).filter(|grant| grant.is_live(past))?;
        let role = match post.header().role_proof {
            Some(_) => self.get_role_grant(post).filter(|grant| grant.is_live(past))?.rank,
            None => 0,
        };
        let has_level = |level: KeyLevel| key_grant.rank >= level as u8;
        let is_in_scope =
            matches!(key_grant.post.kind(), Kind::AddKey { scope, .. } if self.is_in_scope(scope, post.tangle()));
        let list_known =
            |subject| self.list_grants(post.tangle(), subject).filter(|grant| past.contains(&grant.post.id()));
        let is_own_key = |key: &PublicKey| {
            let is_own_app =
                |grant: &Grant| grant.rank == KeyLevel::App as u8 && grant.post.header().key == post.header().key;
            *key == post.header().key || list_known(Subject::Key(*key)).all(is_own_app)
        };
        let are_ranks_sufficient = match post.kind() {
            Kind::AddKey { level: KeyLevel::App, .. } | Kind::IdentityMerge => has_level(KeyLevel::Standard),
            Kind::RevokeKey { keys } if keys.iter().all(is_own_key) => has_level(KeyLevel::Standard),
            Kind::AddKey { .. } | Kind::RevokeKey { .. } => has_level(KeyLevel::Manage),
            _ if has_level(KeyLevel::Recovery) => false,
            Kind::IdentityRoot | Kind::FeedRoot { .. } | Kind::KeyNotice => has_level(KeyLevel::Standard),
            Kind::Content => role >= Role::Writer as u8 && (has_level(KeyLevel::Standard) || is_in_scope),
            Kind::Merge | Kind::ControlMerge => has_level(KeyLevel::Standard) || is_in_scope,
            Kind::Revoke { identities, .. } if identities.contains(&post.identity()) => {
                has_level(KeyLevel::Manage) && identities.len() == 1
            }
            Kind::Grant { .. } | Kind::Revoke { .. } => has_level(KeyLevel::Standard) && role >= Role::Admin as u8,
        };
        let is_subject_permitted = |subject| {
            let known: Vec<_> = list_known(subject).collect();
            !known.iter().any(|grant| grant.post.kind().is_root())
                && match post.kind() {
                    Kind::AddKey { .. } => known.is_empty(),
                    Kind::Grant { .. } => subject != Subject::Identity(post.identity()),
                    Kind::RevokeKey { .. } => {
                        !known.is_empty() && known.iter().all(|grant| self.may_revoke_key(key_grant, grant))
                    }
                    _ => {
                        !known.is_empty()
                            && known.iter().all(|grant| !grant.is_live(past) || grant.is_revocable_by(post.identity()))
                    }
                }
        };
        Some(are_ranks_sufficient && list_subjects(post).into_iter().all(is_subject_permitted))
    }

    fn is_cancelled_by(&self, grant: &Grant, revocation: &Post) -> bool {
        let post = &grant.post;
        if post.kind().is_root() || post.tangle() != revocation.tangle() {
            return false;
        }
        let grant_past = &self.valid[&post.id()].control_past;
        let is_named = list_subjects(revocation).contains(&grant.subject);
        let is_unseen = !self.is_ancestor(&post.id(), &revocation.id());
        let cancels_proof =
            |proof: Option<&Grant>| proof.is_some_and(|proof| proof.cancelled_by.contains(&revocation.id()));
        if matches!(post.kind(), Kind::AddKey { .. }) {
            // R1 and R3.
            return is_named
                || (cancels_proof(self.get_key_grant(post)) && (is_unseen || grant.rank == KeyLevel::App as u8));
        }
        let is_r2 = matches!(revocation.kind(), Kind::Revoke { kept_role, .. } if grant.rank > kept_role.map_or(0, |role| role as u8))
            && is_named
            && grant.is_revocable_by(revocation.identity())
            && !grant_past.contains(&revocation.id())
            && self.has_live_proofs(revocation, grant_past)
            && !self.has_live_copy(revocation, grant_past);
        is_r2 || self.is_concurrent_with_revocation(post, revocation)
    }

    fn has_live_proofs(&self, post: &Post, history: &History) -> bool {
        [self.get_key_grant(post), self.get_role_grant(post)].iter().flatten().all(|proof| !proof.is_cancelled(history))
    }

    /// Returns whether `revocation` ends a proof of `post` without having seen it.
    fn is_concurrent_with_revocation(&self, post: &Post, revocation: &Post) -> bool {
        self.ends_proof(revocation, post) && !self.has_seen(revocation, post)
    }

    /// Returns whether `revocation` ends a proof of `post`: rules R3 and R4 in a feed.
    fn ends_proof(&self, revocation: &Post, post: &Post) -> bool {
        let revocation_past = &self.valid[&revocation.id()].control_past;
        let is_r3 = self.get_role_grant(post).is_some_and(|proof| proof.cancelled_by.contains(&revocation.id()));
        let is_r4 = *revocation.kind() == Kind::KeyNotice
            && revocation.identity() == post.identity()
            && self.get_key_grant(post).is_some_and(|proof| proof.is_cancelled(revocation_past));
        is_r3 || is_r4
    }

    /// Returns whether a peer that has the valid posts `history` labels `post`, which needs `role`.
    fn is_labelled(&self, post: &Post, role: Role, history: &History) -> bool {
        let has_right = self.has_role_at_least(post.tangle(), post.identity(), role, history)
            && self.get_key_grant(post).is_some_and(|grant| match post.header().format_2 {
                Some(_) => !self.is_key_revoked_by_ending(post, grant, history),
                None => grant.is_live(history),
            });
        let is_known = |revocation: &&Post| revocation.tangle() == post.tangle() && history.contains(&revocation.id());
        !has_right
            && self.revocations.iter().filter(is_known).any(|revocation| {
                self.ends_proof(revocation, post) && !self.has_seen_with(revocation, post, |id| history.contains(id))
            })
    }
}
