//! Feeds' names. The root of a members-only feed has only a commitment to its name, which follows in an encrypted post.

use bytes::Bytes;
use rand::Rng;
use tangle_core::{Composition, Graph, RootTerms, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use super::values::Table;
use super::{Context, DeviceNode};
use crate::Result;
use crate::body::{decode_feed_name, encode_feed_name};
use crate::view::unescape_feed_name;

/// The first byte of a root's body that has a commitment.
const COMMITMENT_TAG: u8 = 0x12;
const SALT_BYTES: usize = 16;
/// The log entries after the root that are searched for the name. An honest feed has it in the second.
const SEARCHED_ENTRY_COUNT: usize = 64;

/// The name that each root commits to. With this copy, finding a feed by its name opens no other feed's graph.
const NAMES: Table<Option<String>> = Table::new("feed-name/1/");
/// The names of the renamed feeds, as their profiles were last read.
const PRESENT_NAMES: Table<String> = Table::new("present-feed-name/1/");
/// The names and counts that release 0.1 stored.
const OVERVIEWS: Table<()> = Table::new("overview/1/");

pub(super) fn delete_overviews(store: &mut Store) {
    OVERVIEWS.list(store).into_iter().for_each(|(feed, ())| OVERVIEWS.delete(store, &feed));
}

/// A new members-only feed, whose root is not stored yet.
pub(super) struct UnnamedFeed {
    pub root: Composition,
    /// A salt, and the body that a public feed's root would have.
    salted_name: Vec<u8>,
}

impl UnnamedFeed {
    pub fn create(context: &mut Context, now: Time, name: &str, terms: RootTerms) -> Result<Self> {
        let salted_name = [&context.rng.random::<[u8; SALT_BYTES]>()[..], &encode_feed_name(name)].concat();
        Ok(Self { root: compose_root(context, now, terms, commit_to_name(&salted_name))?, salted_name })
    }

    pub fn post_name(self, context: &mut Context, now: Time) -> Result<TangleId> {
        let feed = context.start_encrypted_feed(now, self.root, &self.salted_name)?;
        NAMES.put(context.get_store_mut(), &feed.0, &decode_feed_name(&self.salted_name[SALT_BYTES..]));
        Ok(feed)
    }
}

pub(super) fn create_named_feed(context: &mut Context, now: Time, name: &str, terms: RootTerms) -> Result<TangleId> {
    if !terms.is_public {
        return UnnamedFeed::create(context, now, name, terms)?.post_name(context, now);
    }
    let root = compose_root(context, now, terms, encode_feed_name(name))?;
    Ok(context.insert_composition(root)?[0])
}

fn compose_root(context: &mut Context, now: Time, terms: RootTerms, body: Bytes) -> Result<Composition> {
    context.compose_posts(now, context.identity.id, None, |composer, _| composer.compose_root(terms, body))
}

fn commit_to_name(salted_name: &[u8]) -> Bytes {
    [&[COMMITMENT_TAG][..], &blake3::derive_key("tangle v1 feed name commitment", salted_name)].concat().into()
}

/// Returns the body of the root, and the `merge` posts that may have the name.
fn find_name_posts(graph: &Graph) -> Option<(Bytes, Vec<u32>)> {
    let body = graph.get_root().filter(|_| graph.is_feed())?.body().bytes_or_empty().clone();
    if body.first() != Some(&COMMITMENT_TAG) {
        return Some((body, Vec::new()));
    }
    let indexes = graph.iterate_non_content_indexes(graph.get_index(&graph.tangle())?..graph.len());
    Some((body, indexes.take(SEARCHED_ENTRY_COUNT).filter(|&index| !graph.is_control(index)).collect()))
}

impl DeviceNode {
    /// Returns the name that `feed` had when its [profile](Self::read_feed_profile) was last read.
    pub fn get_feed_name(&mut self, feed: TangleId) -> Result<Option<String>> {
        self.find_present_name(feed).map_or_else(|| self.get_first_feed_name(feed), |name| Ok(Some(name)))
    }

    /// A successor that has not been renamed takes the renames of its predecessor.
    fn find_present_name(&self, feed: TangleId) -> Option<String> {
        let mut tangles = [feed].into_iter().chain(self.get_successors().find_predecessor(&feed));
        tangles.find_map(|tangle| PRESENT_NAMES.get(self.get_store(), &tangle.0))
    }

    /// `name` is `None` for a feed that has not been renamed.
    pub(crate) fn store_present_name(&mut self, feed: TangleId, name: Option<&str>) {
        match name {
            name if PRESENT_NAMES.get(self.get_store(), &feed.0).as_deref() == name => {}
            Some(name) => PRESENT_NAMES.put(self.get_store_mut(), &feed.0, &name.to_owned()),
            None => PRESENT_NAMES.delete(self.get_store_mut(), &feed.0),
        }
    }

    /// Returns the name with which `feed` was created.
    pub(crate) fn get_first_feed_name(&mut self, feed: TangleId) -> Result<Option<String>> {
        if self.get_stored_feed_name(&feed).is_none() {
            self.check_followed(&feed)?;
        }
        Ok(self.read_escaped_name(feed)?.map(unescape_feed_name).or_else(|| self.invites.get_invited_feed_name(&feed)))
    }

    /// Like [`get_feed_name`](Self::get_feed_name), also for a feed that is not followed.
    pub fn find_feed_name(&mut self, feed: TangleId) -> Result<Option<String>> {
        PRESENT_NAMES
            .get(self.get_store(), &feed.0)
            .map_or_else(|| Ok(self.find_first_feed_name(feed)?.map(unescape_feed_name)), |name| Ok(Some(name)))
    }

    /// Returns the first name as the root commits to it, and stores that of a followed feed.
    pub(crate) fn read_escaped_name(&mut self, feed: TangleId) -> Result<Option<String>> {
        if let Some(name) = NAMES.get(self.get_store(), &feed.0) {
            return Ok(name);
        }
        let name = self.find_first_feed_name(feed)?;
        if name.is_some() && self.is_feed_followed(&feed) {
            NAMES.put(self.get_store_mut(), &feed.0, &name);
        }
        Ok(name)
    }

    fn find_first_feed_name(&mut self, feed: TangleId) -> Result<Option<String>> {
        if let Some(name) = NAMES.get(self.get_store(), &feed.0) {
            return Ok(name);
        }
        let Some((root_body, salted_name)) = self.read_name_posts(feed)? else { return Ok(None) };
        Ok(decode_feed_name(salted_name.as_ref().and_then(|bytes| bytes.get(SALT_BYTES..)).unwrap_or(&root_body)))
    }

    /// Returns the first name of `feed` if it is stored.
    pub(crate) fn get_stored_feed_name(&self, feed: &TangleId) -> Option<String> {
        NAMES.get(self.get_store(), &feed.0).flatten()
    }

    /// Returns a value that only the members of `feed` know, once this device does. For a feed whose name is not encrypted, it is the ID.
    pub(super) fn find_member_secret(&mut self, feed: TangleId) -> Result<Option<[u8; 32]>> {
        Ok(self.read_name_posts(feed)?.and_then(|(root_body, salted_name)| match root_body.first() {
            Some(&COMMITMENT_TAG) => Some(blake3::derive_key("tangle v1 member secret", &salted_name?)),
            _ => Some(feed.0),
        }))
    }

    /// Returns the body of the root, and the salted name that it commits to if that is readable.
    fn read_name_posts(&mut self, feed: TangleId) -> Result<Option<(Bytes, Option<Bytes>)>> {
        let Some((root_body, indexes)) = self.get_store_mut().read_graph(&feed, find_name_posts)? else {
            return Ok(None);
        };
        for indexes in indexes.chunks(2) {
            for post in self.get_store_mut().read_posts_at(&feed, indexes)? {
                if let Some(plaintext) = self.decrypt_body(&post)?.into_bytes()
                    && commit_to_name(&plaintext) == root_body
                {
                    return Ok(Some((root_body, Some(plaintext))));
                }
            }
        }
        Ok(Some((root_body, None)))
    }
}
