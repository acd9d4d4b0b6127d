//! Signed feeds and shortcuts shared by the tests.

use std::sync::Arc;

use bytes::Bytes;
use tangle_core::{
    Header, KeyLevel, Kind, Post, PostId, SecretKey, Signature, TangleId, VerifiedPost, create_identity_root,
    sign_consent, sign_post,
};
use tangle_store::{Disk, FileName, IngestReport, Lane, MemoryDisk, Source, Store, StoreEvent, StoreOptions};

pub const SOURCE: Source = Source(1);
/// The entries before a feed's first content post: identity root, `add_key` and feed root.
pub const SETUP_COUNT: usize = 3;

/// One person's feed, in which each content post follows the previous one.
pub struct Feed {
    pub id: TangleId,
    /// In log order.
    pub posts: Vec<VerifiedPost>,
    key: SecretKey,
}

impl Feed {
    pub fn new(seed: u8, content_count: usize, body_length: usize) -> Self {
        let (recovery_key, key) = (SecretKey::from_bytes([seed; 32]), SecretKey::from_bytes([seed ^ 0x80; 32]));
        let root = create_identity_root(&recovery_key);
        let level = KeyLevel::Manage;
        let consent = sign_consent(&key, &root.id(), &recovery_key.public_key(), level, &[]);
        let header = Header {
            tangle: Some(root.id()),
            identity: Some(root.id()),
            key: recovery_key.public_key(),
            timestamp: 1_800_000_000_000,
            parents: vec![root.id()],
            links: vec![],
            key_proof: Some(root.id()),
            role_proof: None,
            kind: Kind::AddKey { key: key.public_key(), level, scope: vec![], consent },
            format_2: None,
        };
        let add_key = sign_post(header.clone(), Bytes::new(), &recovery_key).unwrap();
        let header = Header {
            tangle: None,
            key: key.public_key(),
            parents: vec![],
            links: vec![add_key.id()],
            key_proof: Some(add_key.id()),
            kind: Kind::FeedRoot { is_public: false, nonce: [seed; 16] },
            ..header
        };
        let feed_root = sign_post(header, Bytes::new(), &key).unwrap();
        let mut feed = Self { id: feed_root.id(), posts: vec![root, add_key, feed_root], key };
        for number in 0..content_count {
            let parents = vec![feed.posts.last().unwrap().id()];
            feed.posts.push(feed.sign_content(parents, vec![number as u8; body_length]));
        }
        feed
    }

    pub fn build_header(&self, parents: Vec<PostId>) -> Header {
        let root = self.posts[SETUP_COUNT - 1].header().clone();
        Header { tangle: Some(self.id), parents, links: vec![], role_proof: Some(self.id), kind: Kind::Content, ..root }
    }

    pub fn sign_header(&self, header: Header, body: Vec<u8>) -> VerifiedPost {
        sign_post(header, body.into(), &self.key).unwrap()
    }

    pub fn sign_content(&self, parents: Vec<PostId>, body: Vec<u8>) -> VerifiedPost {
        self.sign_header(self.build_header(parents), body)
    }

    pub fn get_posts(&self, range: impl std::slice::SliceIndex<[VerifiedPost], Output = [VerifiedPost]>) -> Vec<Post> {
        self.posts[range].iter().cloned().map(Post::from).collect()
    }
}

/// Returns a copy of `post` with the same ID and an invalid signature.
pub fn forge_post(post: &Post) -> Post {
    Post::new(post.header().clone(), post.body().clone(), Signature([7; 64])).unwrap()
}

/// Options under which a few kilobytes exercise segments, flushes and compaction.
pub fn get_small_options() -> StoreOptions {
    StoreOptions {
        segment_bytes: 4096,
        preallocated_bytes: 2048,
        flush_interval_bytes: 2048,
        ..StoreOptions::for_device()
    }
}

pub fn create_disk() -> Arc<MemoryDisk> {
    Arc::new(MemoryDisk::new())
}

pub fn open_store(disk: &Arc<impl Disk + 'static>) -> Store {
    Store::open(disk.clone(), StoreOptions::for_device()).unwrap()
}

pub fn list_reports(events: Vec<StoreEvent>) -> Vec<IngestReport> {
    let get_report = |event| match event {
        StoreEvent::Ingested { report, .. } => Some(report),
        _ => None,
    };
    events.into_iter().filter_map(get_report).collect()
}

/// Submits `posts`, commits them and returns the report.
pub fn ingest_posts(store: &mut Store, tangle: TangleId, posts: Vec<Post>) -> IngestReport {
    store.submit(tangle, posts, SOURCE).unwrap();
    list_reports(store.run_until_idle().unwrap()).pop().unwrap()
}

/// Commits the feed's setup posts together, and then each content post by itself.
pub fn commit_one_by_one(store: &mut Store, feed: &Feed) {
    for posts in std::iter::once(&feed.posts[..SETUP_COUNT]).chain(feed.posts[SETUP_COUNT..].chunks(1)) {
        store.insert_verified(feed.id, posts.to_vec(), SOURCE).unwrap();
        store.run_until_idle().unwrap();
    }
}

pub fn read_all_posts(store: &mut Store, tangle: TangleId) -> Vec<Post> {
    store.read_posts(&tangle, 0..u32::MAX, usize::MAX).unwrap()
}

pub fn take_events(store: &mut Store) -> Vec<StoreEvent> {
    std::iter::from_fn(|| store.poll_event()).collect()
}

/// Like `commit_one_by_one`, but the index never gets the content posts, so the next start replays them.
pub fn commit_without_flushes(mut store: Store, feed: &Feed) {
    ingest_posts(&mut store, feed.id, feed.get_posts(..SETUP_COUNT));
    for post in &feed.posts[SETUP_COUNT..] {
        store.insert_verified(feed.id, vec![post.clone()], SOURCE).unwrap();
        while let Some(job) = store.poll_job() {
            if job.lane() != Lane::Maintenance {
                store.complete_job(job.run());
            }
        }
    }
}

/// Returns the first file and offset at which the disk has `bytes`.
pub fn find_bytes(disk: &MemoryDisk, bytes: &[u8]) -> Option<(FileName, u64)> {
    disk.list_files().unwrap().into_iter().find_map(|name| {
        let offset = disk.read_to_end(name, 0).unwrap().windows(bytes.len()).position(|window| window == bytes)?;
        Some((name, offset as u64))
    })
}

/// Damages more of `bytes` than a checksum can correct.
pub fn corrupt_bytes(disk: &MemoryDisk, bytes: &[u8]) {
    let (name, offset) = find_bytes(disk, bytes).unwrap();
    (offset..offset + 2).for_each(|offset| disk.corrupt_byte(name, offset).unwrap());
}

/// Returns a copy of `disk` without the files that can be derived again.
pub fn copy_without_index(disk: &MemoryDisk) -> Arc<MemoryDisk> {
    let copy = Arc::new(disk.copy_contents());
    let is_derived = |name: &FileName| matches!(name, FileName::Manifest(_) | FileName::Run(..));
    copy.list_files().unwrap().into_iter().filter(is_derived).for_each(|name| copy.remove_file(name).unwrap());
    copy
}
