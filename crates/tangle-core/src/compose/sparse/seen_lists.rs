//! What a sparse revocation lists as seen.

use std::collections::BTreeSet;

use super::NeededPosts;
use super::lateness::Lateness;
use crate::authorization::ControlSet;
use crate::{Graph, IdentityId, Kind, PostId, PublicKey, Span};

/// The number of the latest revocations about a person that are examined for adoption.
const EXAMINED_REVOCATION_COUNT: usize = 8;

/// The posts of one person that a revocation has seen. `kept` may exceed the limit of one post.
#[derive(Default)]
pub(in crate::compose) struct Listing {
    pub kept: Vec<PostId>,
    pub spans: Vec<Span>,
    /// An earlier revocation whose lists have the further entries.
    pub adopted: Option<PostId>,
}

/// Lists the posts of those keys of `identity` that are `is_selected`. Control posts are kept only of a present or former admin.
/// With `dropped_ids`, it omits those posts and all spans, because the original of a copied removal has seen no message here.
pub(in crate::compose) fn create_listing(
    feed: &Graph,
    identity: &IdentityId,
    is_selected: impl Fn(&PublicKey) -> bool,
    dropped_ids: Option<&BTreeSet<PostId>>,
) -> Listing {
    let spans = if dropped_ids.is_some() { Vec::new() } else { feed.list_spans(identity, &is_selected) };
    let mut listing = Listing { spans, ..Listing::default() };
    if feed.has_been_admin(identity) {
        // Unless it is kept, a grant lapses and a revocation becomes late.
        let is_kept = |kind: &Kind| kind.is_revocation() || matches!(kind, Kind::Grant { .. });
        crate::visit_past_faults(Vec::from_iter(feed.iterate_posts_by(identity)), |index| {
            let post =
                feed.get_control_post(index).filter(|post| is_kept(post.kind()) && is_selected(&post.header().key));
            listing
                .kept
                .extend(post.map(|post| post.id()).filter(|id| dropped_ids.is_none_or(|ids| !ids.contains(id))));
        });
    }
    if let Some(inherited) = find_adoptable_listing(feed, identity, &listing) {
        let (kept, spans) = (BTreeSet::from_iter(inherited.kept), BTreeSet::from_iter(inherited.spans));
        listing.kept.retain(|id| !kept.contains(id));
        listing.spans.retain(|span| !spans.contains(span));
        listing.adopted = inherited.adopted;
    }
    listing
}

/// Returns the whole lists of the earlier revocation about `identity` with the most entries, with its ID as `adopted`.
///
/// It must not be late, have only entries of `listing`, and add no more posts to a past than it has entries.
fn find_adoptable_listing(feed: &Graph, identity: &IdentityId, listing: &Listing) -> Option<Listing> {
    let (authority, lateness) = (&feed.authority, Lateness::new(feed));
    let details = authority.find_subject(&feed.tangle(), &identity.0)?.get_details();
    let revocations = BTreeSet::from_iter(details.revocations.iter().chain(&details.notices).copied());
    let (kept, spans) = (BTreeSet::from_iter(&listing.kept), BTreeSet::from_iter(&listing.spans));
    let read_lists = |revocation: u32| {
        let id = authority.get_control(revocation).id;
        let mut lists = Listing { adopted: Some(id), ..Listing::default() };
        for source in authority.sets.list_members(authority.get_list_sources(&id), ControlSet::EMPTY, 0) {
            let seen = &authority.get_post(source).header().format_2.as_ref()?.seen;
            (seen.kept.iter().all(|id| kept.contains(id)) && seen.spans.iter().all(|span| spans.contains(span)))
                .then_some(())?;
            lists.kept.extend(&seen.kept);
            lists.spans.extend(&seen.spans);
        }
        let entry_count = BTreeSet::from_iter(&lists.kept).len() + BTreeSet::from_iter(&lists.spans).len();
        (entry_count > 0).then_some((entry_count, revocation, lists))
    };
    let is_timely = |&revocation: &u32| feed.contains_control_index(revocation) && !lateness.is_late(revocation);
    let examined = revocations.into_iter().rev().filter(is_timely).take(EXAMINED_REVOCATION_COUNT);
    let mut candidates = Vec::from_iter(examined.filter_map(read_lists));
    if candidates.is_empty() {
        return None;
    }
    candidates.sort_by_key(|&(entry_count, revocation, _)| std::cmp::Reverse((entry_count, revocation)));

    let empty_log = Graph::new(*identity);
    let log = feed.merge_identity_log(&empty_log);
    let proof = super::select_sparse_proof(feed, identity);
    let known = proof.map_or(ControlSet::EMPTY, |proof| authority.get_grant_control(proof).history);
    let is_compact = |&(entry_count, revocation, _): &(usize, u32, Listing)| {
        let needed_posts = NeededPosts::select(&log, Some(&authority.get_post(revocation).header().key));
        let added = authority.sets.list_members(authority.get_control(revocation).history, known, 0).into_iter();
        added.filter(|&control| !needed_posts.contains(&authority.get_control(control).id)).nth(entry_count).is_none()
    };
    candidates.into_iter().find(is_compact).map(|(.., lists)| lists)
}
