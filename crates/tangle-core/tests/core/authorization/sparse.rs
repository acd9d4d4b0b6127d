//! What the sparse posts of an honest device have in their pasts, and what a revoked key or member can do to them.

use std::collections::BTreeSet;

use bytes::Bytes;
use tangle_core::limits::{CITATION_BUDGET, MAX_KEPT_IDS};
use tangle_core::*;

use super::paging::PagedGraph;
use super::support::{Device, Peer, Person, create_revoke};

fn create_feed<const N: usize>(roles: [Role; N]) -> (Peer, Person, [Person; N]) {
    let (mut peer, owner) = Peer::with_format(1, true, PostFormat::V2);
    let members = roles.map(|role| peer.add_member(&owner.phone, role).0);
    (peer, owner, members)
}

fn list_past(peer: &Peer, id: PostId) -> Vec<VerifiedPost> {
    peer.feed.list_causal_past(&[peer.get_index(id)]).into_iter().map(|index| peer.get_post(index)).collect()
}

fn get_header(peer: &Peer, id: PostId) -> Header {
    peer.get_post(peer.get_index(id)).header().clone()
}

fn get_seen_lists(peer: &Peer, id: PostId) -> SeenLists {
    get_header(peer, id).format_2.unwrap().seen
}

/// Replaces the laptop of `person`, and returns the notice.
fn replace_laptop(peer: &mut Peer, person: &mut Person) -> PostId {
    peer.revoke_key(&person.phone, &person.laptop);
    person.laptop = peer.add_key(&person.phone, KeyLevel::Standard, Vec::new());
    peer.post(&person.phone, Kind::KeyNotice).unwrap()
}

fn sign_summary(peer: &mut Peer, device: &Device) -> Option<PostId> {
    let summary = peer.compose(device, |composer, feed| composer.compose_summary(feed)).unwrap();
    (!summary.ids.is_empty()).then(|| peer.insert_valid(summary))
}

/// Tells whether `device` can hide `target` with the knowledge of `attacker` and the past of `target`.
fn can_hide(peer: &Peer, attacker: &Peer, device: &Device, target: PostId) -> bool {
    let mut attacker = attacker.clone();
    attacker.feed.insert(list_past(peer, target));
    attacker.feed.get_role(&device.identity) >= Some(Role::Admin) && attacker.post(device, Kind::Content).is_ok()
}

#[test]
fn a_message_has_no_post_of_another_writer_in_its_past() {
    let (mut peer, mut owner, [mut admin, author, mut other, removed]) =
        create_feed([Role::Admin, Role::Writer, Role::Writer, Role::Writer]);
    peer.grant_role(&admin.laptop, other.identity, Role::Writer).unwrap();
    peer.post(&admin.phone, create_revoke(removed.identity)).unwrap();
    for person in [&mut other, &mut admin, &mut owner] {
        peer.post(&person.laptop, Kind::Content).unwrap();
        replace_laptop(&mut peer, person);
    }
    peer.post(&owner.phone, create_revoke(author.identity)).unwrap();
    peer.grant_role(&admin.phone, author.identity, Role::Writer).unwrap();
    let id = peer.post(&author.laptop, Kind::Content).unwrap();
    let authors = BTreeSet::from_iter(list_past(&peer, id).iter().map(|post| post.identity()));
    assert_eq!(authors, BTreeSet::from([owner.identity, admin.identity, author.identity]));
}

#[test]
fn a_message_links_the_name_and_the_key_revocations_of_its_author_but_no_later_merge() {
    let (mut peer, _, [author]) = create_feed([Role::Writer]);
    let sign_merge = |peer: &mut Peer, device: &Device, body: &'static str| {
        let merge =
            peer.compose(device, |composer, _| composer.compose_identity_post(Kind::IdentityMerge, body.into()));
        peer.insert_valid(merge.unwrap())
    };
    let mut thief = peer.fork();
    let revocation = peer.revoke_key(&author.phone, &author.laptop);
    let (name, merge) = (sign_merge(&mut peer, &author.phone, "{}"), sign_merge(&mut peer, &author.phone, ""));
    let flood = sign_merge(&mut thief, &author.laptop, "{}");
    thief.revoke_key(&author.laptop, &author.laptop);
    peer.receive_from(&thief);
    let id = peer.post(&author.phone, Kind::Content).unwrap();
    let past = BTreeSet::from_iter(list_past(&peer, id).iter().map(|post| post.id()));
    assert_eq!([revocation, name, merge, flood].map(|id| past.contains(&id)), [true, true, false, false]);

    peer.post(&author.phone, Kind::KeyNotice).unwrap();
    assert_eq!(peer.feed.list_due_key_notices(&peer.logs[&author.identity]), []);
}

#[test]
fn neither_a_removed_admin_nor_a_revoked_key_can_hide_a_later_message() {
    let (mut peer, owner, [removed, admin, author]) = create_feed([Role::Admin, Role::Admin, Role::Writer]);
    let attacker = peer.fork();
    peer.post(&author.phone, Kind::Content).unwrap();
    peer.post(&owner.phone, create_revoke(removed.identity)).unwrap();
    peer.post(&author.phone, Kind::Content).unwrap();
    peer.revoke_key(&admin.phone, &admin.laptop);
    peer.post(&admin.phone, Kind::Merge).unwrap();
    let target = peer.post(&author.phone, Kind::Content).unwrap();
    let devices = [&removed.phone, &admin.laptop, &admin.phone];
    assert_eq!(devices.map(|device| can_hide(&peer, &attacker, device, target)), [false, false, true]);
}

#[test]
fn a_removed_writer_cannot_cancel_a_later_grant() {
    // grant(writer) <- revoke(writer) <- grant(member)
    //    ^---- promotion of the writer by an offline admin <- revoke(member)
    let (mut peer, owner, [writer, admin, member]) = create_feed([Role::Writer, Role::Admin, Role::Reader]);
    let mut attacker = peer.fork();
    peer.post(&owner.phone, create_revoke(writer.identity)).unwrap();
    peer.grant_role(&owner.phone, member.identity, Role::Writer).unwrap();
    let earlier_post = peer.post(&member.phone, Kind::Content).unwrap();
    attacker.grant_role(&admin.phone, writer.identity, Role::Admin).unwrap();
    attacker.post(&writer.phone, create_revoke(member.identity)).unwrap();
    peer.receive_from(&attacker);
    assert_eq!(peer.feed.get_role(&member.identity), Some(Role::Writer));
    assert!(!peer.feed.is_concurrent_with_revocation(peer.get_index(earlier_post)));
    peer.post(&member.phone, Kind::Content).unwrap();
}

#[test]
fn a_summary_replaces_the_revocations_about_admins_until_its_author_is_removed() {
    let (mut peer, owner, [mut first, mut second, mut third, author]) =
        create_feed([Role::Admin, Role::Admin, Role::Admin, Role::Writer]);
    let notices = [&mut first, &mut second, &mut third].map(|admin| replace_laptop(&mut peer, admin));
    assert_eq!(sign_summary(&mut peer, &author.phone), None);
    let summary = sign_summary(&mut peer, &third.phone).unwrap();
    assert_eq!(sign_summary(&mut peer, &second.phone), None);
    let id = peer.post(&author.phone, Kind::Content).unwrap();
    let header = get_header(&peer, id);
    assert_eq!(header.parents, [summary, header.role_proof.unwrap()]);
    assert!(notices.iter().all(|notice| peer.is_in_past(*notice, id)));

    let removal = peer.post(&owner.phone, create_revoke(third.identity)).unwrap();
    let id = peer.post(&author.phone, Kind::Content).unwrap();
    assert_eq!(
        [summary, notices[2], notices[1], removal].map(|other| peer.is_in_past(other, id)),
        [false, false, true, true]
    );
}

#[test]
fn an_admins_flood_stays_within_its_budget_and_ends_with_its_removal() {
    let (mut peer, owner, [admin, author]) = create_feed([Role::Admin, Role::Writer]);
    let mut attacker = peer.fork();
    let notices = vec![(Kind::KeyNotice, Bytes::from(vec![1; 20 * 256])); CITATION_BUDGET / 10];
    let compose = |composer: &mut Composer, feed: &Graph| composer.compose_sequence(feed, notices, Default::default());
    let flood = attacker.compose(&admin.phone, compose).unwrap();
    let flood_ids = flood.ids.clone();
    attacker.insert_valid(flood);
    let count_cited_notices = |peer: &mut Peer| {
        let id = peer.post(&author.phone, Kind::Content).unwrap();
        flood_ids.iter().filter(|notice| peer.is_in_past(**notice, id)).count()
    };
    let mut removed = peer.fork();
    peer.receive_from(&attacker);
    assert!((CITATION_BUDGET / 25..=CITATION_BUDGET / 20).contains(&count_cited_notices(&mut peer)));
    removed.post(&owner.phone, create_revoke(admin.identity)).unwrap();
    peer.receive_from(&removed);
    assert_eq!(count_cited_notices(&mut peer), 0);
}

#[test]
fn notices_keep_any_number_of_grants_and_list_each_once() {
    let (mut peer, mut owner, []) = create_feed([]);
    let identities =
        Vec::from_iter((0..MAX_KEPT_IDS / 2 + 10).map(|index| PostId(blake3::hash(&index.to_le_bytes()).into())));
    let members = Vec::from_iter(identities.iter().map(|&identity| Member { identity, role: Role::Reader }));
    let grants = peer.compose(&owner.laptop, |composer, feed| composer.compose_grants(feed, &members, &[])).unwrap();
    peer.insert_valid(grants);
    let mut thief = (peer.fork(), owner.laptop.clone());
    let first = replace_laptop(&mut peer, &mut owner);
    let (member, _) = peer.add_member(&owner.laptop, Role::Writer);
    let second = replace_laptop(&mut peer, &mut owner);
    let lists = [first, second].map(|notice| get_seen_lists(&peer, notice));
    assert_eq!(lists.map(|lists| (lists.has_adopted, lists.kept.len())), [(true, 20), (true, 2)]);
    assert_eq!(get_header(&peer, second).parents[0], first);

    let (accomplice, _) = thief.0.add_member(&thief.1, Role::Writer);
    peer.receive_from(&thief.0);
    assert_eq!(peer.feed.get_role(&accomplice.identity), None);
    assert_eq!(peer.feed.get_member_count() as usize, identities.len() + 2);
    let id = peer.post(&member.phone, Kind::Content).unwrap();
    assert!(list_past(&peer, id).len() < 25 && peer.is_in_past(second, id));
}

#[test]
fn the_removals_of_one_command_share_a_context_and_end_in_one_head() {
    let (mut peer, owner, members) = create_feed([Role::Writer; 3]);
    let identities = members.map(|member| member.identity);
    let removals = peer.compose(&owner.phone, |composer, feed| composer.compose_removals(feed, &identities)).unwrap();
    let (ids, last_post) = (removals.ids.clone(), removals.posts.last().unwrap().clone());
    peer.insert_valid(removals);
    let contexts = BTreeSet::from_iter(ids.iter().map(|id| peer.feed.get_dense_context(peer.get_index(*id))));
    assert!(ControlField::Batch.marks_post(&last_post) && last_post.header().parents == ids);
    assert_eq!(peer.feed.list_heads(), [*contexts.first().unwrap(), peer.get_index(last_post.id())]);
    assert_eq!(contexts.len(), 1);
}

#[test]
fn a_context_by_another_key_is_ignored() {
    let (mut peer, owner, [member]) = create_feed([Role::Writer]);
    let context = peer.post(&owner.phone, Kind::Merge).unwrap();
    let removal =
        peer.compose(&owner.laptop, |composer, feed| composer.compose_removals(feed, &[member.identity])).unwrap();
    let body = [&[0, ControlField::DenseContext as u8][..], &context.0].concat();
    let forged =
        sign_post(removal.posts.last().unwrap().header().clone(), body.into(), &owner.laptop.secret_key).unwrap();
    peer.feed.insert(vec![forged.clone()]);
    assert_eq!(peer.feed.get_dense_context(peer.get_index(forged.id())), peer.get_index(forged.id()));
}

#[test]
fn a_graph_without_pages_in_memory_composes_the_same_message() {
    let (mut peer, owner, [mut admin, removed, author]) = create_feed([Role::Admin, Role::Admin, Role::Writer]);
    for _ in 0..40 {
        peer.add_member(&admin.laptop, Role::Writer);
        replace_laptop(&mut peer, &mut admin);
    }
    peer.post(&owner.phone, create_revoke(removed.identity)).unwrap();
    let compose = |feed: &Graph| {
        let build = |composer: &mut Composer, _: &Graph| composer.compose_content(feed, vec![Bytes::new()]);
        peer.clone().compose(&author.phone, build).unwrap().ids
    };
    assert_eq!(PagedGraph::from_peer(&peer).run_query(compose), compose(&peer.feed));
}
