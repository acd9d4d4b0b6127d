//! Converted feeds: finding and following their two tangles (`links`, `follows`), keeping the roles equal (`copies`), and the owner's
//! command (`command`). [`FeedTangles`] resolves a feed to both.

mod command;
mod copies;
mod follows;
mod links;
mod origins;
mod successors;
mod superseded;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::{ControlField, IdentityId, TangleId, VerifiedPost};
use tangle_store::Store;
use tangle_sync::Time;

pub(super) use self::links::{list_awaited_successors, list_upheld_successors};
pub(super) use self::origins::{PartnerInputs, compute_partner_inputs};
pub use self::successors::{FeedTangles, Successors};
use self::superseded::{SUPERSEDED_SUCCESSORS, SupersededSuccessors};
use super::{AccessWarning, Subjects};
use crate::error::log_failure;
use crate::node::DeviceNode;
use crate::node::values::{Setting, Table};

/// By predecessor.
const LINKS: Table<Link> = Table::new("successor/1/");
/// By successor.
const CLAIMS: Table<Claim> = Table::new("predecessor/1/");
/// The tangles whose next review while followed also follows their partners. They named those while they were not followed, as
/// after an import, or this device has followed them again since.
const UNREVIEWED_TANGLES: Table<()> = Table::new("unreviewed-conversion/1/");
/// The empty successors of the person's unfinished conversions.
const UNNAMED_SUCCESSORS: Table<()> = Table::new("unnamed-successor/1/");
/// Whether the feeds that an earlier release stored have been searched for conversions.
const ARE_FEEDS_SEARCHED: Setting<bool> = Setting::new("conversion-search/1");

/// What the owner's key notices in a feed of format 1 say.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Link {
    successor: Option<TangleId>,
    state: LinkState,
    /// The number of successors that this device has followed for the feed, and whether the present one is among them.
    follow_count: u32,
    has_followed: bool,
    /// Whether this device has had all grants of both tangles.
    has_caught_up: bool,
    /// Whether this device has converted the feed, and has yet to tell the devices of earlier releases.
    needs_announcement: bool,
    unconfirmed_members: BTreeSet<IdentityId>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum LinkState {
    /// No notice names a successor, or the named tangle is none.
    #[default]
    Invalid,
    /// The successor's root has not arrived, or the person has a role only in the predecessor.
    Pending,
    Confirmed,
}

/// What the root of a feed of format 2 says.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Claim {
    predecessor: TangleId,
    /// Whether this device has followed the predecessor for the claim.
    has_followed: bool,
    /// Whether the predecessor is being downloaded for a person who has joined the successor.
    is_pending: bool,
}

/// Returns the predecessor that the root of `feed` names, also once `feed` is deleted.
pub(in crate::node) fn find_claimed_predecessor(context: &crate::node::Context, feed: &TangleId) -> Option<TangleId> {
    Some(CLAIMS.get(context.get_store(), &feed.0)?.predecessor)
}

pub(in crate::node) struct Conversions {
    links: BTreeMap<TangleId, Link>,
    claims: BTreeMap<TangleId, Claim>,
    successors: Successors,
    /// By predecessor.
    superseded: BTreeMap<TangleId, SupersededSuccessors>,
    unreviewed_tangles: BTreeSet<TangleId>,
    unnamed_successors: BTreeSet<TangleId>,
    /// The successors in [`follows::PROVISIONAL_FOLLOWS`], by predecessor.
    provisional_follows: BTreeMap<TangleId, TangleId>,
    /// The tangles that are reviewed again once the feed list has caught up.
    list_waiters: BTreeSet<TangleId>,
    /// The tangles that the next flush reviews.
    due_tangles: BTreeSet<TangleId>,
    /// By predecessor: when this device signs the copies that it has left to other devices.
    takeover_times: BTreeMap<TangleId, Duration>,
    /// `None` until the search has started.
    unsearched_feeds: Option<Vec<TangleId>>,
}

impl Conversions {
    pub fn load(store: &Store) -> Self {
        let links = BTreeMap::from_iter(LINKS.list(store).into_iter().map(|(feed, link)| (TangleId::from(feed), link)));
        let successors = Successors::default();
        for (feed, link) in links.iter().filter(|(_, link)| link.state == LinkState::Confirmed) {
            successors.set_successor(*feed, link.successor);
        }
        let list_tangles =
            |table: &Table<()>| BTreeSet::from_iter(table.list(store).into_iter().map(|(id, ())| id.into()));
        let claims = BTreeMap::from_iter(CLAIMS.list(store).into_iter().map(|(feed, claim)| (feed.into(), claim)));
        let unlinked_claimers = claims.iter().filter(|(_, claim)| !links.contains_key(&claim.predecessor));
        Self {
            unreviewed_tangles: list_tangles(&UNREVIEWED_TANGLES),
            unnamed_successors: list_tangles(&UNNAMED_SUCCESSORS),
            provisional_follows: (follows::PROVISIONAL_FOLLOWS.list(store).into_iter())
                .map(|(feed, successor)| (feed.into(), successor))
                .collect(),
            list_waiters: BTreeSet::new(),
            due_tangles: links.keys().chain(unlinked_claimers.map(|(feed, _)| feed)).copied().collect(),
            links,
            claims,
            successors,
            superseded: SUPERSEDED_SUCCESSORS
                .list(store)
                .into_iter()
                .map(|(feed, records)| (feed.into(), records))
                .collect(),
            takeover_times: BTreeMap::new(),
            unsearched_feeds: ARE_FEEDS_SEARCHED.get(store).map(|_| Vec::new()),
        }
    }

    pub fn get_successors(&self) -> &Successors {
        &self.successors
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        if self.due_tangles.is_empty() { self.takeover_times.values().min().copied() } else { Some(Duration::ZERO) }
    }

    pub fn list_warnings(&self) -> impl Iterator<Item = AccessWarning> {
        self.links.values().filter(|link| !link.unconfirmed_members.is_empty()).filter_map(|link| {
            let members = Subjects::from_distinct(link.unconfirmed_members.iter());
            Some(AccessWarning::UnconvertedMembers { feed: link.successor?, members })
        })
    }

    /// Returns the other tangle of the converted feed that `tangle` belongs to, or claims to.
    pub fn find_partner(&self, tangle: &TangleId) -> Option<TangleId> {
        let successor = self.links.get(tangle).and_then(|link| link.successor);
        let find_linker = || Some(*self.links.iter().find(|(_, link)| link.successor == Some(*tangle))?.0);
        successor.or_else(find_linker).or_else(|| Some(self.claims.get(tangle)?.predecessor))
    }

    /// Iterates over the feeds whose notices name `tangle` as a successor, superseded or not.
    pub fn iterate_naming_feeds(&self, tangle: TangleId) -> impl Iterator<Item = TangleId> {
        let linkers = self.links.iter().filter(move |(_, link)| link.successor == Some(tangle)).map(|(feed, _)| *feed);
        linkers.chain(
            self.superseded.iter().filter(move |(_, records)| records.contains_key(&tangle)).map(|(feed, _)| *feed),
        )
    }

    /// Returns the predecessor that `tangle` names, or else `tangle`.
    fn resolve_claim(&self, tangle: TangleId) -> TangleId {
        self.claims.get(&tangle).map_or(tangle, |claim| claim.predecessor)
    }

    /// Reviews `tangle` in the next flush if a conversion names it.
    pub fn schedule_review(&mut self, tangle: TangleId) {
        if self.links.contains_key(&tangle)
            || self.claims.contains_key(&tangle)
            || self.unreviewed_tangles.contains(&tangle)
            || self.iterate_naming_feeds(tangle).next().is_some()
            || self.claims.values().any(|claim| claim.predecessor == tangle)
        {
            self.due_tangles.insert(tangle);
        }
    }

    /// Takes the new control `posts` of `tangle`.
    pub fn handle_control_posts(&mut self, tangle: TangleId, posts: &[VerifiedPost]) {
        let names_feed = |post: &VerifiedPost| {
            post.header().format_2.as_ref().is_some_and(|fields| fields.predecessor.is_some())
                || post.kind().is_revocation() && ControlField::Successor.find_id(post).is_some()
        };
        if posts.iter().any(names_feed) {
            self.due_tangles.insert(tangle);
        } else if !posts.is_empty() {
            self.schedule_review(tangle);
        }
    }

    /// Takes a follow of `tangle` by this device, which applies to the other tangle of a converted feed too.
    pub fn handle_local_follow(&mut self, store: &mut Store, tangle: TangleId) {
        let link = self.links.get(&tangle).cloned();
        if link.is_some() || self.claims.contains_key(&tangle) {
            link.into_iter().for_each(|link| self.store_link(store, tangle, Link { follow_count: 0, ..link }));
            self.set_unreviewed(store, tangle, true);
            self.due_tangles.insert(tangle);
        }
    }

    fn set_unnamed(&mut self, store: &mut Store, successor: TangleId, is_unnamed: bool) {
        if is_unnamed && self.unnamed_successors.insert(successor) {
            UNNAMED_SUCCESSORS.put(store, &successor.0, &());
        } else if !is_unnamed && self.unnamed_successors.remove(&successor) {
            UNNAMED_SUCCESSORS.delete(store, &successor.0);
        }
    }

    /// With `is_unreviewed`, following `tangle` will review it.
    fn set_unreviewed(&mut self, store: &mut Store, tangle: TangleId, is_unreviewed: bool) {
        if is_unreviewed && self.unreviewed_tangles.insert(tangle) {
            UNREVIEWED_TANGLES.put(store, &tangle.0, &());
        } else if !is_unreviewed && self.unreviewed_tangles.remove(&tangle) {
            UNREVIEWED_TANGLES.delete(store, &tangle.0);
        }
    }

    fn store_link(&mut self, store: &mut Store, feed: TangleId, link: Link) {
        if self.links.get(&feed) != Some(&link) {
            LINKS.put(store, &feed.0, &link);
            self.links.insert(feed, link);
        }
    }

    fn store_claim(&mut self, store: &mut Store, feed: TangleId, claim: Claim) {
        if self.claims.insert(feed, claim) != Some(claim) {
            CLAIMS.put(store, &feed.0, &claim);
        }
    }
}

impl DeviceNode {
    /// Returns the converted feeds of this device. The result stays current.
    pub fn get_successors(&self) -> &Successors {
        &self.access.conversions.successors
    }

    /// Tells whether a list of feeds omits `tangle`, because it shows the other tangle of that converted feed.
    pub fn is_secondary_tangle(&self, tangle: &TangleId) -> bool {
        let Conversions { links, claims, successors, superseded, .. } = &self.access.conversions;
        let is_pending_successor = |link: &Link| link.successor == Some(*tangle) && link.state == LinkState::Pending;
        let is_pending_predecessor = |claim: &Claim| claim.predecessor == *tangle && claim.is_pending;
        successors.resolve_feed(*tangle) != *tangle
            || self.access.conversions.unnamed_successors.contains(tangle)
            || links
                .iter()
                .any(|(feed, link)| is_pending_successor(link) && link.has_followed && self.is_feed_followed(feed))
            || claims.iter().any(|(feed, claim)| is_pending_predecessor(claim) && self.is_feed_followed(feed))
            || superseded
                .values()
                .filter_map(|records| records.get(tangle))
                .any(|record| record.state == LinkState::Pending)
    }

    /// Like [`is_tangle_current`](Self::is_tangle_current), for both tangles of a converted feed. That includes a followed
    /// tangle whose download has yet to prove the conversion.
    pub fn is_feed_current(&self, feed: TangleId) -> bool {
        let conversions = &self.access.conversions;
        if conversions.list_waiters.contains(&feed) {
            return false;
        } else if let [predecessor, _] = self.list_feed_tangles(feed)[..] {
            return self.is_tangle_current(&predecessor) && self.is_tangle_current(&feed);
        }
        let partner = conversions.find_partner(&feed).filter(|partner| self.is_feed_followed(partner));
        partner.into_iter().chain([feed]).all(|tangle| self.is_tangle_current(&tangle) && !self.awaits_review(tangle))
    }

    /// Tells whether a followed feed may be about to turn out as one tangle of a converted feed.
    pub(in crate::node) fn is_conversion_unresolved(&self) -> bool {
        let Conversions { due_tangles, list_waiters, unsearched_feeds, .. } = &self.access.conversions;
        let mut tangles =
            due_tangles.union(list_waiters).copied().chain(self.iterate_deferred_tangles(links::REVIEW_ACTION));
        unsearched_feeds.as_ref().is_some_and(|feeds| !feeds.is_empty())
            || tangles
                .any(|tangle| self.is_feed_followed(&tangle) && self.get_successors().list_tangles(tangle).len() == 1)
    }

    pub(super) fn awaits_review(&self, tangle: TangleId) -> bool {
        let Conversions { due_tangles, list_waiters, unsearched_feeds, .. } = &self.access.conversions;
        due_tangles.contains(&tangle)
            || list_waiters.contains(&tangle)
            || unsearched_feeds.as_ref().is_some_and(|feeds| feeds.contains(&tangle))
            || self.iterate_deferred_tangles(links::REVIEW_ACTION).any(|other| other == tangle)
    }

    /// Lists the verified tangles to which this device may have sent an earlier request that named `feed`.
    pub(in crate::node) fn list_request_tangles(&self, feed: TangleId) -> Vec<TangleId> {
        let conversions = &self.access.conversions;
        let mut tangles = conversions.successors.list_tangles(feed);
        let superseded = conversions.superseded.get(&tangles[0]).into_iter().flatten();
        tangles.extend(superseded.filter(|(_, record)| record.state == LinkState::Confirmed).map(|(tangle, _)| tangle));
        tangles
    }

    pub(in crate::node) fn advance_conversions(&mut self, now: Time) {
        self.search_stored_feeds();
        self.settle_provisional_follows(now);
        if !self.access.conversions.list_waiters.is_empty() && !self.is_feed_list_stale() {
            let conversions = &mut self.access.conversions;
            conversions.due_tangles.append(&mut conversions.list_waiters);
        }
        let Conversions { due_tangles, takeover_times, .. } = &mut self.access.conversions;
        let takeovers =
            BTreeSet::from_iter(takeover_times.extract_if(.., |_, time| *time <= now.monotonic).map(|(feed, _)| feed));
        for tangle in &std::mem::take(due_tangles) | &takeovers {
            let is_takeover = takeovers.contains(&tangle);
            self.review_links(now, tangle);
            self.run_step(now, tangle, "announce a conversion", move |node, now| {
                node.announce_conversion(now, node.access.conversions.resolve_claim(tangle))
            });
            self.run_step(now, tangle, copies::COPY_ACTION, move |node, now| {
                node.sign_role_copies(now, node.access.conversions.resolve_claim(tangle), is_takeover)
            });
        }
    }

    /// An earlier release stores a conversion like any other key notice, and skips the invites that need approvals.
    fn search_stored_feeds(&mut self) {
        let (conversions, context) = (&mut self.access.conversions, &mut self.context);
        let is_first_call = conversions.unsearched_feeds.is_none();
        let feeds =
            conversions.unsearched_feeds.get_or_insert_with(|| self.feed_list.followed.iter().copied().collect());
        if feeds.is_empty() && !is_first_call {
            return;
        }
        while let Some(&feed) = feeds.last() {
            let read = |context: &mut crate::node::Context| {
                self.invites.read_skipped_posts(context, feed)?;
                crate::Result::Ok(
                    context.get_store_mut().read_uncommitted_graph(&feed, |graph| graph.has_conversion_notice())?,
                )
            };
            // The end of the load causes another flush.
            let Some(result) = Store::try_step(context, read) else { return };
            conversions
                .due_tangles
                .extend(log_failure("search for a conversion", result).unwrap_or(true).then_some(feed));
            feeds.pop();
        }
        ARE_FEEDS_SEARCHED.put(context.get_store_mut(), &true);
    }
}
