//! The checks that read signed posts.

use bytes::Bytes;
use data_encoding::HEXLOWER;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tangle_core::{Kind, Role, encode_posts};

use super::*;
use crate::history::{Author, Draft, Person, START_TIME_MS};

/// Device `a` exports `drafts`. Callers list descendants first, because a history has posts in any order.
fn create_export<'a>(root: &Draft, drafts: impl Iterator<Item = &'a Draft>) -> Builder {
    let posts: Vec<_> = drafts.map(|draft| draft.sign().into_post()).collect();
    let (feed, stream) = (root.id().to_string(), HEXLOWER.encode(&encode_posts(&posts)));
    let ids = posts.iter().map(|post| abbreviate_id(post.id())).collect();
    let builder = Builder::with_feed(feed.clone()).add("a", Operation::SignedPosts { feed: feed.clone(), stream });
    builder.add("a", Operation::Export { feed, ids })
}

/// ```text
/// root ── grant ── first ─┬─ revoke ── unauthorized ── descendant (by the owner)
///                         └─ concurrent
/// ```
/// Device `a` has exported all of them. Returns the IDs of first, concurrent, unauthorized and descendant.
fn create_revocation_history() -> (Builder, [String; 4]) {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let (owner, member) = (Person::generate(1, &mut rng), Person::generate(1, &mut rng));
    let root = owner.draft_feed_root(false, Bytes::new());
    let (owner_author, identities) = (owner.devices[0].with_role(root.id(), root.id()), vec![member.identity]);
    let draft_post = |author: &Author, kind, offset_ms, parent: &Draft| {
        author.draft_post(kind, START_TIME_MS + offset_ms, vec![parent.id()], vec![member.get_head()], Bytes::new())
    };
    let grant = draft_post(&owner_author, Kind::Grant { identities: identities.clone(), role: Role::Writer }, 1, &root);
    let member_author = member.devices[0].with_role(root.id(), grant.id());
    let first = draft_post(&member_author, Kind::Content, 2, &grant);
    let revoke = draft_post(&owner_author, Kind::Revoke { identities, kept_role: None }, 3, &first);
    let concurrent = draft_post(&member_author, Kind::Content, 4, &first);
    let unauthorized = draft_post(&member_author, Kind::Content, 5, &revoke);
    let descendant = draft_post(&owner_author, Kind::Content, 6, &unauthorized);

    let drafts = [&descendant, &unauthorized, &concurrent, &revoke, &first, &grant, &root];
    let builder = create_export(&root, drafts.into_iter().chain(&owner.log).chain(&member.log));
    (builder, [first, concurrent, unauthorized, descendant].map(|draft| abbreviate_id(draft.id())))
}

#[test]
fn detects_shown_posts_that_the_reference_rules_reject() {
    let (builder, [first, concurrent, unauthorized, descendant]) = create_revocation_history();
    builder.add_timeline("a", &[&first, &concurrent]).assert_violations(&[]);
    for id in [&unauthorized, &descendant] {
        builder.add_timeline("a", &[&first, &concurrent, id]).assert_violations(&[Promise::ShownPostsAreValid]);
    }
    let export = Operation::Export { feed: builder.feed.clone(), ids: Vec::new() };
    builder.add_timeline("b", &["unsigned"]).add("b", export).assert_violations(&[Promise::ShownPostsAreValid]);
}

#[test]
fn detects_hidden_valid_posts() {
    let (builder, [first, concurrent, unauthorized, _]) = create_revocation_history();
    builder.add_timeline("b", &[&first]).add_state("a", &unauthorized, Verdict::Rejected).assert_violations(&[]);
    builder.add_timeline("a", &[&first]).assert_violations(&[Promise::ValidPostsAreShown]);
    builder.add_timeline("b", &[&concurrent]).assert_violations(&[Promise::ValidPostsAreShown]);
    builder.add_state("b", &concurrent, Verdict::Rejected).assert_violations(&[Promise::ValidPostsAreShown]);
}

#[test]
fn detects_a_valid_post_that_was_dropped_instead_of_held() {
    let (builder, [_, concurrent, unauthorized, _]) = create_revocation_history();
    builder.add_state("b", &concurrent, Verdict::Held).assert_violations(&[]);
    builder.add_state("b", &unauthorized, Verdict::Unknown).assert_violations(&[]);
    builder.add_state("b", &concurrent, Verdict::Unknown).assert_violations(&[Promise::HeldPostsAreKept]);
}

#[test]
fn detects_an_order_that_all_devices_get_wrong() {
    let (builder, [first, concurrent, ..]) = create_revocation_history();
    builder.add_timeline("a", &[&concurrent, &first]).assert_violations(&[Promise::ReferenceOrder]);
}

#[test]
fn detects_labels_that_all_devices_get_wrong() {
    let (builder, [first, concurrent, ..]) = create_revocation_history();
    let export = builder.records.last().unwrap().operation.clone();
    let observe_labels = |labelled_ids: &[&str]| {
        let set_labels = |timeline: &mut Timeline| timeline.labelled_ids = to_strings(labelled_ids);
        let builder = builder.add_edited_timeline("b", &[&first, &concurrent], set_labels).add("b", export.clone());
        builder.add_edited_timeline("b", &[&first, &concurrent], set_labels)
    };
    observe_labels(&[&concurrent]).assert_violations(&[]);
    observe_labels(&[]).assert_violations(&[Promise::Labels]);
    observe_labels(&[&first, &concurrent]).assert_violations(&[Promise::Labels]);
}

/// ```text
/// root ── grant ── before ── revoke ── after ── forged (by the owner's revoked key)
/// ```
/// `revoke` removes the member, and links the revocation of the owner's first key. The devices `owner`, `thief` and
/// `member` have their real accounts. Returns the IDs of before, revoke, after and forged, and both identities.
fn create_removal_history() -> (Builder, [String; 4], [String; 2]) {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let (mut owner, member) = (Person::generate(2, &mut rng), Person::generate(1, &mut rng));
    let root = owner.draft_feed_root(false, Bytes::new());
    let [thief, author] = [0, 1].map(|index| owner.devices[index].with_role(root.id(), root.id()));
    let keys = vec![thief.secret_key.public_key()];
    let revoke_key = owner.append_post(&owner.recovery.clone(), Kind::RevokeKey { keys }, owner.get_head());
    let draft_post = |author: &Author, kind, parent: &Draft, links| {
        author.draft_post(kind, START_TIME_MS, vec![parent.id()], links, Bytes::new())
    };
    let identities = vec![member.identity];
    let grant = Kind::Grant { identities: identities.clone(), role: Role::Writer };
    let grant = draft_post(&thief, grant, &root, vec![member.get_head()]);
    let before = draft_post(&thief, Kind::Content, &grant, Vec::new());
    let revoke = draft_post(&author, Kind::Revoke { identities, kept_role: None }, &before, vec![revoke_key]);
    let after = draft_post(&author, Kind::Content, &revoke, Vec::new());
    let forged = draft_post(&thief, Kind::Content, &after, Vec::new());

    let drafts = [&forged, &after, &revoke, &before, &grant, &root].into_iter().chain(&owner.log).chain(&member.log);
    let mut builder = create_export(&root, drafts);
    for (name, author) in [("owner", &author), ("thief", &thief), ("member", &member.devices[0])] {
        let (identity, key) = (author.identity.to_string(), author.secret_key.public_key().to_string());
        builder = builder.add(name, Operation::Device { identity, key, feeds: Vec::new() });
    }
    let identities = [owner.identity, member.identity].map(|identity| identity.to_string());
    for identity in identities.clone() {
        builder =
            builder.add("a", Operation::GrantRequest { feed: builder.feed.clone(), identity, is_permanent: false });
    }
    (builder, [before, revoke, after, forged].map(|draft| abbreviate_id(draft.id())), identities)
}

#[test]
fn detects_a_reader_whose_revocation_is_in_the_posts_past() {
    let (builder, [before, _, after, _], [_, member]) = create_removal_history();
    for (device, promise) in [("thief", Promise::ReadAccess), ("member", Promise::RemovedMembersStopReading)] {
        builder.add_timeline(device, &[&before]).assert_violations(&[]);
        builder.add_timeline(device, &[&before, &after]).assert_violations(&[promise]);
    }
    let grant = Operation::GrantRequest { feed: builder.feed.clone(), identity: member, is_permanent: false };
    builder.add("a", grant).add_timeline("member", &[&before, &after]).assert_violations(&[]);
}

#[test]
fn detects_a_removed_member_without_the_past_of_its_removal() {
    let (builder, [before, revoke, ..], [_, identity]) = create_removal_history();
    let builder = builder.add("owner", Operation::MemberRemoved { feed: builder.feed.clone(), identity, id: revoke });
    let observe = |ids: &[&str]| {
        builder.add_healed_interval(&["owner", "member"], |healed| healed.skip_seconds(10).add_timeline("member", ids))
    };
    observe(&[&before]).assert_violations(&[]);
    observe(&[]).assert_violations(&[Promise::RemovedMembersStopReading]);
}

#[test]
fn detects_an_old_key_that_posts_after_a_recovery() {
    let (builder, [before, _, after, forged], _) = create_removal_history();
    let builder = builder.add("owner", Operation::Recovered);
    builder.add_timeline("b", &[&before, &after]).assert_violations(&[]);
    let violations = [Promise::ShownPostsAreValid, Promise::RecoveryIsFinal];
    builder.add_timeline("b", &[&before, &after, &forged]).assert_violations(&violations);
}

#[test]
fn detects_a_member_list_that_differs_from_the_reference_rules() {
    let (builder, [before, _, after, _], [owner, member]) = create_removal_history();
    let export = builder.records.iter().find(|record| matches!(record.operation, Operation::Export { .. })).unwrap();
    let observe = |identities: &[&str]| {
        let members = Operation::Members { feed: builder.feed.clone(), identities: to_strings(identities) };
        let builder = builder.add_timeline("b", &[&before, &after]).add("b", export.operation.clone());
        builder.add("b", members).add_timeline("b", &[&before, &after])
    };
    observe(&[&owner]).assert_violations(&[]);
    observe(&[&owner, &member]).assert_violations(&[Promise::Members]);
    observe(&[]).assert_violations(&[Promise::Members]);
}

#[test]
fn detects_plaintext_in_a_members_only_feed() {
    let owner = Person::generate(1, &mut ChaCha8Rng::seed_from_u64(0));
    for (is_public, expected) in [(true, &[][..]), (false, &[Promise::Encryption])] {
        let root = owner.draft_feed_root(is_public, Bytes::new());
        let (author, body) = (owner.devices[0].with_role(root.id(), root.id()), Bytes::from_static(b"\x01text"));
        let post = author.draft_post(Kind::Content, START_TIME_MS + 1, vec![root.id()], Vec::new(), body);
        create_export(&root, [&post, &root].into_iter().chain(&owner.log)).assert_violations(expected);
    }
}
