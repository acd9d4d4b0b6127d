//! The members that an admin should look at after a revocation: those who lost a role by it, and those whom one of the
//! person's revoked keys added without appearing in the revocation's report.
//!
//! Both can come to light long after the revocation, so they are derived from control posts as these arrive.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tangle_core::{
    Addition, CascadeInputs, CascadePlan, Graph, IdentityId, KeyLevel, Kind, LapseCause, LapsedGrant, PostId,
    PublicKey, Role, TangleId, VerifiedPost,
};
use tangle_store::Store;

use super::cascade_records::{OwnRecords, create_request};
use super::{AccessWarning, Subjects};
use crate::Result;
use crate::node::Context;
use crate::node::invite::list_announcement_candidates;
use crate::node::values::Table;

const REVIEWS: Table<Review> = Table::new("review/1/");
const DISPUTES: Table<Dispute> = Table::new("cascade-dispute/1/");

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Review {
    /// The lapsed grant of each member.
    lapsed: BTreeMap<IdentityId, PostId>,
    /// The lapsed grants that the person decided not to restore.
    dismissed: BTreeMap<IdentityId, PostId>,
    suspects: BTreeSet<IdentityId>,
}

/// The members that a cascade would remove if the person endorsed it.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Dispute {
    members: BTreeSet<IdentityId>,
    /// Those of `members` that the person decided to keep.
    dismissed: BTreeSet<IdentityId>,
}

pub(in crate::node) struct Reviews {
    reviews: BTreeMap<TangleId, Review>,
    disputes: BTreeMap<TangleId, Dispute>,
}

impl Reviews {
    pub fn load(store: &Store) -> Self {
        Self {
            reviews: REVIEWS.list(store).into_iter().map(|(feed, review)| (feed.into(), review)).collect(),
            disputes: DISPUTES.list(store).into_iter().map(|(feed, dispute)| (feed.into(), dispute)).collect(),
        }
    }

    pub fn list_warnings(&self) -> Vec<AccessWarning> {
        let mut warnings = Vec::new();
        for feed in BTreeSet::from_iter(self.reviews.keys().chain(self.disputes.keys()).copied()) {
            let suspects = self.list_suspects(&feed);
            if !suspects.is_empty() {
                warnings
                    .push(AccessWarning::SuspectMembers { feed, members: Subjects::from_distinct(suspects.iter()) });
            }
            if let Some(Review { lapsed, .. }) = self.reviews.get(&feed).filter(|review| !review.lapsed.is_empty()) {
                warnings.push(AccessWarning::LapsedMembers { feed, members: Subjects::from_distinct(lapsed.keys()) });
            }
        }
        warnings
    }

    pub fn list_suspects(&self, feed: &TangleId) -> Vec<IdentityId> {
        let suspects = self.reviews.get(feed).into_iter().flat_map(|review| &review.suspects);
        let disputed =
            self.disputes.get(feed).into_iter().flat_map(|dispute| dispute.members.difference(&dispute.dismissed));
        Vec::from_iter(BTreeSet::from_iter(suspects.chain(disputed).copied()))
    }

    pub fn set_disputed_members(&mut self, context: &mut Context, feed: TangleId, additions: &[Addition]) {
        let members = BTreeSet::from_iter(additions.iter().map(|addition| addition.identity));
        let dismissed = self.disputes.get(&feed).map(|dispute| &dispute.dismissed & &members).unwrap_or_default();
        store_record(context, (&DISPUTES, &mut self.disputes), feed, Dispute { members, dismissed });
    }

    /// Ends the warnings about `identities` in `feed`, or about everyone if it is empty.
    pub fn dismiss_members(&mut self, context: &mut Context, feed: TangleId, identities: &[IdentityId]) {
        let (mut review, identities) =
            (self.reviews.get(&feed).cloned().unwrap_or_default(), BTreeSet::from_iter(identities));
        let is_selected = |identity: &IdentityId| identities.is_empty() || identities.contains(identity);
        review.dismissed.extend(review.lapsed.extract_if(.., |identity, _| is_selected(identity)));
        review.suspects.retain(|identity| !is_selected(identity));
        store_record(context, (&REVIEWS, &mut self.reviews), feed, review);
        let mut dispute = self.disputes.get(&feed).cloned().unwrap_or_default();
        dispute.dismissed.extend(dispute.members.iter().copied().filter(is_selected));
        store_record(context, (&DISPUTES, &mut self.disputes), feed, dispute);
    }

    /// Takes the new control `posts` of `feed`, in the commit that stores them.
    pub fn handle_control_posts(
        &mut self,
        context: &mut Context,
        feed: TangleId,
        posts: &[VerifiedPost],
    ) -> Result<()> {
        let (identity, previous) = (context.identity.id, self.reviews.get(&feed));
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
            let request = create_request(context, &list_recently_revoked_keys(context), &[]);
            let additions = OwnRecords::load(context)
                .evaluate_feed(context, feed, Some(&request), |plan, _| plan.list_additions())?;
            let added = additions.iter().map(|addition| addition.identity);
            review.suspects = added.filter(|added| candidates.contains(added)).collect();
        }
        review.update_lapsed_members(context, feed, posts)?;
        if self.disputes.contains_key(&feed) {
            let disputed =
                OwnRecords::load(context).evaluate_feed(context, feed, None, |plan, _| plan.list_disputed_members())?;
            self.set_disputed_members(context, feed, &disputed);
        }
        store_record(context, (&REVIEWS, &mut self.reviews), feed, review);
        Ok(())
    }
}

/// Keeps `record` in `table` and in its copy `records`, unless it is the default.
fn store_record<T: Default + PartialEq + Serialize + DeserializeOwned>(
    context: &mut Context,
    (table, records): (&Table<T>, &mut BTreeMap<TangleId, T>),
    feed: TangleId,
    record: T,
) {
    if record == T::default() {
        if records.remove(&feed).is_some() {
            table.delete(context.get_store_mut(), feed.as_bytes());
            context.record_change();
        }
    } else if records.get(&feed) != Some(&record) {
        table.put(context.get_store_mut(), feed.as_bytes(), &record);
        records.insert(feed, record);
        context.record_change();
    }
}

impl Review {
    /// Visits all members only if `posts` can affect others than their subjects, and reads the records and the invites only then,
    /// or if a cascade has removed a subject.
    fn update_lapsed_members(&mut self, context: &mut Context, feed: TangleId, posts: &[VerifiedPost]) -> Result<()> {
        let identity_log = &context.identity.log;
        let subjects = Vec::from_iter(posts.iter().flat_map(|post| match post.kind() {
            Kind::Grant { identities, .. } | Kind::Revoke { identities, .. } => identities.as_slice(),
            _ => &[],
        }));
        let list_grants = |plan: &CascadePlan, affects_all: bool| -> Vec<LapsedGrant> {
            match affects_all {
                true => plan.list_lapsed_grants(),
                false => subjects.iter().filter_map(|identity| plan.find_lapsed_grant(identity)).collect(),
            }
        };
        let (affects_all, grants) = context.engine.get_store_mut().read_uncommitted_graph(&feed, |graph: &Graph| {
            if graph.get_role(&identity_log.tangle()) < Some(Role::Admin) {
                return (true, Some(Vec::new()));
            }
            let affects_all = posts.iter().any(|post| match post.kind() {
                Kind::Grant { identities, .. } => identities.contains(&identity_log.tangle()),
                Kind::Revoke { identities, .. } => identities.iter().any(|identity| graph.has_been_admin(identity)),
                kind => *kind == Kind::KeyNotice && graph.has_been_admin(&post.identity()),
            });
            let needs_records = affects_all || subjects.iter().any(|identity| graph.has_cascade_removal(identity));
            let inputs = CascadeInputs::new(identity_log);
            (affects_all, (!needs_records).then(|| list_grants(&graph.plan_cascades(inputs), false)))
        })?;
        let grants = match grants {
            Some(grants) => grants,
            None => OwnRecords::load(context)
                .evaluate_feed(context, feed, None, |plan, _| list_grants(plan, affects_all))?,
        };
        if affects_all {
            self.lapsed.clear();
        }
        subjects.iter().for_each(|identity| _ = self.lapsed.remove(identity));
        for grant in grants {
            if grant.cause != LapseCause::RemovedEarlier && self.dismissed.get(&grant.identity) != Some(&grant.grant) {
                self.lapsed.insert(grant.identity, grant.grant);
            }
        }
        Ok(())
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
