//! Post format 2: its bytes, an honest device's posts, and the parts of the graph that only it has.

use bytes::Bytes;
use data_encoding::HEXLOWER;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tangle_core::*;

use super::paging::PagedGraph;
use super::support::{Device, Peer, create_revoke};

fn publish(peer: &mut Peer, device: &Device, count: usize) -> Vec<PostId> {
    let composition = peer.compose(device, |composer, feed| composer.compose_content(feed, vec!["text".into(); count]));
    let ids = composition.as_ref().unwrap().ids.clone();
    peer.insert_valid(composition.unwrap());
    ids
}

fn compose_change(
    peer: &mut Peer,
    device: &Device,
    kind: ChangeKind,
    target: PostId,
    earlier: &[PostId],
) -> Composition {
    let body = ChangeBody { kind, target, legacy_text: None }.encode();
    let parents = Vec::from_iter(earlier.iter().map(|id| peer.feed.get_index(id).unwrap()));
    peer.compose(device, |composer, feed| composer.compose_merge(feed, body, &parents)).unwrap()
}

/// Returns a peer whose feed has a post of every kind, and a well-formed post for each field that no device sets yet.
fn create_sample() -> (Peer, Vec<Post>) {
    let (mut peer, owner) = Peer::with_format(1, false, PostFormat::V2);
    let (member, grant) = peer.add_member(&owner.phone, Role::Writer);
    let ids = publish(&mut peer, &member.laptop, 6);
    let deletion = compose_change(&mut peer, &member.laptop, ChangeKind::Delete, ids[0], &[]);
    peer.insert_valid(deletion);
    peer.post(&member.phone, Kind::Merge).unwrap();
    peer.revoke_key(&member.phone, &member.laptop);
    peer.post(&member.phone, Kind::KeyNotice).unwrap();
    peer.post(&owner.phone, create_revoke(member.identity)).unwrap();
    let sign_variant = |id: PostId, device: &Device, change: &dyn Fn(&mut Kind, &mut Format2Fields)| {
        let mut header = peer.posts.iter().find(|post| post.id() == id).unwrap().header().clone();
        change(&mut header.kind, header.format_2.get_or_insert_default());
        Post::from(sign_post(header, "variant".into(), &device.secret_key).unwrap())
    };
    let variants = vec![
        sign_variant(owner.phone.key_proof, &owner.recovery, &|_, _| {}),
        sign_variant(peer.feed.tangle(), &owner.phone, &|_, fields| fields.predecessor = Some(PostId([1; 32]))),
        sign_variant(grant, &owner.phone, &|kind, fields| {
            (*kind, fields.seniors) =
                (Kind::Grant { identities: vec![member.identity], role: Role::Admin }, vec![PostId([2; 32])]);
        }),
        sign_variant(ids[5], &member.laptop, &|_, fields| {
            fields.order = Order { era: u64::MAX, time: 0 };
            fields.references.as_mut().unwrap().epoch = Some(grant);
        }),
        sign_variant(peer.posts.last().unwrap().id(), &owner.phone, &|_, fields| {
            (fields.seen.has_adopted, fields.seen.kept) = (true, vec![grant]);
        }),
    ];
    (peer, variants)
}

fn describe_post(post: &Post) -> Value {
    json!({
        "kind": post.kind().name(),
        "canonical_header": HEXLOWER.encode(&post.encode_canonical_header()),
        "body": HEXLOWER.encode(post.body().bytes_or_empty()),
        "id": HEXLOWER.encode(&post.id().0),
        "signature": HEXLOWER.encode(&post.signature().0),
    })
}

/// It starts from the fixture's stream, so a change to the choice of parents does not affect it.
#[test]
fn fixture_decodes_verifies_and_encodes_to_the_same_bytes() {
    let fixture: Value = serde_json::from_str(include_str!("../../fixtures/format-v2.json")).unwrap();
    let stream = HEXLOWER.decode(fixture["stream"].as_str().unwrap().as_bytes()).unwrap();
    let posts = decode_posts(stream.clone().into()).unwrap();
    assert_eq!(Value::from_iter(posts.iter().map(describe_post)), fixture["posts"]);
    assert_eq!(encode_posts(&posts), stream);
    let (mut verified, invalid) = verify_posts(posts);
    assert_eq!(invalid, []);
    verified.truncate(fixture["log_length"].as_u64().unwrap() as usize);
    let mut graph = Graph::new(verified.last().unwrap().tangle());
    graph.insert(verified);
    assert_eq!(HEXLOWER.encode(&graph.get_checkpoint(graph.len()).digest), fixture["checkpoint_digest"]);
}

#[test]
fn entries_and_posts_encode_to_streams_with_the_same_posts() {
    let (peer, variants) = create_sample();
    let (mut encoder, mut stream) = (PostEncoder::new(), Vec::new());
    for (index, post) in (0..).zip(&peer.posts) {
        encoder.encode_entry(&peer.feed, index, &post.signature(), post.body(), &mut stream);
    }
    variants.iter().for_each(|post| encoder.encode(post, &mut stream));
    let expected = Vec::from_iter(peer.posts.iter().cloned().map(Post::from).chain(variants));
    assert_eq!(decode_posts(stream.into()).unwrap(), expected);
}

#[test]
fn a_peer_that_skips_an_add_key_of_format_2_decodes_the_posts_around_it() {
    let (peer, variants) = create_sample();
    let [root, add_key] = [0, 1].map(|index| Post::clone(&peer.posts[index]));
    let mut stream = encode_posts(&[root.clone(), variants[0].clone(), add_key.clone()]);
    stream[encode_posts(std::slice::from_ref(&root)).len()] = 3;
    assert_eq!(PostDecoder::new().decode(stream.into()).unwrap(), [root, add_key]);
}

#[test]
fn a_field_that_the_kind_lacks_is_malformed() {
    let (peer, _) = create_sample();
    type Mutation = fn(&mut Header);
    fn get_fields(header: &mut Header) -> &mut Format2Fields {
        header.format_2.get_or_insert_default()
    }
    let cases: [(&str, Mutation); 11] = [
        ("identity_root", |header| _ = get_fields(header)),
        ("revoke_key", |header| _ = get_fields(header)),
        ("control_merge", |header| header.format_2 = None),
        ("grant", |header| {
            header.kind = Kind::Grant { identities: vec![PostId([1; 32]), PostId([2; 32])], role: Role::Reader }
        }),
        ("grant", |header| get_fields(header).seniors = vec![PostId([1; 32])]),
        ("grant", |header| get_fields(header).seen.has_adopted = true),
        ("revoke", |header| get_fields(header).operation = None),
        ("key_notice", |header| get_fields(header).references = Some(ContentReferences::FIRST)),
        ("content", |header| get_fields(header).references.as_mut().unwrap().sequence = 0),
        ("content", |header| get_fields(header).references.as_mut().unwrap().has_target = true),
        ("content", |header| get_fields(header).references.as_mut().unwrap().previous = Some(PostId([1; 32]))),
    ];
    for (index, (kind, mutate)) in cases.into_iter().enumerate() {
        let post = peer.posts.iter().find(|post| post.kind().name() == kind).unwrap();
        let mut header = post.header().clone();
        mutate(&mut header);
        assert!(Post::new(header, post.body().clone(), post.signature()).is_err(), "case {index}");
    }
}

#[test]
fn the_largest_post_fits_the_bound_of_the_stream() {
    let (peer, _) = create_sample();
    let post = peer.posts.last().unwrap();
    let list_ids = |seed: u8, count: usize| {
        Vec::from_iter((0..count).map(|index| PostId(blake3::keyed_hash(&[seed; 32], &index.to_le_bytes()).into())))
    };
    let mut header = Header {
        parents: list_ids(0, limits::MAX_PARENTS),
        links: list_ids(1, limits::MAX_LINKS),
        ..post.header().clone()
    };
    let spans = list_ids(2, limits::MAX_SPANS).into_iter().map(|head| Span { head, first_sequence: 1 }).collect();
    header.format_2.as_mut().unwrap().seen =
        SeenLists { has_adopted: true, kept: list_ids(3, limits::MAX_KEPT_IDS), spans };
    let create_post = |size| Post::new(header.clone(), vec![0; size], post.signature());
    assert!(
        encode_posts(&[create_post(limits::MAX_LISTING_BODY_BYTES).unwrap()]).len() <= limits::MAX_ENCODED_POST_BYTES
    );
    assert!(create_post(limits::MAX_LISTING_BODY_BYTES + 1).is_err());
}

#[test]
fn a_removal_labels_exactly_the_posts_that_its_author_lacked() {
    let (mut peer, owner) = Peer::with_format(2, false, PostFormat::V2);
    let (member, _) = peer.add_member(&owner.phone, Role::Writer);
    let mut writer = peer.clone();
    let ids = Vec::from_iter([1, 7, 40, 52].into_iter().flat_map(|count| publish(&mut writer, &member.laptop, count)));
    let is_withheld = |post: &&VerifiedPost| [0, 15, 16, 63, 99].iter().any(|&index| ids[index] == post.id());
    let (withheld, received): (Vec<_>, Vec<_>) = writer.posts.iter().partition(is_withheld);
    peer.feed.insert(received.into_iter().cloned().collect());
    let removal = peer.post(&owner.phone, create_revoke(member.identity)).unwrap();
    peer.feed.insert(writer.posts.clone());

    let mut labelled = ids.clone();
    labelled.retain(|id| peer.feed.is_concurrent_with_revocation(peer.feed.get_index(id).unwrap()));
    assert_eq!(labelled, Vec::from_iter(withheld.iter().map(|post| post.id())));
    let removal = peer.feed.get_control_post(peer.feed.get_index(&removal).unwrap()).unwrap();
    assert_eq!(removal.header().format_2.as_ref().unwrap().seen.spans.len(), 3);
}

#[test]
fn a_post_sorts_after_what_its_author_had_seen_with_any_clock() {
    let (mut peer, owner) = Peer::with_format(3, true, PostFormat::V2);
    let mut ids = Vec::new();
    for timestamp in [5_000, 1 << 50, 2_000, 2_000, u64::MAX - 1, 0] {
        peer.timestamp = timestamp;
        ids.extend(publish(&mut peer, &owner.phone, 2));
    }
    let page = peer.feed.list_page_after(None, 100, PageFilter::Content);
    assert_eq!(Vec::from_iter(page.into_iter().map(|index| peer.feed.get_id(index))), ids);
}

#[test]
fn a_change_follows_any_number_of_concurrent_changes_and_control_posts() {
    let (mut peer, owner) = Peer::with_format(4, true, PostFormat::V2);
    let target = publish(&mut peer, &owner.phone, 1)[0];
    let changes =
        Vec::from_iter((0..300).map(|_| compose_change(&mut peer, &owner.phone, ChangeKind::Delete, target, &[])));
    let compose_notice = |composer: &mut Composer, feed: &Graph| {
        composer.compose_feed_post(feed, Kind::KeyNotice, Bytes::new()).unwrap()
    };
    let notices = Vec::from_iter((0..300).map(|_| peer.compose(&owner.phone, compose_notice)));
    let ids = Vec::from_iter(changes.into_iter().chain(notices).map(|composition| peer.insert_valid(composition)));
    let restore = compose_change(&mut peer, &owner.phone, ChangeKind::Restore, target, &ids[..300]);
    let restore = peer.insert_valid(restore);
    let get_index = |id| peer.feed.get_index(id).unwrap();
    assert!(ids.iter().all(|id| peer.feed.is_in_past(get_index(id), get_index(&restore))));
}

#[test]
fn checkpoints_identify_sets_in_any_order_and_with_any_part_in_memory() {
    let (mut peer, owner) = Peer::with_format(5, true, PostFormat::V2);
    let (rng, mut devices) = (&mut ChaCha8Rng::seed_from_u64(5), vec![owner.phone.clone()]);
    while peer.feed.len() < 1300 {
        devices.push(peer.add_member(&owner.phone, Role::Writer).0.laptop);
        (0..8).for_each(|_| _ = publish(&mut peer, devices.choose(rng).unwrap(), rng.random_range(1..40)));
    }
    let (paged, mut digests) = (PagedGraph::from_peer(&peer), std::collections::BTreeSet::new());
    let is_content = |index: &u32| peer.feed.is_content(*index);
    for count in Vec::from_iter((0..peer.feed.len()).filter(is_content).step_by(97).map(|index| index + 1)) {
        // Removing a post that links identity posts would remove those too.
        let is_removed =
            |index: &u32| is_content(index) && index.is_multiple_of(11) && peer.feed.get_links(*index).is_empty();
        for removed in [Vec::new(), Vec::from_iter((0..count).filter(is_removed))] {
            let remaining = (0..count).filter(|index| !removed.contains(index));
            let mut posts = Vec::from_iter(remaining.map(|index| peer.posts[index as usize].clone()));
            posts.shuffle(rng);
            let mut other = Graph::new(peer.feed.tangle());
            other.insert(posts);
            let expected = other.get_checkpoint(other.len());
            assert_eq!(paged.run_query(|graph| graph.get_checkpoint_without(count, &removed)), Some(expected));
            assert!(digests.insert(expected.digest) || removed.is_empty() || count < 30, "count = {count}");
        }
    }
}

#[test]
fn a_removal_is_its_own_short_copy_and_keeps_the_spans() {
    for kept_role in [None, Some(Role::Reader)] {
        let (mut peer, owner) = Peer::with_format(1, false, PostFormat::V2);
        let (member, _) = peer.add_member(&owner.phone, Role::Writer);
        let seen_ids = publish(&mut peer, &member.phone, 3);
        let (_, unrelated_grant) = peer.add_member(&owner.phone, Role::Writer);
        let removal = peer.compose(&owner.phone, |composer, feed| match kept_role {
            Some(role) => composer.compose_grant(feed, vec![member.identity], role, &[], Bytes::new()).unwrap(),
            None => composer.compose_removals(feed, &[member.identity]).unwrap(),
        });
        assert!(peer.feed.compose_short_removals(&removal, &|_| true, &owner.phone.secret_key).unwrap().is_none());
        let (id, unseen_ids) = (*removal.ids.last().unwrap(), publish(&mut peer, &member.phone, 1));
        peer.insert_valid(removal);

        let (feed, removal) = (&peer.feed, peer.get_index(id));
        let mut own_past = Graph::new(feed.tangle());
        own_past.insert(feed.list_causal_past(&[removal]).into_iter().map(|index| peer.get_post(index)).collect());
        assert_eq!([feed, &own_past].map(|graph| graph.get_role(&member.identity)), [kept_role; 2]);
        assert!(!peer.is_in_past(unrelated_grant, id));
        assert!(seen_ids.iter().all(|id| feed.has_seen(removal, peer.get_index(*id))));
        assert!(!feed.has_seen(removal, peer.get_index(unseen_ids[0])));
        assert_eq!(feed.compose_short_revocation(removal, &owner.phone.secret_key).unwrap().ids, [id]);
    }
}
