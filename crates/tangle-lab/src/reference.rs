//! The validity rules and the display order, stated as directly as possible, as an oracle for checkers.
//!
//! It shares no logic with the product's graph. It materializes every causal past, so it suits a few thousand posts.

use std::collections::{BTreeMap, BTreeSet};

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
    past: History,
    /// Order times, depth, timestamp and ID.
    sort_key: (Vec<u64>, u64, u64, PostId),
}

/// Judges the posts of any number of tangles. Signatures and size limits are taken as checked.
#[derive(Default)]
pub struct ReferenceModel {
    valid: BTreeMap<PostId, ValidPost>,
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
    /// Judges `post` and returns whether it is valid. An ancestor that was not inserted before counts as rejected.
    pub fn insert_post(&mut self, post: &Post) -> bool {
        if self.valid.contains_key(&post.id()) {
            return true;
        }
        let Some(past) = self.compute_past(post).filter(|past| self.is_authorized(post, past).unwrap_or(false)) else {
            return false;
        };
        let timestamp = post.header().timestamp;
        let parent_keys = post.header().parents.iter().map(|parent| &self.valid[parent].sort_key);
        let inherited_times = parent_keys.clone().map(|key| key.0.clone()).max().unwrap_or_default();
        let own_times = inherited_times.iter().copied().filter(|&time| time > timestamp).chain([timestamp]).collect();
        let mut order_times = inherited_times.max(own_times);
        order_times.truncate(4);
        let depth = parent_keys.map(|key| key.1 + 1).max().unwrap_or(0);
        self.valid.insert(
            post.id(),
            ValidPost { post: post.clone(), past, sort_key: (order_times, depth, timestamp, post.id()) },
        );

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
    pub fn get_past(&self, id: &PostId) -> Option<&History> {
        self.valid.get(id).map(|valid| &valid.past)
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
        self.list_grants(feed, Subject::Identity(identity)).any(|grant| grant.is_live(history))
    }

    /// Returns whether any inserted post gives `identity` a role in `feed`, whether or not it was cancelled.
    pub fn was_ever_granted(&self, feed: TangleId, identity: IdentityId) -> bool {
        self.list_grants(feed, Subject::Identity(identity)).next().is_some()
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
    fn compute_past(&self, post: &Post) -> Option<History> {
        let (header, mut past) = (post.header(), History::new());
        for id in header.parents.iter().chain(&header.links) {
            let ancestor = self.valid.get(id)?;
            let is_identity_post = ancestor.post.kind().is_in_identity_log();
            let is_valid_parent =
                ancestor.post.tangle() == post.tangle() && is_identity_post == post.kind().is_in_identity_log();
            if (header.parents.contains(id) && !is_valid_parent) || (header.links.contains(id) && !is_identity_post) {
                return None;
            }
            past.extend(ancestor.past.iter().chain([id]));
        }
        Some(past)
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
        let is_in_scope = matches!(key_grant.post.kind(), Kind::AddKey { scope, .. } if scope.contains(&post.tangle()));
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
            Kind::Merge => has_level(KeyLevel::Standard) || is_in_scope,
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
                    Kind::RevokeKey { .. } => !known.is_empty(),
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
        let (grant_past, revocation_past) = (&self.valid[&post.id()].past, &self.valid[&revocation.id()].past);
        let is_named = list_subjects(revocation).contains(&grant.subject);
        let is_unseen = !revocation_past.contains(&post.id());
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
            && [self.get_key_grant(revocation), self.get_role_grant(revocation)]
                .iter()
                .flatten()
                .all(|proof| !proof.is_cancelled(grant_past));
        is_r2 || self.is_late(post, revocation)
    }

    /// Returns whether `revocation` ends a proof of `post` without having seen it: rules R3 and R4 in a feed.
    fn is_late(&self, post: &Post, revocation: &Post) -> bool {
        let revocation_past = &self.valid[&revocation.id()].past;
        let is_r3 = self.get_role_grant(post).is_some_and(|proof| proof.cancelled_by.contains(&revocation.id()));
        let is_r4 = *revocation.kind() == Kind::KeyNotice
            && revocation.identity() == post.identity()
            && self.get_key_grant(post).is_some_and(|proof| proof.is_cancelled(revocation_past));
        !revocation_past.contains(&post.id()) && (is_r3 || is_r4)
    }

    /// Returns whether a peer that has the valid posts `history` labels the content `post`.
    pub fn is_labelled(&self, post: &Post, history: &History) -> bool {
        let mut roles = self.list_grants(post.tangle(), Subject::Identity(post.identity()));
        let can_write = roles.any(|grant| grant.rank >= Role::Writer as u8 && grant.is_live(history))
            && self.get_key_grant(post).is_some_and(|grant| grant.is_live(history));
        let is_known = |revocation: &&Post| revocation.tangle() == post.tangle() && history.contains(&revocation.id());
        !can_write && self.revocations.iter().filter(is_known).any(|revocation| self.is_late(post, revocation))
    }
}
