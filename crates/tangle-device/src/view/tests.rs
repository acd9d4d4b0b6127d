//! Rendering on several offline devices, which exchange posts in chosen orders.

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tangle_core::{ChangeBody, Post, PostId, Role, TangleId};
use tempfile::TempDir;

use super::{PageCursor, PostChange, RenderedPost, TextState};
use crate::body::{Body, ChangeKind};
use crate::error::ErrorKind;
use crate::{Device, DeviceOptions, PublishRequest, Result};

/// A device that follows one feed.
struct Peer {
    device: Device,
    feed: TangleId,
    _directory: TempDir,
}

impl Peer {
    /// Follows `feed`, or creates one.
    async fn create(name: &str, feed: Option<TangleId>) -> Self {
        let directory = TempDir::new().unwrap();
        let (device, _) = Device::create(directory.path(), name, None, DeviceOptions::offline()).await.unwrap();
        let feed = match feed {
            Some(feed) => device.follow_feed(feed).await.map(|()| feed),
            None => device.create_feed("Garden".to_owned(), false).await,
        };
        Self { device, feed: feed.unwrap(), _directory: directory }
    }

    async fn add_member(&self, name: &str, role: Role) -> Self {
        let member = Self::create(name, Some(self.feed)).await;
        let contact = member.device.get_status().await.unwrap().contact;
        self.device.grant_role(self.feed, vec![contact], role).await.unwrap();
        member.pull_from(self).await;
        member
    }

    async fn read_log(&self) -> Vec<Post> {
        let feed = self.feed;
        self.device
            .call(move |node, _| Ok(node.get_store_mut().read_posts_with_slices(&feed, 0..u32::MAX, usize::MAX)?))
            .await
            .unwrap()
    }

    async fn pull_from(&self, source: &Self) {
        self.device.import_posts(self.feed, source.read_log().await).await.unwrap();
    }

    /// Signs any body without the checks of `change_post`, as a modified client would.
    async fn publish_body(&self, body: bytes::Bytes) -> PostId {
        let feed = self.feed;
        let sign = move |node: &mut crate::DeviceNode, now| match ChangeBody::decode(&body) {
            Some(_) => {
                node.context.sign_posts(now, feed, None, |composer, graph| composer.compose_merge(graph, body, &[]))
            }
            None => node.publish(now, feed, PublishRequest { bodies: vec![body], ..PublishRequest::default() }),
        };
        self.device.call_and_commit(sign).await.unwrap()[0]
    }

    async fn change_post(&self, target: PostId, change: PostChange) -> Result<()> {
        let feed = self.feed;
        self.device.call_and_commit(move |node, now| node.change_post(now, feed, target, change, None)).await
    }

    async fn list_posts(&self) -> Vec<RenderedPost> {
        let feed = self.feed;
        self.device.call(move |node, _| node.list_posts(feed, PageCursor::After(None), 1000)).await.unwrap().posts
    }

    async fn get_text(&self, id: PostId) -> (TextState, String) {
        self.list_posts().await.into_iter().find(|post| post.id == id).map(|post| (post.state, post.text)).unwrap()
    }
}

fn create_change(kind: ChangeKind, target: PostId, text: &str) -> bytes::Bytes {
    match kind {
        ChangeKind::Edit => tangle_core::encode_edit(target, Body::from_text(text).encode()).unwrap().0,
        _ => ChangeBody { kind, target, legacy_text: None }.encode(),
    }
}

fn create_edit(text: &str) -> PostChange {
    PostChange::Edit { text: text.to_owned() }
}

#[tokio::test]
async fn changes_without_the_right_are_refused_and_ignored() {
    let owner = Peer::create("Wu Lin", None).await;
    let target = owner.publish_body(Body::from_text("original").encode()).await;
    let writer = owner.add_member("Zhao Min", Role::Writer).await;
    for change in [create_edit("forged"), PostChange::Delete, PostChange::SetHidden { is_hidden: true }] {
        assert_eq!(writer.change_post(target, change).await.unwrap_err().get_kind(), ErrorKind::Forbidden);
    }
    writer.publish_body(create_change(ChangeKind::Edit, target, "forged")).await;
    writer.publish_body(create_change(ChangeKind::Delete, target, "")).await;
    writer.publish_body(create_change(ChangeKind::Hide, target, "")).await;
    let own_post = writer.publish_body(Body::from_text("before the demotion").encode()).await;
    owner.pull_from(&writer).await;

    owner.device.grant_role(owner.feed, vec![writer.device.get_identity().to_string()], Role::Reader).await.unwrap();
    writer.pull_from(&owner).await;
    writer.publish_body(create_change(ChangeKind::Edit, own_post, "after the demotion")).await;
    owner.pull_from(&writer).await;
    assert_eq!(owner.get_text(target).await, (TextState::Original, "original".to_owned()));
    assert_eq!(owner.get_text(own_post).await, (TextState::Original, "before the demotion".to_owned()));

    writer.change_post(own_post, PostChange::Delete).await.unwrap();
    assert_eq!(writer.get_text(own_post).await, (TextState::Deleted, String::new()));
}

// posts ─┬─ edit 1 ── edit 2 ── deletion ── edit of the deleted post   (writer)
//        ├─ hide ── unhide                                             (owner)
//        └─ hide ── hide another                                       (admin)
#[tokio::test]
async fn every_arrival_order_renders_alike() {
    let owner = Peer::create("Wu Lin", None).await;
    let writer = owner.add_member("WU LIN", Role::Writer).await;
    let mut ids = Vec::new();
    for text in ["edited", "deleted", "contested", "hidden"] {
        ids.push(writer.publish_body(Body::from_text(text).encode()).await);
    }
    owner.pull_from(&writer).await;
    let admin = owner.add_member("Zhao Min", Role::Admin).await;
    writer.change_post(ids[0], create_edit("edit 1")).await.unwrap();
    writer.change_post(ids[0], create_edit("edit 2")).await.unwrap();
    writer.change_post(ids[1], PostChange::Delete).await.unwrap();
    writer.publish_body(create_change(ChangeKind::Edit, ids[1], "revived")).await;
    for (peer, index, is_hidden) in [(&owner, 2, true), (&admin, 2, true), (&owner, 2, false), (&admin, 3, true)] {
        peer.change_post(ids[index], PostChange::SetHidden { is_hidden }).await.unwrap();
    }
    owner.pull_from(&writer).await;
    owner.pull_from(&admin).await;

    let expected_posts = owner.list_posts().await;
    assert_eq!(owner.get_text(ids[0]).await, (TextState::Edited, "edit 2".to_owned()));
    assert_eq!(owner.get_text(ids[1]).await, (TextState::Deleted, String::new()));
    assert_eq!(owner.get_text(ids[3]).await, (TextState::Hidden, String::new()));
    assert!(expected_posts[0].author_name.starts_with("WU LIN #"), "{}", expected_posts[0].author_name);
    for seed in 0..8 {
        let follower = Peer::create("Follower", Some(owner.feed)).await;
        let contact = follower.device.get_status().await.unwrap().contact.parse().unwrap();
        owner.device.grant_role(owner.feed, vec![contact], Role::Reader).await.unwrap();
        let mut posts = owner.read_log().await;
        posts.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        for chunk in posts.chunks(3) {
            follower.device.import_posts(owner.feed, chunk.to_vec()).await.unwrap();
            // Each read extends the index from a different prefix.
            follower.list_posts().await;
        }
        assert_eq!(follower.list_posts().await, expected_posts, "seed {seed}");
    }
}

// posts ─┬─ revoke                        (owner)
//        └─ hide ── edit ── deletion      (admin)
#[tokio::test]
async fn a_removed_admins_concurrent_changes_stay_until_the_owner_undoes_them() {
    let owner = Peer::create("Wu Lin", None).await;
    let hidden = owner.publish_body(Body::from_text("visible").encode()).await;
    let admin = owner.add_member("Zhao Min", Role::Admin).await;
    let edited = admin.publish_body(Body::from_text("original").encode()).await;
    let deleted = admin.publish_body(Body::from_text("secret").encode()).await;
    owner.pull_from(&admin).await;
    owner.device.revoke_members(owner.feed, vec![admin.device.get_identity().to_string()]).await.unwrap();
    admin.change_post(hidden, PostChange::SetHidden { is_hidden: true }).await.unwrap();
    admin.change_post(edited, create_edit("rewritten")).await.unwrap();
    admin.change_post(deleted, PostChange::Delete).await.unwrap();

    owner.pull_from(&admin).await;
    assert_eq!(owner.get_text(hidden).await, (TextState::Hidden, String::new()));
    let undo_changes = |node: &mut crate::DeviceNode, now| {
        let changes = node.list_revoked_changes(now, &super::ChangeFilter::default())?;
        node.undo_changes(now, &changes.iter().map(|change| change.id).collect::<Vec<_>>())
    };
    assert_eq!(owner.device.call_and_commit(undo_changes).await.map(|report| report.value_count), Ok(1));
    assert_eq!(owner.get_text(hidden).await, (TextState::Original, "visible".to_owned()));
    assert_eq!(owner.get_text(edited).await, (TextState::Edited, "rewritten".to_owned()));
    assert_eq!(owner.get_text(deleted).await, (TextState::Deleted, String::new()));
}

// post ─┬─ revoke, of either version ── grant     (owner)
//       └─ edit of version 0.1                    (writer)
#[tokio::test]
async fn only_a_legacy_revocation_voids_a_legacy_edit_and_no_grant_revives_it() {
    for (revocation_body, expected_text) in [(&[][..], "original"), (&[0], "rewritten")] {
        let owner = Peer::create("Wu Lin", None).await;
        let writer = owner.add_member("Zhao Min", Role::Writer).await;
        let target = writer.publish_body(Body::from_text("original").encode()).await;
        owner.pull_from(&writer).await;
        writer
            .publish_body(ChangeBody { kind: ChangeKind::Edit, target, legacy_text: Some("rewritten") }.encode())
            .await;
        let grant = owner.read_log().await.into_iter().find(|post| post.kind().name() == "grant").unwrap();
        let kind = tangle_core::Kind::Revoke { identities: vec![writer.device.get_identity()], kept_role: None };
        let header = tangle_core::Header { parents: vec![target], links: Vec::new(), kind, ..grant.header().clone() };
        let secret_key = owner.device.call(|node, _| Ok(node.context.secret_key.clone())).await.unwrap();
        let revocation = tangle_core::sign_post(header, bytes::Bytes::from(revocation_body), &secret_key).unwrap();
        owner.device.import_posts(owner.feed, vec![revocation.into_post()]).await.unwrap();
        owner.pull_from(&writer).await;
        assert_eq!(owner.get_text(target).await.1, expected_text);
        owner
            .device
            .grant_role(owner.feed, vec![writer.device.get_identity().to_string()], Role::Writer)
            .await
            .unwrap();
        assert_eq!(owner.get_text(target).await.1, expected_text);
    }
}

#[test]
fn a_new_name_replaces_one_that_was_set_with_a_clock_ahead() {
    let disk = std::sync::Arc::new(tangle_store::MemoryDisk::new());
    let store = tangle_store::Store::open(disk, tangle_store::StoreOptions::for_device()).unwrap();
    let create_time = |hour: u64| tangle_sync::Time { unix_ms: hour * 3_600_000, ..Default::default() };
    let (mut node, _) =
        crate::DeviceNode::create(create_time(108), store, [1; 32], "Old", None, Default::default()).unwrap();
    node.set_display_name(create_time(100), "New").unwrap();
    assert_eq!(node.get_display_name(), Some("New"));
}

#[tokio::test]
async fn a_post_is_not_shown_before_it_is_durable() {
    let Peer { device, feed, _directory } = &Peer::create("Wu Lin", None).await;
    let feed = *feed;
    let request = PublishRequest { bodies: vec![vec![200, 0xff].into()], ..PublishRequest::default() };
    let publish_and_read = move |node: &mut crate::DeviceNode, now| {
        let id = node.publish(now, feed, request)?[0];
        let read = |node: &mut crate::DeviceNode| {
            let page = node.list_posts(feed, PageCursor::Before(None), 10)?;
            Ok((id, page.posts.len(), node.list_events(0, None)?.events.len(), node.get_post(feed, id).is_ok()))
        };
        tangle_store::Store::try_step(node, read).expect("the new store is in the page cache")
    };
    let (id, post_count, event_count, is_found) = device.call_and_commit(publish_and_read).await.unwrap();
    assert_eq!((post_count, event_count, is_found), (0, 0, false));

    // The body has an unknown tag.
    let events = device.call(|node, _| node.list_events(0, None)).await.unwrap().events;
    let shown: Vec<_> =
        events.iter().map(|event| (event.post.id, event.post.state, event.post.text.as_str())).collect();
    assert_eq!(shown, [(id, TextState::Unsupported, "")]);
}

#[tokio::test]
async fn one_batch_of_events_gets_past_a_backlog_in_another_feed() {
    let Peer { device, feed, _directory } = &Peer::create("Wu Lin", None).await;
    let (live_feed, other_feed) = (*feed, device.create_feed("Archive".to_owned(), false).await.unwrap());
    let mut ids = Vec::new();
    for (feed, count) in [(other_feed, 1000), (live_feed, 1)] {
        let request =
            PublishRequest { bodies: vec![Body::from_text("a").encode(); count], ..PublishRequest::default() };
        ids = device.call_and_commit(move |node, now| node.publish(now, feed, request)).await.unwrap();
    }
    let batch = device.call(move |node, _| node.list_events(0, Some(&[live_feed]))).await.unwrap();
    assert_eq!((batch.events.iter().map(|event| event.post.id).collect::<Vec<_>>(), batch.has_more), (ids, false));
}

#[tokio::test]
async fn a_read_returns_only_what_is_durable_and_misses_no_post_that_awaits_its_commit() {
    let Peer { device, feed, _directory } = &Peer::create("Wu Lin", None).await;
    let (feed, published) = (*feed, std::sync::Arc::new(std::sync::OnceLock::new()));
    // The first attempt publishes, so that it certainly runs between the insertion and the commit.
    let publish_and_read = move |node: &mut crate::DeviceNode| {
        let request = PublishRequest { bodies: vec![Body::from_text("a").encode()], ..PublishRequest::default() };
        let id = *published.get_or_init(|| node.publish(tangle_net::get_time(), feed, request).unwrap()[0]);
        node.get_post(feed, id).map(drop)
    };
    assert_eq!(device.read_committed(publish_and_read).await, Ok(()));

    let publish_and_count = move |node: &mut crate::DeviceNode| {
        let request = PublishRequest { bodies: vec![Body::from_text("b").encode()], ..PublishRequest::default() };
        node.publish(tangle_net::get_time(), feed, request)?;
        Ok(node.get_feed(feed)?.post_count)
    };
    assert_eq!(device.read_committed(publish_and_count).await, Ok(1));
}

#[tokio::test]
async fn a_name_and_an_overview_open_no_unchanged_graph_and_follow_changes() {
    let owner = Peer::create("Wu Lin", None).await;
    owner.publish_body(Body::from_text("before joining").encode()).await;
    let member = owner.add_member("Zhao Min", Role::Reader).await;
    let feed = member.feed;
    owner.publish_body(Body::from_text("first").encode()).await;
    member.device.import_posts(feed, owner.read_log().await).await.unwrap();
    let get_overview = async |device: &Device| {
        let read_overview = move |node: &mut crate::DeviceNode, _| {
            let name = node.get_feed_name(feed)?.unwrap();
            let overview = node.get_overview(feed)?;
            assert_eq!((node.get_store_mut().get_held_count(&feed)?, node.count_missing_texts(feed)?), (0, 0));
            let is_open = node.get_store().is_graph_open(&feed);
            assert_eq!((node.get_feed(feed)?.name, &node.compute_overview(feed)?), (Some(name), &overview));
            Ok((overview.role, overview.unread_count, is_open))
        };
        device.call_and_commit(read_overview).await.unwrap()
    };
    assert_eq!(get_overview(&member.device).await, (Some(Role::Reader), 1, true));
    member.device.shutdown().await;
    let device = Device::open(member.device.get_data_directory(), DeviceOptions::offline()).await.unwrap();
    assert_eq!(get_overview(&device).await, (Some(Role::Reader), 1, false));

    device.call(move |node, _| node.mark_read(feed)).await.unwrap();
    assert_eq!(get_overview(&device).await, (Some(Role::Reader), 0, true));
    owner.device.grant_role(feed, vec![device.get_identity().to_string()], Role::Writer).await.unwrap();
    owner.publish_body(Body::from_text("second").encode()).await;
    device.import_posts(feed, owner.read_log().await).await.unwrap();
    assert_eq!(get_overview(&device).await, (Some(Role::Writer), 1, true));
}

#[tokio::test]
async fn a_lookup_after_a_restart_leaves_only_the_graph_with_the_post_open() {
    let owner = Peer::create("Wu Lin", None).await;
    let (feed, id) = (owner.feed, owner.publish_body(Body::from_text("first").encode()).await);
    let other_feed = owner.device.create_feed("Garden".to_owned(), false).await.unwrap();
    // A feed with unsaved posts is loaded at the start, so the lookups run on a device that has signed nothing there.
    let member = owner.add_member("Zhao Min", Role::Reader).await;
    let root =
        owner.device.call(move |node, _| Ok(node.get_store_mut().read_posts(&other_feed, 0..u32::MAX, usize::MAX)?));
    member.device.import_posts(other_feed, root.await.unwrap()).await.unwrap();
    member.device.shutdown().await;
    let device = Device::open(member.device.get_data_directory(), DeviceOptions::offline()).await.unwrap();
    let look_up = move |node: &mut crate::DeviceNode, _| {
        let list_open_states =
            |node: &crate::DeviceNode| [feed, other_feed].map(|feed| node.get_store().is_graph_open(&feed));
        assert_eq!(list_open_states(node), [false, false]);
        assert_eq!(node.find_post(&PostId([7; 32]).to_string(), None).unwrap_err().get_kind(), ErrorKind::NotFound);
        assert_eq!(list_open_states(node), [false, false]);
        assert_eq!(node.find_post(&id.to_string()[..6].to_uppercase(), None)?, (feed, id));
        assert_eq!(list_open_states(node), [true, false]);
        assert_eq!(node.find_post(&other_feed.to_string()[..51], None)?, (other_feed, other_feed));
        Ok(())
    };
    device.call(look_up).await.unwrap();
}
