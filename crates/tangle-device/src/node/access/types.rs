//! The requests, reports and warnings about roles and keys.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tangle_core::{Addition, IdentityId, PostId, PublicKey, Role, TangleId};

use super::Successors;
use crate::{Contact, Member};

/// A change of roles or keys. All of its posts are signed and stored together, or none is.
#[derive(Clone, Debug)]
pub enum AccessChange {
    /// Gives `role` to `contacts`, and demotes those with a higher one.
    Grant { feed: TangleId, contacts: Vec<Contact>, role: Role },
    /// With `is_cascading`, also removes the members that `identities` added.
    Remove { feed: TangleId, identities: Vec<IdentityId>, is_cascading: bool },
    /// Like `Remove`, and also removes all posts of those who lose their roles, including posts that arrive later.
    Purge { feed: TangleId, identities: Vec<IdentityId>, is_cascading: bool },
    /// Gives up the person's role, if any, and stops following.
    Leave { feed: TangleId },
    /// Grants lapsed members their former roles, lowered to `max_role`. Without `max_role`, nobody becomes an admin.
    ///
    /// Empty `identities` select all but the [suspect](tangle_core::LapsedGrant::is_suspect) grants and those with the
    /// cause [`RemovedEarlier`](tangle_core::LapseCause::RemovedEarlier).
    Restore { feed: TangleId, identities: Vec<IdentityId>, max_role: Option<Role> },
    /// With `is_cascading`, also revokes the keys and removes the members that `keys` added. The person's devices also
    /// remove those whose grants arrive later.
    RevokeKeys { keys: Vec<PublicKey>, is_cascading: bool },
}

/// Names a call of [`DeviceNode::start_access_change`](crate::DeviceNode::start_access_change).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AccessChangeId(pub(super) u64);

/// A role in one feed, held or formerly held by an identity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub feed: TangleId,
    pub identity: IdentityId,
    pub role: Role,
}

impl Membership {
    pub(super) fn from_addition(feed: TangleId, addition: &Addition) -> Self {
        Self { feed, identity: addition.identity, role: addition.role }
    }
}

/// The result of an [`AccessChange`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessReport {
    /// The ID of the change's first `grant`, `revoke` or `revoke_key`.
    pub id: PostId,
    /// The live keys that the revoked keys had added, directly or transitively, but not through this device.
    pub added_keys: Vec<PublicKey>,
    /// Likewise, the members that the revoked keys, or the removed or demoted admins, had added.
    pub added_members: Vec<Membership>,
    /// Those of `added_members` that a cascade removed, or demoted to their other role. It leaves the ones that the person lacks the right to remove.
    pub removed_members: Vec<Membership>,
    /// The people whom the revoked keys, or the keys and members that those added, had removed or demoted, with their former roles.
    #[serde(default)]
    pub former_members: Vec<Membership>,
    pub restored_members: Vec<Member>,
    /// The feeds that still lack a key notice. The device posts each once it has caught up on the feed.
    pub pending_notice_feeds: Vec<TangleId>,
    /// Whether every reachable home has the change's revocations. Until then, the status has an [`AccessWarning`].
    pub is_confirmed: bool,
    /// The addresses of the homes that were unreachable at the confirmation. They serve the subjects until they catch up.
    pub unreachable_homes: BTreeSet<String>,
}

impl AccessReport {
    pub(super) fn new(id: PostId) -> Self {
        Self {
            id,
            added_keys: Vec::new(),
            added_members: Vec::new(),
            removed_members: Vec::new(),
            former_members: Vec::new(),
            restored_members: Vec::new(),
            pending_notice_feeds: Vec::new(),
            is_confirmed: false,
            unreachable_homes: BTreeSet::new(),
        }
    }

    /// Names each converted feed by its ID, and lists each of its members once.
    pub(super) fn merge_converted_feeds(&mut self, successors: &Successors) {
        let resolve = |member: &Membership| (successors.resolve_feed(member.feed), member.identity);
        for members in [&mut self.added_members, &mut self.removed_members, &mut self.former_members] {
            let mut listed = BTreeSet::new();
            members.retain(|member| listed.insert(resolve(member)));
            members.iter_mut().for_each(|member| member.feed = resolve(member).0);
            members.sort_by_key(|member| member.feed);
        }
    }

    /// Makes `added_members` the `remaining` ones and the removed ones, by feed. A member who remains was not removed.
    pub(super) fn set_remaining_members(&mut self, remaining: Vec<Membership>) {
        let mut listed = BTreeSet::from_iter(remaining.iter().map(|member| (member.feed, member.identity)));
        self.removed_members.retain(|member| listed.insert((member.feed, member.identity)));
        self.added_members = [&self.removed_members[..], &remaining].concat();
        self.added_members.sort_by_key(|member| member.feed);
    }
}

/// The keys or people that an [`AccessWarning`] is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subjects<T> {
    pub count: usize,
    /// At most [`MAX_LISTED_SUBJECTS`](crate::limits::MAX_LISTED_SUBJECTS) of them.
    pub listed: Vec<T>,
}

impl<T> Default for Subjects<T> {
    fn default() -> Self {
        Self { count: 0, listed: Vec::new() }
    }
}

impl<T: Copy + PartialEq> Subjects<T> {
    pub(in crate::node) fn from_distinct<'a>(subjects: impl ExactSizeIterator<Item = &'a T>) -> Self
    where
        T: 'a,
    {
        Self { count: subjects.len(), listed: subjects.take(crate::limits::MAX_LISTED_SUBJECTS).copied().collect() }
    }

    /// Removes those of `subjects` that are listed.
    pub(super) fn remove_subjects(&mut self, subjects: &[T]) {
        self.count -= self.listed.extract_if(.., |subject| subjects.contains(subject)).count();
    }

    pub(super) fn add_subjects(&mut self, subjects: &[T]) {
        for subject in subjects {
            if !self.listed.contains(subject) {
                self.count += 1;
                self.listed.extend((self.listed.len() < crate::limits::MAX_LISTED_SUBJECTS).then_some(*subject));
            }
        }
    }
}

/// Access that differs from what the person decided. A warning lasts, also across restarts, until its cause ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessWarning {
    /// The revoked `keys` still work at some home of `feed_count` feeds. `pending_notice_count` of these feeds have
    /// no key notice yet.
    PendingKeyRevocation { keys: Subjects<PublicKey>, feed_count: usize, pending_notice_count: usize },
    /// The removed or demoted `members` still have their roles at some home of `feed`.
    PendingRemoval { feed: TangleId, members: Subjects<IdentityId> },
    /// `members` lost their roles as a side effect of a revocation.
    LapsedMembers { feed: TangleId, members: Subjects<IdentityId> },
    /// A revoked key of the person added `members`, and this device learned of it only after the revocation. Or a cascade
    /// that the person has not endorsed would remove them.
    SuspectMembers { feed: TangleId, members: Subjects<IdentityId> },
    /// The roles of `members` have changed in the predecessor of the converted `feed`, and an admin must repeat or overrule that.
    UnconvertedMembers { feed: TangleId, members: Subjects<IdentityId> },
    /// The recovery phrase has not revoked every earlier `manage` key, and such a key can revoke this device. Or it has
    /// not opened every feed. Recovering again, in the same store and with a network, ends that.
    IncompleteRecovery,
    /// This device has read posts of `members` in `feed` under an epoch that no valid post has given it since. It may lack a
    /// revocation, so nobody else can read what it writes there.
    UnverifiedEpoch { feed: TangleId, members: Subjects<IdentityId> },
}

impl AccessWarning {
    fn get_members_mut(&mut self) -> Option<(&mut TangleId, &mut Subjects<IdentityId>)> {
        match self {
            Self::PendingRemoval { feed, members }
            | Self::LapsedMembers { feed, members }
            | Self::SuspectMembers { feed, members }
            | Self::UnconvertedMembers { feed, members }
            | Self::UnverifiedEpoch { feed, members } => Some((feed, members)),
            Self::PendingKeyRevocation { .. } | Self::IncompleteRecovery => None,
        }
    }

    /// Names each converted feed by its ID, and merges the warnings of one kind about its two tangles.
    pub(super) fn merge_by_feed(warnings: Vec<Self>, successors: &Successors) -> Vec<Self> {
        let mut merged = Vec::<Self>::new();
        for mut warning in warnings {
            let kind = std::mem::discriminant(&warning);
            if let Some((feed, members)) = warning.get_members_mut()
                && let tangles = successors.resolve_tangles(*feed)
                && tangles.predecessor.is_some()
            {
                *feed = tangles.id;
                let others = merged.iter_mut().filter(|other| std::mem::discriminant(&**other) == kind);
                if let Some((_, others)) = others.filter_map(Self::get_members_mut).find(|(other, _)| **other == *feed)
                {
                    others.add_subjects(&members.listed);
                    others.count = others.count.max(members.count);
                    continue;
                }
            }
            merged.push(warning);
        }
        merged
    }

    pub fn is_pending_revocation(&self) -> bool {
        matches!(self, Self::PendingKeyRevocation { .. } | Self::PendingRemoval { .. })
    }
}
