//! The members that an admin should look at after a revocation: those who lost a role by it, and those whom one of the
//! person's revoked keys added without appearing in the revocation's report.
//!
//! Both can come to light long after the revocation, so they are derived from control posts as these arrive.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tangle_core::{
    Graph, IdentityId, Issuers, KeyLevel, Kind, LapseCause, PostId, PublicKey, Role, TangleId, VerifiedPost,
};
use tangle_store::Store;

use super::members::list_added_members;
use super::{AccessWarning, Subjects};
use crate::Result;
use crate::node::Context;
use crate::node::invite::list_announcement_candidates;
use crate::node::values::Table;

const REVIEWS: Table<Review> = Table::new("review/1/");

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Review {
    /// The lapsed grant of each member.
    lapsed: BTreeMap<IdentityId, PostId>,
    /// The lapsed grants that the person decided not to restore.
    dismissed: BTreeMap<IdentityId, PostId>,
    suspects: BTreeSet<IdentityId>,
}

pub(in crate::node) struct Reviews(BTreeMap<TangleId, Review>);

impl Reviews {
    pub fn load(store: &Store) -> Self {
        Self(REVIEWS.list(store).into_iter().map(|(feed, review)| (feed.into(), review)).collect())
    }

    pub fn list_warnings(&self) -> Vec<AccessWarning> {
        let mut warnings = Vec::new();
        for (&feed, Review { lapsed, suspects, .. }) in &self.0 {
            if !suspects.is_empty() {
                warnings
                    .push(AccessWarning::SuspectMembers { feed, members: Subjects::from_distinct(suspects.iter()) });
            }
            if !lapsed.is_empty() {
                warnings.push(AccessWarning::LapsedMembers { feed, members: Subjects::from_distinct(lapsed.keys()) });
            }
        }
        warnings
    }

    pub fn list_suspects(&self, feed: &TangleId) -> Vec<IdentityId> {
        self.0.get(feed).into_iter().flat_map(|review| &review.suspects).copied().collect()
    }

    /// Ends the warnings about `identities` in `feed`, or about everyone if it is empty.
    pub fn dismiss_members(&mut self, context: &mut Context, feed: TangleId, identities: &[IdentityId]) {
        let (mut review, identities) =
            (self.0.get(&feed).cloned().unwrap_or_default(), BTreeSet::from_iter(identities));
        let is_selected = |identity: &IdentityId| identities.is_empty() || identities.contains(identity);
        review.dismissed.extend(review.lapsed.extract_if(.., |identity, _| is_selected(identity)));
        review.suspects.retain(|identity| !is_selected(identity));
        self.store_review(context, feed, review);
    }

    /// Takes the new control `posts` of `feed`, in the commit that stores them.
    pub fn handle_control_posts(
        &mut self,
        context: &mut Context,
        feed: TangleId,
        posts: &[VerifiedPost],
    ) -> Result<()> {
        let (identity, own_key, previous) = (context.identity.id, context.key, self.0.get(&feed));
        let mut candidates = previous.map(|review| review.suspects.clone()).unwrap_or_default();
        let (previous_count, log) = (candidates.len(), &context.identity.log);
        context.engine.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            for post in posts {
                let Kind::Grant { identities, .. } = post.kind() else { continue };
                let inviters =
                    list_announcement_candidates(graph, post).into_iter().map(|index| graph.get_author(index));
                let is_suspect = |(author, key)| {
                    author == identity && log.get_principal(&key).is_err() || candidates.contains(&author)
                };
                if inviters.chain([(post.identity(), post.header().key)]).any(is_suspect) {
                    candidates.extend(identities);
                }
            }
        })?;
        let mut review = previous.cloned().unwrap_or_default();
        let has_revocation = posts.iter().any(|post| post.kind().is_revocation());
        if candidates.len() > previous_count || has_revocation && previous_count > 0 {
            let keys = list_recently_revoked_keys(context);
            let issuers = Issuers::Keys { identity, keys: &keys, trusted_key: own_key };
            let added = list_added_members(context, [feed], issuers)?.into_iter();
            review.suspects = added.map(|member| member.identity).filter(|added| candidates.contains(added)).collect();
        }
        let review = context.get_store_mut().read_uncommitted_graph(&feed, |graph| {
            review.update_lapsed_members(graph, &identity, posts);
            review
        })?;
        self.store_review(context, feed, review);
        Ok(())
    }

    fn store_review(&mut self, context: &mut Context, feed: TangleId, review: Review) {
        if review == Review::default() {
            if self.0.remove(&feed).is_some() {
                REVIEWS.delete(context.get_store_mut(), feed.as_bytes());
                context.record_change();
            }
        } else if self.0.get(&feed) != Some(&review) {
            REVIEWS.put(context.get_store_mut(), feed.as_bytes(), &review);
            self.0.insert(feed, review);
            context.record_change();
        }
    }
}

impl Review {
    /// Visits all members only if `posts` can affect others than their subjects.
    fn update_lapsed_members(&mut self, graph: &Graph, own_identity: &IdentityId, posts: &[VerifiedPost]) {
        if graph.get_role(own_identity) < Some(Role::Admin) {
            return self.lapsed.clear();
        }
        let affects_all = |post: &VerifiedPost| match post.kind() {
            Kind::Grant { identities, .. } => identities.contains(own_identity),
            Kind::Revoke { identities, .. } => identities.iter().any(|identity| graph.has_been_admin(identity)),
            kind => *kind == Kind::KeyNotice && graph.has_been_admin(&post.identity()),
        };
        let grants = if posts.iter().any(affects_all) {
            self.lapsed.clear();
            graph.list_lapsed_grants()
        } else {
            let subjects = posts.iter().flat_map(|post| match post.kind() {
                Kind::Grant { identities, .. } | Kind::Revoke { identities, .. } => identities.as_slice(),
                _ => &[],
            });
            subjects
                .inspect(|identity| _ = self.lapsed.remove(identity))
                .filter_map(|identity| graph.find_lapsed_grant(identity))
                .collect()
        };
        for grant in grants {
            if grant.cause != LapseCause::RemovedEarlier && self.dismissed.get(&grant.identity) != Some(&grant.grant) {
                self.lapsed.insert(grant.identity, grant.grant);
            }
        }
    }
}

/// Lists the device keys that were revoked on this device, or after it was added. Other devices reported on the rest.
fn list_recently_revoked_keys(context: &Context) -> Vec<PublicKey> {
    let log = &context.identity.log;
    let keys = log.list_keys(&context.identity.id);
    let own_index = keys.iter().find(|info| info.key == context.key).and_then(|info| log.get_index(&info.grant));
    let is_recent = |revocation: PostId| {
        log.get_index(&revocation)
            .is_some_and(|index| Some(index) > own_index || context.is_local_key(&log.get_author(index).1))
    };
    keys.iter()
        .filter(|info| info.level > KeyLevel::App && info.revoked_by.is_some_and(is_recent))
        .map(|info| info.key)
        .collect()
}
